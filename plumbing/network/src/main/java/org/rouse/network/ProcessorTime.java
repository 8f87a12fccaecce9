package org.rouse.network;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.HashMap;
import java.util.Map;

/** The processor time of a reactor, as if it had one thread: between any two readings, that of its busiest. */
final class ProcessorTime {
    /** Its loops ask one after the other, and share a reading. */
    private static final long FRESH_US = 20_000;

    private final Map<Long, Long> usedNsByThread = new HashMap<>();
    private long readUs = -FRESH_US;
    private long totalNs;

    synchronized void count(Thread thread) {
        usedNsByThread.put(thread.getId(), 0L);
    }

    synchronized long readUs(long nowUs) {
        if (nowUs - readUs >= FRESH_US) {
            readUs = nowUs;
            long mostNs = 0;
            for (Map.Entry<Long, Long> thread : usedNsByThread.entrySet()) {
                long usedNs = Beans.THREADS.getThreadCpuTime(thread.getKey());
                mostNs = Math.max(mostNs, usedNs - thread.setValue(usedNs));
            }
            totalNs += mostNs;
        }
        return totalNs / 1_000;
    }

    /** Found at first use, and only once: each search takes as long as several messages. */
    private static final class Beans {
        static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    }
}
