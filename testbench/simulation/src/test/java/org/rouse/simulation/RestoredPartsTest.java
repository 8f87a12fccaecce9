package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.PartState.State.APPLIED;
import static org.rouse.messages.proto.PartState.State.DROPPED;
import static org.rouse.messages.proto.PartState.State.SUPERSEDED;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;

/** A restore turns no part to applied that its device has not acted on. */
@SuppressWarnings("NullAway.Init")
class RestoredPartsTest {
    private Workshop shop;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        shop = new Workshop(folder);
    }

    @ParameterizedTest
    @ValueSource(strings = {"b1/door (\"mode\", 3)", "b2/shelf (\"box\", 3)"})
    void whatItTakesBackIsDroppedOrSuperseded(String later) {
        byte[] backup = shop.backUp();
        commitAsPowerFails("b1/fan", "put b1/fan (\"speed\", 80); then; put " + later);
        shop.restore(backup);
        shop.resume();
        bringBackWiped("b1/fan");

        assertThat(shop.moves()).doesNotContain("b1/fan 80", "b1/door 3");
        assertThat(parts()).containsExactly(APPLIED, DROPPED, SUPERSEDED);
    }

    @Test
    void aNewClusterKnowsWhichPartsOfAKeyWereNotApplied() {
        commitAsPowerFails("b1/door", "put b1/door (\"release\", 1); then; put b1/fan (\"speed\", 80)");
        bringBackWiped("b1/door");
        shop.commit("put b1/fan (\"speed\", 5)");
        assertThat(parts()).containsExactly(APPLIED, DROPPED, SUPERSEDED);
        restoreInANewCluster();
        shop.resume();

        assertThat(parts()).containsExactly(APPLIED, DROPPED, SUPERSEDED);
    }

    @Test
    void aPartThatWasPendingAtTheBackupIsNotAppliedInANewClusterBeforeItsDeviceHasJoined() {
        commitAsPowerFails("b1/fan", "put b1/fan (\"speed\", 80)");
        assertThat(parts()).containsOnlyOnce(APPLIED);
        restoreInANewCluster();

        assertThat(shop.moves()).doesNotContain("b1/fan 80");
        assertThat(parts().get(1)).as("the fan has not acted").isNotEqualTo(APPLIED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"b1/door (\"mode\", 3)", "b2/shelf (\"box\", 3)"})
    void aPartInAnyBuildingThatWaitedForAPendingOneIsNotAppliedInANewCluster(String later) {
        commitAsPowerFails("b1/fan", "put b1/fan (\"speed\", 80); then; put " + later);
        restoreInANewCluster();
        shop.restartLeaderOf("b1");

        assertThat(parts()).containsExactly(APPLIED, PartState.State.PENDING, PartState.State.PENDING);
    }

    @Test
    void aPartThatWasAppliedAfterTheBackupStaysAppliedInTheRunningCluster() {
        commitAsPowerFails("b1/fan", "put b1/fan (\"speed\", 80)");
        byte[] backup = shop.backUp();
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.KILL, false);
        shop.pass(60);

        shop.restore(backup);

        assertThat(parts()).containsExactly(APPLIED, APPLIED);
    }

    @ParameterizedTest
    @CsvSource({"false, b1/notes", "true, b1/notes", "false, b2/notes", "true, b2/notes"})
    void aStageGoesOnWaitingForTheOneBeforeIt(boolean inANewCluster, String notes) {
        commitAsPowerFails(
                "b1/fan", "put b1/fan (\"speed\", 80); then; put b1/door (\"mode\", 3); put " + notes + " (1)");
        for (int restores = 0; restores < 2; restores++) {
            if (inANewCluster) {
                restoreInANewCluster();
            } else {
                shop.restore(shop.backUp());
            }
            shop.resume();
            shop.pass(30);
        }
        assertThat(shop.moves()).doesNotContain("b1/door 3");
        assertThat(shop.tuples(notes)).isEmpty();

        shop.campus.fault(Target.DEVICE, "b1/fan", Action.KILL, false);
        shop.pass(60);

        assertThat(shop.moves()).containsSubsequence("b1/fan 80", "b1/door 3");
        assertThat(shop.tuples(notes)).containsExactly("(1)");
        assertThat(parts()).containsOnly(APPLIED);
    }

    @Test
    void aMomentaryCommandThatWaitedAtTheBackupIsNotGivenASecondTime() {
        commitAsPowerFails("b1/fan", "put b1/fan (\"speed\", 80); then; put b1/door (\"release\", 1)");
        byte[] backup = shop.backUp();
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.KILL, false);
        shop.pass(60);

        shop.restore(backup);
        shop.resume();

        assertThat(shop.moves()).containsOnlyOnce("b1/door 1");
        assertThat(parts()).containsExactly(APPLIED, APPLIED, DROPPED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMomentaryCommandThatWaitedOnOldDisksIsNotGivenASecondTime(boolean gatewaysStartFirst) {
        commitAsPowerFails("b1/fan", "put b1/fan (\"speed\", 80); then; put b1/door (\"release\", 1)");
        shop.campus.copyDisks();
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.KILL, false);
        shop.pass(60);
        shop.commit("put b1/door (\"mode\", 3)");
        Runnable pause = () -> shop.await(shop.repairs().pause(List.of("b1", "b2"), "ann", "old disks"));

        if (gatewaysStartFirst) {
            shop.loseCoordinators(Action.ROLLBACK);
            shop.pass(60);
            pause.run();
        } else {
            shop.withoutGateways(() -> {
                for (boolean begins : List.of(true, false)) {
                    Workshop.COORDINATORS.forEach(
                            name -> shop.campus.fault(Target.COORDINATOR, name, Action.ROLLBACK, begins));
                    shop.pass(10);
                }
                pause.run();
            });
        }
        shop.resume();
        shop.pass(60);

        assertThat(shop.moves()).containsOnlyOnce("b1/door 1");
    }

    @Test
    void aChangeOfLeaderBetweenOldDisksAndThePauseRepeatsNoMomentaryCommand() {
        commitAsPowerFails("b1/fan", "put b1/fan (\"speed\", 80); then; put b1/door (\"release\", 1)");
        shop.campus.copyDisks();
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.KILL, false);
        shop.pass(60);

        shop.withoutGateways(() -> {
            for (boolean begins : List.of(true, false)) {
                Workshop.COORDINATORS.forEach(
                        name -> shop.campus.fault(Target.COORDINATOR, name, Action.ROLLBACK, begins));
                shop.pass(10);
            }
            shop.restartLeaderOf("b1");
            shop.await(shop.repairs().pause(List.of("b1", "b2"), "ann", "old disks"));
        });
        shop.resume();
        shop.pass(60);

        assertThat(shop.moves()).containsOnlyOnce("b1/door 1");
    }

    /** The device fails between its vote and the decision, which waits for the lamp. */
    private void commitAsPowerFails(String device, String lines) {
        shop.campus.fault(Target.DEVICE, "b1/lamp", Action.JAM, true);
        Submit.Builder submit =
                Submit.newBuilder().setKey("k").setDeadlineMs(20_000).setLines("put b1/lamp (\"on\", 1); " + lines);
        var answer = shop.campus.request(
                "b1", ShardRequest.newBuilder().setSubmit(submit).build());
        shop.passMs(400);
        shop.campus.fault(Target.DEVICE, device, Action.KILL, true);
        shop.campus.fault(Target.DEVICE, "b1/lamp", Action.JAM, false);
        assertThat(shop.await(answer).getAnswer().getDecision().getOutcome()).isEqualTo(Outcome.COMMITTED);
        shop.pass(5);
    }

    private void bringBackWiped(String device) {
        shop.wipe(device);
        shop.campus.fault(Target.DEVICE, device, Action.KILL, false);
        shop.pass(60);
        assertThat(shop.snapshots(device)).hasSize(2);
    }

    private void restoreInANewCluster() {
        byte[] backup = shop.backUp();
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);
    }

    private List<PartState.State> parts() {
        return shop.ask("b1", ShardRequest.newBuilder().setLookUp("k")).getAnswer().getPartsList().stream()
                .map(PartState::getState)
                .toList();
    }
}
