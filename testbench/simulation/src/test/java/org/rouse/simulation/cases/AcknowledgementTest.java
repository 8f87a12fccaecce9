package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.knownbugs.KnownBug;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;

class AcknowledgementTest {
    private static final int JAM_MS = 4_000;

    @Test
    @KnownBug(name = "applied-shown-late", failsWith = "the time from the end of the jam to showing applied")
    void aPartWhoseAcknowledgementIsLostShowsAppliedWithinFiveSeconds(@TempDir Path folder) {
        Stage stage = new Stage(folder)
                .device("a/dial", "sensor", "0")
                .withoutWakeReceiver()
                .wakePeriodS(30)
                .actuators("a/damper")
                .rules("rule open\n deadline 25s\nwhen\n rd a/dial (\"v\", 1)\ndo\n put a/damper (\"v\", 1)\nend")
                .sample(1_000, "a/dial", 1, "open");
        long actedMs = actedMs(stage.play(150));
        long jammedMs = actedMs + 100;

        Played played = stage.fault("at: " + jammedMs + "ms, do: jam, target: device a/damper, for: " + JAM_MS + "ms")
                .play(150);

        assertThat(actedMs(played)).isEqualTo(actedMs);
        long shownMs =
                played.record().extras(RecordLine.ShownApplied.class).get(0).atUs() / 1_000;
        assertThat(shownMs - (jammedMs + JAM_MS))
                .as("the time from the end of the jam to showing applied")
                .isLessThanOrEqualTo(5_000);
    }

    private static long actedMs(Played played) {
        return played.lines("a/damper", DeviceLine.Event.ACT).get(0).atUs() / 1_000;
    }
}
