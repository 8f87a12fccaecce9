package org.rouse.shard.home;

import java.util.HashSet;
import java.util.Set;

/**
 * The rules that have cost a device charge in vain, and have put nothing to the vote since. Such a rule has sought a device without a
 * wake-up receiver, lacked a tuple after its devices were woken, or met an open breaker. Its rounds rehearse every step before they wake
 * anybody, so a dead fan or a missing tuple drains no battery and opens no breaker. Clients that name the same bags count as one rule.
 */
final class Rendezvous {
    /** Rules that have gone stay here, so it forgets all rather than keep more. That costs each rule one more wasted round. */
    private static final int MOST_RULES = 65_536;

    private final Set<Integer> unused = new HashSet<>();

    void sought(TransactionSpec work) {
        if (unused.size() == MOST_RULES) {
            unused.clear();
        }
        unused.add(work.causeOfAllCourses());
    }

    void used(TransactionSpec work) {
        if (!unused.isEmpty()) {
            unused.remove(work.causeOfAllCourses());
        }
    }

    /** A step that must see what an earlier one did cannot be rehearsed. Only a round that binds them both, and lets go, can tell. */
    boolean needsDryRound(TransactionSpec work, Script script) {
        return wasInVain(work) && script.scoutable() < script.steps().size();
    }

    boolean wasInVain(TransactionSpec work) {
        return !unused.isEmpty() && unused.contains(work.causeOfAllCourses());
    }
}
