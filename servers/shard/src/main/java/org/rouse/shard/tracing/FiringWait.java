package org.rouse.shard.tracing;

/** One commit's wait so far, through all its stages, and the device that has taken longest over its own share of it. */
final class FiringWait {
    /** Empty for a client's. */
    final String rule;

    final long setOffUs;
    long lastActUs;
    String slowest = "";
    long slowestUs;

    FiringWait(String rule, long setOffUs, long decidedUs) {
        this.rule = rule;
        this.setOffUs = setOffUs;
        lastActUs = decidedUs;
    }

    /** A device answers for the time to its vote, and from its command to its act. The rest is spent waiting for others. */
    void add(Timeline.Part part) {
        lastActUs = Math.max(lastActUs, part.deliveredUs);
        long ownUs = Math.max(0, part.votedUs - part.calledUs)
                + (part.toldUs == 0 ? 0 : Math.max(0, part.deliveredUs - part.toldUs));
        if (ownUs > slowestUs) {
            slowest = part.device;
            slowestUs = ownUs;
        }
    }

    long waitUs() {
        return Math.max(0, lastActUs - setOffUs);
    }
}
