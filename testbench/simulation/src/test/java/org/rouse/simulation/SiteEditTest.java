package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.simulation.play.Play;
import org.rouse.site.SiteFiles;
import org.rouse.wire.HardwareId;

/** Edits of a site whose devices are installed and at work. */
class SiteEditTest {
    private static final String RELEASE = "b1/door,release,actuator,number,0,yes\n";
    private static final String MODE = "b1/door,mode,actuator,number,0,\n";
    private static final String PPM = "b1/co2,ppm,sensor,number,400,\n";
    private static final String PURGE = "put b1/purges (1)\nend\n";
    private static final String HOLD = "hold b1/fan (\"speed\", 80)\nend\n";
    private static final String SETTLE =
            "rule settle; when; rd b1/co2 (\"ppm\", < 800); do; release b1/fan (\"speed\"); end\n";

    @TempDir
    Path folder;

    private Workshop shop;

    @BeforeEach
    void start() throws IOException {
        shop = new Workshop(folder);
    }

    @Test
    void swappedRowsMoveTheSameActuatorsAndSoDoesARollback() {
        shop.apply(shop.edited(RELEASE + MODE, MODE + RELEASE));
        shop.commit("put b1/door (\"mode\", 70)");
        assertThat(shop.outputs()).containsExactly("b1/door (\"mode\", 70)");

        shop.apply(shop.files());
        shop.commit("put b1/door (\"mode\", 30)");
        assertThat(shop.outputs()).containsExactly("b1/door (\"mode\", 30)");
        assertThat(shop.alarms("b1")).isEmpty();
    }

    @Test
    void aDeviceInstalledInAnotherOrderGetsItsOwnValuesHoldsAndCommands() {
        shop.commit("put b1/door (\"mode\", 5); hold b1/door (\"mode\", 6)");
        shop.reinstall(shop.edited(RELEASE + MODE, MODE + RELEASE), "b1/door");
        assertThat(shop.moves()).containsExactly("b1/door 5", "b1/door 6");

        shop.restartLeaderOf("b1");
        shop.commit("release b1/door (\"mode\"); put b1/door (\"release\", 1)");
        assertThat(shop.outputs()).containsExactly("b1/door (\"mode\", 5)", "b1/door (\"release\", 1)");
        shop.await(shop.repairs().pause(List.of("b1", "b2"), "ann", "a look"));
        assertThat(shop.findings()).isEmpty();
    }

    @Test
    void samplesKeepTheirPointsWhenTheSiteAndTheDeviceAddARowInDifferentPlaces() {
        String damp = "b1/co2,damp,sensor,number,50,\n";
        shop.apply(shop.edited(PPM, PPM + damp));
        shop.reinstall(shop.edited(PPM, damp + PPM), "b1/co2");
        shop.sample("b1/co2", "damp", 2000);

        assertThat(shop.tuples("b1/co2")).containsExactlyInAnyOrder("(\"ppm\", 400)", "(\"damp\", 2000)");
        assertThat(shop.tuples("b1/purges")).isEmpty();
        assertThat(shop.alarms("b1")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "b1/door,release,slot,number,0,\n",
                "b1/door,release,actuator,boolean,false,\n",
                "b1/door,lamp,actuator,number,0,\n" + RELEASE
            })
    void aDeviceWithOtherPointsTakesNoPartUntilTheSiteAgreesAgain(String rows) {
        shop.commit("put b1/door (\"mode\", 5)");
        shop.apply(shop.edited(RELEASE, rows));

        Decision refused = shop.submit("put b1/door (\"mode\", 70)").getAnswer().getDecision();
        assertThat(refused.getReason()).isEqualTo(Reason.NOK);
        assertThat(refused.getDetail()).contains("other points");
        assertThat(shop.alarms("b1")).containsExactly("mismatch");

        shop.apply(shop.files());
        assertThat(shop.alarms("b1")).isEmpty();
        shop.commit("put b1/door (\"mode\", 30)");
        assertThat(shop.moves()).containsExactly("b1/door 5", "b1/door 30");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "b1/door,mode,slot,number,0,\n",
                "b1/door,mode,actuator,boolean,false,\n",
                "b1/door,mdoe,actuator,number,0,\n"
            })
    void puttingBackARowThatWasSpoiltMovesNothing(String spoilt) {
        shop.commit("put b1/door (\"mode\", 5)");
        shop.apply(shop.edited(MODE, spoilt));
        shop.restartLeaderOf("b1");
        shop.apply(shop.files());

        assertThat(shop.tuples("b1/door")).contains("(\"mode\", 5)");
        assertThat(shop.moves()).containsExactly("b1/door 5");
    }

    @Test
    void aPointThatTheDeviceItselfHasBeenWithoutStartsAfresh() {
        shop.commit("put b1/door (\"mode\", 5)");
        shop.apply(shop.edited(MODE, ""));
        shop.reinstall(shop.edited(MODE, ""), "b1/door");
        shop.apply(shop.files());
        shop.reinstall(shop.files(), "b1/door");

        assertThat(shop.tuples("b1/door")).contains("(\"mode\", 0)");
    }

    @Test
    void aDeviceInstalledAheadOfTheSiteWaitsQuietlyWithAnEmptyBagUntilTheSiteFollows() {
        SiteFiles more = shop.edited(RELEASE, "b1/door,lamp,actuator,number,0,\n" + RELEASE);
        shop.commit("put b1/door (\"mode\", 5)");
        shop.reinstall(more, "b1/door");
        assertThat(shop.alarms("b1")).containsExactly("mismatch");
        assertThat(shop.snapshots("b1/door")).last().isEqualTo(List.of());

        shop.apply(more);
        shop.commit("put b1/door (\"lamp\", 1)");
        assertThat(shop.outputs()).containsExactly("b1/door (\"lamp\", 1)", "b1/door (\"mode\", 5)");
        assertThat(shop.alarms("b1")).isEmpty();
    }

    @Test
    void theSamplesOfADeviceWithOtherPointsSetNothingOffAndItsReadingsComeBackWithIt() {
        shop.apply(shop.edited(PPM, "b1/co2,damp,sensor,number,50,\n" + PPM));
        shop.sample("b1/co2", "ppm", 1500);
        assertThat(shop.tuples("b1/co2")).containsExactly("(\"ppm\", 400)");

        shop.apply(shop.files());
        assertThat(shop.tuples("b1/co2")).containsExactly("(\"ppm\", 1500)");
        assertThat(shop.tuples("b1/purges")).hasSize(1);
    }

    @Test
    void anotherWakePeriodIsAnAlarmUntilTheDeviceHasItToo() {
        SiteFiles slower = shop.edited("b1/fan,b1/gw,5", "b1/fan,b1/gw,9");
        shop.apply(slower);
        assertThat(shop.alarms("b1")).containsExactly("settings");
        shop.assertServes();

        shop.reinstall(slower, "b1/fan");
        assertThat(shop.alarms("b1")).isEmpty();
    }

    @Test
    void aDeviceThatIsRemovedAndAddedAgainIsServedAndStandsWhereItsBagSays() {
        shop.commit("put b1/lamp (\"on\", 1)");
        shop.apply(shop.edited("b1/lamp,b1/gw,5,yes\n", "", "b1/lamp,on,actuator,number,0,\n", ""));
        shop.apply(shop.files());

        assertThat(shop.tuples("b1/lamp")).containsExactly("(\"on\", 1)");
        assertThat(shop.moves()).containsExactly("b1/lamp 1");
        shop.assertServes();
    }

    @Test
    void anInitialValueThatIsAddedLaterLetsTheOutputBeHeld() {
        String row = "b1/lamp,on,actuator,number,0,\n";
        SiteFiles bare = shop.edited(row, row + "b1/lamp,dim,actuator,number,,\n");
        shop.apply(bare);
        shop.reinstall(bare, "b1/lamp");
        shop.apply(shop.edited(row, row + "b1/lamp,dim,actuator,number,3,\n"));

        shop.commit("hold b1/lamp (\"dim\", 9)");
        shop.commit("release b1/lamp (\"dim\")");
        assertThat(shop.moves()).containsExactly("b1/lamp 3", "b1/lamp 9", "b1/lamp 3");
    }

    @ParameterizedTest
    @ValueSource(strings = {PURGE, HOLD, PURGE + "rule other; when; rd b1/co2 (\"ppm\", 1); do; " + HOLD + SETTLE})
    void anEditThatWouldStrandAHoldIsRefusedUntilTheHoldIsReleased(String rules) {
        purge();
        SiteFiles edit = shop.edited(PURGE, rules);

        assertThatThrownBy(() -> shop.apply(edit))
                .hasMessageContaining("purge holds speed of b1/fan, and no rule would be left to release it");
        shop.commit("release b1/fan (\"speed\") as purge");
        shop.apply(edit);
    }

    @Test
    void anEditThatWouldCutATimedHoldShortIsRefused() {
        shop.commit("hold b1/door (\"mode\", 6) for 168h");

        assertThatThrownBy(() -> shop.apply(shop.edited(MODE, "")))
                .hasMessageContaining("holds mode of b1/door, and that point would go");
    }

    @Test
    void aHoldThatIsAbandonedIsAnAlarmUntilItIsReleased() {
        purge();
        shop.apply(shop.files(), true);
        assertThat(shop.alarms("b1")).containsExactly("orphan");

        shop.commit("release b1/fan (\"speed\") as purge");
        assertThat(shop.alarms("b1")).isEmpty();
        assertThat(shop.moves()).containsExactly("b1/fan 80", "b1/fan 0");
    }

    @Test
    void aRenameKeepsTheBagTheHoldsAndAPendingPartOfADeviceThatKeepsItsHardwareId() {
        purge();
        assertThatThrownBy(() -> shop.apply(shop.edited(PURGE, HOLD + SETTLE, "b1/fan", "b1/blower")))
                .hasMessageContaining("purge holds speed of b1/fan, and the device would leave");

        shop.submit("put b1/fan (\"speed\", 20)");
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.KILL, true);
        shop.apply(renamed("b1/blower", PURGE, HOLD + SETTLE));
        shop.restartLeaderOf("b1");
        shop.campus.fault(Target.DEVICE, "b1/fan", Action.KILL, false);
        shop.pass(20);
        assertThat(shop.holds()).containsExactly("b1/blower speed 80 purge *");
        assertThat(shop.tuples("b1/blower")).containsExactly("(\"speed\", 20)");

        shop.sample("b1/co2", "ppm", 400);
        assertThat(shop.outputs()).containsExactly("b1/fan (\"speed\", 20)");
        assertThat(shop.moves()).doesNotContain("b1/fan 0");
        assertThat(shop.alarms("b1")).isEmpty();
    }

    @Test
    void aRenameUnderLoadFromAnotherBuildingLeavesNoCommitHalfApplied() {
        // Slow disks keep each branch prepared for most of its life, so that the renames meet some.
        Stream.of(1, 2, 3)
                .forEach(number -> shop.campus.disk(Play.coordinator(number)).setSyncUs(40_000));
        for (int client = 0; client < 3; client++) {
            shop.keepSubmitting("put b2/notes (1); put b1/fan (\"speed\", 1)", Urgency.NORMAL, reply -> {});
        }
        for (int round = 0; round < 21; round++) {
            shop.passMs(700 + 13 * round);
            shop.await(shop.campus.apply(round % 2 == 0 ? renamed("b1/blower") : shop.files()));
        }
        shop.pass(5);

        assertThat(shop.moves()).hasSizeGreaterThan(20).hasSameSizeAs(shop.tuples("b2/notes"));
    }

    @Test
    void aDeviceRenamedIntoAnotherBuildingStartsAfreshThere() {
        shop.commit("put b1/fan (\"speed\", 20)");
        shop.apply(renamed("b2/fan"));
        shop.commit("put b2/fan (\"speed\", 30)");

        assertThat(shop.moves()).containsExactly("b1/fan 20", "b1/fan 0", "b1/fan 30");
        assertThat(shop.alarms("b2")).isEmpty();
    }

    @Test
    void aLatchedDeviceGoesToAnotherBuildingOnlyAfterItsReset() {
        String put = Protos.text(shop.await(shop.send("put b1/fan (\"speed\", 20)", Urgency.SAFETY))
                .getAnswer()
                .getDecision()
                .getTxn());
        shop.pass(5);

        assertThatThrownBy(() -> shop.apply(renamed("b2/fan"))).hasMessageContaining("is latched by " + put);
        shop.commit("resets " + put + "; put b1/fan (\"speed\", 0)");
        shop.apply(renamed("b2/fan"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "b1/door,setting,actuator,number,0,\n", "b1/door,mode,actuator,boolean,false,\n"})
    void aLatchedPointGoesOrChangesItsKindOnlyAfterItsReset(String rows) {
        String put = Protos.text(shop.await(shop.send("put b1/door (\"mode\", 20)", Urgency.SAFETY))
                .getAnswer()
                .getDecision()
                .getTxn());
        shop.pass(5);

        assertThatThrownBy(() -> shop.apply(shop.edited(MODE, rows))).hasMessageContaining("is latched by " + put);
        shop.apply(shop.edited(RELEASE, ""));
        shop.apply(shop.files());
        shop.commit("resets " + put + "; put b1/door (\"mode\", 0)");
        shop.apply(shop.edited(MODE, rows));
    }

    private void purge() {
        shop.apply(shop.edited(PURGE, HOLD + SETTLE));
        shop.sample("b1/co2", "ppm", 1500);
        assertThat(shop.holds()).containsExactly("b1/fan speed 80 purge *");
    }

    private SiteFiles renamed(String name, String... otherEdits) {
        String row = "b1/fan,b1/gw,5,yes";
        return shop.edited(Stream.concat(
                        Stream.of(otherEdits),
                        Stream.of(
                                "on_demand\n",
                                "on_demand,hardware_id\n",
                                row,
                                row + ",%016x".formatted(HardwareId.of("b1/fan")),
                                "b1/fan",
                                name))
                .toArray(String[]::new));
    }
}
