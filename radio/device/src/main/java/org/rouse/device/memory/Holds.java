package org.rouse.device.memory;

import java.util.Collection;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.wire.Op;

/** The holds on a device's outputs, at most one for each point and level. They are no part of the bag. */
public final class Holds {
    /** By point, and then from the lowest level up. */
    private final TreeMap<Integer, Change.Holding> byPlace = new TreeMap<>();

    public void put(Change.Holding hold) {
        byPlace.put(place(hold.op().point(), hold.op().level()), hold);
    }

    public Change.@Nullable Holding remove(int point, int level) {
        return byPlace.remove(place(point, level));
    }

    /** The point's highest hold, which drives its output. */
    public @Nullable Stored highest(int point) {
        var highest = byPlace.floorEntry(place(point, Op.HIGHEST_LEVEL));
        return highest == null || highest.getValue().op().point() != point
                ? null
                : highest.getValue().tuple();
    }

    public Collection<Change.Holding> all() {
        return byPlace.values();
    }

    public int bytes() {
        int bytes = 0;
        for (Change.Holding hold : all()) {
            bytes += Stored.bytesFor(hold.op().value());
        }
        return bytes;
    }

    private static int place(int point, int level) {
        return point * (Op.HIGHEST_LEVEL + 1) + level;
    }
}
