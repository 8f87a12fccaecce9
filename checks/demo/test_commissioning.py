"""Units are replaced and renamed while their cell runs on, in a site whose names are not English."""

import csv
import hashlib
import hmac
import os
import subprocess
import unicodedata
from unittest import mock

from by_hand import ClusterCase
from campus import ROUSE

FAN, LAMP = "süd/küche/lüfter", "süd/廚房/燈"
FIRST_ID, SECOND_ID = "f4:ce:36:00:00:00:00:01", "f4:ce:36:00:00:00:00:02"


class CommissioningTest(ClusterCase):
    def setUp(self):
        super().setUp()
        self.list_devices(FIRST_ID, LAMP, "")
        self.issue(1)
        self.start_coordinator(1)
        self.rouse("apply", "site")
        self.start_gateways()
        self.cell = self.start_devices()
        self.await_joined(2)

    def list_devices(self, fan_id, lamp, lamp_id):
        self.write_site({
            "gateways.csv": "gateway\nsüd/gw\n",
            "devices.csv": "device,gateway,wake_period_s,on_demand,hardware_id\n"
                           f"{FAN},süd/gw,1,yes,{fan_id}\n{lamp},süd/gw,1,yes,{lamp_id}\n",
            "points.csv": f"device,point,role,type,initial\n{FAN},stufe,actuator,number,0\n{lamp},stufe,actuator,number,0\n"
                          f"{FAN},höhe,actuator,number,0\n",
        })

    def keys(self, *arguments):
        return list(csv.DictReader(self.run_rouse("keys", *arguments).stdout.splitlines()))

    def needing_keys(self):
        return self.rouse("plan", "site")["need_secrets"]["devices"]

    def command(self, device, level):
        answer = self.rouse("put", device, f'("stufe", {level})', "--wait", "--deadline-ms", "20000")
        self.assertEqual(answer["outcome"], "committed")

    def test_a_unit_with_another_hardware_id_joins_from_a_process_of_its_own(self):
        self.command(FAN, 3)
        self.assertIn("write the new unit's there", self.run_rouse("replace", FAN).stderr)
        self.list_devices(SECOND_ID, LAMP, "")
        self.assertEqual(self.needing_keys(), [FAN])
        (ahead,) = self.keys("--site", "site", "süd/küche")
        self.rouse("apply", "site")
        self.assertEqual(self.keys(FAN), [ahead])

        secret = bytes.fromhex(next((self.folder / "credentials/gateways").glob("*/cells.secret")).read_text().splitlines()[1][:64])
        label = "rouse 1 uplink " + SECOND_ID.replace(":", "")
        self.assertEqual(ahead["device_key"], hmac.digest(secret, label.encode(), hashlib.sha256)[:16].hex(":"))

        unit = self.start_devices("--device", FAN, flash="new-flash")
        unit.printed(r'lüfter act \("stufe", 3\)')
        self.command(FAN, 4)
        unit.printed(r'lüfter act \("stufe", 4\)')
        self.assertNotIn('("stufe", 4)', self.cell.text())

    def test_names_arrive_whole_under_a_locale_that_the_machine_lacks(self):
        for lacking in {"LANG": "xx_XX.UTF-8"}, {"LANG": "C.UTF-8", "LC_TIME": "xx_XX.UTF-8"}:
            others = {name: value for name, value in os.environ.items() if not name.startswith("LC_")}
            with mock.patch.dict(os.environ, others | lacking, clear=True):
                self.assertEqual(self.rouse("rd", FAN)["bag"], FAN)

    def test_keys_that_cannot_be_written_are_a_failure_unless_their_reader_has_left(self):
        reader, pipe = os.pipe()
        os.close(reader)
        for target, code in (os.open("/dev/full", os.O_WRONLY), 1), (pipe, 0):
            self.addCleanup(os.close, target)
            done = subprocess.run([ROUSE, "keys", "--site", "site", FAN], cwd=self.folder, stdout=target, stderr=subprocess.PIPE, text=True)
            self.assertEqual((done.returncode, "cut short" in done.stderr), (code, code == 1), done.stderr)

    def test_a_replaced_unit_joins_likewise_and_is_renamed_without_new_keys(self):
        self.command(LAMP, 5)
        self.rouse("replace", LAMP)
        unit = self.start_devices("--device", LAMP, "--unit", f"{LAMP}=2", flash="new-flash")
        unit.printed(r'燈 act \("stufe", 5\)')

        self.list_devices(FIRST_ID, "süd/flur/größe", "")
        self.assertEqual(self.needing_keys(), ["süd/flur/größe"])
        self.list_devices(FIRST_ID, "süd/flur/größe", self.keys(LAMP)[0]["hardware_id"])
        self.assertEqual(self.needing_keys(), [])
        self.rouse("apply", "site")

        typed_on_a_mac = unicodedata.normalize("NFD", "süd/flur/größe")
        self.assertEqual(self.tuples(typed_on_a_mac), [["stufe", 5]])
        self.command(typed_on_a_mac, 6)
        unit.printed(r'act \("stufe", 6\)')
        self.assertIn('("stufe", 6)', self.run_rouse("history", typed_on_a_mac).stdout)
        self.assertIn('("stufe", 6)', self.run_rouse("why", typed_on_a_mac).stdout)
        self.assertIn("send it composed", self.rouse("put", FAN, unicodedata.normalize("NFD", '("höhe", 1)'))["detail"])
