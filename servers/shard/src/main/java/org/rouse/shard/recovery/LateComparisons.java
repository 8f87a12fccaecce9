package org.rouse.shard.recovery;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Member;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.interlock.JoinOrder;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.LastingEvents;

/**
 * Compares, after a resume, the devices that were not found to agree with the store and whose interlocks allow no order of joins. One that
 * agrees moves nothing as it joins, so it can go first. So it does those whose lasting events have yet to be looked for.
 *
 * <pre>
 * held back --heard--> asked --it answers, or the others no longer need it--> told to join
 * </pre>
 *
 * <p>A device that is told to join drops its memory, and can answer nothing. So until then its roster has its former incarnation, as in the
 * pause. It counts for nothing meanwhile, since the log says that it must join.
 */
final class LateComparisons {
    private final LeaderContext context;
    private final Cells cells;
    private final Predicate<DeviceSpec> hasOpenParts;
    private final JoinOrder joinOrder;
    private final Set<String> heldBack = new LinkedHashSet<>();
    private final Set<String> answered = new HashSet<>();
    private final Map<String, DeviceComparison> running = new HashMap<>();

    LateComparisons(LeaderContext context, Cells cells, Predicate<DeviceSpec> hasOpenParts) {
        this.hasOpenParts = hasOpenParts;
        this.context = context;
        this.cells = cells;
        joinOrder = new JoinOrder(context);
    }

    /** The device as its roster is to have it. */
    Member member(DeviceSpec device, Member joining) {
        running.remove(device.getName());
        if (!needsComparing(device.getName())) {
            heldBack.remove(device.getName());
            return joining;
        }
        heldBack.add(device.getName());
        return joining.toBuilder()
                .setIncarnation(joining.getFormerIncarnation())
                .setMarked(context.state().device(device.getName()).wasMarked())
                .clearFormerIncarnation()
                .clearFormerSample()
                .build();
    }

    /** Whether the item was for a comparison, and is for nobody else. */
    boolean heard(DeviceSpec device, GatewayItem item) {
        if (!heldBack.contains(device.getName()) || item.hasSilent()) {
            return false;
        }
        DeviceComparison comparison = running.computeIfAbsent(
                device.getName(), name -> new DeviceComparison(context, cells, List.of(device), hasOpenParts));
        comparison.heard(device, item);
        context.ticker().briskIf(true);
        return true;
    }

    void tick() {
        context.ticker().briskIf(!running.isEmpty());
        for (String name : List.copyOf(heldBack)) {
            DeviceSpec device = context.plan().devices().get(name);
            DeviceComparison comparison = running.get(name);
            if (comparison != null && device != null) {
                comparison.tick();
            }
            if (comparison != null && comparison.isOver()) {
                running.remove(name);
                if (comparison.heardAll()) {
                    answered.add(name);
                }
            }
            if (device == null || !needsComparing(name)) {
                heldBack.remove(name);
                running.remove(name);
                if (device != null) {
                    cells.reopen(device.getCell());
                }
            }
        }
    }

    private boolean needsComparing(String name) {
        DeviceState device = context.state().device(name);
        DeviceSpec spec = context.plan().devices().get(name);
        return device.mustJoin()
                && device.beforeResume() != null
                && device.pendingCount() == 0
                && !context.isPaused()
                && !answered.contains(name)
                && ((device.mayDiffer() && joinOrder.waitsForItself(name))
                        || (spec != null && LastingEvents.awaitAComparison(context.state(), spec)));
    }
}
