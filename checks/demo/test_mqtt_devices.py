"""examples/mqtt-valve on real processes and Mosquitto. The test plays the bridges, through Mosquitto's own clients."""

import json
import os
import pwd
import shutil
import subprocess
import time

from by_hand import ClusterCase, kill
from campus import MOSQUITTO, ROOT, until
from ports import free_port

VALVE = "h/office/valve"
STATE = "zigbee2mqtt/valve"
INFO = "zigbee2mqtt/bridge/info"
UPLINK = "application/1/device/0004a30b001c0530/event/up"
PASSWORD = "a-secret-of-the-broker"


class MqttDevicesTest(ClusterCase):
    def setUp(self):
        super().setUp()
        self.port = str(free_port())
        for command in ("openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out ca.pem -subj /CN=broker"
                        " -addext subjectAltName=IP:127.0.0.1", f"mosquitto_passwd -c -b users site {PASSWORD}"):
            subprocess.run(command.split(), cwd=self.folder, capture_output=True, check=True)
        (self.folder / "password").write_text(PASSWORD + "\n")
        (self.folder / "broker.conf").write_text(
            f"user {pwd.getpwuid(os.geteuid()).pw_name}\npassword_file users\nlog_type information\nlog_type subscribe\n"
            f"listener {self.port} 127.0.0.1\ncertfile ca.pem\nkeyfile key.pem\n")
        self.login = ["-h", "127.0.0.1", "-p", self.port, "--cafile", "ca.pem", "-u", "site", "-P", PASSWORD]
        shutil.copytree(ROOT / "examples/mqtt-valve/site", self.folder / "site")
        self.issue(1)
        self.start_coordinator(1)
        self.rouse("apply", "site")
        self.start_broker()
        self.devices = self.start_devices()
        self.start_host()

    def start_broker(self):
        self.broker = self.start("broker", MOSQUITTO, "-c", "broker.conf")
        self.broker.printed("running")
        self.commands = self.start("commands", "mosquitto_sub", *self.login, "-t", STATE + "/set")
        self.broker.printed(f" {STATE}/set$")
        self.configure(optimistic=False)

    def start_host(self):
        before = self.broker.text()
        self.gateway = self.start_gateway(
            "h/gw", "--mqtt-broker", f"mqtts://127.0.0.1:{self.port}",
            "--mqtt-ca", "ca.pem", "--mqtt-user", "site", "--mqtt-password-file", "password")
        self.await_subscriptions(before)

    def await_subscriptions(self, before=""):
        for line in f" {STATE}\n", f" {UPLINK}\n":
            until("the gateway to subscribe", lambda: self.broker.text().count(line) > before.count(line))

    def publish(self, topic, *payloads, retain=False):
        subprocess.run(["mosquitto_pub", *self.login, "-q", "1", "-t", topic, "-l", *["-r"] * retain], text=True,
                       input="".join(f"{payload}\n" for payload in payloads), cwd=self.folder, check=True)

    def report(self, setpoint, retain=False):
        message = json.dumps({"occupied_heating_setpoint": setpoint, "running_state": "idle", "last_seen": time.time()})
        self.publish(STATE, message, retain=retain)
        return message

    def configure(self, optimistic):
        self.publish(INFO, json.dumps({"config": {"devices": {"0x01": {"friendly_name": "valve", "optimistic": optimistic}}}}), retain=True)

    def sense(self, ppm):
        """Once the store has this, the gateway has read all that was published before."""
        self.publish(UPLINK, json.dumps({"time": time.time(), "object": {"co2": ppm}}))
        until(f"{ppm} ppm", lambda: self.tuples("h/office/co2") == [["ppm", ppm]])

    def part(self):
        (part,) = self.rouse("outcome", "turn-up", "--building", "h")["parts"]
        self.assertTrue(part["no_vote"])
        return part["state"]

    def test_a_command_is_pending_until_the_valve_itself_reports_it_through_a_killed_gateway_and_a_restarted_broker(self):
        self.assertEqual(self.rouse("plan", "site")["no_vote"], {"devices": ["h/office/co2", VALVE], "rules": ["air"]})
        self.assertEqual(self.rouse("txn", f'put {VALVE} ("setpoint", 30)', "--deadline-ms", "3000")["reason"], "unreachable")
        earlier = json.dumps({"occupied_heating_setpoint": 24, "last_seen": time.time() - 5})
        self.report(21)
        self.await_joined(2)
        self.sense(1200)
        self.devices.printed(r'damper act \("position", 100\)')
        self.commands.printed('^{"occupied_heating_setpoint":16}$')
        self.assertNotIn("30", self.commands.text())
        self.report(16)
        until("the rule's parts", lambda: not self.rouse("status")["buildings"][0]["pending_parts"])

        self.publish(STATE, *["{not json"] * 5000)
        self.sense(1201)
        self.gateway.printed(f"{VALVE}: a message on {STATE} is ignored: it is not well-formed JSON")
        self.assertEqual(self.rouse("rd", VALVE)["standing"], [["setpoint", 16]])

        self.start("txn", self.launcher, "txn", f'put {VALVE} ("setpoint", 24)', "--key", "turn-up", "--deadline-ms", "25000")
        self.commands.printed(":24}")
        kill(self.gateway)
        self.report(24, retain=True)
        self.start_host()
        self.publish(STATE, earlier)
        self.sense(1202)
        self.assertIn(self.part(), ("pending", "overdue"))

        kill(self.broker)
        kill(self.commands)
        self.start_broker()
        self.await_subscriptions()
        self.report(16)
        self.commands.printed(":24}")
        self.configure(optimistic=True)
        self.gateway.printed("optimistic: false")
        self.sense(1203)
        self.assertIn(self.part(), ("pending", "overdue"))

        self.configure(optimistic=False)
        self.report(24)
        until("the part to be applied", lambda: self.part() == "applied")
        self.assertNotIn(PASSWORD, self.gateway.text() + json.dumps(self.rouse("status")))
