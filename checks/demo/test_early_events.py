"""A reset that is pressed too soon, on real processes."""

import test_edits
from by_hand import type_in
from campus import until

POINTS = [*test_edits.POINTS[:4], "h/frost,reset,event,boolean,"]
SMOKE = 'when; rd h/smoke ("alarm", true); do; hold h/fan ("speed", 0)'
RESET = 'when; get h/frost ("reset", _); rd h/smoke ("alarm", false); do; release h/fan ("speed") as smoke'


class EarlyEventsTest(test_edits.SmallSite):
    def write_site(self, option="discard early events; "):
        super().write_site(POINTS, {"smoke": SMOKE, "reset": option + RESET})

    def test_a_reset_counts_only_once_the_smoke_has_cleared(self):
        type_in(self.devices, "h/smoke alarm true")
        self.await_holds(("h/fan", "smoke"))
        type_in(self.devices, "h/frost reset true")
        until("the discard in the history", lambda: "discarded" in self.run_rouse("history", "reset").stdout)
        self.assertRegex(self.run_rouse("why", "reset").stdout, "(?s)It discards an event unless.*came before its other lines")

        type_in(self.devices, "h/smoke alarm false")
        until("the clear reading", lambda: "false" in self.run_rouse("rd", "h/smoke").stdout)
        self.await_holds(("h/fan", "smoke"))
        type_in(self.devices, "h/frost reset true")
        self.await_holds()

        self.write_site("keep early events; ")
        self.assertRegex(self.run_rouse("plan", "site").stdout, "reset")
        self.write_site("")
        self.assertIn("write 'discard early events'", self.run_rouse("plan", "site").stderr)
