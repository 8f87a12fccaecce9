"""Legal and spoiled histories of a stage that waits for its airflow. The commit is at 10 s, and the proof has 2 s."""

from .wing_histories import WingCase, op

FAN, AIRFLOW, DAMPER, BYPASS = (f"w/lab/{name}" for name in ("fan", "airflow", "damper", "bypass"))
PROVEN = {DAMPER: "applied", BYPASS: "skipped"}
GIVEN_UP = {DAMPER: "skipped", BYPASS: "applied", AIRFLOW: "unproven"}


class Proofs(WingCase):
    def start(self, parts=None):
        proof = op("rd", AIRFLOW, stage=1, proof='("flow", > 0)', within_ms=2000)
        self.txn = self.ask(10, op("put", FAN, "position", 7), proof, parts=parts)["txn"]
        return self.move(10.1, FAN, 7)

    def prove(self, t, flow=5, sensed=10.5):
        self.sense(sensed, AIRFLOW, "flow", flow)
        self.decide(t, op("rd", AIRFLOW, "flow", flow), op("put", DAMPER, "position", 7), follows=self.txn)
        self.move(t + 0.1, DAMPER, 7)
        self.marks.append(["proven", 7])

    def give_up(self, t):
        self.decide(t, reason="unproven", follows=self.txn, bag=AIRFLOW)
        self.decide(t + 0.1, op("put", BYPASS, "position", 7), follows=self.txn, way_out=True)
        self.move(t + 0.2, BYPASS, 7)
        self.marks.append(["failed", 7])
        self.last_alarms.append(["unproven", AIRFLOW, 1])

    def stop_the_fan(self, t):
        self.ask(t, op("put", FAN, "position", 8))
        self.move(t + 0.1, FAN, 8)

    def test_a_proved_stage_passes(self):
        self.start(PROVEN)
        self.prove(11)
        self.breaks()

    def test_a_way_out_when_the_time_is_up_passes(self):
        self.start(GIVEN_UP)
        self.give_up(12)
        self.breaks()

    def test_both_courses_fail(self):
        self.start()
        self.prove(11)
        self.give_up(12)
        self.breaks("one-course-runs")

    def test_neither_course_fails(self):
        self.start()
        self.breaks("one-course-runs")

    def test_a_way_out_that_ran_twice_fails(self):
        self.start()
        self.give_up(12)
        self.marks.append(["failed", 7])
        self.breaks("one-course-runs")

    def test_a_damper_that_opens_beside_the_way_out_fails(self):
        self.start()
        self.give_up(12)
        self.move(13, DAMPER, 7)
        self.breaks("one-course-runs", "outputs-follow-the-log")

    def test_a_damper_before_its_fan_fails(self):
        self.start()["t"] = 11.5
        self.prove(11)
        self.breaks("one-course-runs")

    def test_an_early_way_out_needs_a_newer_command(self):
        self.start()
        self.give_up(11)
        self.breaks("one-course-runs")
        self.stop_the_fan(10.8)
        self.breaks()

    def test_a_stage_after_its_fan_was_stopped_fails(self):
        self.start()
        self.stop_the_fan(10.8)
        self.prove(11)
        self.breaks("one-course-runs")

    def test_a_failed_proof_with_no_alarm_fails(self):
        self.start()
        self.give_up(12)
        self.last_alarms.clear()
        self.breaks("one-course-runs")

    def test_parts_of_the_other_course_fail(self):
        self.start(PROVEN)
        self.give_up(12)
        self.breaks("one-course-runs")

    def test_a_reading_that_does_not_fit_fails(self):
        self.start()
        self.prove(11, flow=-5)
        self.breaks("proof-was-true")

    def test_a_reading_that_came_afterward_fails(self):
        self.start()
        self.prove(11, sensed=11.5)
        self.breaks("proof-was-true")

    def test_a_reading_that_the_sensor_had_replaced_fails(self):
        self.start()
        self.prove(11)
        self.sense(10.8, AIRFLOW, "flow", -6)
        self.breaks("proof-was-true")

    def test_the_room_may_have_changed_under_the_vote_for_two_seconds(self):
        self.start()
        self.prove(11, sensed=5)
        changed = self.line(9.5, AIRFLOW, "sample", "flow", -6)
        self.breaks()
        changed["t"] = 8.5
        self.breaks("proof-was-true")

    def test_a_late_stage_needs_a_change_of_leader(self):
        self.start()
        self.prove(13)
        self.breaks("proof-was-true")
        self.look(12, term=2)
        self.breaks()
