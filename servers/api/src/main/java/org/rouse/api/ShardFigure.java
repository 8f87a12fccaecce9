package org.rouse.api;

import org.rouse.messages.proto.ShardStatus;

/** The numbers of a building that both the status and the metrics show. */
enum ShardFigure {
    TERM("The Raft term of its leader"),
    SITE_VERSION("The version of the site that it has installed"),
    DEVICES("Devices in the site"),
    JOINED("Devices that have joined and reported each sensor"),
    CELLS("Cells that hold its devices"),
    CELLS_SERVED("Cells that a gateway serves"),
    RULES("Rules whose home it is"),
    UNDECIDED("Transactions without an outcome"),
    PENDING_PARTS("Committed parts that a device has yet to apply"),
    COMMITTED("Transactions committed"),
    ABORTED("Transactions aborted");

    final String meaning;

    ShardFigure(String meaning) {
        this.meaning = meaning;
    }

    boolean isCounter() {
        return this == COMMITTED || this == ABORTED;
    }

    long of(ShardStatus shard) {
        return switch (this) {
            case TERM -> shard.getTerm();
            case SITE_VERSION -> shard.getSiteVersion();
            case DEVICES -> shard.getDevices();
            case JOINED -> shard.getJoined();
            case CELLS -> shard.getCells();
            case CELLS_SERVED -> shard.getCellsServed();
            case RULES -> shard.getRules();
            case UNDECIDED -> shard.getUndecided();
            case PENDING_PARTS -> shard.getPendingParts();
            case COMMITTED -> shard.getCommitted();
            case ABORTED -> shard.getAborted();
        };
    }
}
