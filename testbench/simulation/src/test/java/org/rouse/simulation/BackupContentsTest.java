package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.coordinator.MistakeException;
import org.rouse.coordinator.UnavailableException;
import org.rouse.coordinator.recovery.BackupReader;
import org.rouse.coordinator.recovery.Backups;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Submit;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;

/** A backup holds what keeps the plant safe, and not only its bags. */
@SuppressWarnings("NullAway.Init")
class BackupContentsTest {
    private Workshop shop;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        shop = new Workshop(folder);
    }

    @Test
    void aTimedHoldGoesOnInANewClusterForWhatWasLeftOfIt() {
        shop.commit("hold b1/fan (\"speed\", 7) for 10m as client:permit");
        shop.pass(295);
        byte[] backup = shop.backUp();
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);
        assertThat(shop.findings()).isEmpty();
        shop.resume();

        shop.pass(200);
        assertThat(shop.holds()).containsExactly("b1/fan speed 7 client:permit *");
        assertThat(shop.moves()).containsOnly("b1/fan 7");
        shop.pass(120);
        assertThat(shop.holds()).isEmpty();
        assertThat(shop.moves()).endsWith("b1/fan 0");
    }

    @Test
    void aTimedHoldThatHadUnderAMinuteLeftGoesOnInANewClusterForThatTime() {
        shop.commit("hold b1/fan (\"speed\", 7) for 2m as client:permit");
        shop.pass(80);
        byte[] backup = shop.backUp();
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);
        shop.await(shop.repairs().compare(List.of("b1", "b2"), false))
                .forEach((name, found) ->
                        shop.await(shop.repairs().resume(name, found.getPause().getEpoch(), "ann")));

        shop.pass(30);
        assertThat(shop.moves()).containsOnly("b1/fan 7");
        shop.pass(25);
        assertThat(shop.holds()).isEmpty();
        assertThat(shop.moves()).endsWith("b1/fan 0");
    }

    @Test
    void aHoldThatTheBackupLacksIsAFindingUntilTheBuildingResumes() {
        shop.commit("hold b1/lamp (\"on\", 1) for 1h as client:kept");
        byte[] backup = shop.backUp();
        shop.commit("hold b1/fan (\"speed\", 7) as client:permit");

        shop.restore(backup);
        shop.restore(backup);
        shop.restartLeaderOf("b1");

        assertThat(shop.findings()).containsExactly("b1/fan HELD");
    }

    @Test
    void aNewClusterFindsAHoldThatWasMadeAfterTheBackup() {
        byte[] backup = shop.backUp();
        shop.commit("hold b1/fan (\"speed\", 7) as client:permit");
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);

        assertThat(shop.findings()).as("the hold that only the device knows").containsExactly("b1/fan HELD");
    }

    @Test
    void aHoldThatWasReleasedAfterTheBackupIsAFindingAndOneThatASnapshotGaveIsNone() {
        shop.commit("hold b1/fan (\"speed\", 7) as client:permit; hold b1/lamp (\"on\", 1) for 1h");
        shop.wipe("b1/lamp");
        byte[] backup = shop.backUp();
        shop.commit("release b1/fan (\"speed\") as client:permit");
        shop.restore(backup);

        assertThat(shop.findings()).containsExactly("b1/fan HELD");
    }

    @Test
    void aMomentaryPointIsComparedWithTheValueThatResumingGivesIt() {
        shop.commit("put b1/door (\"release\", 1)");
        byte[] backup = shop.backUp();
        shop.commit("put b1/door (\"release\", 2)");
        shop.restore(backup);
        assertThat(shop.findings()).containsExactly("b1/door DIFFERS release 0");

        shop.resume();
        shop.restore(backup);
        assertThat(shop.findings()).isEmpty();
    }

    @Test
    void aHoldOnAMomentaryPointIsAFindingSinceResumingEndsIt() {
        shop.commit("hold b1/door (\"release\", 1) as client:permit");
        shop.await(shop.repairs().pause(List.of("b1", "b2"), "ann", "a drill"));
        assertThat(shop.findings()).containsExactly("b1/door HELD");

        shop.resume();
        assertThat(shop.holds()).isEmpty();
    }

    @Test
    void aNewClusterKeepsDisabledRulesOpenAlarmsAndTheAnswersForKeys() {
        shop.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setDisable(Disable.newBuilder().setRule("purge").setForMs(3_600_000)));
        ShardRequest.Builder dose = ShardRequest.newBuilder()
                .setSubmit(Submit.newBuilder().setKey("dose").setLines("put b1/notes (1); alarm \"dosed\""));
        Decision first = shop.ask("b1", dose).getAnswer().getDecision();
        byte[] backup = shop.backUp();
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);
        shop.restore(backup);
        shop.resume();
        shop.restartLeaderOf("b1");
        shop.sample("b1/co2", "ppm", 1500);

        assertThat(shop.tuples("b1/purges")).isEmpty();
        assertThat(shop.alarms("b1")).containsOnlyOnce("raised");
        assertThat(shop.ask("b1", dose).getAnswer().getDecision()).isEqualTo(first);
        assertThat(shop.tuples("b1/notes")).containsExactly("(1)");
        assertThat(Backups.lacks(read(backup).checkWhole())).isEmpty();
    }

    @Test
    void aRestoredAlarmKeepsItsIdAndCallsPeopleAgain() {
        shop.apply(shop.edited("put b1/purges (1)", "alarm \"bad air\""));
        shop.sample("b1/co2", "ppm", 1500);
        long id = open("raised").get(0).getId();
        shop.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setAcknowledge(Acknowledge.newBuilder().setAlarm(id).setBy("ann")));
        byte[] backup = shop.backUp();
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);

        shop.resume();
        shop.pass(60);
        assertThat(open("raised"))
                .singleElement()
                .matches(alarm -> alarm.getId() == id && !alarm.getCauseEnded() && !alarm.hasAcknowledged());
    }

    @Test
    void aRulesNewCauseDoesNotHideUnderAFreshBackupsAcknowledgement() {
        shop.apply(shop.edited("put b1/purges (1)", "alarm \"bad air\""));
        shop.sample("b1/co2", "ppm", 1500);
        Acknowledge.Builder order =
                Acknowledge.newBuilder().setAlarm(open("raised").get(0).getId());
        shop.ask("b1", ShardRequest.newBuilder().setAcknowledge(order.setBy("ann")));
        byte[] backup = shop.backUp();
        shop.sample("b1/co2", "ppm", 400);
        shop.sample("b1/co2", "ppm", 1500);
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);
        shop.resume();
        shop.pass(60);

        assertThat(open("raised")).as("the alarm of the new cause").anyMatch(alarm -> !alarm.hasAcknowledged());
    }

    @Test
    void aRestoredRuleFiresOnlyForTheCallsThatItHadNotTold() {
        shop.apply(shop.edited(
                "bag b1/notes\n", "bag b1/notes\nrule call; when; rd b1/notes (?bed); do; alarm \"bed\", ?bed; end\n"));
        shop.commit("put b1/notes (1); put b1/notes (2); put b1/notes (3)");
        shop.pass(5);
        byte[] backup = shop.backUp();
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);
        shop.resume();
        shop.commit("put b1/notes (4)");
        shop.pass(60);

        assertThat(open("raised")).extracting(Alarm::getCount).containsExactly(1L, 1L, 1L, 1L);
    }

    @Test
    void aFailureOfARuleIsNotEndedByARestoreThatHasYetToSeeThePlant() {
        shop.apply(shop.edited("rd b1/co2 (\"ppm\", > 1000)", "rd b1/co2 (\"ppm\", ?n)\nif 1 / ?n > 5"));
        shop.sample("b1/co2", "ppm", 0);
        Acknowledge.Builder order =
                Acknowledge.newBuilder().setAlarm(open("unworkable").get(0).getId());
        shop.ask("b1", ShardRequest.newBuilder().setAcknowledge(order.setBy("ann")));
        byte[] backup = shop.backUp();
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);
        assertThat(open("unworkable")).singleElement().matches(alarm -> !alarm.getCauseEnded());

        shop.resume();
        shop.pass(60);
        assertThat(open("unworkable")).singleElement().matches(alarm -> !alarm.getCauseEnded());
    }

    private List<Alarm> open(String kind) {
        return shop.ask("b1", ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList().stream()
                .filter(alarm -> alarm.getKind().equals(kind))
                .toList();
    }

    @Test
    void aBackupThatWasTakenWhileTheClocksWereAheadRestoresAgainAndAgainOnceTheyAreRight() {
        shop.stepClocks(Duration.ofDays(40));
        byte[] backup = shop.backUp();
        shop.stepClocks(Duration.ofDays(-40));

        for (int lost = 0; lost < 2; lost++) {
            shop.loseCoordinators(Action.WIPE);
            assertServesAfterRestoring(backup);
        }
    }

    @Test
    void anOlderBackupRestoresAfterOneWhoseDateWasAhead() {
        byte[] older = shop.backUp();
        shop.stepClocks(Duration.ofDays(40));
        byte[] misdated = shop.backUp();
        shop.stepClocks(Duration.ofDays(-40));
        shop.loseCoordinators(Action.WIPE);
        assertServesAfterRestoring(misdated);
        long term = termOfACommit();
        shop.loseCoordinators(Action.WIPE);

        assertServesAfterRestoring(older);

        assertThat(termOfACommit()).isGreaterThan(term);
    }

    @Test
    void anEpochThatBeganWhileTheClocksWereAheadIsNotRepeatedByASecondRestore() {
        shop.stepClocks(Duration.ofDays(40));
        beginAnEpoch();
        byte[] backup = shop.backUp();
        shop.stepClocks(Duration.ofDays(-40));

        assertASecondRestoreGoesOn(backup, Duration.ZERO);
    }

    @Test
    void anEpochFromClocksThatWereAheadIsNotRepeatedLongAfterwardsIfTheyWereRightAgainAtTheBackup() {
        shop.stepClocks(Duration.ofDays(40));
        beginAnEpoch();
        shop.stepClocks(Duration.ofDays(-40));

        assertASecondRestoreGoesOn(shop.backUp(), Duration.ofDays(41));
    }

    @Test
    void aSecondRestoreGoesOnOnceTheClocksHavePassedABackupsWrongDate() {
        shop.stepClocks(Duration.ofDays(40));
        beginAnEpoch();
        byte[] backup = shop.backUp();
        shop.stepClocks(Duration.ofDays(-10));

        assertASecondRestoreGoesOn(backup, Duration.ofDays(11));
    }

    @Test
    void aBackupFromBeforeTheClocksWentWrongPassesTheEpochThatTheyBegan() {
        byte[] early = shop.backUp();
        shop.stepClocks(Duration.ofDays(40));
        beginAnEpoch();
        shop.assertServes();
        long term = termOfACommit();
        shop.loseCoordinators(Action.WIPE);
        shop.stepClocks(Duration.ofDays(-40));

        assertServesAfterRestoring(early);

        assertThat(termOfACommit()).isGreaterThan(term);
    }

    @Test
    void aBackupFromBeforeTheClocksWentWrongPassesTheirEpochThoughTheGatewaysDisksAreLost() {
        byte[] early = shop.backUp();
        shop.stepClocks(Duration.ofDays(40));
        beginAnEpoch();
        shop.assertServes();
        long term = termOfACommit();
        shop.campus.wipeGatewayDisks();
        shop.loseCoordinators(Action.WIPE);
        shop.stepClocks(Duration.ofDays(-40));

        shop.restore(early);
        shop.resume();

        assertThat(termOfACommit()).as("the term after the restore").isGreaterThan(term);
        shop.assertServes();
    }

    @Test
    void devicesThatRestartWithALostClustersLaterEpochInFlashAreServedAgain() {
        byte[] early = shop.backUp();
        shop.stepClocks(Duration.ofDays(40));
        beginAnEpoch();
        shop.assertServes();
        shop.campus.wipeGatewayDisks();
        shop.loseCoordinators(Action.WIPE);
        shop.stepClocks(Duration.ofDays(-40));
        for (String device : List.of("b1/lamp", "b1/fan", "b1/door", "b2/valve")) {
            shop.campus.fault(Target.DEVICE, device, Action.KILL, true);
            shop.campus.fault(Target.DEVICE, device, Action.KILL, false);
        }

        assertServesAfterRestoring(early);
    }

    @Test
    void anAnswerStillSaysThatItsCommandCameAfterItsHold() {
        String key = shop.submit("hold b1/lamp (\"on\", 1) for 2s; put b2/valve (\"open\", 5)")
                .getAnswer()
                .getDecision()
                .getKey();
        shop.withoutDevice("b2/valve", 5);
        byte[] backup = shop.backUp();
        shop.loseCoordinators(Action.WIPE);
        shop.restore(backup);
        shop.resume();

        assertThat(shop.ask("b1", ShardRequest.newBuilder().setLookUp(key))
                        .getAnswer()
                        .getPartsList())
                .anyMatch(part -> part.getApart().endsWith("never stood together"));
    }

    @Test
    void anOlderBackupRestoresAfterOneOfAClusterThatWasLongSwitchedOff() {
        byte[] older = shop.backUp();
        shop.stepClocks(Duration.ofDays(40));
        beginAnEpoch();
        byte[] newer = shop.backUp();
        shop.stepClocks(Duration.ofDays(1));
        shop.loseCoordinators(Action.WIPE);
        assertServesAfterRestoring(newer);
        long term = termOfACommit();
        shop.loseCoordinators(Action.WIPE);

        assertServesAfterRestoring(older);

        assertThat(termOfACommit()).isGreaterThan(term);
    }

    @Test
    void rightClocksRepeatNothingThoughTheBackupsTermsHadOutrunThem() {
        shop.stepClocks(Duration.ofDays(40));
        for (int drill = 0; drill < 4; drill++) {
            List<String> both = List.of("b1", "b2");
            shop.await(shop.repairs().pause(both, "ann", "a drill"))
                    .forEach((name, paused) -> shop.await(
                            shop.repairs().resume(name, paused.getPause().getEpoch(), "ann")));
        }

        assertASecondRestoreGoesOn(shop.backUp(), Duration.ZERO);
    }

    private void assertASecondRestoreGoesOn(byte[] backup, Duration between) {
        shop.loseCoordinators(Action.WIPE);
        assertServesAfterRestoring(backup);
        long term = termOfACommit();
        shop.loseCoordinators(Action.WIPE);
        shop.stepClocks(between);
        shop.restore(backup);
        shop.resume();

        assertThat(termOfACommit()).as("the term after the second restore").isGreaterThan(term);
        shop.assertServes();
        shop.assertNothingRepeated();
    }

    @Test
    void clocksThatAreBehindTheBackupsEpochRepeatNothing() {
        beginAnEpoch();
        byte[] backup = shop.backUp();
        shop.assertServes();
        shop.loseCoordinators(Action.WIPE);
        shop.stepClocks(Duration.ofHours(-1));

        assertServesAfterRestoring(backup);
    }

    @Test
    void clocksThatAreJustPastTheBackupsEpochRepeatNoTerm() {
        long begunUs = shop.clock.wallUs();
        beginAnEpoch();
        for (int failover = 0; failover < 4; failover++) {
            shop.restartLeaderOf("b1");
        }
        long term = termOfACommit();
        byte[] backup = shop.backUp();
        shop.loseCoordinators(Action.WIPE);
        shop.stepClocks(
                Duration.of(begunUs - shop.clock.wallUs(), ChronoUnit.MICROS).plusSeconds(8));
        shop.restore(backup);
        shop.resume();

        assertThat(termOfACommit()).isGreaterThan(term);
    }

    private void beginAnEpoch() {
        shop.await(shop.repairs().pause(List.of("b1", "b2"), "ann", "a drill"));
        shop.resume();
    }

    private long termOfACommit() {
        return shop.submit("put b1/notes (1)")
                .getAnswer()
                .getDecision()
                .getTxn()
                .getTerm();
    }

    private void assertServesAfterRestoring(byte[] backup) {
        shop.restore(backup);
        shop.resume();
        shop.assertServes();
        shop.assertNothingRepeated();
    }

    @Test
    void aRestoreThatIsRefusedAfterItHasPausedDoesNotSayThatNothingChanged() {
        byte[] backup = shop.backUp();

        assertThatThrownBy(() -> shop.restore(backup, piece -> {
                    throw new MistakeException("a page is wrong");
                }))
                .hasCauseInstanceOf(UnavailableException.class)
                .hasMessageContaining("left its buildings paused");
    }

    @Test
    void anOlderBackupSaysWhatItLacks() {
        Backup.Builder older = read(shop.backUp()).checkWhole().toBuilder().clearRevocations();
        older.getBuildingsBuilder(0).clearOversight();

        assertThat(Backups.lacks(older.build())).containsAll(List.of("timed holds", "revocations"));
    }

    private static BackupReader read(byte[] file) {
        return new BackupReader(new ByteArrayInputStream(file));
    }
}
