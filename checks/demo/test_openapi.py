"""A Java client that openapi-generator makes from what a real demo serves as its description."""

import json
import shutil
import subprocess

from browser import LOOPBACK
from campus import ROOT, DemoCase


class GeneratedClientTest(DemoCase):
    def test_a_generated_client_commits_and_reads_and_knows_every_field_of_the_answers(self):
        server = self.told(r"ROUSE_SERVER=([^,]+)")
        project = shutil.copytree(ROOT / "checks/openapi", self.scratch / "project")
        with LOOPBACK.open(server + "/openapi.yaml") as description:
            (project / "openapi.yaml").write_bytes(description.read())
        for command in (["mvn", "-B", "-q", "compile", "-Ddescription.file=openapi.yaml"],
                        ["java", "-cp", "target/classes:target/dependency/*", "org.rouse.openapi.Tour",
                         server, self.told(r"token file +(\S+)")]):
            done = subprocess.run(command, cwd=project, capture_output=True, text=True)
            self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        seen = json.loads(done.stdout)

        self.assertEqual(seen["submit"]["outcome"], "committed")
        self.assertEqual(seen["lookUp"]["txn"], seen["submit"]["txn"])
        self.assertEqual([one["txn"] for one in seen["history"]["decisions"]], [seen["submit"]["txn"]])
        self.assertEqual([entry["tuple"] for entry in seen["readBag"]["entries"]], [["speed", 61.5]])
        self.assertEqual(self.rouse("rd", "b01/c01/lab-2/fan")["entries"][0]["tuple"], ["speed", 61.5])
        self.assertEqual(seen["listDevices"]["total"], 2)
        self.assertEqual(seen["createToken"]["role"], "operator")
        self.assertEqual(seen["submit"]["by"], "admin")
        self.assertEqual([(one["by"], one["action"]) for one in seen["actions"]["actions"][:2]],
                         [("admin", "revoke-token"), ("admin", "create-token")])
        self.assertIn("acknowledge", [one["action"] for one in seen["actions"]["actions"]])
        self.assertFalse(seen["applySite"]["changed"])
        self.assertEqual(seen["refusal"]["error"], "not_found")
