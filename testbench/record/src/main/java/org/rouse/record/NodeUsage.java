package org.rouse.record;

/**
 * How much one counter rose between two times, over all the processes of one role. Only a run on real processes has these
 * lines, and only for the counters that its system keeps.
 */
public record NodeUsage(long fromUs, long toUs, Role role, Counter counter, long amount) implements RecordLine {
    public enum Role {
        COORDINATORS,
        GATEWAYS
    }

    public enum Counter {
        /** Time in user and kernel code, on every thread. */
        PROCESSOR_US,
        /** Voluntary context switches: a thread slept, and so had to be woken. */
        WAKEUPS,
        /** Involuntary context switches, which grow with what else the machine is doing. */
        PREEMPTIONS,
        /** System calls of the read and write families. Linux counts no others: not send, recv, futex, epoll or fsync. */
        READ_WRITE_CALLS,
        /** On the Java heap. */
        ALLOCATED_BYTES
    }
}
