"""A small cluster whose nodes a test starts, stops and replaces one by one."""

import json
import socket
import subprocess
import tempfile
import unittest
from pathlib import Path

from campus import ROUSE, Program, until
from ports import free_port


class ClusterCase(unittest.TestCase):
    def setUp(self):
        scratch = tempfile.TemporaryDirectory(prefix="rouse-check-")
        self.addCleanup(scratch.cleanup)
        self.folder = Path(scratch.name)
        self.radio = f"127.0.0.1:{free_port(socket.SOCK_DGRAM)}"
        self.launcher = ROUSE
        self.programs = 0
        self.apis, self.addresses = {}, {}
        self.release = self.run_rouse("--version").stdout.split()[1]

    def issue(self, coordinators):
        """Call it once the folder has its site, and again for more coordinators."""
        for number in range(len(self.apis) + 1, coordinators + 1):
            self.apis[number] = f"127.0.0.1:{free_port()}"
            self.addresses[f"coordinator-{number}"] = ("127.0.0.1", free_port())
        (self.folder / "cluster.csv").write_text("coordinator,address\n" + "".join(
            f"{name},{host}:{port}\n" for name, (host, port) in self.addresses.items()))
        self.run_rouse("init", "--site", "site", "--coordinators", str(coordinators),
                       "--server", ",".join(f"http://{api}" for api in self.apis.values()))

    def write_site(self, files):
        for name, text in files.items():
            (self.folder / "site" / name).parent.mkdir(parents=True, exist_ok=True)
            (self.folder / "site" / name).write_text(text)

    def run_rouse(self, *arguments):
        return subprocess.run([self.launcher, *arguments], capture_output=True, text=True, cwd=self.folder)

    def rouse(self, *arguments):
        done = self.run_rouse(*arguments, "--json", "--patience", "60")
        self.assertIn(done.returncode, (0, 1), done.stderr)
        return json.loads(done.stdout)

    def start(self, name, *command):
        self.programs += 1
        program = Program(self.folder / f"{name}-{self.programs}.log", command, stdin=subprocess.PIPE, cwd=self.folder)
        self.addCleanup(kill, program)
        return program

    def start_coordinator(self, number):
        return self.start("coordinator", self.launcher, "coordinator", "--credentials", f"credentials/coordinator-{number}",
                          "--data", f"data/{number}", "--cluster", "cluster.csv", "--api", self.apis[number],
                          *(["--replicas", "1"] if len(self.apis) == 1 else []))

    def start_gateways(self):
        return self.start("gateway", self.launcher, "gateway", "--cluster", "cluster.csv", "--radio", self.radio,
                          "--credentials", *(self.folder / "credentials/gateways").iterdir())

    def start_gateway(self, name):
        return self.start("gateway", self.launcher, "gateway", "--cluster", "cluster.csv", "--radio", self.radio,
                          "--credentials", "credentials/gateways/" + name.replace("/", "%2F"))

    def start_devices(self, *options, flash="flash"):
        return self.start("devices", self.launcher, "devices", "site", "--data", flash, "--radio", self.radio, "--show",
                          *options)

    def await_joined(self, devices):
        until("the devices to join",
              lambda: sum(building.get("joined", 0) for building in self.rouse("status")["buildings"]) == devices)

    def tuples(self, bag):
        return [entry["tuple"] for entry in self.rouse("rd", bag)["entries"]]

    def await_health(self, device, state):
        until(f"{device} to be {state}", lambda: [device, state] in self.tuples("health"))


def kill(program):
    program.process.kill()
    program.process.wait()
    program.process.stdin.close()


def type_in(program, line):
    program.process.stdin.write(f"{line}\n".encode())
    program.process.stdin.flush()
