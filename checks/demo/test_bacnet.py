"""examples/bacnet-fan on real processes. The controller and the front end are built on npm's @bacnet-js/client."""

import re
import shutil
import socket
import subprocess

from by_hand import ClusterCase, kill, type_in
from campus import ROOT, until
from ports import free_port

EXAMPLE = ROOT / "examples/bacnet-fan"
FAN = "h/lab-1/fan"
DAMPER = "h/lab-1/damper-a position"


class BacnetTest(ClusterCase):
    def setUp(self):
        super().setUp()
        self.controller_port, self.server_port = (str(free_port(socket.SOCK_DGRAM)) for _ in range(2))
        shutil.copytree(EXAMPLE / "site", self.folder / "site")
        self.write_site({"devices.csv": (EXAMPLE / "site/devices.csv").read_text().replace("7701", self.controller_port)})
        self.issue(1)
        self.start_coordinator(1)
        self.rouse("apply", "site")
        self.start_controller()
        self.gateway, self.devices = self.start_gateways(), self.start_devices()
        self.start("server", self.launcher, "bacnet", "--device", "9001", "--writer", "127.0.0.1",
                   "--bacnet-listen", f"127.0.0.1:{self.server_port}").printed("online")
        self.await_plant(30, 20)

    def start_controller(self, *options):
        self.controller = self.start("controller", "node", EXAMPLE / "controller.js", self.controller_port, *options)
        self.controller.printed("listens")

    def front_end(self, *arguments):
        done = subprocess.run(["node", EXAMPLE / "front-end.js", *arguments], capture_output=True, text=True)
        return done.stdout + done.stderr

    def plant(self):
        """Where the controller says that the fan stands, and the dampers that they do."""
        def last(program, pattern, otherwise):
            return int([otherwise, *re.findall(pattern, program.text())][-1])
        return [last(self.controller, r"speed: .* stands at (\d+)", 0),
                *(last(self.devices, rf'damper-{which} act \("position", (\d+)', 20) for which in "ab")]

    def await_plant(self, speed, position):
        until(f"the fan at {speed} and the dampers at {position}", lambda: self.plant() == [speed, position, position])
        until("every part to be applied", lambda: not self.rouse("status")["buildings"][0]["pending_parts"])

    def assert_that_a_reading_moves_nothing(self, ppm, rule):
        before = self.plant()
        type_in(self.devices, f"h/lab-1/co2 ppm {ppm}")
        until(f"{rule} to fail", lambda: re.search("aborted|refused", self.run_rouse("history", rule, "--limit", "1").stdout))
        self.assertEqual(self.plant(), before)

    def test_the_dampers_and_the_fan_move_together_through_every_fault_and_a_front_end_overrides_a_damper(self):
        self.assertIn("acknowledged", self.front_end(self.controller_port, "speed", "10"))
        self.assert_that_a_reading_moves_nothing(1200, "purge")
        until("the front end to see the override", lambda: f"{FAN} speed: 10, overridden" in self.front_end(self.server_port))
        until("it to see the alarm", lambda: re.search(r"h/:alarms: \d, in-alarm", self.front_end(self.server_port)))
        self.assertIn("acknowledged", self.front_end(self.controller_port, "speed", "null"))
        self.await_plant(80, 100)

        # The controller loses its slots, and then its power between a vote and the write. The gateway dies owing that write.
        kill(self.controller)
        self.start_controller("30")
        self.await_plant(80, 100)
        type_in(self.devices, "h/lab-1/co2 ppm 500")
        until("the controller to lose power", lambda: self.controller.process.poll() is not None)
        kill(self.gateway)
        self.assertTrue(self.rouse("status")["buildings"][0]["pending_parts"])
        self.start_controller()
        self.gateway = self.start_gateways()
        self.await_plant(30, 20)
        self.controller.printed("run: slot 13 is 1")

        watcher = self.start("watcher", "node", EXAMPLE / "front-end.js", self.server_port, DAMPER)
        watcher.printed(f"{DAMPER}: 20$")
        self.assertIn("Code:40", self.front_end(self.server_port, "h/lab-1/damper-b position", "55"))
        self.assertIn("acknowledged", self.front_end(self.server_port, DAMPER, "55"))
        watcher.printed(f"{DAMPER}: 55$")
        until("the override", lambda: self.plant() == [30, 55, 20])
        self.assertIn("acknowledged", self.front_end(self.server_port, DAMPER, "null"))
        self.await_plant(30, 20)

        self.rouse("pause", "h", "--why", "a test")
        until("a paused building's reading to be doubted", lambda: "co2 ppm: 500, fault" in self.front_end(self.server_port))
