package org.rouse.verification.checks;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.rouse.record.FaultLine;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.Expected;

/**
 * From 30 s after the last fault has ended, the p99 of the wait is within a tenth of what it was before the first.
 * A p99 is noisy, so a run fails only if more of its firings are late than chance could explain. The scenario's load must be steady.
 */
final class WaitsReturn {
    private static final long RECOVERY_US = 30 * Times.SECOND_US;
    /** A firing this shortly before a fault may have been caught by it. */
    private static final long CAUGHT_US = 5 * Times.SECOND_US;

    private static final double ALLOWED = 1.1;
    private static final int FEWEST_TO_JUDGE = 500;
    /** Late firings come in bunches, so this is well above the usual three. */
    private static final double STANDARD_ERRORS = 4;

    private WaitsReturn() {}

    static void check(History history, Findings findings) {
        List<FaultLine> faults = history.record().faults();
        if (faults.isEmpty() || 2 * faults.stream().filter(FaultLine::healed).count() < faults.size()) {
            return;
        }
        FaultLine first = faults.get(0);
        FaultLine last = faults.get(faults.size() - 1);
        List<Expected> expected = Expected.in(history);
        long[] beforeUs = sortedWaitsUs(expected, atUs -> atUs < first.atUs() - CAUGHT_US);
        long[] afterUs = sortedWaitsUs(expected, atUs -> atUs >= last.atUs() + RECOVERY_US);
        if (Math.min(beforeUs.length, afterUs.length) < FEWEST_TO_JUDGE) {
            return;
        }
        double limitUs = ALLOWED * p99(beforeUs);
        if (p99(afterUs) > limitUs && areLaterBeyondChance(beforeUs, afterUs, limitUs)) {
            findings.add(
                    "the p99 was " + text(p99(beforeUs)) + " before the first fault, and " + text(p99(afterUs))
                            + " from 30 s after the last",
                    first,
                    last);
        }
    }

    /** The usual test of two proportions. */
    private static boolean areLaterBeyondChance(long[] beforeUs, long[] afterUs, double limitUs) {
        double lateBefore = countOver(beforeUs, limitUs);
        double lateAfter = countOver(afterUs, limitUs);
        double pooled = (lateBefore + lateAfter) / (beforeUs.length + afterUs.length);
        double error = Math.sqrt(pooled * (1 - pooled) * (1.0 / beforeUs.length + 1.0 / afterUs.length));
        return lateAfter / afterUs.length - lateBefore / beforeUs.length > STANDARD_ERRORS * error;
    }

    private static long[] sortedWaitsUs(List<Expected> expected, LongPredicate when) {
        return expected.stream()
                .filter(firing -> when.test(firing.stimulus().atUs()))
                .mapToLong(Expected::waitUs)
                .sorted()
                .toArray();
    }

    private static long countOver(long[] waitsUs, double limitUs) {
        return Arrays.stream(waitsUs).filter(us -> us > limitUs).count();
    }

    private static long p99(long[] sortedUs) {
        return sortedUs[(int) Math.ceil(0.99 * sortedUs.length) - 1];
    }

    private static String text(long waitUs) {
        return waitUs == Expected.ENDLESS_US ? "endless" : Times.millis(waitUs) + " ms";
    }
}
