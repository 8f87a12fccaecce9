"""What a person at the command line is told when holds meet rules, puts and releases."""

import csv
import io

import test_edits
from by_hand import type_in
from campus import until

RULES = {"smoke": 'when; rd h/smoke ("alarm", true); do; put h/fan ("speed", 0); put h/vav ("damper", 0)'}
HOLD = 'hold h/fan ("speed", 37.5) for 37m as client:janitor'
RELEASE = 'release h/fan ("speed") as client:janitor'
HELD = "stays held at 37.5 by client:janitor at the priority manual"


class HoldTest(test_edits.SmallSite):
    def write_site(self):
        super().write_site(rules=RULES)

    def said(self, *words):
        return self.run_rouse(*words).stdout

    def test_every_command_names_the_hold_until_a_safety_put_ends_it(self):
        self.assertRegex(self.said("plan", "site"), r"under holds': 1 rule\n  smoke\nEnds the lower holds.*\n  smoke")
        self.rouse("txn", "--wait", "--priority", "manual", "--key", "janitor", HOLD)

        self.assertIn(HELD, self.said("txn", "--wait", 'put h/fan ("speed", 80)'))
        self.assertRegex(self.said("txn", "--wait", RELEASE), f"released nothing.*{HELD}")
        self.assertRegex(self.said("why", "smoke"), r'put h/fan .*"speed", 80.*"speed", 37.5\) is held by client:janitor')
        pair = self.rouse("txn", "--deadline-ms", "500", 'put h/fan ("speed", 90)', 'put h/vav ("damper", 100)')
        self.assertEqual((pair["reason"], pair["bag"]), ("nok", "h/fan"))
        self.assertIn("client:janitor", pair["detail"])
        under = self.rouse("txn", "--wait", 'put h/fan ("speed", 90) under holds', 'put h/vav ("damper", 70)')
        self.assertEqual(under["ops"][0]["held_by"], {"owner": "client:janitor", "priority": "manual", "value": 37.5})

        type_in(self.devices, "h/smoke alarm true")
        self.devices.printed(r'h/fan act \("speed", 0\)')
        self.await_holds()
        until("the owner's alarm", lambda: ("hold-ended", "h/fan") in self.alarms())
        rows = list(csv.DictReader(io.StringIO(self.said("history", "client:janitor", "--csv"))))
        self.assertEqual(rows[0]["ops"], f"{HOLD} at the priority manual")
        self.assertEqual(rows[-1]["rule"], "smoke")
        self.assertIn(f"{RELEASE} at the priority manual, for the safety put", rows[-1]["ops"])
        self.assertNotRegex(self.devices.text(), r'h/fan act \("speed", [89]0|"damper", 100')
