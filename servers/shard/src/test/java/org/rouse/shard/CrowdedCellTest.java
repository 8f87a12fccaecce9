package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Outcome.ABORTED;
import static org.rouse.messages.proto.Outcome.COMMITTED;
import static org.rouse.messages.proto.Outcome.REFUSED;
import static org.rouse.shard.TestCampus.decision;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.RadioPath;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.Urgency;
import org.rouse.tuples.Value;

/** A cell of 200 dampers and 200 thermometers, each three hops away at a fifth lost on each. */
class CrowdedCellTest {
    private static final int CROWD = 200;
    private static final String ALL_DAMPERS = "put a/damper-* (\"v\", 1)";

    private final TestCampus campus = new TestCampus(0, CROWD);
    private final TestGateway gateway = campus.gateway("a");
    private int keys;

    CrowdedCellTest() {
        for (int index = 0; index < CROWD; index++) {
            for (String device : List.of("a/damper-" + index, "a/temp-" + index)) {
                gateway.send(
                        device,
                        GatewayItem.newBuilder()
                                .setPath(RadioPath.newBuilder().setHops(3).setLossPercent(20)));
            }
            gateway.sample("a/temp-" + index, 20);
        }
        campus.pass(10);
        gateway.told.clear();
    }

    @Test
    void aBurstIsPutToTheVoteAFewAtATimeAndAllOfItCommits() {
        List<List<ShardReply>> replies = burst(Urgency.NORMAL);
        campus.pass(10);
        assertThat(prepared()).hasSizeBetween(4, 40);

        campus.pass(2_000);
        assertThat(replies).allMatch(reply -> decision(reply).getOutcome() == COMMITTED);
    }

    @Test
    void aRulesLaterFiringsDoNotPassOthersThatWait() {
        campus.install("rule badge\nwhen\nget a/reader (\"v\", ?id)\ndo\nput a/fan (\"v\", 1)\nend");
        campus.pass(300);
        gateway.mute.add("a/fan");
        IntStream.range(0, CROWD).forEach(index -> gateway.mute.add("a/damper-" + index));
        gateway.sample("a/reader", 1);
        campus.pass(10);
        burst(Urgency.NORMAL);
        gateway.sample("a/reader", 2, 3);
        campus.pass(100);
        assertThat(gateway.told).containsOnlyOnce("prepare a/fan");
    }

    @Test
    void aGatewayThatIsShortOfTimeIsGivenFewRoundsButEverySafetyOneAndThenAllTheRest() {
        gateway.strain = 9;
        campus.pass(300);
        List<List<ShardReply>> replies = burst(Urgency.NORMAL);
        submit("put a/fan (\"v\", 1)", Urgency.SAFETY, 5_000);
        campus.pass(1_500);
        assertThat(prepared()).contains("a/fan").hasSizeBetween(2, 4);

        gateway.strain = 0;
        campus.pass(2_000);
        assertThat(replies).allMatch(reply -> decision(reply).getOutcome() == COMMITTED);
    }

    @Test
    void safetyDoesNotWaitAndComfortWaitsLongest() {
        List<List<ShardReply>> comfort = burst(Urgency.COMFORT);
        List<ShardReply> normal = submit("put a/lamp (\"v\", 1)", Urgency.NORMAL, 5_000);
        submit("put a/fan (\"v\", 1)", Urgency.SAFETY, 5_000);
        campus.pass(10);
        assertThat(prepared()).contains("a/fan").doesNotContain("a/lamp");

        campus.pass(60);
        assertThat(decision(normal).getOutcome()).isEqualTo(COMMITTED);
        assertThat(comfort.get(CROWD - 1)).isEmpty();
    }

    @Test
    void aFiringThatWaitsForItsTurnKeepsTheVoteThatCameWithItsReport() {
        campus.install("rule r\nwhen\nrd a/co2 (\"v\", > 10)\ndo\nput a/fan (\"v\", 1)\nend");
        campus.pass(100);
        IntStream.range(0, 12)
                .forEach(index -> submit("put a/damper-" + index + " (\"v\", 1)", Urgency.COMFORT, 5_000));
        campus.pass(5);
        gateway.offer("a/co2", 11, 0);
        campus.pass(200);

        assertThat(campus.outcomes("r")).containsExactly(COMMITTED);
        assertThat(prepared()).doesNotContain("a/co2");
    }

    @Test
    void noRoundBeginsOnASensorThatIsStillReportingAnOutage() {
        for (int number = 1; number <= 3; number++) {
            Sample.Builder old = Sample.newBuilder().setNumber(number).setAgeMs(60_000 - number);
            gateway.send("a/co2", GatewayItem.newBuilder().setSample(old.setValue(Protos.data(Value.of(11)))));
        }
        campus.pass(10);
        submit("rd a/co2 (\"v\", > 10); put a/fan (\"v\", 1)", Urgency.NORMAL, 5_000);
        submit("rd a/co2 (\"v\", > 10); put a/lamp (\"v\", 1)", Urgency.SAFETY, 5_000);
        campus.pass(2_000);
        assertThat(prepared()).contains("a/lamp").doesNotContain("a/fan");

        campus.pass(2_500);
        assertThat(prepared()).contains("a/fan");
    }

    @Test
    void whatGetsNoTurnInTimeIsRefusedWithoutWakingAnybodyAndTheCellIsNamed() {
        muteDampers();
        List<List<ShardReply>> replies = burst(Urgency.NORMAL);
        campus.pass(4_100);

        Decision last = decision(replies.get(CROWD - 1));
        assertThat(last.getOutcome()).isEqualTo(REFUSED);
        assertThat(last.getReason()).isEqualTo(Reason.OVERLOAD);
        assertThat(last.getDetail()).contains("a/gw", "another gateway");
        assertThat(prepared()).doesNotContain("a/damper-" + (CROWD - 1));
        campus.pass(5_000);
        assertThat(campus.alarms("a")).contains("crowded a/gw");
        campus.pass(305_000);
        assertThat(campus.alarms("a")).doesNotContain("crowded a/gw");
    }

    @Test
    void votesThatCannotFitTheDeadlineAreNotAskedFor() {
        List<ShardReply> reply = submit(ALL_DAMPERS, Urgency.SAFETY, 2_000);
        campus.pass(10);

        assertThat(decision(reply).getOutcome()).isEqualTo(ABORTED);
        assertThat(decision(reply).getDetail())
                .contains("200 devices in the cell a/gw", "at least 2.1 s", "lengthen the deadline");
        assertThat(gateway.told).isEmpty();
    }

    @Test
    void moreSensorsThanCanVoteWithinTwoSecondsAreNotAskedWhateverTheDeadline() {
        List<ShardReply> reply = submit("rd all a/temp-* (\"v\", < 30)", Urgency.NORMAL, 25_000);
        campus.pass(10);

        assertThat(decision(reply).getDetail()).contains("200 sensors in the cell a/gw", "another gateway");
        assertThat(gateway.told).isEmpty();
    }

    @Test
    void aRoundThatIsTooWideForItsCellRaisesAnAlarmButNotOneWhoseDeadlineIsOnlyShort() {
        submit(ALL_DAMPERS, Urgency.NORMAL, 500);
        campus.pass(5_100);
        assertThat(campus.alarms("a")).doesNotContain("crowded a/gw");

        submit("rd all a/temp-* (\"v\", < 30)", Urgency.NORMAL, 25_000);
        campus.pass(5_100);
        assertThat(campus.alarms("a")).contains("crowded a/gw");
    }

    @Test
    void aRoundThatIsOnlyUnlikelyToFitIsTriedAndAfterItFailsIsNotTriedForAWhile() {
        muteDampers();
        List<ShardReply> first = submit(ALL_DAMPERS, Urgency.SAFETY, 3_000);
        campus.pass(3_100);
        assertThat(prepared()).hasSize(CROWD);
        assertThat(decision(first).getReason()).isEqualTo(Reason.DEADLINE);
        assertThat(decision(first).getDetail()).contains("about 3.9 s");

        gateway.mute.clear();
        List<ShardReply> second = submit(ALL_DAMPERS, Urgency.SAFETY, 3_000);
        List<ShardReply> longer = submit(ALL_DAMPERS, Urgency.SAFETY, 3_500);
        campus.pass(30_000);
        List<ShardReply> later = submit(ALL_DAMPERS, Urgency.SAFETY, 3_000);
        campus.pass(100);

        assertThat(Stream.of(second, longer, later).map(reply -> decision(reply).getOutcome()))
                .containsExactly(ABORTED, COMMITTED, COMMITTED);
    }

    @Test
    void safetyThatHasRunOutOfTimeOnceIsSoonTriedAgain() {
        muteDampers();
        submit(ALL_DAMPERS, Urgency.SAFETY, 3_000);
        campus.pass(3_100);
        gateway.mute.clear();
        campus.pass(13_000);
        List<ShardReply> again = submit(ALL_DAMPERS, Urgency.SAFETY, 3_000);
        campus.pass(100);

        assertThat(decision(again).getOutcome()).isEqualTo(COMMITTED);
    }

    @Test
    void whereFramesCollideARoundOfSeveralFarDevicesGoesAloneHoweverLongItTakes() {
        RadioPath.Builder colliding =
                RadioPath.newBuilder().setHops(3).setLossPercent(20).setSlowerPercent(50);
        IntStream.range(0, 20)
                .forEach(index -> gateway.send(
                        "a/damper-" + index, GatewayItem.newBuilder().setPath(colliding)));
        muteDampers();
        campus.pass(10);
        for (int first : List.of(0, 5)) {
            submit(
                    IntStream.range(first, first + 5)
                            .mapToObj(index -> "put a/damper-" + index + " (\"v\", 1)")
                            .collect(Collectors.joining("; ")),
                    Urgency.NORMAL,
                    10_000);
        }
        campus.pass(3_000);
        assertThat(prepared()).contains("a/damper-0").doesNotContain("a/damper-5");

        gateway.mute.clear();
        campus.pass(100);
        assertThat(prepared()).contains("a/damper-5");
    }

    @Test
    void aWideRoundAsksItsSensorOnceMoreAndBeforeItsLastVoteIsIn() {
        muteDampers();
        List<ShardReply> reply = submit("rd a/temp-0 (\"v\", < 30); " + ALL_DAMPERS, Urgency.SAFETY, 10_000);
        for (int index = 0; index < CROWD - 1; index++) {
            gateway.mute.remove("a/damper-" + index);
            campus.pass(25);
        }
        assertThat(prepared()).filteredOn("a/temp-0"::equals).hasSize(2);

        gateway.mute.clear();
        campus.pass(30);
        assertThat(decision(reply).getOutcome()).isEqualTo(COMMITTED);
        assertThat(prepared()).hasSize(CROWD + 2);
    }

    @Test
    void aCommitIsToldBeforeTheReleasesOfManySensors() {
        submit(
                "rd all a/temp-1*0 (\"v\", < 30); rd all a/temp-1*1 (\"v\", < 30); put a/fan (\"v\", 1)",
                Urgency.NORMAL,
                5_000);
        campus.pass(100);
        assertThat(gateway.told).contains("commit a/fan").doesNotContain("release a/temp-10");

        campus.pass(200);
        assertThat(gateway.told).contains("release a/temp-10");
    }

    @Test
    void sensorsThatAreUnlikelyToFitTwoSecondsAreNamedAsTheCause() {
        IntStream.range(0, CROWD).forEach(index -> gateway.mute.add("a/temp-" + index));
        List<ShardReply> reply = submit(
                IntStream.range(0, 85)
                        .mapToObj(index -> "rd a/temp-" + index + " (\"v\", < 30)")
                        .collect(Collectors.joining("; ")),
                Urgency.NORMAL,
                5_000);
        campus.pass(5_100);

        assertThat(decision(reply).getDetail()).contains("85 sensors in the cell a/gw", "another gateway");
        campus.pass(5_100);
        assertThat(campus.alarms("a")).contains("crowded a/gw");
    }

    @Test
    void aSafetyRuleThatIsUnlikelyToMeetItsDeadlineIsAnAlarmUntilItsDeadlineIsLonger() {
        for (int deadlineS : List.of(3, 5)) {
            campus.install("rule smoke\npriority safety\ndeadline " + deadlineS + "s\nwhen\nrd a/co2 (\"v\", 1)\ndo\n"
                    + IntStream.range(0, CROWD)
                            .mapToObj(index -> "put a/damper-" + index + " (\"v\", 1)\n")
                            .collect(Collectors.joining())
                    + "end");
            campus.pass(5_100);

            assertThat(campus.alarms("a").contains("too-slow smoke"))
                    .as(deadlineS + " s")
                    .isEqualTo(deadlineS == 3);
        }

        RadioPath colliding = RadioPath.newBuilder()
                .setHops(3)
                .setLossPercent(20)
                .setSlowerPercent(100)
                .build();
        IntStream.range(0, CROWD)
                .forEach(index -> gateway.send(
                        "a/damper-" + index, GatewayItem.newBuilder().setPath(colliding)));
        campus.pass(5_100);
        assertThat(campus.alarms("a")).as("where frames collide").contains("too-slow smoke");
    }

    @Test
    @KnownBug(name = "failed-comfort-round-shuts-out-safety", failsWith = "the votes of 200 devices")
    void aComfortRoundThatRanOutOfTimeDoesNotRefuseSafety() {
        gateway.mute.add("a/damper-0");
        List<ShardReply> comfort = submit(ALL_DAMPERS, Urgency.COMFORT, 3_500);
        campus.pass(4_000);
        assertThat(decision(comfort).getOutcome()).isNotEqualTo(COMMITTED);
        assertThat(prepared()).contains("a/damper-0");
        gateway.mute.clear();
        campus.pass(1_000);

        List<ShardReply> safety = submit(ALL_DAMPERS, Urgency.SAFETY, 3_500);
        campus.pass(4_000);

        assertThat(decision(safety).getOutcome())
                .as(decision(safety).getDetail())
                .isEqualTo(COMMITTED);
    }

    private void muteDampers() {
        IntStream.range(0, CROWD).forEach(index -> gateway.mute.add("a/damper-" + index));
    }

    private List<List<ShardReply>> burst(Urgency urgency) {
        return IntStream.range(0, CROWD)
                .mapToObj(index -> submit("put a/damper-" + index + " (\"v\", 1)", urgency, 5_000))
                .toList();
    }

    private List<ShardReply> submit(String lines, Urgency urgency, int deadlineMs) {
        Submit.Builder submit = Submit.newBuilder()
                .setKey("k" + ++keys)
                .setLines(lines)
                .setUrgency(urgency)
                .setDeadlineMs(deadlineMs);
        return campus.ask("a", ShardRequest.newBuilder().setSubmit(submit));
    }

    private List<String> prepared() {
        return gateway.told.stream()
                .filter(told -> told.startsWith("prepare "))
                .map(told -> told.substring("prepare ".length()))
                .toList();
    }
}
