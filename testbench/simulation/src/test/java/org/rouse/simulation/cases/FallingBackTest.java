package org.rouse.simulation.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.record.DeviceLine;
import org.rouse.record.RunRecord;
import org.rouse.verification.Verifier;
import org.rouse.verification.checks.Violation;

/** What the checks must accept, and still reject, when a hold ends and its actuator falls back. */
class FallingBackTest {
    @Test
    void aMoveBackToATupleThatThePartReadIsNoSurplusButASecondOneIs(@TempDir Path folder) {
        Played played = new Stage(folder)
                .actuators("a/fan")
                .request(1_000, "k", 5_000, "rd a/fan (\"v\", 0); hold a/fan (\"v\", 7); release a/fan (\"v\")")
                .play(2);
        assertThat(played.moves("a/fan")).endsWith(0L);

        RunRecord record = played.record();
        List<DeviceLine> moves = played.lines("a/fan", DeviceLine.Event.ACT);
        DeviceLine back = moves.get(moves.size() - 1);
        List<DeviceLine> twice = new ArrayList<>(record.devices());
        twice.add(twice.indexOf(back), back);
        assertThat(failedChecks(played, twice)).contains("exactly-once");
    }

    @Test
    void aBootEndsATimedHoldThatItReplaysButNotALaterOne(@TempDir Path folder) {
        Played played = new Stage(folder)
                .actuators("a/fan")
                .request(1_000, "k", 5_000, "hold a/fan (\"v\", 7) for 1m")
                .fault("at: 2s, do: kill, target: device a/fan, for: 10ms")
                .play(3);

        assertThat(failedChecks(played, heldAfterBoot(played, 2_000))).doesNotContain("priority-array");
        assertThat(failedChecks(played, heldAfterBoot(played, 2_500))).contains("priority-array");

        assertThat(failedChecks(played, redone(played, 3_000, 3_000))).doesNotContain("priority-array");
        assertThat(failedChecks(played, redone(played, 3_500, 3_000))).contains("priority-array");
        assertThat(failedChecks(played, redone(played, 3_000, 3_500))).contains("priority-array");
    }

    private static List<DeviceLine> redone(Played played, long heldAfterUs, long redoneAfterUs) {
        List<DeviceLine> lines = new ArrayList<>(heldAfterBoot(played, heldAfterUs));
        DeviceLine boot = played.lines("a/fan", DeviceLine.Event.BOOT).get(0);
        lines.add(lines.indexOf(boot) + 1, DeviceLine.redo(boot.atUs() + redoneAfterUs, "a/fan"));
        return lines;
    }

    /** The device's lines as if the hold had been applied this long after the boot, and then ended as it was. */
    private static List<DeviceLine> heldAfterBoot(Played played, long afterUs) {
        long heldUs = played.lines("a/fan", DeviceLine.Event.HOLD).get(0).atUs();
        long bootUs = played.lines("a/fan", DeviceLine.Event.BOOT).get(0).atUs();
        return played.record().devices().stream()
                .map(line -> line.atUs() == heldUs
                        ? line.joined(bootUs + afterUs - heldUs, line.txn())
                        : line.atUs() > bootUs ? line.joined(afterUs, line.txn()) : line)
                .sorted(Comparator.comparingLong(DeviceLine::atUs))
                .toList();
    }

    private static List<String> failedChecks(Played played, List<DeviceLine> lines) {
        RunRecord record = played.record();
        RunRecord forged = new RunRecord(
                record.run(),
                record.uncertaintyUs(),
                lines,
                record.transactions(),
                record.answers(),
                record.bags(),
                record.energy(),
                record.faults(),
                record.extras());
        return Verifier.verify(played.scenario(), forged).violations().stream()
                .map(Violation::check)
                .toList();
    }
}
