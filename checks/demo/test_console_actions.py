"""What the console offers, sends and says of a person's actions, against scripted answers."""

from browser import ENTER, ESCAPE, TAB
from campus import until
from test_console_states import HOLD, OPERATOR, ScriptedCase, alarm, page, status

MANUAL = HOLD | {"priority": "manual", "owner": "client:bob"}
COOLING = {"name": "b1/cooling", "kind": "setpoint", "value": 22, "declared": 22, "min": -5, "max": 26, "unit": "°C"}
LOST = 503, {"message": "no leader answered"}


def committed(*states, ops=()):
    return {"outcome": "committed", "key": "k", "building": "b1", "txn": "b1.1.1", "ops": ops, "parts": [{"state": state} for state in states]}


class ConsoleActionsTest(ScriptedCase):
    def setUp(self):
        super().setUp()
        self.server.answers |= {"holds": page([MANUAL]), "settings": page([COOLING])}
        self.server.posts_end.set()

    def reply_with(self, *replies):
        """The last is repeated."""
        self.server.reply = lambda body: replies[min(len(self.server.posts), len(replies)) - 1]

    def release(self):
        self.show("holds", "client:bob")
        self.browser.enter("[data-action=release]")
        self.browser.keys("mended", ENTER)

    def pass_minutes(self, minutes):
        self.browser.evaluate("void (now => { Date.now = () => now() + arguments[0]; })(Date.now)", minutes * 60_000)

    def test_a_transaction_without_an_answer_is_unknown_and_is_asked_again_under_its_key(self):
        self.reply_with(LOST, (202, {"outcome": "unknown"}), LOST)
        self.release()
        until("three tries", lambda: len(self.server.posts) >= 3)
        self.pass_minutes(1)
        self.browser.await_text(".outcome", "unknown.*may or may not")
        self.reply_with((200, committed("applied")))
        self.browser.click("[data-offer]")
        self.browser.await_text(".outcome", r"committed\s+applied")

        self.assertEqual(self.server.posts, [self.server.posts[0]] * len(self.server.posts))
        self.assertEqual(self.server.posts[0] | {"key": ""},
                         {"lines": 'release b1/fan ("speed") as client:bob', "priority": "manual", "why": "mended", "key": ""})

    def test_a_transaction_is_only_looked_up_once_its_key_may_have_been_forgotten(self):
        self.reply_with(LOST)
        self.release()
        self.pass_minutes(10)
        self.browser.await_text(".outcome", "Ask again")
        tries = len(self.server.posts)
        self.server.answers["transactions"] = committed("applied")
        self.browser.click("[data-offer]")
        self.browser.await_text(".outcome", "applied")

        self.assertEqual(len(self.server.posts), tries)

    def test_a_refusal_after_a_lost_try_leaves_the_outcome_unknown(self):
        self.reply_with(LOST, (403, {"message": "this needs the role operator"}))
        self.release()

        self.browser.await_text(".outcome", "unknown.*may or may not.*needs the role")

    def test_a_commit_is_pending_until_its_device_confirms_and_a_dropped_part_is_never_called_applied(self):
        self.reply_with((200, committed("pending")))
        self.server.answers["transactions"] = committed("pending")
        self.release()
        self.browser.await_text(".outcome", r"committed\s+pending")
        self.server.answers["transactions"] = committed("dropped")

        self.browser.await_text(".outcome", r"committed\s+dropped")

    def test_a_release_that_ended_nothing_says_so_and_names_the_holder(self):
        self.reply_with((200, committed("applied", ops=[
            {"op": "release", "bag": "b1/fan", "ends_nothing": True, "held_by": {"owner": "smoke", "priority": "safety", "value": 0}}])))
        self.release()

        self.browser.await_text(".outcome", "released nothing, but the output stays held at 0 by smoke")

    def test_an_acknowledgement_is_not_sent_again_once_its_alarm_has_been_raised_anew(self):
        def lose(body):
            self.server.answers["status"] = status([], [alarm(2, "bed two") | {"count": 2}])
            return LOST
        self.server.reply = lose
        self.show("alarms", "bed two")
        self.browser.click("[data-action=acknowledge]")
        self.browser.await_text(".outcome", "raised again")

        self.assertEqual(len(self.server.posts), 1)

    def test_a_number_is_sent_only_if_it_is_plain_and_in_range(self):
        self.reply_with((200, committed()))
        self.show("settings", "22 °C")
        for typed, complaint in ("1,5", "digits alone"), ("27", "outside"), ("-", "digits alone"), ("21", "Reason: fill this in"):
            self.browser.enter("[data-action=change]")
            self.browser.keys(typed, ENTER)
            self.browser.await_text("dialog [role=alert]", complaint)
            self.browser.keys(ESCAPE)
        for sent, typed in enumerate(("-.5", " +021.50 ", "0"), 1):
            self.browser.keys(ENTER, typed, TAB, "cold", ENTER)
            until("the post", lambda: len(self.server.posts) == sent)

        self.assertEqual([post["value"] for post in self.server.posts], [-0.5, 21.5, 0])

    def test_only_what_a_persons_roles_allow_is_offered(self):
        self.server.answers["me"] = OPERATOR | {"roles": ["viewer", "operator@b1/f1"]}
        self.server.answers["holds"] = page([MANUAL | {"device": "b1/f1/fan"}, MANUAL | {"device": "b1/f10/fan"}, HOLD | {"device": "b1/f1/vent"}])
        self.show("holds", "b1/f10")

        self.assertEqual(self.browser.texts("td.buttons"), ["Release", "", ""])
        self.assertEqual(self.browser.texts("#who"), ["ann (viewer, operator@b1/f1)"])

    def test_alarms_come_unacknowledged_first_then_worst_then_newest(self):
        def raised(number, severity, minute, **more):
            return alarm(number, f"number {number}") | {"severity": severity, "since": f"2030-01-02T03:0{minute}:00Z", **more}
        self.server.answers["status"] = status(
            [raised(1, "low", 9), raised(2, "critical", 8, acknowledged=True), raised(3, "critical", 1)], [raised(4, "critical", 2)])

        self.show("alarms", "(?s)number 4.*number 3.*number 1.*number 2")

    def test_an_export_that_lacks_a_building_saves_nothing_and_later_goes_on_where_it_stopped(self):
        def record(subject):
            return {"at": "2030-01-02T03:04:05Z", "kind": "action", "action": {"by": "ann", "action": "shelve", "subject": subject}}
        missing = ["b2"]
        self.server.answers["locks"] = page([])
        self.server.answers["audit"] = lambda path: (
            {"records": [record("second")], "next": None, "missing": missing} if "since=2031" in path
            else {"records": [record("first")], "next": "2031-01-01T00:00:00Z", "missing": []})
        self.show("audit?from=2030-01-02", "first")
        self.browser.click("[data-action=export-csv]")
        self.browser.await_text(".outcome", "b2 cannot be read")
        self.pass_minutes(1)
        self.browser.await_text(".outcome", "Nothing was saved")
        missing.clear()
        self.browser.click("[data-offer]")

        self.assertEqual([line.split(",")[6] for line in self.browser.take_download().splitlines()], ["subject", "first", "second"])

    def test_a_day_is_the_sites_even_when_its_clocks_skip_midnight(self):
        asked = []
        self.server.answers["status"]["buildings"][0]["time_zone"] = "America/Havana"
        self.server.answers["locks"] = page([])
        self.server.answers["audit"] = lambda path: asked.append(path.replace("%3A", ":")) or {"records": [], "next": None, "missing": []}
        self.show("audit?from=2024-03-10&to=2024-03-10", "nothing of that time")

        self.assertIn("since=2024-03-10T05:00:00.000Z&until=2024-03-11T04:00:00.000Z", asked[0])
