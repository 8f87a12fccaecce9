package org.rouse.exporter;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.rouse.bacnet.codec.BacnetError;
import org.rouse.bacnet.codec.Tag;
import org.rouse.bacnet.codec.WriteProperty;
import org.rouse.platform.Loop;
import org.rouse.rules.BacnetSlots;

/**
 * Keeps a write from taking an output from a higher slot. Several slots share one priority of holds, in which the newest wins, so a write
 * under a filled one of those is refused. So is a NULL for a slot that shows a hold which no BACnet write made. Only the server's loop uses it.
 */
final class SlotOrder {
    private static final Set<Integer> NEVER_FILLED = Set.of(1, 2, 6);

    private final Loop loop;
    private final SiteView view;
    /** The committed writes that the view may not show yet, each with when it ended. */
    private final Map<Slot, Long> justFilled = new HashMap<>();

    private record Slot(String point, int number) {}

    SlotOrder(Loop loop, SiteView view) {
        this.loop = loop;
        this.view = view;
    }

    /**
     * Life safety must not run out, as a hold does, and slot 6 is a controller's own. Any other slot above the operator's would lose to an
     * operator's later hold. Those may be emptied, since release 0.4.1 let them be filled.
     */
    static boolean isClosedTo(WriteProperty write) {
        return relinquishes(write) ? NEVER_FILLED.contains(write.slot()) : write.slot() < BacnetSlots.MANUAL;
    }

    /** When the write's turn has come. */
    Optional<BacnetError> objection(ServedPoint point, WriteProperty write) {
        if (view.isStale(point.subject())) {
            return Optional.of(BacnetError.DEVICE_BUSY);
        }
        boolean isDenied = relinquishes(write)
                ? !isFilled(point, write.slot()) && showsAHold(point, write.slot())
                : IntStream.range(1, write.slot())
                        .anyMatch(higher -> BacnetSlots.priorityOf(higher) == BacnetSlots.priorityOf(write.slot())
                                && (isFilled(point, higher) || showsAHold(point, higher)));
        return isDenied ? Optional.of(BacnetError.WRITE_ACCESS_DENIED) : Optional.empty();
    }

    void committed(ServedPoint point, WriteProperty write) {
        Slot slot = new Slot(point.name(), write.slot());
        if (relinquishes(write)) {
            justFilled.remove(slot);
            return;
        }
        Long nowUs = loop.nowUs();
        justFilled.put(slot, nowUs);
        loop.after(
                Math.min(SiteView.STALE_AFTER_US, point.listed().openFor().toMillis() * 1_000),
                () -> justFilled.remove(slot, nowUs));
    }

    private boolean showsAHold(ServedPoint point, int slot) {
        return point.holds(view).stream().anyMatch(hold -> ServedPoint.slotOf(hold) == slot);
    }

    /** By a BACnet write. */
    private boolean isFilled(ServedPoint point, int slot) {
        return justFilled.containsKey(new Slot(point.name(), slot))
                || point.holds(view).stream().anyMatch(hold -> ServedPoint.isWrittenTo(slot, hold));
    }

    private static boolean relinquishes(WriteProperty write) {
        return write.value().equals(List.of(Tag.NULL));
    }
}
