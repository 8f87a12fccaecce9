package org.rouse.simulation.cases;

/** Where the two bags of a case, X and Y, live. The paused transaction's home is always the building {@code a}. */
enum Placement {
    /** Counters in a store are bound after the votes, so here a rival gets in first. */
    STORE_BOUND_LATE("a/x", "a/y", false),
    STORE("a/x", "a/y", false),
    DEVICES("a/x", "a/y", true),
    STORES_ACROSS_SHARDS("b/x", "c/y", false),
    DEVICES_ACROSS_SHARDS("b/x", "c/y", true);

    final String x;
    final String y;
    final boolean onDevices;

    Placement(String x, String y, boolean onDevices) {
        this.x = x;
        this.y = y;
        this.onDevices = onDevices;
    }
}
