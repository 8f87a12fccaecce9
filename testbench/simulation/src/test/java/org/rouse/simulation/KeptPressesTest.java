package org.rouse.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.knownbugs.KnownBug;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Stimulus;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Value;

/** Two buttons command one fan, and their presses never expire. */
@SuppressWarnings("NullAway.Init")
class KeptPressesTest {
    private static final String RULES = """
            bag b1/purges
            rule door
            when
              get b1/door ("press", ?speed)
            do
              put b1/fan ("speed", ?speed)
              put b1/notes (?speed)
            end
            rule lamp
            when
              get b1/lamp ("press", ?speed)
            do
              put b1/fan ("speed", ?speed)
              put b1/notes (?speed)
            end
            """;

    private Workshop shop;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        shop = new Workshop(folder);
    }

    @ParameterizedTest
    @CsvSource({"b1/door, b1/lamp, 1", "b1/lamp, b1/door, 1", "b1/door, b1/lamp, 2", "b1/lamp, b1/door, 2"})
    void aReplacementClusterServesABackupsPressesInTheirOrder(String one, String other, int restores) {
        install("5,yes");
        pause();
        shop.sample(one, "press", 1);
        shop.sample(other, "press", 2);
        shop.sample(one, "press", 3);
        for (int restore = 0; restore < restores; restore++) {
            byte[] backup = shop.backUp();
            shop.loseCoordinators(Action.WIPE);
            shop.restore(backup);
        }
        shop.pass(20);
        shop.sample(other, "press", 4);

        shop.resume();

        assertThat(shop.moves()).containsExactly("b1/fan 1", "b1/fan 2", "b1/fan 3", "b1/fan 4");
    }

    @ParameterizedTest
    @CsvSource({"10,0", "10,5", "30,0", "30,10", "30,20", "60,0", "60,30"})
    void aPressWaitsForAnOlderOneWhoseButtonJoinsOnlyInItsWindow(int periodS, int laterS) {
        install(periodS + ",no");
        pause();
        shop.sample("b1/door", "press", 1);
        shop.sample("b1/lamp", "press", 2);
        shop.pass(laterS);

        shop.resume();
        shop.pass(6 * periodS);

        assertThat(shop.moves()).containsExactly("b1/fan 1", "b1/fan 2");
    }

    @ParameterizedTest
    @CsvSource({
        "b1/door, b2/shelf, pause",
        "b2/shelf, b1/door, pause",
        "b1/door, b2/shelf, restore",
        "b2/shelf, b1/door, restore",
        "b1/door, b2/shelf, loss",
        "b2/shelf, b1/door, loss"
    })
    void aButtonInAnotherBuildingKeepsItsPlace(String one, String other, String what) {
        install("5,yes", "b2/shelf");
        shop.await(shop.repairs().pause(List.of("b1", "b2"), "ann", "a drill"));
        shop.sample(one, "press", 1);
        shop.sample(other, "press", 2);
        shop.sample(one, "press", 3);
        if (!what.equals("pause")) {
            byte[] backup = shop.backUp();
            if (what.equals("loss")) {
                shop.loseCoordinators(Action.WIPE);
            }
            shop.restore(backup);
        }

        shop.resume();

        assertThat(shop.moves()).containsExactly("b1/fan 1", "b1/fan 2", "b1/fan 3");
    }

    @Test
    void aDeadButtonDelaysANewerPressOnlyForItsWindows() {
        install("10,no");
        pause();
        shop.sample("b1/door", "press", 1);
        shop.sample("b1/lamp", "press", 2);
        shop.campus.fault(Target.DEVICE, "b1/door", Action.KILL, true);

        shop.resume();
        shop.pass(20);

        assertThat(shop.moves()).containsExactly("b1/fan 2");
    }

    @Test
    @KnownBug(name = "resume-drops-calls-made-as-it-resumes", failsWith = "the presses served")
    void aPressBetweenTheResumeAndItsButtonsJoinIsServed() {
        install("5,yes");
        pause();
        for (long press = 1; press <= 10; press++) {
            Stimulus stimulus = new Stimulus(1, 0, "b1/door", "press", Value.of(press), List.of());
            shop.clock.after(
                    press * 300_000, () -> shop.campus.cell("b1/gw").devices().stimulate(stimulus));
        }

        shop.resume();

        assertThat(shop.tuples("b1/notes"))
                .as("the presses served")
                .isEqualTo(LongStream.rangeClosed(1, 10)
                        .mapToObj(press -> "(" + press + ")")
                        .toList());
    }

    private void pause() {
        shop.await(shop.repairs().pause(List.of("b1"), "ann", "a drill"));
    }

    private void install(String waking) {
        install(waking, "b1/lamp");
    }

    /** Takes the door's wake period with whether it has a wake-up receiver, and the other button. */
    private void install(String waking, String other) {
        String points = requireNonNull(shop.files().files().get(SiteFiles.POINTS));
        SiteFiles files = shop.edited(
                points,
                points.replace("\n", ",\n").replace("momentary,", "momentary,expires_s")
                        + "b1/door,press,event,number,,,never\n" + other + ",press,event,number,,,never\n",
                "b1/door,b1/gw,5,yes",
                "b1/door,b1/gw," + waking,
                "bag b1/purges\n",
                RULES.replace("b1/lamp", other));
        shop.apply(files);
        shop.reinstall(files, "b1/door");
        shop.reinstall(files, other);
    }
}
