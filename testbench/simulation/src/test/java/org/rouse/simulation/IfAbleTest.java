package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Urgency.MANUAL;
import static org.rouse.messages.proto.Urgency.NORMAL;
import static org.rouse.messages.proto.Urgency.SAFETY;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.hardware.MemoryFlash;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine.Target;
import org.rouse.replication.LogSizes;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Stimulus;
import org.rouse.tuples.Value;

/** A command that says {@code if able} lets the rest go ahead without its device, and is delivered when that returns. */
class IfAbleTest {
    static final String POINTS = """
            b1/fan,speed,actuator,number,,0,
            b1/damper,open,actuator,number,,0,
            b1/lamp,on,actuator,number,,0,
            b1/door,pulse,actuator,number,,0,yes
            """;
    static final String INTERLOCK = "never draught; b1/damper (\"open\", > 50); b1/fan (\"speed\", < 50); end\n";
    private static final String BOTH = "put b1/damper (\"open\", 1) if able; put b1/lamp (\"on\", 1)";

    private final EditedCampus site = new EditedCampus(POINTS, "");

    @Test
    void theFirstAttemptFindsTheDeviceDeadAndGoesOnWithinItsDeadline() {
        site.device("b1/damper", Action.JAM, true);

        Decision decision = site.await(site.send("k", BOTH)).getAnswer().getDecision();
        site.pass(3);

        assertThat(decision.getOpsList()).extracting(Op::getLeftOut).containsExactly("silent", "");
        assertThat(site.parts("k")).containsExactly("b1/damper LEFT_OUT", "b1/lamp APPLIED");
        assertThat(site.moves("b1/lamp")).containsExactly("(\"on\", 1)");
        assertThat(site.alarms("b1", "left-out")).extracting(Alarm::getSubject).containsExactly("b1/damper");

        revive("b1/damper");
        assertThat(site.moves("b1/damper")).containsExactly("(\"open\", 1)");
        assertThat(site.alarms("b1", "left-out")).isEmpty();
    }

    @Test
    void aDeviceThatHasNeverJoinedIsLeftOutAndIsGivenItsCommandWhenItDoes() {
        EditedCampus fresh = new EditedCampus(
                EditedCampus.files(POINTS, "", Map.of()), id -> new MemoryFlash(), List.of("b1/damper"));

        Decision decision = fresh.await(fresh.send("k", BOTH)).getAnswer().getDecision();
        assertThat(decision.getOpsList()).extracting(Op::getLeftOut).containsExactly("silent", "");

        fresh.device("b1/damper", Action.KILL, false);
        fresh.pass(30);
        assertThat(fresh.moves("b1/damper")).containsExactly("(\"open\", 1)");
        assertThat(fresh.alarms("b1", "left-out")).isEmpty();
    }

    @Test
    void aRuleGoesAheadWithinSecondsOfFindingItsDeviceDead() {
        site.apply(POINTS, "rule go; when; get b1/notes (1); do; " + BOTH + "; end", Map.of());
        site.device("b1/damper", Action.JAM, true);

        site.commit("put b1/notes (1)");
        site.pass(5);

        assertThat(site.moves("b1/lamp")).containsExactly("(\"on\", 1)");
    }

    @ParameterizedTest
    @CsvSource({"DEVICE, b2/valve, 16", "GATEWAY, b2/gw, 22"})
    void aRuleGoesAheadWithoutASleeperOrACellThatHasJustDied(
            Target target, String name, int withinS, @TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited("put b1/purges (1)", "put b2/valve (\"open\", 1) if able; put b1/fan (\"speed\", 80)"));
        shop.campus.fault(target, name, Action.KILL, true);

        shop.sample("b1/co2", "ppm", 1500);
        shop.pass(withinS);

        assertThat(shop.moves()).contains("b1/fan 80");
        shop.campus.fault(target, name, Action.KILL, false);
        shop.pass(60);
        assertThat(shop.moves()).containsOnlyOnce("b2/valve 1");
    }

    @Test
    void aDeviceThatReturnedUnderTheBackupGatewayIsNotLeftOutByTheFirst(@TempDir Path folder) throws IOException {
        Workshop shop = new Workshop(folder, LogSizes.DEFAULT, "b2/gw");
        shop.apply(shop.edited("put b1/purges (1)", "put b1/fan (\"speed\", 80) if able; put b1/lamp (\"on\", 1)"));
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.JAM, true);
        shop.sample("b1/co2", "ppm", 1500);
        shop.pass(10);
        shop.campus.fault(Target.GATEWAY, "b1/gw", Action.ISOLATE, true);
        shop.pass(10);
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.JAM, false);
        shop.sample("b1/co2", "ppm", 400);
        shop.pass(20);
        shop.campus.fault(Target.GATEWAY, "b1/gw", Action.ISOLATE, false);
        shop.campus.fault(Target.GATEWAY, "b2/gw", Action.KILL, true);
        shop.pass(10);

        shop.campus.fault(Target.DEVICE, "b1/fan", Action.JAM, true);
        shop.campus.cell("b1/gw").devices().stimulate(new Stimulus(1, 0, "b1/co2", "ppm", Value.of(1500), List.of()));
        shop.clock.advance(500_000);
        assertThat(shop.moves()).as("while a few frames are lost").containsOnlyOnce("b1/lamp 1");
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.JAM, false);
        shop.pass(2);

        assertThat(shop.moves()).filteredOn("b1/lamp 1"::equals).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"put b1/damper (\"open\", 2)", "rd b1/damper (\"open\", _)"})
    void anotherLineOnTheDeviceStillNeedsIt(String line) {
        kill("b1/damper");

        assertThat(submit(NORMAL, line + "; " + BOTH).getReason()).isEqualTo(Reason.UNREACHABLE);
        assertThat(site.moves("b1/lamp")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"put b1/notes (1) if able", "put b1/door (\"pulse\", 1) if able"})
    void onlyALastingCommandCanSayIt(String line) {
        assertThat(submit(NORMAL, line).getDetail()).contains("not momentary");
    }

    @Test
    void onlyTheNewestCommandIsDelivered() {
        kill("b1/damper");
        for (int value = 1; value <= 300; value++) {
            site.commit("put b1/damper (\"open\", " + value + ") if able");
        }

        revive("b1/damper");

        assertThat(site.moves("b1/damper")).containsExactly("(\"open\", 300)");
    }

    @Test
    void aReturningOutputGoesStraightToWhereItsCommandsLeaveIt() {
        commit(MANUAL, "hold b1/damper (\"open\", 5) as client:ann");
        site.pass(2);
        kill("b1/damper");
        commit(MANUAL, "release b1/damper (\"open\") as client:ann if able");
        commit(NORMAL, "put b1/damper (\"open\", 100) if able");
        commit(NORMAL, "hold b1/damper (\"open\", 60) if able");
        commit(SAFETY, "hold b1/damper (\"open\", 7) as client:smoke if able");

        revive("b1/damper");

        assertThat(site.moves("b1/damper").stream().distinct()).containsExactly("(\"open\", 5)", "(\"open\", 7)");
        assertThat(site.holds()).containsExactlyInAnyOrder("b1/damper client:smoke", "b1/damper client");
    }

    @Test
    void aHoldThatWasReleasedMeanwhileNeverReachesTheDevice() {
        kill("b1/damper");
        site.commit("hold b1/damper (\"open\", 60) if able");
        site.commit("release b1/damper (\"open\") if able");

        revive("b1/damper");

        assertThat(site.moves("b1/damper")).doesNotContain("(\"open\", 60)");
        assertThat(site.holds()).isEmpty();
    }

    @Test
    void aSafetyPutLatchesThoughItIsLeftOutAndEndsLowerHolds() {
        kill("b1/damper");
        commit(MANUAL, "hold b1/damper (\"open\", 60) if able");
        Decision stop = commit(SAFETY, "put b1/damper (\"open\", 7) if able");
        site.commit("put b1/damper (\"open\", 7) if able");
        assertThat(submit(NORMAL, BOTH).getLatchedByList()).containsExactly(stop.getTxn());

        revive("b1/damper");

        assertThat(site.moves("b1/damper")).containsOnly("(\"open\", 7)");
        assertThat(site.holds()).isEmpty();
        assertThat(submit(NORMAL, BOTH).getLatchedByList()).containsExactly(stop.getTxn());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResetThatIsLeftOutEndsTheLatchAtOnce(boolean wasDelivered) {
        if (!wasDelivered) {
            kill("b1/damper");
        }
        Decision stop = commit(SAFETY, "put b1/damper (\"open\", 7) if able");
        if (wasDelivered) {
            site.pass(2);
            kill("b1/damper");
        }

        site.commit("resets " + Protos.text(stop.getTxn()) + "\n" + BOTH);
        site.commit("put b1/damper (\"open\", 2) if able");
        revive("b1/damper");

        assertThat(site.moves("b1/damper")).endsWith("(\"open\", 2)").hasSize(wasDelivered ? 2 : 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " if able"})
    void aSafetyPutThatIsLeftOutEndsALowerHoldThatWaitsAfterThen(String able) {
        String lines = "put b1/fan (\"speed\", 1); put b1/lamp (\"on\", 1); then; hold b1/damper (\"open\", 9)" + able;
        site.commitBehindTheBackOf("b1/fan", Action.JAM, "b1/lamp", "k", lines);
        site.device("b1/damper", Action.FAULT, true);
        site.pass(5);
        Decision safety = commit(SAFETY, "put b1/damper (\"open\", 2) if able");

        revive("b1/fan");
        commit(NORMAL, "resets " + Protos.text(safety.getTxn()) + "; put b1/damper (\"open\", 5) if able");
        site.device("b1/damper", Action.FAULT, false);
        site.pass(60);

        assertThat(site.moves("b1/damper")).containsExactly("(\"open\", 5)");
        assertThat(site.parts("k")).contains("b1/damper SUPERSEDED");
    }

    @Test
    void aLateSafetyPutDoesNotTakeTheLatchFromANewerOne() {
        kill("b1/damper");
        commit(SAFETY, "put b1/damper (\"open\", 7) if able");
        CompletableFuture<ShardReply> newer = site.send("b1", "newer", SAFETY, "put b1/damper (\"open\", 7)");

        site.device("b1/damper", Action.JAM, false);
        Decision second = site.await(newer).getAnswer().getDecision();
        site.pass(10);

        assertThat(submit(NORMAL, BOTH).getLatchedByList()).containsExactly(second.getTxn());
    }

    @Test
    void anInterlockTakesALeftOutDeviceAtItsWorst() {
        site.apply(POINTS, INTERLOCK, Map.of());
        site.commit("put b1/fan (\"speed\", 80)");
        site.pass(2);
        kill("b1/fan");

        assertThat(submit(NORMAL, "put b1/fan (\"speed\", 90) if able; then; put b1/damper (\"open\", 100)")
                        .getInterlock())
                .isEqualTo("draught");
        site.commit("put b1/damper (\"open\", 20); then; put b1/fan (\"speed\", 90) if able");
        site.pass(2);
        assertThat(submit(NORMAL, "put b1/damper (\"open\", 100)").getInterlock())
                .isEqualTo("draught");

        revive("b1/fan");
        site.commit("put b1/damper (\"open\", 100)");
    }

    @Test
    void anInterlockKeepsALateCommandBackUntilItIsSafe() {
        site.apply(POINTS, INTERLOCK, Map.of());
        kill("b1/damper");
        site.commit("put b1/damper (\"open\", 100) if able");

        revive("b1/damper");
        assertThat(site.moves("b1/damper")).isEmpty();
        assertThat(site.alarms("b1", "left-out")).hasSize(1);

        site.commit("put b1/fan (\"speed\", 80)");
        site.pass(10);
        assertThat(site.moves("b1/damper")).containsExactly("(\"open\", 100)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"; ", "; then; "})
    void aDeviceThatDiesAfterItsVoteHoldsUpNoLaterStage(String between) {
        String lines = "put b1/fan (\"speed\", 1)" + between
                + "put b1/damper (\"open\", 1) if able; then; put b1/lamp (\"on\", 1)";
        site.commitBehindTheBackOf("b1/damper", Action.JAM, "b1/fan", "k", lines);
        site.pass(15);
        assertThat(site.moves("b1/lamp")).containsExactly("(\"on\", 1)");
        assertThat(site.parts("k")).doesNotContain("b1/damper APPLIED");

        revive("b1/damper");
        assertThat(site.moves("b1/damper")).containsExactly("(\"open\", 1)");
    }

    @Test
    void aLeftOutCommandOfALaterStageStillWaitsForThoseBeforeIt() {
        kill("b1/damper");
        String lines = "put b1/fan (\"speed\", 1); put b1/lamp (\"on\", 1); then; put b1/damper (\"open\", 1) if able";
        site.commitBehindTheBackOf("b1/fan", Action.JAM, "b1/lamp", "k", lines);

        revive("b1/damper");
        assertThat(site.moves("b1/damper")).isEmpty();

        revive("b1/fan");
        assertThat(site.moves("b1/damper")).containsExactly("(\"open\", 1)");
    }

    @Test
    void whatIsOwedFollowsARename() {
        kill("b1/damper");
        site.commit(BOTH);

        site.apply(POINTS.replace("b1/damper", "b1/flap"), "", Map.of("b1/flap", "b1/damper"));
        site.pass(3);
        assertThat(site.alarms("b1", "left-out")).extracting(Alarm::getSubject).isEqualTo(List.of("b1/flap"));

        revive("b1/damper");
        assertThat(site.moves("b1/damper")).containsExactly("(\"open\", 1)");
    }

    private void kill(String device) {
        site.device(device, Action.JAM, true);
        String point = device.equals("b1/fan") ? "speed" : "open";
        assertThat(submit(NORMAL, "rd " + device + " (\"" + point + "\", _) under holds")
                        .getReason())
                .isEqualTo(Reason.UNREACHABLE);
    }

    private void revive(String device) {
        site.device(device, Action.JAM, false);
        site.pass(60);
    }

    private Decision submit(Urgency urgency, String lines) {
        return site.submit("b1", urgency, lines).getDecision();
    }

    private Decision commit(Urgency urgency, String lines) {
        Decision decision = submit(urgency, lines);
        assertThat(decision.getOutcome()).as(decision.toString()).isEqualTo(Outcome.COMMITTED);
        return decision;
    }
}
