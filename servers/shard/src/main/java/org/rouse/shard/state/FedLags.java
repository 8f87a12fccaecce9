package org.rouse.shard.state;

import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.rouse.shard.proto.BagChange;
import org.rouse.shard.proto.Lags;
import org.rouse.shard.proto.StateImage;

/**
 * The values that followed aggregates are due to have, while they lack readings of followed devices. The owner logs them, so that they
 * are in its feed. A follower keeps them beside its copies, so that its rules never see a reading beside an aggregate that lacks it.
 */
public final class FedLags {
    private final Map<String, Lags> byBag = new TreeMap<>();

    /** It has no dues if the bag lacks nothing. */
    public Lags of(String bag) {
        return byBag.getOrDefault(bag, Lags.getDefaultInstance());
    }

    public boolean isEmpty() {
        return byBag.isEmpty();
    }

    /** Applies the owner's fact. */
    void feed(Lags lags, ShardBags bags) {
        if (bags.exported.contains(lags.getBag())) {
            put(lags.getBag(), lags);
            bags.feed().add(lags.getBag(), BagChange.newBuilder().setLags(lags));
        }
    }

    void put(String bag, Lags lags) {
        if (lags.getDuesCount() == 0) {
            byBag.remove(bag);
        } else {
            byBag.put(bag, lags.toBuilder().setBag(bag).clearWithCursor().build());
        }
    }

    void followPlan(Plan plan) {
        byBag.keySet().removeIf(bag -> !plan.imports(bag) && !plan.exported().contains(bag));
    }

    Collection<Lags> all() {
        return byBag.values();
    }

    void readFrom(StateImage image) {
        image.getLagsList().forEach(lags -> byBag.put(lags.getBag(), lags));
    }
}
