package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.Figures;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.Inspect.View;
import org.rouse.messages.proto.Inspection;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.Recall;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.ShardStatus;
import org.rouse.messages.proto.TimelineRow;
import org.rouse.messages.proto.Totals;
import org.rouse.messages.proto.ValueData;
import org.rouse.rules.Limits;

/** What people are told of cells, pauses, waits and their own actions. */
class OversightTest {
    private static final long START_US = 1_800_000_000_000_000L;
    private static final String HIGH = "rule high\nwhen\nrd a/co2 (\"v\", > 10)\ndo\nput a/fan (\"v\", 80)\nend";

    private final TestCampus campus = new TestCampus(START_US, HIGH);
    private final TestGateway gateway = campus.gateway("a");

    @Test
    void aCellWithoutAGatewayKeepsItsStartAcrossLeadersAndNoneOfItsDevicesIsOk() {
        long lostUs = campus.clock.wallUs();
        campus.cutOff.add("a/gw");
        campus.pass(3_000);
        assertThat(status().getHealthMap()).containsEntry("unreachable", 5).containsEntry("ok", 0);
        assertThat(inspect("a", View.CELLS, "").getCells(0).getGateway()).isEmpty();

        campus.log("a").electAnother();
        campus.pass(100);
        assertThat(alarm("unserved").getSinceUs()).isBetween(lostUs - 200_000, lostUs);

        campus.cutOff.clear();
        campus.pass(500);
        assertThat(campus.alarms("a")).doesNotContain("unserved a/gw");
    }

    @Test
    void aNewSessionOrLeaderIsNotACellWithoutAGateway() {
        for (Runnable routine : List.<Runnable>of(campus.log("a")::electAnother, campus::install)) {
            campus.cutOff.add("a/gw");
            routine.run();
            for (int look = 0; look < 10; look++) {
                campus.pass(50);
                assertThat(campus.alarms("a")).doesNotContain("unserved a/gw");
            }
            campus.cutOff.clear();
            campus.pass(500);
        }
    }

    @Test
    void aPauseIsSinceItsOrderAndNamesItsToken() {
        long pausedUs = campus.clock.wallUs();
        campus.ask(
                "a",
                ShardRequest.newBuilder()
                        .setMend(Mend.newBuilder()
                                .setPause(Pause.newBuilder().setBy("ann").setWhy("a drill"))));
        campus.pass(30_000);

        assertThat(alarm("paused").getSinceUs()).isBetween(pausedUs, pausedUs + 100_000);
        assertThat(actions()).containsExactly("ann pause a a drill");
    }

    @Test
    void acknowledgementsAndOrdersNameTheirTokensUnderALaterLeader() {
        campus.submit("rd a/count (\"n\", _)\nalarm \"leak\"");
        campus.pass(100);
        campus.ask(
                "a",
                ShardRequest.newBuilder()
                        .setAcknowledge(Acknowledge.newBuilder().setAlarm(1).setBy("ann")));
        campus.ask(
                "a",
                ShardRequest.newBuilder()
                        .setDisable(Disable.newBuilder()
                                .setRule("high")
                                .setForMs(60_000)
                                .setBy("bo")));
        campus.pass(100);
        campus.log("a").electAnother();
        campus.pass(100);

        assertThat(actions()).containsExactly("ann acknowledge k1 alarm a:1: leak", "bo disable high for 60 s");
    }

    @Test
    void aCommitWhoseDevicesAreAllElsewhereHasItsOutcomeAtHome() {
        List<ShardReply> reply = campus.submit("rd b/count (\"n\", _)\nput a/lamp (\"v\", 1)");
        campus.pass(500);
        String txn = Protos.text(TestCampus.decision(reply).getTxn());

        assertThat(inspect("b", View.TIMELINE, txn).getTimelinesList())
                .extracting(TimelineRow::getOutcome)
                .containsExactly("committed");
        assertThat(inspect("b", View.TIMELINES, "a/lamp").getTotal()).isOne();
        assertThat(inspect("b", View.TIMELINES, "a/fan").getTotal()).isZero();
    }

    @Test
    void theWaitRunsFromTheSampleToTheOutcomesArrivalAndNotToItsAcknowledgement() {
        gateway.asleep.add("a/fan");
        gateway.send(
                "a/co2",
                GatewayItem.newBuilder()
                        .setSample(Sample.newBuilder()
                                .setNumber(1)
                                .setAgeMs(300)
                                .setValue(ValueData.newBuilder().setInteger(11))));
        campus.pass(4_000);
        long number = gateway.items.stream()
                .filter(ShardItem::hasCommit)
                .findAny()
                .orElseThrow()
                .getCommit()
                .getNumber();
        gateway.send("a/fan", GatewayItem.newBuilder().setApplied(number).setDeliveredAfterUs(100_000));
        campus.pass(100);

        Totals totals = inspect("a", View.METRICS, "").getTotals();
        assertThat(totals.getWaitedUs()).isBetween(420_000L, 460_000L);
        assertThat(totals.getWaits(Figures.bucket(Figures.WAIT_BOUNDS_MS, 450_000)))
                .isOne();
    }

    @Test
    void theListOfBatteriesLeavesOutDevicesOnTheMains() {
        assertThat(inspect("a", View.BATTERIES, "").getBatteriesList()).hasSize(5);

        campus.allowanceUa = Limits.MAINS_ALLOWANCE_UA;
        campus.install(HIGH);
        campus.pass(100);
        assertThat(inspect("a", View.BATTERIES, "").getBatteriesList()).isEmpty();
    }

    @Test
    void abortsAreCountedByReasonThoughNoTransactionOfThisLeaderMadeThem() {
        gateway.mute.add("a/lamp");
        campus.submit("put a/lamp (\"v\", 1)");
        campus.pass(100);
        campus.log("a").electAnother();
        campus.pass(100);
        campus.submit("put a/store (");
        campus.pass(100);

        assertThat(inspect("a", View.METRICS, "").getTotals().getAbortsMap())
                .containsEntry("failover", 1L)
                .containsEntry("invalid", 1L)
                .containsEntry("nok", 0L);
    }

    @Test
    void aReadThatDoesNotFitItsAskersRoomSaysSoInsteadOfBeingGathered() {
        campus.submit(("put a/store (\"" + "x".repeat(4_000) + "\")\n").repeat(10));
        campus.pass(100);
        ShardRequest.Builder read =
                ShardRequest.newBuilder().setRead(ReadBag.newBuilder().setBag("a/store"));
        int needed = ask("a", read.setMostBytes(10_000)).getNeedsBytes();

        assertThat(needed).isGreaterThan(40_000);
        assertThat(ask("a", read.setMostBytes(needed)).getContents().getBags(0).getEntriesCount())
                .isEqualTo(10);
    }

    private List<String> actions() {
        return ask("a", ShardRequest.newBuilder().setActions(Recall.newBuilder().setLimit(9)))
                .getActions()
                .getActionsList()
                .stream()
                .map(one -> String.join(" ", one.getBy(), one.getVerb(), one.getSubject(), one.getDetail()))
                .toList();
    }

    private ShardStatus status() {
        return ask("a", ShardRequest.newBuilder().setStatus(true)).getStatus();
    }

    private Alarm alarm(String kind) {
        return status().getAlarmsList().stream()
                .filter(alarm -> alarm.getKind().equals(kind))
                .findAny()
                .orElseThrow(() -> new AssertionError("no " + kind));
    }

    private Inspection inspect(String building, View view, String search) {
        return ask(
                        building,
                        ShardRequest.newBuilder()
                                .setInspect(Inspect.newBuilder()
                                        .setView(view)
                                        .setSearch(search)
                                        .setLimit(9)))
                .getInspection();
    }

    private ShardReply ask(String building, ShardRequest.Builder request) {
        List<ShardReply> reply = campus.ask(building, request);
        campus.pass(20);
        return reply.get(0);
    }
}
