package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.messages.proto.Outcome;
import org.rouse.record.DeviceLine;
import org.rouse.scenario.Fault.Action;

/** Every coordinator has forgotten the same past, and only the devices remember it. */
class LostLogTest {
    private static final String THREE =
            "put b1/lamp (\"on\", %1$d); put b1/fan (\"speed\", %1$d); put b1/door (\"mode\", %1$d)";

    @TempDir
    @SuppressWarnings("NullAway.Init")
    private Path folder;

    @Test
    void threeDevicesThatAreAFewPartsAheadHaltABuildingWithOneGateway() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.commit("put b1/notes (1)");
        shop.campus.copyDisks();
        shop.commit("get b1/notes (1)");
        List.of(1, 2, 3).forEach(value -> shop.commit(THREE.formatted(value)));
        shop.loseCoordinators(Action.ROLLBACK);

        assertThat(commits(shop, THREE.formatted(9))).isFalse();
        assertThat(shop.alarms("b1")).contains("halted");
        assertThat(commits(shop, "get b1/notes (1)")).isFalse();
        mend(shop);
    }

    @Test
    void oneDeviceThatIsAheadTakesNoPartAndHasAnAlarm() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.campus.copyDisks();
        List.of(1, 2, 3).forEach(value -> shop.commit("put b1/lamp (\"on\", " + value + ")"));
        shop.loseCoordinators(Action.ROLLBACK);

        for (int attempt = 0; attempt < 5; attempt++) {
            assertThat(commits(shop, "put b1/lamp (\"on\", 9)")).isFalse();
        }
        assertThat(shop.alarms("b1")).contains("halted");
        shop.commit("put b1/fan (\"speed\", 1)");
        mend(shop);
    }

    @Test
    void aNewClusterWithOldSecretsRepeatsNoDownlinkNonceAndHearsTheOldDevices() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.commit(THREE.formatted(1));
        shop.loseCoordinators(Action.WIPE);

        shop.apply(shop.files());
        shop.sample("b1/co2", "ppm", 500);
        shop.wipe("b1/fan");

        assertThat(shop.alarms("b1")).contains("halted");
        mend(shop);
        assertThat(shop.downlinkNonces()).doesNotHaveDuplicates();
    }

    @Test
    void aNewClusterOnASlowClockIsStillHeardByTheOldDevices() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.commit(THREE.formatted(1));
        shop.loseCoordinators(Action.WIPE);
        shop.stepClocks(Duration.ofDays(-1));

        shop.apply(shop.files());

        mend(shop);
        assertThat(shop.downlinkNonces()).doesNotHaveDuplicates();
    }

    /** This is all that protects firmware of 0.4.0 from a recorded command, and a gateway from a recorded report. */
    @Test
    void aNewClusterWithOldSecretsAndBlankDevicesRepeatsNoPartNumberOrIncarnation() throws IOException {
        Workshop shop = new Workshop(folder);
        shop.commit(THREE.formatted(1));
        shop.sample("b1/co2", "ppm", 500);
        shop.loseCoordinators(Action.WIPE);
        List.of("b1/lamp", "b1/fan", "b1/door", "b1/co2").forEach(shop::wipe);

        shop.apply(shop.files());
        shop.pass(60);
        shop.commit(THREE.formatted(2));
        shop.sample("b1/co2", "ppm", 600);

        assertThat(shop.lines(DeviceLine.Event.ACT)
                        .filter(act -> act.number() > 0)
                        .map(act -> act.device() + act.number()))
                .hasSize(6)
                .doesNotHaveDuplicates();
        assertThat(shop.lines(DeviceLine.Event.PUBLISH).map(reading -> reading.device() + reading.id()))
                .doesNotHaveDuplicates();
    }

    @Test
    void threeClustersWithinAnHourRepeatNoIncarnation() throws IOException {
        Workshop shop = new Workshop(folder);
        for (int lost = 0; lost < 2; lost++) {
            shop.loseCoordinators(Action.WIPE);
            List.of("b1/lamp", "b1/fan", "b1/door", "b1/co2").forEach(shop::wipe);
            shop.apply(shop.files());
            shop.pass(60);
            shop.sample("b1/co2", "ppm", 500 + lost);
        }

        assertThat(shop.lines(DeviceLine.Event.PUBLISH).map(reading -> reading.device() + reading.id()))
                .hasSizeGreaterThan(2)
                .doesNotHaveDuplicates();
    }

    private static boolean commits(Workshop shop, String lines) {
        return shop.submit(lines).getAnswer().getDecision().getOutcome() == Outcome.COMMITTED;
    }

    private static void mend(Workshop shop) {
        shop.await(shop.repairs().pause(List.of("b1", "b2"), "ann", "a lost log"));
        shop.findings();
        shop.resume();
        assertThat(shop.alarms("b1")).doesNotContain("halted");
        shop.assertServes();
    }
}
