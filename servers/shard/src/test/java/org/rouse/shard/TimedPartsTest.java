package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Began;
import org.rouse.messages.proto.Commit;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Names;
import org.rouse.tuples.Nameplate;

/** The gateway here acknowledges without saying when a part began, unless a test speaks for it. */
class TimedPartsTest {
    private static final String FAN = "hold a/fan (\"v\", 1) for 10s; ";
    private static final String BOTH = FAN + "hold a/lamp (\"v\", 1) for 10s";

    private TestCampus campus = new TestCampus();

    @Test
    void promptOldFirmwareRaisesNoAlarm() {
        send(BOTH, 12_000);

        assertThat(parts()).containsOnly("APPLIED");
        assertThat(campus.alarms("a")).isEmpty();
    }

    @Test
    void oldFirmwareThatAcknowledgesAHoldLateMayBeOutOfStep() {
        acknowledgeAfter(BOTH, 4_000);

        assertThat(parts()).anyMatch(part -> part.startsWith("APPLIED") && part.contains("may not end together"));
        assertThat(campus.alarms("a")).containsExactly("apart a/lamp");
    }

    @Test
    void aDeviceIsLeftToSayWhetherItsHoldWasInTime() {
        boot(Nameplate.SPEAKS_PROTOCOL_4);
        campus.gateway("a").asleep.add("a/lamp");
        send(BOTH, 12_000);
        say("a/lamp", Began.newBuilder().setHoldsMs(30));

        assertThat(parts()).containsOnly("APPLIED");
    }

    @Test
    void aCommandThatOldFirmwareAcknowledgesAfterTheHoldMayHaveComeAfterIt() {
        acknowledgeAfter(FAN + "put a/lamp (\"v\", 1)", 12_000);

        assertThat(parts()).anyMatch(part -> part.contains("may never have stood together"));
    }

    @Test
    void aLateCommandIsJudgedAfterASnapshotAndARenameOnceItsLoneHoldIsAcknowledged() {
        campus.gateway("a").asleep.addAll(List.of("a/fan", "a/lamp"));
        send(FAN + "put a/lamp (\"v\", 1)", 13_000);
        say("a/lamp", Began.newBuilder().setCommandsMs(12_000));
        assertThat(campus.alarms("a")).doesNotContain("apart a/lamp");
        campus.rename("a/fan", "a/blower");
        campus.pass(500);
        campus.log("a").electAnother();
        campus.pass(1_000);
        campus.gateway("a").asleep.clear();
        campus.pass(500);
        campus.log("a").electAnother();
        campus.pass(1_000);

        assertThat(parts()).anyMatch(part -> part.contains("the hold on a/fan"));
        assertThat(campus.alarms("a")).contains("apart a/lamp");
    }

    /** split-stage-is-apart-in-silence: the fan's hold is carried out, and only its first put is superseded. */
    @ParameterizedTest
    @ValueSource(strings = {"a/lamp", "b/lamp"})
    void aLateCommandIsReportedThoughAnotherLineForItsHolderWasSuperseded(String lamp) {
        campus = new TestCampus(0, 2);
        hearFrom("a/damper-1", "a/fan", lamp);
        campus.gateway("a").asleep.add("a/damper-1");
        send(
                "put a/damper-1 (\"v\", 1); then; " + FAN + "put a/fan (\"v\", 3); put a/fan (\"v\", 2); put " + lamp
                        + " (\"v\", 1)",
                27_000);
        campus.submit("put a/fan (\"v\", 2)");
        campus.pass(500);
        assertThat(campus.decisions).extracting(Decision::getReason).contains(Reason.SUPERSEDED);

        endWithALateCommand("a/damper-1", lamp);

        assertThat(campus.alarms("a")).contains("apart " + lamp);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a/lamp", "b/lamp"})
    void aLateCommandIsReportedThoughItsHoldersEarlierStageWasDropped(String lamp) {
        hearFrom("a/lamp", "a/fan", "b/lamp");
        campus.gateway("a").asleep.add("a/fan");
        send(FAN + "hold a/lamp (\"v\", 2) for 10s; then; " + FAN + "put " + lamp + " (\"v\", 1)", 12_000);
        say("a/fan", Began.newBuilder().setDropped(true));
        campus.gateway("a").asleep.clear();
        campus.gateway(Names.building(lamp)).asleep.add(lamp);
        long dropped = campus.status("a").getAlarmsList().stream()
                .filter(alarm -> alarm.getKind().equals("dropped"))
                .findAny()
                .orElseThrow()
                .getId();
        campus.ask(
                "a",
                ShardRequest.newBuilder()
                        .setAcknowledge(
                                Acknowledge.newBuilder().setAlarm(dropped).setBy("ann")));

        endWithALateCommand("a/fan", lamp);

        assertThat(campus.alarms("a")).contains("apart " + lamp);
    }

    @Test
    void aCommitThatIsHeldUpBetweenShardsKeepsItsStart() {
        campus.gateway("a").mute.add("a/fan");
        send(FAN + "hold b/lamp (\"v\", 1) for 10s", 100);
        campus.betweenShardsUs = 2_000_000;
        campus.gateway("a").mute.clear();
        campus.pass(100);
        campus.deaf.add("b");
        campus.betweenShardsUs = 300;
        campus.pass(1_850);
        campus.deaf.clear();
        campus.pass(3_000);

        assertThat(TestCampus.decision(lookUp()).getOpsCount()).isEqualTo(2);
        assertThat(commits("b").get(0).getStart().getAtUs()
                        - commits("a").get(0).getStart().getAtUs())
                .isBetween(-50_000L, 50_000L);
    }

    @Test
    void aGatewayIsGivenNoStartBeforeItHasTheLeadersClock() {
        campus.gateway("a").asleep.add("a/lamp");
        send(BOTH, 500);
        campus.gateway("a").restart();
        campus.gateway("a").holdUpFor(800);
        campus.gateway("a").items.clear();
        campus.pass(700);
        assertThat(commits("a")).isEmpty();

        campus.pass(2_000);
        assertThat(commits("a")).isNotEmpty().allMatch(Commit::hasStart);
    }

    private void boot(int revision) {
        campus.gateway("a").boot("a/lamp", revision);
        campus.pass(200);
    }

    /** A stage is over only on devices that have been heard since they joined. */
    private void hearFrom(String... devices) {
        for (String device : devices) {
            campus.gateway(Names.building(device)).boot(device, Nameplate.SPEAKS_PROTOCOL_4);
        }
        campus.pass(200);
    }

    private void send(String lines, long passMs) {
        campus.submit("k", "may end apart; " + lines, Urgency.NORMAL);
        campus.pass(passMs);
    }

    private void acknowledgeAfter(String lines, long ms) {
        campus.gateway("a").asleep.add("a/lamp");
        send(lines, ms);
        campus.gateway("a").asleep.clear();
        campus.pass(200);
    }

    private void endWithALateCommand(String waking, String late) {
        campus.gateway("a").asleep.remove(waking);
        campus.gateway(Names.building(late)).asleep.add(late);
        campus.pass(13_000);
        campus.gateway(Names.building(late)).asleep.clear();
        campus.pass(3_000);
    }

    private void say(String device, Began.Builder began) {
        campus.gateway("a").send(device, GatewayItem.newBuilder().setApplied(1).setBegan(began));
        campus.pass(200);
    }

    private List<Commit> commits(String building) {
        return campus.gateway(building).items.stream()
                .filter(ShardItem::hasCommit)
                .map(ShardItem::getCommit)
                .toList();
    }

    private List<ShardReply> lookUp() {
        List<ShardReply> reply = campus.ask("a", ShardRequest.newBuilder().setLookUp("k"));
        campus.pass(100);
        return reply;
    }

    private List<String> parts() {
        return lookUp().get(0).getAnswer().getPartsList().stream()
                .map(TimedPartsTest::words)
                .toList();
    }

    private static String words(PartState part) {
        return (part.getState() + " " + part.getApart()).strip();
    }
}
