"""Legal and spoiled records of an output that a `safety` put has latched."""

from .histories import FAN, PUMP, VENT, Case


class Latched(Case):
    def setUp(self):
        super().setUp()
        self.story.note("latch-guard", 0)
        self.value = 20
        for rule in ("shut", "shut:a", "open"):
            self.story.site["rules"][rule] = ['get b/button ("press", ?id)', f'put {VENT} ("position", ?id)']
        self.story.site["devices"]["b/button"] = self.story.site["devices"]["a/button"]
        self.story.site["priorities"]["shut"] = "safety"

    def command(self, key, *names, priority="normal", device=VENT, is_printed=True):
        t = self.value = self.value + 2
        lines = [*(f"resets {name}" for name in names), f'put {device} ("position", {t})']
        self.story.commit(key, t, t + 0.1, ("put", device, "position", t), lines=lines, priority=priority)
        if is_printed:
            self.act(t, device)

    def fire(self, rule):
        t = self.value = self.value + 2
        self.story.sense(t, "b/button", "press", t)
        self.story.fire(rule, f"{rule} {t}", t + 0.1, ("get", "b/button", "press", t), ("put", VENT, "position", t))
        self.story.device(t + 0.2, "b/button", "take", "press", t)
        self.act(t, VENT)

    def act(self, t, device):
        self.story.device(t + 0.2, device, "act", "position", t)
        self.story.final[device] = [["position", t]]

    def refuse(self, *latched_by, names=(), device=VENT, priority="normal"):
        t = self.value = self.value + 2
        self.story.abort(f"k{t}", t, *(f"resets {name}" for name in names), f'put {device} ("position", {t})', priority=priority, bag=device)
        self.story.entries[-1]["body"]["latched_by"] = list(latched_by)


class Resets(Latched):
    def test_a_lesser_put_must_name_the_latch_that_stands(self):
        for names, broken in (((), ["safety-stands"]), (("old",), ["safety-stands"]), (("new",), []), (("old, new",), [])):
            with self.subTest(names):
                self.setUp()
                self.command("old", priority="safety")
                self.command("new", priority="safety")
                self.command("lesser", *names, priority="manual")
                self.breaks(*broken)

    def test_a_reset_ends_it_and_another_output_has_none(self):
        self.command("shut", priority="safety")
        self.command("elsewhere", device=FAN)
        self.command("reset", "shut")
        self.command("later")
        self.breaks()

    def test_a_reset_that_the_device_took_before_the_put_does_not_count(self):
        self.command("reset", "shut")
        self.command("shut", priority="safety")
        self.command("later")
        self.breaks("safety-stands")

    def test_a_rule_must_name_the_rule_or_its_template(self):
        for names, broken in (([], ["safety-stands"]), (["shut:b"], ["safety-stands"]), (["shut:a"], []), (["shut"], [])):
            with self.subTest(names):
                self.setUp()
                self.story.site["resets"]["open"] = names
                self.fire("shut:a")
                self.fire("open")
                self.breaks(*broken)

    def test_no_rule_resets_a_clients_latch(self):
        self.story.site["resets"]["open"] = ["shut"]
        self.command("shut", priority="safety")
        self.fire("open")
        self.breaks("safety-stands")

    def test_a_later_stage_that_waited_through_the_put_does_not_pass_it(self):
        self.story.commit("staged", 10, 11, ("put", "a/log", "receipt", 9), "then", ("put", VENT, "position", 30))
        self.story.final["a/log"] = [["receipt", 9]]
        self.command("shut", priority="safety")
        self.story.follow("staged", "late", 30, ("put", VENT, "position", 30))
        self.act(30, VENT)
        self.assertIn("safety-stands", self.story.broken())

    def test_a_hold_must_name_it_and_does_not_end_it(self):
        self.story.site["devices"][PUMP] = {"cell": 0, "wake_s": 2, "roles": {"speed": "held", "mark": "actuator"}, "max": {}}

        def order(key, t, verb, *names, priority="normal"):
            ops = ("put", PUMP, "mark", t), (verb, PUMP, "speed", t)
            lines = [*(f"resets {name}" for name in names), *('{} {} ("{}", {})'.format(*op) for op in ops)]
            self.story.commit(key, t, t + 0.1, *ops, lines=lines, priority=priority)
            self.story.device(t + 0.2, PUMP, "act", "mark", t)

        order("shut", 20, "put", priority="safety")
        order("hold", 21, "hold", "shut")
        self.assertNotIn("safety-stands", self.story.broken())
        order("again", 22, "hold")
        self.assertIn("safety-stands", self.story.broken())

    def test_a_reset_whose_line_was_lost_is_left_to_another_check(self):
        self.command("shut", priority="safety")
        self.command("reset", "shut", is_printed=False)
        self.command("later")
        self.breaks("exactly-its-part")

    def test_a_run_in_which_nobody_met_a_latch_has_no_verdict(self):
        self.story.note("load", 100, start=0, firings_a_second=0)
        self.command("shut", priority="safety")
        self.command("reset", "shut")
        self.assertIn("safety-stands", self.story.unjudged())
        self.command("again", priority="safety")
        self.refuse("again")
        self.assertNotIn("safety-stands", self.story.unjudged())


class Refusals(Latched):
    def setUp(self):
        super().setUp()
        self.command("plain")
        self.command("old", priority="safety")
        self.command("shut", priority="safety")

    def test_one_may_name_the_latch_that_stands_though_the_request_named_an_older(self):
        self.refuse("shut")
        self.refuse("shut", names=["old"])
        self.breaks()

    def test_no_other_is_right(self):
        for named, more in (
            ("old", {}), ("plain", {}), ("shut", {"names": ["shut"]}), ("shut", {"device": FAN}), ("shut", {"priority": "safety"}),
        ):
            with self.subTest(named=named, **more):
                self.setUp()
                self.refuse(named, **more)
                self.breaks("latches-are-true")

    def test_the_last_list_has_just_the_latch_that_stands(self):
        def row(txn, value):
            return {"device": VENT, "point": "position", "value": value, "txn": txn, "rule": None}

        for rows, is_true in (([row("shut", 26)], True), ([], False), ([row("shut", 26), row("old", 24)], False), ([row("shut", 26), row("plain", 22)], False)):
            with self.subTest(rows):
                self.story.forget("latches")
                self.story.note("latches", 200, building="a", rows=rows)
                self.breaks(*["latches-are-true"] * (not is_true))
