package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;

/** A commit writes a bag of another building, whose word of it is lost. Later commits there are applied first. */
class LateCommitTest {
    private static final String PUT = "rd b/tokens (\"t\"); put a/tokens (\"t\")";
    private static final String TAKE = "rd b/tokens (\"t\"); get a/tokens (\"t\")";
    private static final String TAKE_HERE = "get a/tokens (\"t\")";
    private static final String PUT_HERE = "put a/tokens (\"t\")";

    private static final String HERE = "when; rd a/tokens (\"t\"); do; put a/store (1)";
    private static final String TIMED = "when for 1s; rd a/tokens (\"t\"); do; put a/store (1)";
    private static final String WITH_A_FAR_BAG = "when; rd a/tokens (\"t\"); rd b/tokens (\"t\"); do; put a/store (1)";
    private static final String FOLLOWING = "when; rd b/count (\"n\", 0); rd a/tokens (\"t\"); do; put b/store (1)";

    @ParameterizedTest
    @ValueSource(strings = {HERE, TIMED, WITH_A_FAR_BAG, FOLLOWING})
    void aPutThatCameBeforeTheLastTakeKeepsTheMatchUp(String lines) {
        TestCampus campus = started(lines);
        commitUnheard(campus, PUT);
        commit(campus, TAKE_HERE);
        hear(campus);

        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {HERE, TIMED, WITH_A_FAR_BAG, FOLLOWING})
    void aTakeThatCameBeforeTheNextPutEndsTheMatch(String lines) {
        TestCampus campus = started(lines);
        commitUnheard(campus, TAKE);
        commit(campus, PUT_HERE);
        hear(campus);

        assertThat(repeats(campus)).containsExactly(false, false);
    }

    @ParameterizedTest
    @ValueSource(strings = {HERE, TIMED, WITH_A_FAR_BAG, FOLLOWING})
    void aTakeThatLeftAnotherTupleEndsNothing(String lines) {
        TestCampus campus = started(lines);
        commit(campus, PUT_HERE);
        commitUnheard(campus, TAKE);
        commit(campus, PUT_HERE);
        hear(campus);

        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
    }

    @Test
    void aPutKeepsUpAMatchThatAnotherBagOfTheBuildingHad() {
        TestCampus campus = started("when; rd a/tokens (\"t\"); or a/store (\"t\"); do; put a/count (1)");
        commitUnheard(campus, "rd b/tokens (\"t\"); put a/store (\"t\")");
        commit(campus, TAKE_HERE);
        hear(campus);

        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
    }

    @Test
    void aBagThatOnlySeemedEmptyMissesNothing() {
        TestCampus campus = started("priority safety; when; none a/tokens (\"t\"); do; put a/store (1)");
        commitUnheard(campus, PUT);
        commit(campus, TAKE_HERE);
        hear(campus);

        assertThat(repeats(campus)).isEmpty();
        assertThat(campus.alarms("a")).isEmpty();
    }

    @Test
    void aMatchThatIsStillDueIsNotMissed() {
        TestCampus campus = started("priority safety; when; rd a/tokens (\"t\"); do; rd a/store (\"go\")");
        commitUnheard(campus, PUT);
        commit(campus, TAKE_HERE);
        hear(campus);

        assertThat(campus.alarms("a")).noneMatch(alarm -> alarm.toString().contains("missed"));
    }

    @Test
    void aFiringBeforeTheWordHasComeMayBeARepeat() {
        TestCampus campus = started(HERE);
        commitUnheard(campus, PUT);
        commit(campus, TAKE_HERE);
        commit(campus, PUT_HERE);
        hear(campus);

        assertThat(repeats(campus)).containsExactly(false, true);
    }

    @ParameterizedTest
    @ValueSource(strings = {HERE, TIMED, WITH_A_FAR_BAG, FOLLOWING})
    void afterAnOutageTheMatchThatAPutBeginsMayBeARepeat(String lines) {
        TestCampus campus = started(lines);
        commitUnheard(campus, PUT);
        commit(campus, TAKE_HERE);
        campus.log("a").goDownFor(5_000);
        hear(campus);

        assertThat(repeats(campus)).containsExactly(false, true);
    }

    @ParameterizedTest
    @ValueSource(strings = {HERE, FOLLOWING})
    void afterAnOutageASafetyRuleFiresForABreakThatMayHaveBeen(String lines) {
        TestCampus campus = started("priority safety; " + lines);
        commitUnheard(campus, TAKE);
        commit(campus, PUT_HERE);
        campus.log("a").goDownFor(5_000);
        hear(campus);

        assertThat(repeats(campus)).containsExactly(false, true);
    }

    @Test
    void afterAFailoverAnyOtherRuleMayHaveMissedIt() {
        TestCampus campus = started(HERE);
        commitUnheard(campus, TAKE);
        commit(campus, PUT_HERE);
        campus.log("a").electAFollower();
        hear(campus);

        assertThat(repeats(campus)).containsExactly(false);
        assertThat(campus.mayHaveMissed("r")).containsExactly("a/tokens");
    }

    @ParameterizedTest
    @ValueSource(strings = {HERE, TIMED, WITH_A_FAR_BAG, FOLLOWING})
    void aWordThatIsHeldUpOnItsWayToANewLeaderBeginsNoSureMatch(String lines) {
        TestCampus campus = started(lines);
        commitUnheard(campus, PUT);
        commit(campus, TAKE_HERE);
        campus.deaf.clear();
        campus.stalledUntilUs.put("b", campus.clock.nowUs() + 4_000_000);
        campus.log("a").electAFollower();
        hear(campus);

        assertThat(repeats(campus)).isIn(List.of(false), List.of(false, true));
    }

    @ParameterizedTest
    @ValueSource(strings = {HERE, TIMED, WITH_A_FAR_BAG, FOLLOWING})
    void aDoubtCoversItsMatchThoughTheClockMovesWithinATask(String lines) {
        TestCampus campus = started(lines);
        commitUnheard(campus, PUT);
        commit(campus, TAKE_HERE);
        campus.log("a").electAFollower();
        campus.usAClockRead = 5;
        hear(campus);

        assertThat(repeats(campus)).isIn(List.of(false), List.of(false, true));
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
    void aDoubtOutlastsItsLeader(int step, boolean isOutage) {
        TestCampus campus = started("when; rd a/tokens (\"t\"); or a/store (\"t\"); do; put a/lamp (\"v\", 1)");
        commitUnheard(campus, PUT);
        commit(campus, TAKE_HERE);
        campus.gateway("a").mute.add("a/lamp");
        List<Runnable> steps =
                List.of(() -> commit(campus, "put a/store (\"t\")"), () -> hear(campus), () -> campus.pass(100));
        for (int index = 0; index < steps.size(); index++) {
            if (index == step || (index == 0 && step == 2)) {
                if (isOutage) {
                    campus.log("a").goDownFor(5_000);
                } else {
                    campus.log("a").electAFollower();
                }
                campus.pass(1_000);
            }
            steps.get(index).run();
        }
        campus.gateway("a").mute.clear();
        campus.pass(30_000);

        assertThat(repeats(campus)).containsExactly(false, true);
    }

    private static List<Boolean> repeats(TestCampus campus) {
        return campus.decisions.stream()
                .filter(decision -> decision.getRule().equals("r") && decision.getOutcome() == COMMITTED)
                .map(Decision::getMayBeRepeat)
                .toList();
    }

    private static TestCampus started(String lines) {
        TestCampus campus = new TestCampus("rule r; " + lines + "; end");
        campus.pass(3_000);
        return campus;
    }

    private static void commit(TestCampus campus, String lines) {
        var reply = campus.submit(lines);
        campus.pass(200);
        assertThat(TestCampus.decision(reply).getOutcome()).isEqualTo(COMMITTED);
    }

    /** Building b decides it, and a is left deaf with its share prepared. */
    private static void commitUnheard(TestCampus campus, String lines) {
        int before = campus.decisions.size();
        campus.submit(lines);
        while (campus.decisions.subList(before, campus.decisions.size()).stream()
                .allMatch(Decision::hasRule)) {
            campus.clock.advance(100);
        }
        campus.deaf.add("a");
        campus.pass(50);
    }

    private static void hear(TestCampus campus) {
        campus.deaf.clear();
        campus.pass(15_000);
    }
}
