"""The bridge between a real demo and Mosquitto, seen through Mosquitto's own clients, on loopback and over TLS."""

import json
import os
import pwd
import re
import shutil
import signal
import subprocess

from by_hand import ClusterCase
from campus import MOSQUITTO, ROOT, DemoCase, Program
from ports import free_port

FAN = "b01/c01/lab-2/fan"


class BridgeTest(DemoCase):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.port, cls.password_port = str(free_port()), str(free_port())
        for command in (
                "openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out ca.pem -subj /CN=broker"
                " -addext subjectAltName=IP:127.0.0.1",
                "openssl req -x509 -newkey rsa:2048 -nodes -keyout client.key -out client.pem -subj /CN=client",
                "mosquitto_passwd -c -b users site secret"):
            subprocess.run(command.split(), cwd=cls.scratch, capture_output=True, check=True)
        (cls.scratch / "password").write_text("secret\n")
        (cls.scratch / "broker.conf").write_text(
            f"user {pwd.getpwuid(os.geteuid()).pw_name}\npassword_file users\n"
            f"listener {cls.password_port} 127.0.0.1\ncertfile ca.pem\nkeyfile key.pem\n"
            f"listener {cls.port} 127.0.0.1\ncertfile ca.pem\nkeyfile key.pem\ncafile client.pem\nrequire_certificate true\n")
        cls.login = ["-h", "127.0.0.1", "-p", cls.port, "--cafile", "ca.pem", "-u", "site", "-P", "secret", "-q", "1",
                     "--cert", "client.pem", "--key", "client.key"]

    def setUp(self):
        self.start_broker()

    def start(self, name, *command, **options):
        program = Program(self.scratch / f"{name}.log", command, cwd=self.scratch, **options)
        self.addCleanup(program.stop)
        return program

    def start_broker(self):
        self.broker = self.start("broker", MOSQUITTO, "-c", "broker.conf")
        self.broker.printed("running")

    def start_bridge(self, role, *options, host="127.0.0.1", port=None, trust=("--broker-ca", "ca.pem"),
                     proof=("--client-certificate", "client.pem", "--client-key", "client.key")):
        self.token_name = f"{role}-{os.urandom(4).hex()}"
        token = self.rouse("token", "create", self.token_name, "--role", role)["secret"]
        return self.start("bridge", self.launcher, "mqtt", f"mqtts://{host}:{port or self.port}", *trust, *proof, "--user", "site",
                          "--password-file", "password", *self.cluster, *options, env=os.environ | {"ROUSE_TOKEN": token})

    def listen(self):
        self.heard = self.start("heard", "mosquitto_sub", *self.login, "-v", "-t", "rouse/#")
        self.heard.printed("^rouse/status online$")

    def publish(self, key, payload, *options):
        subprocess.run(["mosquitto_pub", *self.login, "-t", f"rouse/transactions/{key}", "-m", payload, *options],
                       cwd=self.scratch, check=True)

    def answers(self, key, count=1):
        self.heard.printed(rf"(^rouse/answers/{key} .*\n[\s\S]*?){{{count}}}")
        return [json.loads(text) for text in re.findall(rf"^rouse/answers/{key} (.*)", self.heard.text(), re.M)]

    def speed(self):
        return self.rouse("rd", FAN)["entries"][0]["tuple"][1]

    def test_readings_outcomes_and_alarms_go_out_and_nothing_comes_in_unasked(self):
        self.start_bridge("operator")
        self.listen()
        self.publish("unasked", f'put {FAN} ("speed", 11)')
        self.heard.printed(r'^rouse/readings/b02/c02/lab-2/co2 {"health":"ok","values":{"ppm":\d+},"sampled":"20[^"]+Z"}$')
        self.heard.printed(r'^rouse/outcomes/b0\d {"outcome":"committed","rule":"(purge|settle):')
        self.rouse("txn", 'put b02/c01/lab-2/fan ("speed", 61.5)', 'alarm "look at the fan"')
        self.heard.printed(r'^rouse/readings/b02/c01/lab-2/fan .*"speed":61.5')
        alarm = self.heard.printed(r'^rouse/alarms .*"id":"([^"]+)".*look at the fan')[1]
        self.rouse("alarms", "--acknowledge", alarm)
        self.heard.printed(r'look at the fan[\s\S]*^rouse/alarms {"total":0')
        self.assertNotEqual(self.speed(), 11)

    def test_an_alarm_that_is_raised_again_is_published_with_its_count(self):
        site = shutil.copytree(self.told(r"^ +site +(\S+)"), self.scratch / "calling")
        (site / "rules/calls.rules").write_text('bag b01/calls\nrule call\nwhen\n  get b01/calls (1)\ndo\n  alarm "staff call"\nend\n')
        self.rouse("apply", site)
        self.start_bridge("viewer")
        self.listen()
        for count in 1, 2:
            self.rouse("put", "b01/calls", "(1)")
            alarm = self.heard.printed(rf'^rouse/alarms .*"id":"([^"]+)"[^}}]*staff call[^}}]*"count":{count}')[1]
        self.rouse("alarms", "--acknowledge", alarm)

    def test_a_bridge_that_starts_says_that_it_may_have_missed_outcomes(self):
        self.publish("marker", "here", "--retain")
        self.heard = self.start("heard", "mosquitto_sub", *self.login, "-v", "-t", "rouse/#")
        self.heard.printed("marker")
        self.start_bridge("viewer")
        self.heard.printed(r'^rouse/missed/b01 .*"uncounted":true')

    def test_a_held_output_is_published_at_its_hold_until_that_runs_out(self):
        damper = "b02/c02/lab-2/damper-b"
        self.start_bridge("viewer")
        self.listen()
        self.rouse("txn", f'hold {damper} ("position", 77) for 8s')
        self.heard.printed(rf'^rouse/readings/{damper} .*"position":77}},"held":{{"position":{{"owner":"client","priority":"normal"')
        self.heard.printed(rf'"position":77[\s\S]*^rouse/readings/{damper} .*"position":\d+}}(,"sampled":"[^"]+")?}}$')

    def test_a_transaction_runs_once_and_a_retained_one_never(self):
        self.publish("old", f'put {FAN} ("speed", 12)', "--retain")
        self.start_bridge("operator", "--accept-transactions")
        self.listen()
        for _ in range(2):
            self.publish("twice", f'rd {FAN} ("speed", _)\nput {FAN} ("speed", 13)')
        first, second = self.answers("twice", 2)
        self.assertEqual((first["outcome"], first["txn"]), ("committed", second["txn"]))
        self.assertEqual(self.speed(), 13)
        self.assertNotIn("rouse/answers/old", self.heard.text())

        asker = self.start("asker", "mosquitto_rr", *self.login, "-t", "rouse/transactions/twice", "-e", "desk/replies", "-F", "%D %p",
                           "-D", "publish", "correlation-data", "mine", "-m", f'rd {FAN} ("speed", _)\nput {FAN} ("speed", 13)')
        asker.printed(f'^mine .*"txn":"{first["txn"]}"')
        self.publish("forger", f'put {FAN} ("speed", 18)', "-V", "5", "-D", "publish", "response-topic", "rouse/status")
        self.assertEqual(self.answers("forger")[0]["error"], "invalid")
        self.assertNotIn("rouse/status {", self.heard.text())

    def test_a_reason_reaches_the_audit(self):
        self.start_bridge("operator", "--accept-transactions")
        self.listen()
        why = "Größe + 100%\nsecond line"
        self.publish("reasoned", json.dumps({"lines": f'put {FAN} ("speed", 21)', "why": why}))
        self.answers("reasoned")
        self.assertEqual([record["decision"]["why"] for record in self.rouse("audit", "reasoned")["records"]], [why])

    def test_bad_payloads_are_answered_and_the_role_holds(self):
        self.start_bridge("operator", "--accept-transactions")
        self.listen()
        urgent = json.dumps({"lines": f'put {FAN} ("speed", 14)', "priority": "safety"})
        cases = [("nonsense", "invalid"), ("{", "invalid"), ('{"line": ""}', "invalid"), (b"\xff", "invalid"),
                 (urgent, "forbidden")]
        for number, (payload, error) in enumerate(cases):
            self.publish(f"bad-{number}", payload)
            self.assertEqual(self.answers(f"bad-{number}")[0].get("error"), error, payload)
        for key in "", "k" * 201:
            self.publish(key, f'put {FAN} ("speed", 14)')
            self.assertEqual(self.answers(key)[0].get("error"), "invalid", key)

    def test_a_viewers_bridge_changes_nothing_and_ends_with_its_token(self):
        bridge = self.start_bridge("viewer", "--accept-transactions")
        self.listen()
        self.publish("viewer", f'put {FAN} ("speed", 15)')
        self.assertEqual(self.answers("viewer")[0]["error"], "forbidden")
        self.rouse("token", "revoke", self.token_name)
        bridge.printed("revoked")
        self.heard.printed("^rouse/status offline$")

    def test_a_new_broker_gets_the_state_and_the_outcomes_that_it_missed(self):
        bridge = self.start_bridge("operator", "--accept-transactions")
        self.listen()
        self.heard.printed("^rouse/outcomes")
        self.heard.stop()
        self.broker.stop()
        bridge.printed("offline")
        self.rouse("put", FAN, '("speed", 16)', "--key", "meanwhile")
        bridge.process.send_signal(signal.SIGSTOP)
        try:
            self.start_broker()
            self.publish("marker", "here", "--retain")
            self.heard = self.start("heard", "mosquitto_sub", *self.login, "-v", "-t", "rouse/#")
            self.heard.printed("marker")
        finally:
            bridge.process.send_signal(signal.SIGCONT)
        self.heard.printed("^rouse/readings/b02/c02/lab-2/hood")
        self.heard.printed('^rouse/outcomes/b01 .*"meanwhile"')
        self.heard.printed("^rouse/status online$")
        self.publish("afterwards", f'put {FAN} ("speed", 17)')
        self.assertEqual(self.answers("afterwards")[0]["outcome"], "committed")

    def test_a_broker_that_asks_only_for_a_password_needs_no_certificate(self):
        self.start_bridge("viewer", port=self.password_port, proof=())
        self.listen()
        self.heard.printed("^rouse/readings/")

    def test_one_file_may_have_both_the_certificate_and_its_key(self):
        (self.scratch / "both.pem").write_text("".join((self.scratch / name).read_text() for name in ("client.key", "client.pem")))
        self.start_bridge("viewer", proof=("--client-certificate", "both.pem", "--client-key", "both.pem")).printed("is online")

    def test_a_broker_that_cannot_be_trusted_is_refused(self):
        for options, why in ({"trust": ()}, "certif"), ({"host": "localhost"}, "localhost"), ({"proof": ()}, ""):
            bridge = self.start_bridge("viewer", **options)
            bridge.printed(f"^rouse: the broker: .*{why}")
            self.assertEqual(bridge.process.wait(), 2)


class NewClusterTest(ClusterCase):
    def test_a_bridge_that_starts_before_the_first_site_owns_up_to_a_gap_and_then_follows_it(self):
        port = str(free_port())
        shutil.copytree(ROOT / "examples/bacnet-fan/site", self.folder / "site")
        self.write_site({"rules/log.rules": "bag h/log\n"})
        self.issue(1)
        self.start_coordinator(1)
        self.rouse("token", "create", "first", "--role", "viewer")
        self.start("broker", MOSQUITTO, "-p", port).printed("running")
        heard = self.start("heard", "mosquitto_sub", "-h", "127.0.0.1", "-p", port, "-q", "1", "-v", "-t", "rouse/#")
        self.start("bridge", self.launcher, "mqtt", f"mqtt://127.0.0.1:{port}")
        heard.printed("^rouse/status online$")

        self.rouse("apply", "site")
        heard.printed(r'^rouse/missed/h {"missed":0,"uncounted":true}$')
        heard.printed('^rouse/readings/h/lab-1/co2 .*"units":{"ppm":"parts-per-million"}')
        self.rouse("put", "h/log", "(1)", "--key", "afterwards")
        heard.printed('^rouse/outcomes/h .*"afterwards"')
