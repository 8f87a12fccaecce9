package org.rouse.shard.leading;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.proto.Lags;
import org.rouse.shard.state.FedLags;
import org.rouse.shard.state.ShardState;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/**
 * The logged readings that an aggregate's bag still lacks. That bag changes by a transaction, which follows the reading and waits for
 * the readers of the old value. Meanwhile a rule that reads such a device too is shown the value that has its reading, and cannot commit.
 * A rule of another building gets that value from {@link FedLags}.
 */
public final class AggregateLags {
    private final Map<String, Map<String, Due>> byBagAndDevice = new HashMap<>();
    /** For each of those bags, a time at which its value was still right. */
    private final Map<String, Long> rightUs = new HashMap<>();

    private final ShardState state;
    private long changes;

    /** What the bag should have held just after a device's last change. */
    private record Due(long change, List<Tuple> tuples) {}

    AggregateLags(ShardState state) {
        this.state = state;
    }

    /** The device's change, after which the bag should hold these tuples, was logged at this time or later. */
    public void note(String bag, String device, List<Tuple> tuples, long atUs) {
        rightUs.putIfAbsent(bag, atUs);
        byBagAndDevice.computeIfAbsent(bag, any -> new HashMap<>()).put(device, new Due(++changes, tuples));
    }

    /** The number of the last change noted. */
    public long lastChange() {
        return changes;
    }

    /** The bag has every change up to this one. That was the last at this time. Gives whether it had lacked any. */
    public boolean shown(String bag, long change, long atUs) {
        rightUs.computeIfPresent(bag, (same, beforeUs) -> Math.max(beforeUs, atUs));
        Map<String, Due> lacked = byBagAndDevice.get(bag);
        if (lacked == null || !lacked.values().removeIf(due -> due.change <= change)) {
            return false;
        }
        if (lacked.isEmpty()) {
            byBagAndDevice.remove(bag);
            rightUs.remove(bag);
        }
        return true;
    }

    /** Whether some rule is shown other tuples than these, which the bag holds. */
    public boolean hides(String bag, List<Tuple> shown) {
        Map<String, Due> lacked = byBagAndDevice.get(bag);
        return lacked != null
                && lacked.values().stream()
                        .anyMatch(due -> due.tuples.size() != shown.size() || !due.tuples.containsAll(shown));
    }

    /** Whether the bag has been at another value than its readings give ever since before this time. */
    public boolean isOlderThan(String bag, long us) {
        return rightUs.getOrDefault(bag, Long.MAX_VALUE) < us
                && hides(
                        bag,
                        state.shardBags().entries(bag).stream()
                                .map(Entry::tuple)
                                .toList());
    }

    /** Those of the devices that other buildings follow. */
    public Lags toFeed(String bag) {
        Lags.Builder lags = Lags.newBuilder().setBag(bag);
        byBagAndDevice.getOrDefault(bag, Map.of()).entrySet().stream()
                .filter(lag -> state.plan().exported().contains(lag.getKey()))
                .sorted(Comparator.comparingLong(lag -> lag.getValue().change))
                .forEach(lag -> lags.addDuesBuilder()
                        .setDevice(lag.getKey())
                        .addAllTuples(
                                lag.getValue().tuples.stream().map(Protos::data).toList()));
        return lags.build();
    }

    public void clear() {
        byBagAndDevice.clear();
        rightUs.clear();
    }

    public boolean isEmpty() {
        return byBagAndDevice.isEmpty() && state.lags().isEmpty();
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
            return state.plan().imports(bag) ? fed(bag, devices) : null;
        }
        Due newest = null;
        for (String device : devices) {
            Due due = lacked.get(device);
            newest = due != null && (newest == null || due.change > newest.change) ? due : newest;
        }
        return newest;
    }

    private @Nullable Due fed(String bag, Collection<String> devices) {
        return state.lags().of(bag).getDuesList().stream()
                .filter(due -> devices.contains(due.getDevice()))
                .reduce((older, newer) -> newer)
                .map(due -> new Due(
                        0, due.getTuplesList().stream().map(Protos::tuple).toList()))
                .orElse(null);
    }
}
