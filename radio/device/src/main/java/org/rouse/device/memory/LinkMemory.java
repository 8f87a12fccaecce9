package org.rouse.device.memory;

import java.util.List;
import org.rouse.wire.DeviceLife;

/** What the radio link keeps across a power cut. */
public final class LinkMemory {
    private long reservedCount;
    private int mark = DeviceLife.UNMARKED;
    private Change.Grouped groups = new Change.Grouped(0, 0, List.of());

    public long reservedCount() {
        return reservedCount;
    }

    public int mark() {
        return mark;
    }

    public Change.Grouped groups() {
        return groups;
    }

    void apply(Change.OfLink change) {
        if (change instanceof Change.Reserved reserved) {
            reservedCount = reserved.count();
        } else if (change instanceof Change.Marked marked) {
            mark = marked.mark();
        } else if (change instanceof Change.Grouped grouped) {
            groups = grouped;
        }
    }

    /** A new incarnation begins. */
    void joined() {
        reservedCount = 0;
        mark = DeviceLife.UNMARKED;
    }

    List<Change> checkpoint() {
        return List.of(new Change.Reserved(reservedCount), new Change.Marked(mark), groups);
    }
}
