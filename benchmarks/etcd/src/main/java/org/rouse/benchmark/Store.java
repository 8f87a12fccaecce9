package org.rouse.benchmark;

/** A cluster that keeps named counters. */
interface Store {
    String name();

    void create(String counter);

    /** Adds the amount, trying until that has happened exactly once. Many threads call it at once. */
    void increment(int client, String counter, long amount);

    long read(String counter);
}
