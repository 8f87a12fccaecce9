package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Urgency;

/** A safety transaction and some comfort ones wait for the same tuple. */
class AwaitedTupleTest {
    @ParameterizedTest
    @ValueSource(strings = {"a/fan", "b/fan"})
    void aSafetyRequestGetsTheAwaitedTupleWhereverItsDeviceIs(String fan) {
        TestCampus campus = new TestCampus();
        campus.submit("urgent", "get a/store (1); put " + fan + " (\"v\", 1)", Urgency.SAFETY);
        offerToRivals(campus, "get a/store (1)", "a/store");

        assertThat(keysCommitted(campus)).containsExactly("permit", "urgent");
    }

    @Test
    void aSafetyRuleGetsTheAwaitedTupleThatItTakesInItsActions() {
        TestCampus campus = new TestCampus(
                "rule r; priority safety; when; rd a/tokens (\"t\"); do; get a/store (1); put b/fan (\"v\", 1); end");
        offerToRivals(campus, "get a/store (1)", "a/store");

        assertThat(campus.outcomes("r")).contains(COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "put a/fan (\"v\", 1); get b/store (1)",
                "rd a/tokens (\"t\"); get b/store (?n); if ?n < 2; put b/fan (\"v\", ?n)",
                "rd a/tokens (\"t\"); rd b/store (1); put a/fan (\"v\", 1)",
                "rd a/tokens (\"t\"); get b/store (1); put b/store (2)"
            })
    void aSafetyRequestGetsAnAwaitedTupleThatComesInAnotherBuilding(String lines) {
        for (long oneWayUs : List.of(300, 10_000, 50_000)) {
            TestCampus campus = new TestCampus();
            campus.betweenShardsUs = oneWayUs;
            campus.submit("urgent", lines, Urgency.SAFETY);
            offerToRivals(campus, "get b/store (1)", "b/store");

            assertThat(keysCommitted(campus))
                    .as("those that commit, with %d us between the shards", oneWayUs)
                    .contains("urgent");
        }
    }

    @Test
    @KnownBug(name = "waiting-safety-loses-a-far-tuple", failsWith = "those that commit")
    void aDistantSafetyRequestGetsAnAwaitedTupleFromANewLeader() {
        TestCampus campus = new TestCampus();
        campus.betweenShardsUs = 100_000;
        campus.submit("urgent", "put a/fan (\"v\", 1); get b/store (1)", Urgency.SAFETY);
        campus.pass(1_000);

        campus.log("b").electAnother();
        campus.pass(10);
        campus.submit("permit", "put b/store (1)", Urgency.NORMAL);
        campus.submit("rival", "get b/store (1)", Urgency.COMFORT);
        campus.pass(5_000);

        assertThat(keysCommitted(campus)).as("the permit").contains("permit");
        assertThat(keysCommitted(campus)).as("those that commit").contains("urgent");
    }

    @Test
    void aTupleThatASafetyRequestCannotUseIsNotKeptForIt() {
        TestCampus campus = new TestCampus();
        campus.submit("urgent", "put a/fan (\"v\", 1); get b/store (?n); if ?n > 1", Urgency.SAFETY);

        assertThat(msUntilARivalHasThePermit(campus)).isLessThan(10);
    }

    @Test
    void aSafetyRequestThatIsStuckOnSomethingElseKeepsTheTupleForTwoLooks() {
        TestCampus campus = new TestCampus();
        campus.submit("urgent", "rd a/tokens (\"t\"); get b/store (?n); get a/store (?n)", Urgency.SAFETY);

        assertThat(msUntilARivalHasThePermit(campus)).isBetween(50L, 120L);
    }

    @Test
    void aSafetyRequestWhoseHomeHasGoneKeepsTheTupleForHalfASecond() {
        TestCampus campus = new TestCampus();
        campus.submit("urgent", "put a/fan (\"v\", 1); get b/store (1)", Urgency.SAFETY);
        campus.pass(100);
        campus.cutOff.add("a");

        assertThat(msUntilARivalHasThePermit(campus)).isBetween(500L, 620L);
    }

    @ParameterizedTest
    @ValueSource(longs = {100_000, 200_000, 250_000})
    void aDistantSafetyRequestGetsATupleThatItHasLookedFor(long oneWayUs) {
        for (long waitedMs = 400; waitedMs < 1_000; waitedMs += 130) {
            TestCampus campus = new TestCampus();
            campus.betweenShardsUs = oneWayUs;
            campus.submit("urgent", "put a/fan (\"v\", 1); get b/store (1)", Urgency.SAFETY);
            campus.pass(waitedMs);

            offerToRivals(campus, "get b/store (1)", "b/store");
            campus.pass(5_000);

            assertThat(keysCommitted(campus)).as("after %d ms", waitedMs).contains("urgent");
        }
    }

    @Test
    void aSafetyRequestGetsAnAwaitedTupleAtARoundTripOf400Milliseconds() {
        TestCampus campus = new TestCampus();
        campus.betweenShardsUs = 200_000;
        campus.submit("urgent", "put a/fan (\"v\", 1); get b/store (1)", Urgency.SAFETY);

        offerToRivals(campus, "get b/store (1)", "b/store");
        campus.pass(5_000);

        assertThat(keysCommitted(campus)).as("those that commit").containsExactly("permit", "urgent");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 300, 700, 1_100})
    void aSafetyRequestGetsAnAwaitedTupleAndCommitsAtARoundTripOf600Milliseconds(long waitedMs) {
        TestCampus campus = new TestCampus();
        campus.betweenShardsUs = 300_000;
        campus.measuresDelays = true;
        campus.submit("urgent", "put a/fan (\"v\", 1); get b/store (1)", Urgency.SAFETY);
        campus.pass(waitedMs);
        offerToRivals(campus, "get b/store (1)", "b/store");
        campus.pass(5_000);

        assertThat(keysCommitted(campus)).containsExactly("permit", "urgent");
    }

    @Test
    void aSafetyRequestGetsAnAwaitedTupleThatComesBehindManyThatItCannotUse() {
        TestCampus campus = new TestCampus();
        campus.submit("put b/store (5); ".repeat(300));
        campus.submit("urgent", "put a/fan (\"v\", 1); get b/store (?n); if ?n * ?n < 2", Urgency.SAFETY);
        offerToRivals(campus, "get b/store (1)", "b/store");

        assertThat(keysCommitted(campus)).contains("urgent");
    }

    @Test
    void aSafetyRequestThatNeverHearsWhatTheBagIsKeepsTheTupleForHalfASecond() {
        TestCampus campus = new TestCampus();
        campus.deaf.add("a");
        campus.submit("urgent", "put a/fan (\"v\", 1); get b/store (1)", Urgency.SAFETY);

        assertThat(330 + msUntilARivalHasThePermit(campus)).isBetween(500L, 520L);
    }

    private static long msUntilARivalHasThePermit(TestCampus campus) {
        campus.submit("rival", "get b/store (1)", Urgency.COMFORT);
        campus.pass(330);
        campus.submit("permit", "put b/store (1)", Urgency.NORMAL);
        long ms = 0;
        for (; ms < 2_000 && !keysCommitted(campus).contains("rival"); ms++) {
            campus.pass(1);
        }
        return ms;
    }

    private static void offerToRivals(TestCampus campus, String lines, String bag) {
        campus.pass(100);
        for (int rival = 0; rival < 3; rival++) {
            campus.submit("rival" + rival, lines, Urgency.COMFORT);
        }
        campus.pass(330);
        campus.submit("permit", "put " + bag + " (1)", Urgency.NORMAL);
        campus.pass(1_000);
    }

    private static List<String> keysCommitted(TestCampus campus) {
        return campus.decisions.stream()
                .filter(decision -> decision.getOutcome() == COMMITTED)
                .map(Decision::getKey)
                .toList();
    }
}
