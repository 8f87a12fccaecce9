package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.record.DeviceLine.Event.ACT;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.DeviceLine;
import org.rouse.rules.Priority;

class HeldNapTest {
    private static final int FIRINGS = 20;

    /** Each decision takes 40 ms, for which the damper would else listen once more than the fan, at 6 µC a millisecond. */
    @Test
    void aHeldDeviceSleepsWhileADistantLogTakesItsStageAndIsNoLater(@TempDir Path folder) {
        Stage stage = new Stage(folder).actuators("a/fan", "a/damper").wireDelayMs(20);
        for (int n = 1; n <= FIRINGS; n++) {
            stage.request(
                    2_000L * n,
                    "k" + n,
                    Priority.NORMAL,
                    "put a/fan (\"v\", %d); then; put a/damper (\"v\", %d)".formatted(n, n));
        }

        Played played = stage.play(2 * FIRINGS + 5);

        double moreUc = played.totalEnergy("a/damper").extraUc()
                - played.totalEnergy("a/fan").extraUc();
        assertThat(moreUc / FIRINGS).isLessThan(120);
        List<DeviceLine> fan = played.lines("a/fan", ACT);
        List<DeviceLine> damper = played.lines("a/damper", ACT);
        for (int n = 1; n < FIRINGS; n++) {
            assertThat(damper.get(n).atUs() - fan.get(n).atUs()).isBetween(40_000L, 60_000L);
        }
    }
}
