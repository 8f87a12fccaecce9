package org.rouse.shard.home;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** The rules that have lately had their devices' votes, and then failed at a late step. Clients that name the same bags count as one rule. */
final class LateFailures {
    private static final long REMEMBERED_US = 600_000_000;
    private static final int MOST_RULES = 16_384;

    private final LongSupplier steadyUs;

    /** The least recently failed first. */
    private final Map<Integer, Long> failedUs = new LinkedHashMap<>();

    LateFailures(LongSupplier steadyUs) {
        this.steadyUs = steadyUs;
    }

    void add(TransactionSpec work) {
        failedUs.remove(work.causeOfAllCourses());
        for (Iterator<Long> oldest = failedUs.values().iterator(); oldest.hasNext(); oldest.remove()) {
            if (isRecent(oldest.next()) && failedUs.size() < MOST_RULES) {
                break;
            }
        }
        failedUs.put(work.causeOfAllCourses(), steadyUs.getAsLong());
    }

    boolean hasAny(TransactionSpec work) {
        Long atUs = failedUs.get(work.causeOfAllCourses());
        return atUs != null && isRecent(atUs);
    }

    private boolean isRecent(long atUs) {
        return steadyUs.getAsLong() - atUs < REMEMBERED_US;
    }
}
