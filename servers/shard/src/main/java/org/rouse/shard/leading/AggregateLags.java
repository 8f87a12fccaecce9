package org.rouse.shard.leading;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Overlay;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/**
 * The logged readings that an aggregate's bag still lacks. That bag changes by a transaction, which follows the reading and waits for
 * the readers of the old value. Meanwhile a rule that reads such a device too is shown the value that has its reading, and cannot commit.
 */
public final class AggregateLags {
    private final Map<String, Map<String, Due>> byBagAndDevice = new HashMap<>();
    private long changes;

    /** What the bag should have held just after a device's last change. */
    private record Due(long change, List<Tuple> tuples) {}

    public void note(String bag, String device, List<Tuple> tuples) {
        byBagAndDevice.computeIfAbsent(bag, any -> new HashMap<>()).put(device, new Due(++changes, tuples));
    }

    /** The number of the last change noted. */
    public long lastChange() {
        return changes;
    }

    /** The bag has every change up to this one. Gives whether it had lacked any. */
    public boolean shown(String bag, long change) {
        Map<String, Due> lacked = byBagAndDevice.get(bag);
        if (lacked == null || !lacked.values().removeIf(due -> due.change <= change)) {
            return false;
        }
        if (lacked.isEmpty()) {
            byBagAndDevice.remove(bag);
        }
        return true;
    }

    public void clear() {
        byBagAndDevice.clear();
    }

    public boolean isEmpty() {
        return byBagAndDevice.isEmpty();
    }

    public boolean lacksAny(String bag, Collection<String> devices) {
        return due(bag, devices) != null;
    }

    /** The bags as one who reads these devices must see them. */
    public Bags over(Bags bags, Collection<String> devices) {
        if (isEmpty()) {
            return bags;
        }
        return (bag, pattern) -> {
            Due due = due(bag, devices);
            if (due == null) {
                return bags.find(bag, pattern);
            }
            List<Entry> entries = new ArrayList<>();
            due.tuples.forEach(tuple -> entries.add(new Entry(Long.MAX_VALUE - entries.size(), tuple)));
            return Overlay.only(entries.iterator(), entry -> pattern.fits(entry.tuple()));
        };
    }

    private @Nullable Due due(String bag, Collection<String> devices) {
        Map<String, Due> lacked = byBagAndDevice.get(bag);
        if (lacked == null) {
            return null;
        }
        Due newest = null;
        for (String device : devices) {
            Due due = lacked.get(device);
            newest = due != null && (newest == null || due.change > newest.change) ? due : newest;
        }
        return newest;
    }
}
