package org.rouse.shard.home;

import java.util.HashSet;
import java.util.Set;

/**
 * The rules that have had a device without a wake-up receiver stay awake, and have put nothing to the vote since. Their rounds
 * rehearse every early step before they meet it again, so that a dead fan or a missing tuple does not drain its battery.
 */
final class Meetings {
    /** Rules that have gone stay here, so it forgets all rather than keep more. That costs each rule one more meeting. */
    private static final int MOST_RULES = 65_536;

    private final Set<String> unused = new HashSet<>();

    void sought(Work work) {
        if (unused.size() == MOST_RULES) {
            unused.clear();
        }
        if (!rule(work).isEmpty()) {
            unused.add(rule(work));
        }
    }

    void used(Work work) {
        unused.remove(rule(work));
    }

    boolean wasInVain(Work work) {
        return unused.contains(rule(work));
    }

    private static String rule(Work work) {
        return work.cause().getDecision().getRule();
    }
}
