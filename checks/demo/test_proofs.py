"""A stage that waits for a sensor, on real processes."""

import test_edits
from by_hand import type_in
from campus import until

RULES = {"flush": 'when; rd h/smoke ("alarm", true); do; hold h/fan ("speed", 80); '
                  'then when rd h/frost ("alarm", true) within 1m; hold h/vav ("damper", 100); else; release h/fan ("speed")'}


class ProofTest(test_edits.SmallSite):
    def write_site(self):
        super().write_site(rules=RULES)

    def test_a_client_is_told_of_a_failed_proof_and_a_rule_waits_for_its_own(self):
        answer = self.rouse("txn", "--wait", 'put h/fan ("speed", 70)', 'then when rd h/frost ("alarm", true) within 1s',
                            'put h/vav ("damper", 50)', "else", 'put h/fan ("speed", 10)')
        self.assertEqual({part["device"]: part["state"] for part in answer["parts"]},
                         {"h/fan": "applied", "h/frost": "unproven", "h/vav": "skipped"})
        self.assertEqual([(op.get("stage"), op.get("within_ms"), op.get("way_out")) for op in answer["ops"]],
                         [(None, None, None), (1, 1000, None), (1, None, None), (1, None, True)])
        self.devices.printed(r'h/fan act \("speed", 10\)')
        self.assertIn(("unproven", "h/frost"), self.alarms())
        until("both follow-ups in the history", lambda: all(
            words in self.run_rouse("history", answer["txn"]).stdout for words in ("unproven at h/frost", f"else of {answer['txn']}")))

        type_in(self.devices, "h/smoke alarm true")
        until("the wait", lambda: "more for h/frost to show" in self.run_rouse("why", "flush").stdout)
        self.assertNotIn("h/vav act", self.devices.text())
        type_in(self.devices, "h/frost alarm true")
        self.devices.printed(r'h/vav act \("damper", 100\)')
        self.assertIn("Its proof came.", self.run_rouse("why", "flush").stdout)
