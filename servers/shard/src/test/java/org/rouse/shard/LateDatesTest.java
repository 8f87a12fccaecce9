package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Outcome;

/** A session's first batches all take 3 s, so their samples may be that much older than their dates. */
class LateDatesTest {
    private static final String LASTING = "rule r; when for 5s; rd a/co2 (\"v\", > 10); do; put a/fan (\"v\", 0); end";
    private static final String ARMED =
            "rule r; when; rd a/co2 (\"v\", > 10); rd a/tokens (\"t\"); do; put a/fan (\"v\", 0); end";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMatchThatMayHaveOutlastedItsTimerIsInDoubtOnceUnderAnyLeader(boolean failsOver) {
        TestCampus campus = slowStart(LASTING, 11);
        if (failsOver) {
            campus.log("a").electAFollower();
        }
        endAfter(campus, 3_000);
        campus.log("a").electAFollower();
        campus.pass(5_000);

        assertThat(campus.mayHaveMissed("r")).containsExactly("a/co2");
    }

    @Test
    void aMatchThatIsTooShortEvenByItsEarliestDateHasNoRecord() {
        TestCampus campus = slowStart(LASTING, 11);
        endAfter(campus, 1_000);

        assertThat(campus.outcomes("r")).isEmpty();
    }

    @Test
    void aMatchThatLastsFiresByItsLatestDateAndIsInNoDoubt() {
        TestCampus campus = slowStart(LASTING, 11);
        campus.pass(4_500);
        assertThat(campus.outcomes("r")).isEmpty();
        endAfter(campus, 2_000);

        assertThat(campus.outcomes("r")).containsExactly(Outcome.COMMITTED);
    }

    @Test
    void aBreakAmongTheLateSamplesLeavesOneDoubt() {
        TestCampus campus = slowStart(LASTING, 11, 0, 11);
        endAfter(campus, 3_000);

        assertThat(campus.mayHaveMissed("r")).containsExactly("a/co2");
    }

    @Test
    void aMatchThatHasFiredDoesNotAccountForTheOneAfterALateBreak() {
        TestCampus campus = new TestCampus(LASTING);
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(6_000);
        holdUp(campus, 0, 11);
        campus.pass(3_100);
        endAfter(campus, 3_000);

        assertThat(campus.outcomes("r")).containsExactly(Outcome.COMMITTED, Outcome.ABORTED);
        assertThat(campus.mayHaveMissed("r")).containsExactly("a/co2");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 600})
    void laterReadingsDoNotCrowdOutALateBeginning(int readings) {
        TestCampus campus =
                slowStart("rule r; when for 10s; rd a/co2 (\"v\", ?v); if ?v > 10; do; put a/fan (\"v\", 0); end", 11);
        for (int index = 0; index < readings; index++) {
            campus.gateway("a").sample("a/co2", 12 + index);
            campus.pass(6_000 / readings);
        }
        endAfter(campus, 2_000);

        assertThat(campus.mayHaveMissed("r")).containsExactly("a/co2");
    }

    @Test
    void aLateDateIsInDoubtInAnotherBuildingToo() {
        TestCampus campus = slowStart(
                "rule r; when for 5s; rd b/tokens (\"t\"); rd a/co2 (\"v\", > 10); do; put b/fan (\"v\", 0); end", 11);
        endAfter(campus, 3_000);

        assertThat(campus.mayHaveMissed("r")).containsExactly("a/co2");
    }

    @Test
    void aReadingThatMayHaveComeBeforeAnotherLineFailedIsInDoubt() {
        TestCampus campus = new TestCampus(ARMED);
        holdUp(campus, 11);
        campus.pass(2_000);
        campus.submit("get a/tokens (\"t\")");
        endAfter(campus, 5_000);

        assertThat(campus.mayHaveMissed("r")).containsExactly("a/co2");
    }

    @Test
    void aReadingThatSurelyCameAfterAnotherLineFailedHasNoRecord() {
        TestCampus campus = new TestCampus(ARMED);
        campus.submit("get a/tokens (\"t\")");
        campus.pass(500);
        holdUp(campus, 11);
        endAfter(campus, 7_000);

        assertThat(campus.outcomes("r")).isEmpty();
    }

    @Test
    void anAlternativeThatMayHaveEndedBeforeAnotherBeganLeavesASecondMatchInDoubt() {
        TestCampus campus = new TestCampus(
                "rule r; when; rd a/co2 (\"v\", > 10); or b/co2 (\"v\", > 10); do; put a/fan (\"v\", 0); end");
        campus.gateway("a").sample("a/co2", 11);
        campus.pass(3_000);
        holdUp(campus, 0);
        campus.pass(2_000);
        campus.gateway("b").sample("b/co2", 11);
        campus.pass(90_000);

        assertThat(campus.mayHaveMissed("r")).containsExactly("a/co2");
    }

    private static TestCampus slowStart(String rule, long... readings) {
        TestCampus campus = new TestCampus(rule);
        holdUp(campus, readings);
        campus.pass(3_100);
        return campus;
    }

    private static void holdUp(TestCampus campus, long... readings) {
        campus.gateway("a").restart();
        campus.gateway("a").holdUpFor(3_020);
        campus.pass(20);
        campus.gateway("a").sample("a/co2", readings);
    }

    private static void endAfter(TestCampus campus, long ms) {
        campus.pass(ms);
        campus.gateway("a").sample("a/co2", 0);
        campus.pass(5_000);
    }
}
