package org.rouse.shard.home;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The rules that have lately had their devices' votes, and then failed at a late step. Clients that name the same bags count as one rule.
 * A line that could not be met may fail again at any firing. Any other failure, such as giving way, is over once the rule commits.
 */
final class LateFailures {
    private static final long REMEMBERED_US = 600_000_000;
    private static final int MOST_RULES = 16_384;

    private record Failure(long atUs, boolean ofALine) {}

    private final LongSupplier steadyUs;

    /** The least recently failed first. */
    private final Map<Integer, Failure> byCause = new LinkedHashMap<>();

    LateFailures(LongSupplier steadyUs) {
        this.steadyUs = steadyUs;
    }

    void add(TransactionSpec work, boolean ofALine) {
        Failure last = byCause.remove(work.causeOfAllCourses());
        for (Iterator<Failure> oldest = byCause.values().iterator(); oldest.hasNext(); oldest.remove()) {
            if (isRecent(oldest.next()) && byCause.size() < MOST_RULES) {
                break;
            }
        }
        boolean lineFailedBefore = last != null && last.ofALine && isRecent(last);
        byCause.put(work.causeOfAllCourses(), new Failure(steadyUs.getAsLong(), ofALine || lineFailedBefore));
    }

    void committed(TransactionSpec work) {
        if (!byCause.isEmpty()) {
            byCause.computeIfPresent(work.causeOfAllCourses(), (cause, last) -> last.ofALine ? last : null);
        }
    }

    boolean hasAny(TransactionSpec work) {
        return isRecent(byCause.get(work.causeOfAllCourses()));
    }

    private boolean isRecent(@Nullable Failure failure) {
        return failure != null && steadyUs.getAsLong() - failure.atUs < REMEMBERED_US;
    }
}
