package org.rouse.shard.participant;

import org.rouse.messages.proto.Reason;
import org.rouse.tuples.Entry;

/** A possible culprit of a failed round, which can be probed by itself. */
abstract class Suspect {
    /** The longest calm that is asked of a suspect. With the time to notice it, a rule is then still tried within ten seconds. */
    static final long LONGEST_CALM_US = 7_000_000;

    private static final long FIRST_CALM_US = 2_000_000;

    final Reason reason;

    /** The bag to blame, which is empty for a gateway or a shard. */
    final String bag;

    final String why;

    /** When the suspect last showed a sign of trouble, on the steady clock. */
    long signUs = Long.MIN_VALUE / 2;

    Suspect(Reason reason, String bag, String why) {
        this.reason = reason;
        this.bag = bag;
        this.why = why;
    }

    /** Looks for a new sign, and gives the time of the last. */
    long probe(Branch branch) {
        return signUs;
    }

    /** How long the suspect must show no sign to count as recovered. That doubles with each recovery that has proved false. */
    final long calmUs(int misled) {
        return Math.min(firstCalmUs() << Math.min(misled, 8), LONGEST_CALM_US);
    }

    long firstCalmUs() {
        return FIRST_CALM_US;
    }

    /** Whether it is a log, shard, gateway or channel, whose trouble a round does not bring on itself. */
    boolean isAMachine() {
        return bag.isEmpty();
    }

    /** Whether it is blamed only for how long a round or a ping took, which a slow machine may have caused. */
    boolean isJudgedByTime() {
        return false;
    }

    /** Whether the branch waits while the signs last. Their end is news in any case. */
    boolean stops(Branch branch) {
        return true;
    }

    /** Another branch has ended that had its bag. */
    void used(Branch other) {}

    /** Hears a reading that the suspect's device has reported. */
    void read(Entry reading) {}
}
