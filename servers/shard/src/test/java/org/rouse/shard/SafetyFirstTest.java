package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.ABORTED;
import static org.rouse.messages.proto.Outcome.COMMITTED;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;

/** Lesser work fills each queue of a leader in turn, and {@code safety} work comes last. */
class SafetyFirstTest {
    private final TestCampus campus = new TestCampus();

    @Test
    void requestsThatALeaderHasNoTimeForAreServedByPriority() {
        campus.usAClockRead = 100;
        flood(300, "put a/store (1)", Urgency.COMFORT);
        campus.submit("manual", "put a/store (1)", Urgency.MANUAL);
        campus.submit("safety", "put a/store (1)", Urgency.SAFETY);
        campus.pass(100);

        assertThat(keysCommitted()).hasSize(302);
        assertThat(keysCommitted().subList(0, 60)).containsSubsequence("safety", "manual");
    }

    @Test
    void readsThatALeaderHasNoTimeForLetASafetyRequestPass() {
        campus.usAClockRead = 1_000;
        List<ShardReply> last = List.of();
        for (int count = 0; count < 100; count++) {
            last = campus.ask(
                    "a", ShardRequest.newBuilder().setRead(ReadBag.newBuilder().setBag("a/store")));
        }
        campus.submit("safety", "put a/store (1)", Urgency.SAFETY);
        campus.pass(100);

        assertThat(last.get(0).getContents().getBags(0).getEntriesList()).hasSize(1);
    }

    @Test
    void aRequestThatWaitedForItsTurnCannotUndoTheSafetyCommandThatPassedIt() {
        campus.usAClockRead = 200;
        flood(300, "put a/store (1)", Urgency.NORMAL);
        List<ShardReply> passed = campus.submit("passed", "put a/fan (\"v\", 1)", Urgency.COMFORT);
        campus.submit("safety", "put a/fan (\"v\", 2)", Urgency.SAFETY);
        campus.usAClockRead = 0;
        campus.pass(2_000);

        assertThat(TestCampus.decision(passed).getDetail()).contains("is latched at (\"v\", 2) by a safety request");
    }

    @Test
    void aSafetyRequestThatHasWaitedForATuplePassesTheReadersOfItsFan() {
        campus.submit("safety", "get a/store (1); put a/fan (\"v\", 1)", Urgency.SAFETY);
        flood(3_000, "rd a/fan (\"v\", _)", Urgency.NORMAL);
        campus.pass(50);
        campus.submit("put a/store (1)");
        campus.pass(150);

        assertThat(keysCommitted()).contains("safety").hasSizeLessThan(1_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"put a/count (1)", "put b/count (1); put a/count (1)"})
    void longTransactionsLeaveTheLogShortAndSafetyDoesNotWaitForThat(String lines) {
        campus.log("a").commitUs = 100_000;
        flood(100, ("put a/store (\"" + "x".repeat(4_000) + "\"); ").repeat(20), Urgency.NORMAL);
        campus.submit("safety", lines, Urgency.SAFETY);
        campus.pass(150);
        assertThat(keysCommitted()).contains("safety").hasSizeLessThan(10);

        campus.pass(2_000);
        assertThat(keysCommitted()).hasSize(101);
    }

    @Test
    void safetyIsPromptAllThroughAFloodThatIsAnsweredByItsDeadline() {
        campus.install(
                "rule r; priority safety; when; rd a/co2 (\"v\", ?n); if ?n > 0; do; put a/fan (\"v\", ?n); end");
        campus.pass(300);
        campus.log("a").commitUs = 100_000;
        List<List<ShardReply>> flood = IntStream.range(0, 600)
                .mapToObj(number -> campus.submit(puts("a/store", 4_000)))
                .toList();

        for (int round = 1; round <= 11; round++) {
            campus.gateway("a").sample("a/co2", round);
            campus.submit("safety" + round, "put a/count (1)", Urgency.SAFETY);
            campus.pass(500);
            assertThat(keysCommitted()).contains("safety" + round);
            assertThat(campus.outcomes("r")).hasSize(round).containsOnly(COMMITTED);
        }
        assertThat(flood)
                .extracting(reply -> TestCampus.decision(reply).getOutcome())
                .containsOnly(COMMITTED, ABORTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4_000})
    void longTransactionsDoNotShutOutOneFromAnotherBuilding(int chars) {
        campus.log("a").commitUs = 100_000;
        flood(200, puts("a/store", 4_000), Urgency.COMFORT);
        campus.submit("far", "put b/count (1); " + puts("a/count", chars), Urgency.COMFORT);
        campus.pass(500);

        assertThat(keysCommitted()).contains("far");
    }

    @Test
    void longTransactionsFromAnotherBuildingLeaveRoomForAMoreUrgentOne() {
        campus.log("a").commitUs = 100_000;
        flood(200, "put b/count (1); " + puts("a/store", 4_000), Urgency.COMFORT);
        campus.pass(150);
        campus.submit("manual", "put a/count (1)", Urgency.MANUAL);
        campus.pass(350);

        assertThat(keysCommitted()).contains("manual").hasSizeLessThan(60);
    }

    @Test
    void aRequestThatWaitedForAHandoverCannotUndoASafetyRuleThatFiredMeanwhile() {
        TestCampus guarded =
                new TestCampus("rule r; priority safety; when; rd a/co2 (\"v\", 7); do; put a/fan (\"v\", 2); end");
        guarded.log("a").shard().drain();
        List<ShardReply> older = guarded.submit("older", "put a/fan (\"v\", 1)", Urgency.COMFORT);
        guarded.pass(50);
        guarded.gateway("a").sample("a/co2", 7);
        guarded.pass(2_000);

        assertThat(guarded.outcomes("r")).containsExactly(COMMITTED);
        assertThat(TestCampus.decision(older).getDetail()).contains("is latched at (\"v\", 2) by the safety rule r");
    }

    @Test
    void aLesserHolderThatRanksAsOlderHoldsUpSafetyForHalfASecond() {
        campus.gateway("a").mute.add("a/lamp");
        campus.submit("old", "put a/fan (\"v\", 1); put a/lamp (\"v\", 1)", Urgency.COMFORT);
        campus.pass(50);
        campus.suspendedUs += 40_000_000;
        campus.submit("safety", "put a/fan (\"v\", 2)", Urgency.SAFETY);
        campus.pass(600);

        assertThat(keysCommitted()).containsExactly("safety");
    }

    private static String puts(String bag, int chars) {
        return ("put " + bag + " (\"" + "x".repeat(chars) + "\"); ").repeat(20);
    }

    private void flood(int count, String lines, Urgency urgency) {
        IntStream.range(0, count).forEach(number -> campus.submit("flood" + number, lines, urgency));
    }

    private List<String> keysCommitted() {
        return campus.decisions.stream()
                .filter(decision -> decision.getOutcome() == COMMITTED)
                .map(Decision::getKey)
                .toList();
    }
}
