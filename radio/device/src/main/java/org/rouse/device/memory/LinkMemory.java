package org.rouse.device.memory;

import java.util.List;
import org.rouse.wire.Downlink;

/** What the radio link keeps across a power cut. */
public final class LinkMemory {
    public static final Downlink.Path UNKNOWN_PATH = new Downlink.Path(0, 2, 25, 1, 0);

    private long reservedCount;
    private Change.Grouped groups = new Change.Grouped(0, 0, List.of());
    private Downlink.Path path = UNKNOWN_PATH;

    public long reservedCount() {
        return reservedCount;
    }

    public Change.Grouped groups() {
        return groups;
    }

    public Downlink.Path path() {
        return path;
    }

    void apply(Change.OfLink change) {
        if (change instanceof Change.Reserved reserved) {
            reservedCount = reserved.count();
        } else if (change instanceof Change.Grouped grouped) {
            groups = grouped;
        } else {
            path = ((Change.Tuned) change).path();
        }
    }

    /** A new incarnation begins. */
    void joined() {
        reservedCount = 0;
    }

    List<Change> checkpoint() {
        return List.of(new Change.Reserved(reservedCount), new Change.Tuned(path), groups);
    }
}
