"""A cluster that is started by the commands of the archive's systemd units, and mended as an engineer would."""

import http.server
import json
import shutil
import subprocess
import tempfile
import threading
import unittest
from pathlib import Path

from archive import unpack
from campus import MOSQUITTO, Program, until
from launcher import Layout, free_radio, write_tree
from ports import free_port

LAMPS = [f"b1/lamp-{number}" for number in range(12)]
SITE = {
    "gateways.csv": "gateway,backup\nb1/gw,\n",
    "devices.csv": "device,gateway,wake_period_s,on_demand\n"
                   + "".join(f"{name},b1/gw,1,yes\n" for name in ["b1/door", *LAMPS]),
    "points.csv": "device,point,role,type,initial,momentary\n"
                  "b1/door,release,actuator,number,0,yes\nb1/door,mode,actuator,number,0,\n"
                  + "".join(f"{name},level,actuator,number,0,\n" for name in LAMPS),
    "rules/notes.rules": "bag b1/notes\n",
}


class Webhook(http.server.HTTPServer):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            self.server.opened += json.loads(self.rfile.read(int(self.headers["content-length"])))["opened"]
            self.send_response_only(204)
            self.end_headers()

    def __init__(self):
        super().__init__(("127.0.0.1", 0), self.Handler)
        self.opened = []
        threading.Thread(target=self.serve_forever).start()


class InstalledTest(unittest.TestCase):
    def setUp(self):
        scratch = tempfile.TemporaryDirectory(prefix="rouse-check-")
        self.addCleanup(scratch.cleanup)
        self.scratch = Path(scratch.name)
        self.home, self.work = self.scratch / "opt", self.scratch / "work"
        self.launcher, self.options = unpack(self.scratch, self.home)
        (self.work / "site/rules").mkdir(parents=True)
        self.work.chmod(0o777)
        self.options |= {"cwd": self.work, "umask": 0o077}
        write_tree(self.work / "site", SITE)
        self.layout, self.radio = Layout(self.work, 3), free_radio()
        self.apis = {number: f"127.0.0.1:{port}" for number, port in self.layout.apis.items()}
        self.layout.write_cluster_file()
        self.run_rouse(*self.layout.init())

    def run_rouse(self, *arguments):
        done = subprocess.run([self.launcher, *arguments, "--json"], capture_output=True, text=True, **self.options)
        self.assertIn(done.returncode, (0, 1), done.stderr)
        return json.loads(done.stdout)

    def rouse(self, *arguments):
        return self.run_rouse(*arguments, "--patience", "60")

    def start(self, name, *command):
        program = Program(self.scratch / f"{name}.log", command, stdin=subprocess.DEVNULL, **self.options)
        self.addCleanup(program.stop)
        return program

    def start_unit(self, kind, credentials, options, data=""):
        """Runs its ExecStart as systemd would, with this machine's folders in place of the unit's."""
        unit = (self.home / f"systemd/rouse-{kind}.service").read_text().replace("\\\n", " ")
        line = unit.split("ExecStart=")[1].splitlines()[0]
        for written, here in {"/opt/rouse": self.home, f"/etc/rouse/{kind}": "credentials/" + credentials,
                              "/etc/rouse/": "", "/var/lib/rouse": data, "$ROUSE_OPTIONS": options}.items():
            line = line.replace(written, str(here))
        return self.start(f"{kind}-{Path(credentials).name}", *line.split())

    def start_coordinators(self, disks):
        return [self.start_unit("coordinator", f"coordinator-{number}", f"--api {api}", f"{disks}-{number}")
                for number, api in self.apis.items()]

    def start_gateway(self):
        (folder,) = (self.work / "credentials/gateways").iterdir()
        return self.start_unit("gateway", f"gateways/{folder.name}", f"--radio {self.radio}", "state")

    def start_devices(self, *options):
        return self.start("devices", self.launcher, *self.layout.devices(self.radio), *options)

    def start_cluster(self):
        self.coordinators = self.start_coordinators("disk")
        self.rouse("apply", "site")
        self.gateway, self.devices = self.start_gateway(), self.start_devices()
        self.await_joined()

    def await_joined(self):
        until("the devices to join", lambda: self.rouse("status")["buildings"][0].get("joined") == len(LAMPS) + 1)

    def commit(self, *lines):
        self.assertEqual(self.rouse("txn", "--wait", "--deadline-ms", "20000", *lines)["outcome"], "committed")

    def tuples(self, bag):
        return [entry["tuple"] for entry in self.rouse("rd", bag)["entries"]]

    def test_a_new_unit_is_restored_without_its_momentary_command_and_the_old_one_is_shut_out(self):
        self.start_cluster()
        self.commit('put b1/door ("release", 7)', 'put b1/door ("mode", 4)')
        self.devices.printed(r'b1/door act \("release", 7\)')

        self.assertEqual(self.rouse("replace", "b1/door")["unit"], 2)
        self.assertNotEqual(self.rouse("put", "b1/door", '("mode", 9)')["outcome"], "committed")
        self.assertNotIn('("mode", 9)', self.devices.text())

        self.devices.stop()
        self.devices = self.start_devices("--unit", "b1/door=2")
        self.devices.printed(r'b1/door act \("mode", 4\)')
        self.commit('put b1/door ("mode", 5)')
        self.assertNotIn('("release", 7)', self.devices.text())
        self.assertCountEqual(self.tuples("b1/door"), [["release", 0], ["mode", 5]])

    def test_a_dead_gateway_is_one_alarm_which_the_bridge_and_a_webhook_are_told(self):
        self.start_cluster()
        port = str(free_port())
        (self.work / "broker.conf").write_text(f"listener {port} 127.0.0.1\nallow_anonymous true\n")
        self.start("broker", MOSQUITTO, "-c", "broker.conf").printed("running")
        self.start_unit("mqtt", "client", f"mqtt://127.0.0.1:{port}")
        heard = self.start("heard", shutil.which("mosquitto_sub"), "-h", "127.0.0.1", "-p", port, "-t", "rouse/alarms")
        hook = Webhook()
        self.addCleanup(hook.server_close)
        self.addCleanup(hook.shutdown)
        self.start_unit("alarms", "client", f"--webhook http://127.0.0.1:{hook.server_port}/")

        self.gateway.process.kill()
        self.assertNotEqual(self.rouse("txn", *(f'put {lamp} ("level", 1)' for lamp in LAMPS))["outcome"], "committed")
        heard.printed("unserved")
        until("health to follow", lambda: len(self.rouse("rd", "health", '(_, "unreachable")')["entries"]) > len(LAMPS))
        self.assertEqual([(alarm["kind"], alarm["subject"]) for alarm in self.rouse("alarms")["alarms"]],
                         [("unserved", "b1/gw")])
        until("the webhook", lambda: hook.opened)
        self.assertEqual([alarm["kind"] for alarm in hook.opened], ["unserved"])
        self.assertNotRegex(heard.text(), r'"total":([2-9]|\d\d)')

        self.start_gateway()
        until("the alarm to clear", lambda: not self.rouse("alarms")["alarms"])

    def test_a_lost_cluster_is_restored_from_a_backup(self):
        self.start_cluster()
        self.commit('put b1/lamp-0 ("level", 3)', 'put b1/notes ("saved")')
        self.rouse("backup", "campus.backup")
        self.commit('put b1/lamp-0 ("level", 8)', 'put b1/notes ("lost")')
        for program in *self.coordinators, self.gateway:
            program.stop()
        self.assertEqual([node.process.returncode for node in self.coordinators], [143] * 3, "as SuccessExitStatus")

        self.start_coordinators("new-disk")
        self.start_gateway()
        (paused,) = self.rouse("restore", "campus.backup")["paused"]
        self.assertEqual([(found["device"], found["kind"]) for found in paused["findings"]], [("b1/lamp-0", "differs")])
        self.assertEqual(self.rouse("resume", "--yes")["resumed"], ["b1"])
        self.devices.printed(r'(?s)\("level", 8\).*b1/lamp-0 act \("level", 3\)')
        self.assertEqual(self.tuples("b1/notes"), [["saved"]])

    @unittest.skipUnless(shutil.which("systemd-analyze"), "needs systemd")
    def test_systemd_finds_no_fault_in_the_units(self):
        units = []
        for unit in self.home.glob("systemd/*.service"):
            units.append(self.scratch / unit.name)
            units[-1].write_text(unit.read_text().replace("/opt/rouse", str(self.home)))
        done = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
        self.assertEqual((len(units), done.returncode, done.stderr), (5, 0, ""))
