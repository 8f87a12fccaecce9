"""A small cluster whose nodes a test starts, stops and replaces one by one."""

import json
import subprocess
import tempfile
import unittest
from pathlib import Path

from campus import ROUSE, Program, until
from launcher import Layout, free_radio, gateway_credentials, write_tree


class ClusterCase(unittest.TestCase):
    def setUp(self):
        scratch = tempfile.TemporaryDirectory(prefix="rouse-check-")
        self.addCleanup(scratch.cleanup)
        self.folder = Path(scratch.name)
        self.layout, self.radio = Layout(self.folder), free_radio()
        self.launcher = ROUSE
        self.programs = 0
        self.apis = {}
        self.release = self.run_rouse("--version").stdout.split()[1]

    def issue(self, coordinators):
        """Call it once the folder has its site, and again for more coordinators."""
        self.layout.grow(coordinators)
        self.apis |= {number: f"127.0.0.1:{port}" for number, port in self.layout.apis.items()}
        self.layout.write_cluster_file()
        self.run_rouse(*self.layout.init())

    def write_site(self, files):
        write_tree(self.folder / "site", files)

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

    def start_node(self, *arguments):
        return self.start(arguments[0], self.launcher, *arguments)

    def start_coordinator(self, number, replicas=None):
        return self.start_node(*self.layout.coordinator(number, f"data/{number}", 1 if len(self.apis) == 1 else replicas))

    def start_gateways(self):
        return self.start_node(*self.layout.gateway(self.radio))

    def start_gateway(self, name, *options):
        return self.start_node(*self.layout.gateway(self.radio, gateway_credentials(name)), *options)

    def start_devices(self, *options, flash="flash"):
        return self.start_node(*self.layout.devices(self.radio, flash), *options)

    def await_joined(self, devices):
        until("the devices to join",
              lambda: sum(building.get("joined", 0) for building in self.rouse("status")["buildings"]) == devices)

    def tuples(self, bag):
        return [entry["tuple"] for entry in self.rouse("rd", bag)["entries"]]

    def await_health(self, device, state):
        until(f"{device} to be {state}", lambda: [device, state] in self.tuples("health"))


def kill(program):
    program.process.end()
    program.process.stdin.close()


def type_in(program, line):
    program.process.type(line)
