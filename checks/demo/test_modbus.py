"""examples/wired-fan on real processes, against pymodbus's server."""

import re
import shutil
import signal
import subprocess

from by_hand import ClusterCase, kill, type_in
from campus import MOSQUITTO, ROOT, until
from ports import free_port

EXAMPLE = ROOT / "examples/wired-fan"
DEBIANS_PYTHON = "/usr/bin/python3"
FAN = "h/lab-1/fan"
BOTH = [f'put {FAN} ("speed", 42.5)', 'put h/lab-1/damper-a ("position", 77)']


class ModbusTest(ClusterCase):
    def setUp(self):
        super().setUp()
        self.port = str(free_port())
        shutil.copytree(EXAMPLE / "site", self.folder / "site")
        devices = self.folder / "site/devices.csv"
        devices.write_text(devices.read_text().replace("7700", self.port))
        self.issue(1)
        self.start_coordinator(1)
        self.rouse("apply", "site")
        self.drive, self.gateway, self.devices = self.start_drive(), self.start_gateways(), self.start_devices()
        self.await_joined(4)
        until("the first firing", lambda: self.rouse("status")["buildings"][0]["committed"])
        self.settle()

    def start_drive(self, *options):
        return self.start("drive", DEBIANS_PYTHON, EXAMPLE / "drive.py", "--port", self.port, *options)

    def restart_drive(self, *options):
        kill(self.drive)
        self.await_health(FAN, "silent")
        self.drive = self.start_drive(*options)

    def listen_on_mqtt(self):
        port = str(free_port())
        self.start("broker", MOSQUITTO, "-p", port).printed("running")
        self.start("bridge", self.launcher, "mqtt", f"mqtt://127.0.0.1:{port}")
        return self.start("heard", "mosquitto_sub", "-h", "127.0.0.1", "-p", port, "-t", f"rouse/readings/{FAN}")

    def writes(self):
        return re.findall("^(?:holding|coil) .*", self.drive.text(), re.MULTILINE)

    def settle(self):
        until("every part to be applied", lambda: not self.rouse("status")["buildings"][0]["pending_parts"])

    def write_as_someone_else(self, address, word):
        subprocess.run([DEBIANS_PYTHON, "-c", "from pymodbus.client import ModbusTcpClient as Client; "
                        f"Client('127.0.0.1', {self.port}).write_register({address}, {word}, slave=1)"], check=True)

    def assert_nothing_moves(self, *reasons):
        answer = self.rouse("txn", *BOTH)
        self.assertIn(answer["reason"], reasons)
        self.assertNotRegex(self.devices.text(), r"\b77\b")
        self.assertNotIn("holding 1 425", self.drive.text())

    def state_of_fan(self, key):
        return {part["device"]: part["state"] for part in self.rouse("outcome", key)["parts"]}[FAN]

    def test_one_rule_moves_the_dampers_and_the_fan_and_someone_elses_write_is_never_fought(self):
        self.assertIn(["amps", 3.7], self.tuples(FAN))
        type_in(self.devices, "h/lab-1/co2 ppm 1200")
        self.drive.printed("holding 1 800\ncoil 0 1")
        self.devices.printed(r'damper-b act \("position", 100\)')
        self.settle()

        self.write_as_someone_else(1, 333)
        self.assert_nothing_moves("nok")
        self.await_health(FAN, "override")
        self.assertIn("override", self.run_rouse("alarms").stdout)
        kill(self.gateway)
        self.gateway = self.start_gateways()
        self.gateway.printed("speed is 33.3")
        self.assertEqual(self.writes()[-1], "holding 1 333")

        self.write_as_someone_else(1, 800)
        self.await_health(FAN, "ok")
        self.assertEqual(self.rouse("txn", "--wait", *BOTH)["outcome"], "committed")
        self.drive.printed("holding 1 425")

    def test_a_drive_that_times_out_or_answers_with_exceptions_stops_the_whole_transaction(self):
        self.drive.process.send_signal(signal.SIGSTOP)
        self.assert_nothing_moves("unreachable", "deadline")
        self.await_health(FAN, "silent")
        self.assert_nothing_moves("unreachable")
        self.drive.process.send_signal(signal.SIGCONT)
        self.await_health(FAN, "ok")

        self.restart_drive("--fault", "lacks-inputs")
        self.await_health(FAN, "fault")
        self.assert_nothing_moves("nok")

    def test_a_drive_that_restarts_between_its_vote_and_the_write_is_pending_until_it_shows_the_value(self):
        # The gateway may be killed during one of its retries, and by default would then leave the start to a person.
        points = self.folder / "site/points.csv"
        points.write_text(points.read_text().replace("word_order", "word_order,in_doubt").replace("uint16,0.1,", "uint16,0.1,,write"))
        self.rouse("apply", "site")
        self.restart_drive("--fault", "dies-at-a-write")
        self.await_health(FAN, "ok")
        self.assertEqual(self.rouse("txn", "--key", "k", *BOTH)["outcome"], "committed")
        self.drive.process.wait()

        self.restart_drive("--fault", "refuses-writes")
        self.await_health(FAN, "fault")
        kill(self.gateway)
        self.gateway = self.start_gateways()
        self.gateway.printed("refuses 42.5 for speed")
        self.assertNotEqual(self.state_of_fan("k"), "applied")

        self.restart_drive()
        until("the part to be applied", lambda: self.state_of_fan("k") == "applied")
        self.assertEqual(self.writes(), ["holding 1 425"])

    def test_a_purge_goes_on_after_a_power_blip_once_the_drive_is_handed_back_or_shows_its_restart(self):
        type_in(self.devices, "h/lab-1/co2 ppm 1200")
        self.drive.printed("holding 1 800\ncoil 0 1")
        self.settle()

        heard = self.listen_on_mqtt()
        self.restart_drive()
        self.await_health(FAN, "override")
        heard.printed(r'"health":"override","values":{[^}]*"speed":80[^}]*},"standing":{"run":false,"speed":0}')
        until("rd to show where the fan stands", lambda: 'stands at ("speed", 0)' in self.run_rouse("rd", FAN).stdout)
        self.assertEqual(self.writes(), [])
        self.assertEqual(self.run_rouse("hand-back", FAN).returncode, 0)
        self.drive.printed("holding 1 800\ncoil 0 1")
        heard.printed(r'"speed":0}[\s\S]*"standing":{"run":true,"speed":80}')

        points = self.folder / "site/points.csv"
        points.write_text(points.read_text().replace("word_order", "word_order,signal")
                          + f"{FAN},restarts,sensor,number,,,,input 3,,,,restarts\n")
        self.rouse("apply", "site")
        until("the count of restarts", lambda: ["restarts", 0] in self.tuples(FAN))
        self.restart_drive("--restarts", "1")
        self.drive.printed("holding 1 800\ncoil 0 1")
        self.await_health(FAN, "ok")
