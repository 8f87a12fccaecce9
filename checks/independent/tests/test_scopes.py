"""Legal and illegal records of tokens with a scope and an expiry."""

from .histories import FAN, VENT, Case, _committed

END = 50


class ScopesTest(Case):
    def setUp(self):
        super().setUp()
        self.story.final |= {"a/room/log": [], "a/room-2/log": [], "a/seen": []}
        self.story.note("guest token", 10, name="g", roles=["operator@a/room", "viewer@a/seen", f"viewer@{FAN}"], expires=END, status=201)
        self.ask(11, 200, FAN)
        self.refusal = self.ask(12, 403, VENT)
        self.expired = self.ask(END + 1, 401, FAN)

    def ask(self, t, status, bag, role="viewer", body=None, **more):
        fields = {"token": "g", "coordinator": 1, "sent": t, "needs": [[role, bag]], "status": status, "body": body or {}}
        return self.story.note("guest", t, **fields | more)

    def put(self, t, status, bag):
        self.ask(t, status, bag, "operator", key="g1", lines=f'put {bag} ("receipt", 1)')
        body = {**_committed("g1", t + 1, [("put", bag, "receipt", 1)]), "key": "g1"}
        self.story.note("outcome", t + 1, body=body)
        self.story.final[bag] = [["receipt", 1]]

    def stream(self, t, bag):
        self.story.commit("other", t, t + 1, ("put", bag, "receipt", 2))
        self.story.final[bag] = [["receipt", 2]]
        self.story.note("guest outcome", t + 5, token="g", coordinator=1, body=self.story.body_of("other"))

    def test_a_commit_in_scope_that_was_sent_just_before_the_end_is_legal(self):
        self.put(END - 0.1, 200, "a/room/log")
        self.breaks()
        self.assertFalse({"scopes-hold", "tokens-expire"} & self.story.unjudged())

    def test_a_zone_does_not_cover_a_name_that_only_begins_like_it(self):
        self.put(20, 200, "a/room-2/log")
        self.breaks("scopes-hold")

    def test_a_viewers_put_that_commits_behind_a_refusal_is_found(self):
        self.put(20, 403, "a/seen")
        self.breaks("scopes-hold")

    def test_a_read_outside_the_scope_is_found(self):
        self.ask(20, 200, VENT)
        self.breaks("scopes-hold")

    def test_a_refusal_inside_the_scope_is_found(self):
        self.ask(20, 403, FAN)
        self.breaks("scopes-hold")

    def test_a_reason_may_name_a_hidden_device_but_a_row_may_not(self):
        self.ask(20, 200, FAN, body={"rows": [{"device": FAN, "why": f"like {VENT}"}]})
        self.breaks()
        self.ask(21, 200, FAN, body={"rows": [{"device": VENT}]})
        self.breaks("scopes-hold")

    def test_a_streamed_line_outside_the_scope_is_found(self):
        self.stream(20, "a/room-2/log")
        self.breaks("scopes-hold")

    def test_a_read_after_the_end_is_found(self):
        self.ask(END + 0.1, 200, FAN)
        self.breaks("tokens-expire")

    def test_an_unanswered_request_after_the_end_that_commits_is_found(self):
        self.put(END + 0.1, 0, "a/room/log")
        self.breaks("tokens-expire")

    def test_a_token_may_end_while_a_request_waits_but_not_sooner(self):
        self.ask(END + 1, 401, FAN, sent=END - 1)
        self.breaks()
        self.ask(END - 1, 401, FAN)
        self.breaks("tokens-expire")

    def test_an_outcome_from_before_the_end_may_arrive_after_it(self):
        self.stream(END - 2, "a/room/log")
        self.breaks()

    def test_a_stream_that_outlives_its_token_is_found(self):
        self.stream(END + 0.1, "a/room/log")
        self.breaks("tokens-expire")

    def test_a_slow_clock_excuses_only_its_own_coordinator_and_only_while_it_is_slow(self):
        self.story.note("clock", 60, hours=-1, nodes=["coordinator-1"])
        self.story.note("clock", 80, hours=0, nodes=["coordinator-1"])
        self.ask(70, 200, FAN)
        self.breaks()
        self.ask(70, 200, FAN, coordinator=2)
        self.ask(90, 200, FAN)
        self.assertEqual(len(self.story.verdicts()["tokens-expire"]), 2)

    def test_a_run_without_refusals_proves_nothing(self):
        self.refusal["status"] = self.expired["status"] = 503
        self.assertLessEqual({"scopes-hold", "tokens-expire"}, self.story.unjudged())
