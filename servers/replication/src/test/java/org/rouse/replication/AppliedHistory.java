package org.rouse.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Everything that any member of one group has ever applied, and the promises that were broken on the way. */
final class AppliedHistory {
    final List<String> violations = new ArrayList<>();
    final Map<Long, String> leaders = new HashMap<>();
    private final List<Applied> applied = new ArrayList<>();

    /** The digest covers every entry up to this one. */
    record Applied(long index, long term, long digest) {}

    int size() {
        return applied.size();
    }

    long digest() {
        return applied.isEmpty() ? 0 : applied.get(applied.size() - 1).digest();
    }

    void applied(String node, int place, Applied entry) {
        if (place == applied.size()) {
            applied.add(entry);
        } else {
            require(applied.get(place).equals(entry), node + " applied " + entry + " at place " + place);
        }
    }

    void startedLeading(String node, long term, int appliedCount) {
        require(leaders.put(term, node) == null, "term " + term + " was led twice");
        require(
                appliedCount == applied.size() || applied.get(appliedCount).term() > term,
                node + " leads term " + term + " with " + appliedCount + " of " + applied.size() + " entries");
    }

    void require(boolean kept, String violation) {
        if (!kept) {
            violations.add(violation);
        }
    }
}
