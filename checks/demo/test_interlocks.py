"""What a person at the command line is told of an interlock."""

import test_edits
from by_hand import type_in
from campus import until

RULES = {"smoke": 'when; rd h/smoke ("alarm", true); do; put h/vav ("damper", 1)'}
NEVER = 'never choked\n  h/fan ("speed", > 70)\n  h/vav ("damper", < 10)\n  exempt smoke\nend\n'
RUN, OPEN = 'put h/fan ("speed", 80)', 'put h/vav ("damper", 100)'


class InterlockTest(test_edits.SmallSite):
    def write_site(self):
        super().write_site(rules=RULES)
        (self.folder / "site/rules/never.rules").write_text(NEVER)

    def test_only_an_exempt_rule_breaks_an_interlock_and_every_command_says_so(self):
        self.rouse("txn", "--wait", 'put h/vav ("damper", 0)')
        refused = self.rouse("txn", "--priority", "safety", OPEN, RUN)
        self.assertEqual((refused["reason"], refused["bag"]), ("nok", "h/vav"))
        self.assertRegex(refused["detail"], "the interlock choked .* with a then between")
        self.assertEqual(self.rouse("txn", "--wait", OPEN, "then", RUN)["outcome"], "committed")
        self.assertRegex(self.run_rouse("why", "choked").stdout, "It is not broken.\nIt binds every rule and person but smoke")
        until("the refusal in the history", lambda: "the interlock choked" in self.run_rouse("history", "choked").stdout)

        type_in(self.devices, "h/smoke alarm true")
        until("both alarms", lambda: {("interlock", "choked"), ("exempted", "choked")} <= set(self.alarms()))
        self.assertEqual(self.rouse("txn", 'put h/fan ("speed", 90)')["reason"], "nok")
        self.rouse("txn", "--wait", 'put h/fan ("speed", 0)')
        until("the end of the breach", lambda: ("interlock", "choked") not in self.alarms())
