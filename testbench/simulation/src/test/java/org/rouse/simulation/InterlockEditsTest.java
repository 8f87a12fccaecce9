package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.InterlockSpec;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine;
import org.rouse.scenario.Fault.Action;
import org.rouse.shard.state.InterlockIndex;
import org.rouse.site.SiteLoader;

/** Interlocks through edits of the site, and through restores. */
class InterlockEditsTest {
    private static final String POINTS =
            "b1/fan,speed,actuator,number,,0,\nb1/lamp,on,actuator,number,,0,\nb1/door,shut,actuator,number,,0,\n";
    private static final String NEVER = "never dark; b1/fan (\"speed\", > 0); b1/lamp (\"on\", 0); end\n";
    private static final String RUN = "put b1/fan (\"speed\", 80)";
    private static final String STOP = "put b1/fan (\"speed\", 0)";
    private static final String LIGHT = "put b1/lamp (\"on\", 1)";
    private static final String DARKEN = "put b1/lamp (\"on\", 0)";

    @TempDir
    Path folder;

    @Test
    void anInterlockThatIsBrokenWhenItIsAppliedMovesNothingAndRaisesItsAlarm() {
        EditedCampus site = new EditedCampus(POINTS, "");
        site.commit(RUN);
        site.apply(POINTS, NEVER, Map.of());
        site.pass(3);
        assertThat(site.alarms("b1", "interlock")).extracting(Alarm::getSubject).containsExactly("dark");
        assertThat(site.moves("b1/fan")).hasSize(1);

        site.commit(LIGHT);
        site.pass(3);
        assertThat(site.alarms("b1", "interlock")).isEmpty();
    }

    @Test
    void aPartThatWasPendingBeforeTheInterlockCounts() {
        EditedCampus site = new EditedCampus(POINTS, "");
        site.commit(LIGHT + "; " + RUN);
        site.pass(3);
        site.commitBehindTheBackOf("b1/fan", Action.JAM, "b1/door", "stop", STOP + "; put b1/door (\"shut\", 1)");
        site.apply(POINTS, NEVER, Map.of());

        assertThat(detail(site, DARKEN)).contains("b1/fan may stand anywhere, since it has yet to apply a commit");
    }

    @Test
    void anInterlockFollowsARenameAndIsRemovedOnlyWithConsent() {
        EditedCampus site = new EditedCampus(POINTS, NEVER);
        site.commit(LIGHT + "; then; " + RUN);
        site.pass(3);
        String points = POINTS.replace("fan", "blower");
        Map<String, String> units = Map.of("b1/blower", "b1/fan");
        site.apply(points, NEVER.replace("fan", "blower").replace("dark", "unlit"), units);
        site.pass(3);

        assertThat(detail(site, DARKEN)).contains("the interlock unlit", "b1/blower stands at");
        assertThatThrownBy(() -> site.apply(points, "", units)).hasMessageContaining("--disarm unlit");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoreMovesTheSafeOutputFirstHoweverLongThatTakes(boolean isNewCluster) throws IOException {
        Workshop shop = running();
        byte[] backup = shop.backUp();
        shop.commit(STOP + "; then; " + DARKEN);
        shop.campus.fault(FaultLine.Target.DEVICE, "b1/lamp", Action.JAM, true);
        if (isNewCluster) {
            shop.loseCoordinators(Action.WIPE);
        }
        shop.restore(backup);
        shop.resume();
        assertThat(shop.alarms("b1")).contains("waiting");
        shop.pass(30);
        shop.campus.fault(FaultLine.Target.DEVICE, "b1/lamp", Action.JAM, false);
        shop.pass(90);

        assertThat(shop.moves()).endsWith("b1/lamp 0", "b1/lamp 1", "b1/fan 80");
        assertThat(shop.submit(DARKEN).getAnswer().getDecision().getDetail()).contains("the interlock dark");
    }

    @ParameterizedTest
    @CsvSource({"false, false, put", "false, true, put", "true, true, put", "true, false, hold", "false, true, hold"})
    void aFanCanBeStoppedAfterARestoreThoughItsLampIsDead(boolean isNewCluster, boolean isRunning, String verb)
            throws IOException {
        Workshop shop = running();
        byte[] backup = shop.backUp();
        shop.commit(isRunning ? RUN.replace("80", "60") : STOP + "; then; " + DARKEN);
        shop.campus.fault(FaultLine.Target.DEVICE, "b1/lamp", Action.KILL, true);
        if (isNewCluster) {
            shop.loseCoordinators(Action.WIPE);
        }
        shop.restore(backup);
        shop.resume();
        shop.pass(120);
        assertThat(shop.submit(RUN).getAnswer().getDecision().getDetail()).contains("the interlock dark");
        shop.commit(STOP.replace("put", verb));
        shop.pass(10);

        assertThat(shop.moves())
                .filteredOn(move -> move.startsWith("b1/fan"))
                .containsOnlyOnce("b1/fan 80")
                .endsWith("b1/fan 0");
        assertThat(shop.alarms("b1")).doesNotContain("waiting", "overdue", "dropped");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewEpochOnOldDisksMovesTheSafeOutputFirst(boolean compares) throws IOException {
        Workshop shop = running();
        shop.campus.copyDisks();
        shop.commit(STOP + "; then; " + DARKEN);
        shop.campus.fault(FaultLine.Target.DEVICE, "b1/lamp", Action.JAM, true);
        shop.loseCoordinators(Action.ROLLBACK);
        shop.await(shop.repairs().pause(List.of("b1", "b2"), "ann", "old disks"));
        if (compares) {
            assertThat(shop.findings()).contains("b1/fan DIFFERS speed 80");
        }
        shop.resume();
        shop.campus.fault(FaultLine.Target.DEVICE, "b1/lamp", Action.JAM, false);
        shop.pass(90);

        assertThat(shop.moves()).endsWith("b1/lamp 0", "b1/lamp 1", "b1/fan 80");
    }

    @Test
    void aFanThatAgreesWithTheStoreJoinsThoughItsLampIsDeadAndTheLeaderHasChanged() throws IOException {
        Workshop shop = running();
        shop.campus.fault(FaultLine.Target.DEVICE, "b1/lamp", Action.KILL, true);
        shop.restore(shop.backUp());
        assertThat(shop.findings()).containsExactly("b1/lamp UNHEARD");
        shop.restartLeaderOf("b1");
        shop.resume();

        assertThat(shop.snapshots("b1/fan")).hasSize(2);
    }

    @Test
    void aBackupThatBreaksAnInterlockMovesItsOutputsOnlyOnceThatIsSafe() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.commit(RUN);
        shop.apply(shop.edited("bag b1/purges", NEVER + "bag b1/purges"));
        byte[] backup = shop.backUp();
        shop.commit(STOP);
        shop.restore(backup);
        shop.resume();
        assertThat(shop.moves()).endsWith("b1/fan 0");
        assertThat(shop.alarms("b1")).contains("interlock", "waiting");

        shop.commit(LIGHT);
        shop.pass(30);
        assertThat(shop.moves()).endsWith("b1/fan 0", "b1/lamp 1", "b1/fan 80");
    }

    @Test
    void aFanCanBeStoppedAfterAPauseThoughItsLampIsDead() throws IOException {
        Workshop shop = running();
        shop.campus.fault(FaultLine.Target.DEVICE, "b1/lamp", Action.KILL, true);
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "a drill"));
        shop.resume();
        shop.commit(STOP);

        assertThat(shop.moves()).endsWith("b1/fan 0");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void devicesThatWaitForEachOtherAfterARestoreStayUntilOneIsGivenASafeValue(boolean isNewCluster)
            throws IOException {
        Workshop shop = withCrossedInterlocks();
        byte[] backup = shop.backUp();
        shop.commit(LIGHT + "; then; " + RUN + "; then; put b1/lamp (\"on\", 2)");
        shop.pass(20);
        if (isNewCluster) {
            shop.loseCoordinators(Action.WIPE);
        }
        shop.restore(backup);
        shop.resume();
        assertThat(shop.moves()).endsWith("b1/fan 80", "b1/lamp 2");
        assertThat(shop.alarms("b1")).contains("waiting");

        shop.commit(LIGHT);
        shop.pass(60);

        assertThat(shop.moves()).endsWith("b1/lamp 2", "b1/lamp 1", "b1/fan 0");
        assertThat(shop.alarms("b1")).doesNotContain("waiting", "interlock");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void devicesWithCrossedInterlocksThatAgreeWithTheBackupJoinAtOnce(boolean isNewCluster) throws IOException {
        Workshop shop = withCrossedInterlocks();
        byte[] backup = shop.backUp();
        if (isNewCluster) {
            shop.loseCoordinators(Action.WIPE);
        }
        shop.restore(backup);
        assertThat(shop.findings()).isEmpty();
        shop.resume();
        shop.commit(LIGHT + "; then; " + RUN);

        assertThat(shop.moves()).endsWith("b1/lamp 1", "b1/fan 80");
    }

    @Test
    void devicesThatWouldWaitForEachOtherAfterARestoreBreakNoInterlock() throws IOException {
        Workshop shop = withCrossedInterlocks();
        byte[] backup = shop.backUp();
        shop.commit(LIGHT + "; then; " + RUN);
        shop.campus.fault(FaultLine.Target.DEVICE, "b1/fan", Action.JAM, true);

        shop.restore(backup);
        shop.resume();

        assertThat(shop.outputs()).contains("b1/fan (\"speed\", 80)");
        assertThat(shop.outputs()).as("the outputs while the fan runs").doesNotContain("b1/lamp (\"on\", 0)");
    }

    @Test
    void devicesWithCrossedInterlocksThatWereUnheardInAPauseJoinOnTheirReturn() throws IOException {
        Workshop shop = withCrossedInterlocks();
        List<String> devices = List.of("b1/fan", "b1/lamp");
        devices.forEach(device -> shop.campus.fault(FaultLine.Target.DEVICE, device, Action.JAM, true));
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "a drill"));
        shop.resume();
        devices.forEach(device -> shop.campus.fault(FaultLine.Target.DEVICE, device, Action.JAM, false));
        shop.pass(90);

        assertThat(shop.alarms("b1"))
                .as("the alarms of devices that nothing has moved")
                .doesNotContain("waiting");
        shop.commit(LIGHT + "; then; " + RUN);
    }

    @Test
    void devicesWithCrossedInterlocksAreComparedByWhicheverLeaderFirstHearsThem() throws IOException {
        Workshop shop = withCrossedInterlocks();
        shop.campus.fault(FaultLine.Target.GATEWAY, "b1/gw", Action.KILL, true);
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "a drill"));
        shop.resume();
        shop.restartLeaderOf("b1");
        shop.campus.fault(FaultLine.Target.GATEWAY, "b1/gw", Action.KILL, false);
        shop.pass(90);

        assertThat(shop.alarms("b1")).doesNotContain("waiting");
        shop.commit(LIGHT + "; then; " + RUN);
    }

    @Test
    void aPlanWithAnInterlockIsKeptFromAClusterOfVersion3() {
        InterlockSpec spec = InterlockIndex.spec(SiteLoader.load(EditedCampus.files(POINTS, NEVER, Map.of()))
                .interlocks()
                .get(0));

        assertThat(Release.CURRENT.isReadableAt(
                        3, BuildingPlan.newBuilder().addInterlocks(spec).build()))
                .isFalse();
    }

    private Workshop withCrossedInterlocks() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited(
                "bag b1/purges", NEVER + "never idle; b1/fan (\"speed\", 0); b1/lamp (\"on\", 2); end\nbag b1/purges"));
        return shop;
    }

    private Workshop running() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.apply(shop.edited("bag b1/purges", NEVER + "bag b1/purges"));
        shop.commit(LIGHT + "; then; " + RUN);
        return shop;
    }

    private static String detail(EditedCampus site, String lines) {
        return site.submit("b1", Urgency.NORMAL, lines).getDecision().getDetail();
    }
}
