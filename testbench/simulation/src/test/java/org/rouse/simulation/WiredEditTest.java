package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.EditWaivers;
import org.rouse.gateway.shards.Session;
import org.rouse.hardware.MemoryFlash;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.HandBack;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.Roster;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;

/** Edits of a fan on Modbus that has yet to take a committed write. A damper on the radio is to open after it. */
class WiredEditTest {
    private static final String STOP = "hold b1/fan (\"speed\", 0)";

    private String inDoubt = "";
    private final FakeDrive drive = new FakeDrive();
    private final OperatedCampus site = new OperatedCampus(
            files("b1/gw", 100), Instant.parse("2027-01-04T12:00:00Z"), Map.of(), id -> new MemoryFlash());

    @BeforeEach
    void commitWhatTheDriveRefuses() {
        SplittableRandom random = new SplittableRandom(1);
        site.campus.wire((gateway, loop) -> drive.hostAt(gateway, loop, random.split()));
        site.campus.startCoordinators();
        site.pass(3);
        site.await(site.campus.apply(files("b1/gw", 100)));
        site.campus.startGateways();
        site.campus.fault(Target.DEVICE, "b1/fan", Action.KILL, true);
        site.campus.powerDevicesOn();
        site.pass(15);
        drive.refusesWrites = true;
        site.await(site.send(
                "b1", "k", Urgency.NORMAL, "put b1/fan (\"speed\", 80); then; put b1/damper (\"position\", 100)"));
        site.pass(5);
    }

    @Test
    void aSnapshotIsAppliedOnlyOnceTheDriveHasTakenIt() {
        site.await(site.campus.apply(files("b1/gw", 120)));
        site.pass(30);
        assertThat(site.lookUp("k").getParts(0).getState()).isEqualTo(PartState.State.OVERDUE);
        assertThat(site.moves("b1/damper")).isEmpty();

        drive.refusesWrites = false;
        site.pass(30);
        assertThat(drive.holding(1)).isEqualTo(80);
        assertThat(site.lookUp("k").getParts(0).getState()).isEqualTo(PartState.State.APPLIED);
        assertThat(site.moves("b1/damper")).hasSize(1);
    }

    @Test
    void equipmentDoesNotVoteUnderALeaderOfAReleaseThatGrantsNoLease() {
        drive.refusesWrites = false;
        site.pass(30);
        site.campus.wire((gateway, loop) -> withoutLeases(drive.hostAt(gateway, loop, new SplittableRandom(2))));
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.KILL, true);
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.KILL, false);
        site.pass(20);

        Decision decision =
                site.submit("b1", Urgency.NORMAL, "put b1/fan (\"speed\", 5)").getDecision();

        assertThat(decision.getOutcome()).isEqualTo(Outcome.ABORTED);
        assertThat(drive.holding(1)).isEqualTo(80);
    }

    private static Session.Wired withoutLeases(Session.Wired host) {
        return new Session.Wired() {
            @Override
            public Roster opened(Session session, Roster roster) {
                Roster.Builder old = roster.toBuilder();
                old.getMembersBuilderList().forEach(member -> member.clearLeased());
                return host.opened(session, old.build());
            }

            @Override
            public void received(Session session, List<ShardItem> items) {
                host.received(session, items);
            }
        };
    }

    @Test
    void equipmentGoesToAnotherGatewayOnlyOnceNoWriteIsOwed() {
        assertThatThrownBy(() -> site.await(
                        site.node().apply(files("b1/gw-2", 100), "ann", "a move", 0, List.of(), EditWaivers.NONE)))
                .hasMessageContaining("its present gateway could still write that after the move");

        drive.refusesWrites = false;
        site.pass(30);
        site.await(site.node().apply(files("b1/gw-2", 100), "ann", "a move", 0, List.of(), EditWaivers.NONE));
    }

    @Test
    void aRangeIsEditedOnlyOnceItsBriefHoldsHaveEnded() {
        drive.refusesWrites = false;
        site.pass(30);
        site.submit("b1", Urgency.NORMAL, "hold b1/fan (\"speed\", 0) for 1m");

        assertThatThrownBy(() -> site.await(
                        site.node().apply(files("b1/gw", 90), "ann", "an edit", 0, List.of(), EditWaivers.NONE)))
                .hasMessageContaining("would end so brief a hold");
        site.pass(60);
        site.await(site.node().apply(files("b1/gw", 90), "ann", "an edit", 0, List.of(), EditWaivers.NONE));
    }

    @Test
    void equipmentGoesToAnotherGatewayOrLeavesOnlyOnceItsTimedHoldsHaveEnded() {
        drive.refusesWrites = false;
        site.pass(30);
        site.submit("b1", Urgency.NORMAL, "hold b1/fan (\"speed\", 0) for 2m");
        Map<String, String> without = new TreeMap<>(files("b1/gw", 100).files());
        without.replaceAll((name, text) -> text.replaceAll("b1/fan,.*\n", ""));

        for (SiteFiles edit : List.of(files("b1/gw-2", 100), SiteFiles.of(without))) {
            assertThatThrownBy(
                            () -> site.await(site.node().apply(edit, "ann", "an edit", 0, List.of(), EditWaivers.NONE)))
                    .hasMessageContaining("its present gateway times that hold");
        }
        site.pass(120);
        site.await(site.node().apply(files("b1/gw-2", 100), "ann", "a move", 0, List.of(), EditWaivers.NONE));
    }

    @Test
    void aGatewayThatHungWritesNothingOnceItsEquipmentHasBeenTakenFromIt() {
        inDoubt = "write";
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.PAUSE, true);
        drive.refusesWrites = false;
        site.await(site.node().apply(files("b1/gw-2", 100), "ann", "a move", 0, List.of(), EditWaivers.ALL));
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.ISOLATE, true);
        site.pass(30);
        site.submit("b1", Urgency.NORMAL, "put b1/fan (\"speed\", 0)");
        assertThat(drive.writes).endsWith("b1/gw-2 HOLDING 1 [0]");

        site.campus.fault(Target.GATEWAY, "b1/gw", Action.PAUSE, false);
        site.pass(10);
        assertThat(drive.holding(1)).as("the last commit").isZero();
    }

    @Test
    void theNewGatewayWaitsUntilTheOldOnesLeaseIsOver() {
        inDoubt = "write";
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.ISOLATE, true);
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.PAUSE, true);
        drive.refusesWrites = false;
        site.await(site.node().apply(files("b1/gw-2", 100), "ann", "a move", 0, List.of(), EditWaivers.ALL));
        site.pass(10);
        assertThat(drive.holding(1)).isZero();

        site.pass(10);
        assertThat(drive.writes).endsWith("b1/gw-2 HOLDING 1 [80]");
    }

    @Test
    void afterAForcedMoveAStartThatTheOldGatewayMayHaveSentWaitsForAHandBack() {
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.KILL, true);
        drive.refusesWrites = false;
        site.await(site.node().apply(files("b1/gw-2", 100), "ann", "a move", 0, List.of(), EditWaivers.ALL));
        site.pass(40);
        assertThat(drive.holding(1)).isZero();

        site.ask(
                "b1",
                ShardRequest.newBuilder().setHandBack(HandBack.newBuilder().setDevice("b1/fan")));
        site.pass(5);
        assertThat(drive.writes).endsWith("b1/gw-2 HOLDING 1 [80]");
    }

    @Test
    void anOverrideOutlastsAMoveButNotAReplacement() {
        drive.refusesWrites = false;
        site.pass(30);
        drive.registers.put("HOLDING 1", 0);
        site.await(site.node().apply(files("b1/gw-2", 100), "ann", "a move", 0, List.of(), EditWaivers.NONE));
        site.pass(30);
        assertThat(drive.holding(1)).isZero();

        drive.disk.clear();
        site.await(site.campus.apply(withHardwareId(files("b1/gw-2", 100))));
        site.pass(30);
        assertThat(drive.holding(1)).isEqualTo(80);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 120})
    void aPointTakesNoCommandUntilAGatewayThatIsCutOffHasEndedItsHold(int seconds) {
        moveAwayFromACutOffGatewayUnderAHold(seconds);
        site.campus.fault(Target.COORDINATOR, requireNonNull(site.campus.leaderOf("b1")), Action.KILL, true);
        site.pass(10);

        Decision refused = site.submit("b1", Urgency.SAFETY, STOP).getDecision();
        assertThat(refused.getOutcome()).isEqualTo(Outcome.ABORTED);
        assertThat(refused.getDetail())
                .contains("former gateway b1/gw may end a hold on speed", "--old-gateway-is-off");

        site.pass(seconds);
        assertThat(site.submit("b1", Urgency.SAFETY, STOP).getDecision().getOutcome())
                .isEqualTo(Outcome.COMMITTED);
        site.pass(120);
        assertThat(drive.holding(1)).as("the last commit").isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPointTakesCommandsOnceItsOldGatewayIsHeardOrSaidToBeOff(boolean isHeard) {
        moveAwayFromACutOffGatewayUnderAHold(600);
        if (isHeard) {
            site.campus.fault(Target.GATEWAY, "b1/gw", Action.ISOLATE, false);
            site.pass(65);
        } else {
            site.campus.fault(Target.GATEWAY, "b1/gw", Action.KILL, true);
            site.ask(
                    "b1",
                    ShardRequest.newBuilder()
                            .setHandBack(
                                    HandBack.newBuilder().setDevice("b1/fan").setOldGatewayIsOff(true)));
        }

        assertThat(site.submit("b1", Urgency.SAFETY, STOP).getDecision().getOutcome())
                .isEqualTo(Outcome.COMMITTED);
        site.pass(600);
        assertThat(drive.holding(1)).as("the last commit").isZero();
    }

    @Test
    void aChangeAfterAForcedMoveIsReportedAsPerhapsTheOldGateways() {
        moveAwayFromACutOffGatewayUnderAHold(600);
        drive.registers.put("HOLDING 1", 33);
        site.pass(5);

        assertThat(site.ask("b1", ShardRequest.newBuilder().setStatus(true))
                        .getStatus()
                        .getAlarmsList())
                .filteredOn(alarm -> alarm.getKind().equals("override"))
                .singleElement()
                .matches(alarm -> alarm.getText().contains("former gateway b1/gw may have written to it late"));
    }

    private void moveAwayFromACutOffGatewayUnderAHold(int seconds) {
        drive.refusesWrites = false;
        site.pass(30);
        site.submit("b1", Urgency.NORMAL, STOP + " for " + seconds + "s");
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.ISOLATE, true);
        site.await(site.node().apply(files("b1/gw-2", 100), "ann", "a move", 0, List.of(), EditWaivers.ALL));
        site.pass(20);
    }

    private static SiteFiles withHardwareId(SiteFiles site) {
        Map<String, String> files = new TreeMap<>(site.files());
        files.replaceAll((name, text) -> text.replace("modbus_host", "modbus_host,hardware_id")
                .replace("yes,", "yes,,")
                .replace("drive.example", "drive.example,00000000000000a1"));
        return SiteFiles.of(files);
    }

    private SiteFiles files(String gateway, int max) {
        return SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nb1/gw\nb1/gw-2\n",
                "devices.csv",
                """
                device,gateway,wake_period_s,on_demand,modbus_host
                b1/damper,b1/gw,5,yes,
                b1/fan,%s,,,drive.example
                """.formatted(gateway),
                "points.csv",
                """
                device,point,role,type,max,initial,register,in_doubt
                b1/damper,position,actuator,number,100,0,
                b1/fan,speed,actuator,number,%d,0,holding 1,%s
                """.formatted(max, inDoubt),
                "rules/a.rules",
                "bag b1/notes\n"));
    }
}
