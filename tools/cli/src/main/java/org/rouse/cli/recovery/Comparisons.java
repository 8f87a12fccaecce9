package org.rouse.cli.recovery;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Maintenance;
import org.rouse.client.Paused;

/** Waits for paused buildings to compare their devices with the store, and tells what they found. */
final class Comparisons {
    private static final long POLL_MS = 100;
    private static final int POLLS_A_REPORT = 50;

    private Comparisons() {}

    /** It ends because a shard gives up on each device that does not answer. */
    static List<Paused> await(Maintenance maintenance, @Nullable String building, boolean afresh, Terminal output)
            throws InterruptedException {
        for (int poll = 1; ; poll++) {
            List<Paused> paused = maintenance.compare(building, afresh && poll == 1);
            int waiting = paused.stream().mapToInt(Paused::waiting).sum();
            if (waiting == 0) {
                return paused;
            }
            if (poll % POLLS_A_REPORT == 0) {
                output.progress("waiting for " + Terminal.count(waiting, "device"));
            }
            Thread.sleep(POLL_MS);
        }
    }

    static void show(List<Paused> paused, Terminal output) {
        output.result(
                Map.of("paused", paused),
                () -> paused.isEmpty()
                        ? "Nothing is paused."
                        : findings(paused) + "No rule fires until 'rouse resume', which sets every device to what the"
                                + " store says.");
    }

    static String findings(List<Paused> paused) {
        Columns rows = new Columns("device", "finding", "point", "the store says");
        StringBuilder text = new StringBuilder();
        for (Paused one : paused) {
            text.append("%s is paused (%s). Devices that agree with the store: %d. Findings: %d.\n"
                    .formatted(
                            one.building(),
                            one.why(),
                            one.agreeing(),
                            one.findings().size()));
            for (Paused.Finding found : one.findings()) {
                String stored = found.stored() != null
                        ? found.stored()
                        : "held".equals(found.kind()) ? "other holds, or none" : found.point() != null ? "nothing" : "";
                rows.add(found.device(), found.kind(), found.point() == null ? "" : found.point(), stored);
            }
        }
        return paused.stream().allMatch(one -> one.findings().isEmpty())
                ? text.toString()
                : text + rows.toString().stripTrailing() + "\n";
    }
}
