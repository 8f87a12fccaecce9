package org.rouse.device.firmware;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.device.Board;
import org.rouse.device.Uptime;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.ChangeLog;
import org.rouse.device.memory.Memory;

/**
 * Ends timed holds. Their times are in RAM alone: a board cannot tell how long it was without power, so a boot ends them
 * all, and none lasts longer than it was meant to.
 */
final class HoldTimers {
    private final Board board;
    private final Memory memory;
    private final ChangeLog changes;
    private final Map<Long, Long> dueUsById = new HashMap<>();
    private long nextUs = Uptime.NEVER;

    HoldTimers(Board board, Memory memory, ChangeLog changes) {
        this.board = board;
        this.memory = memory;
        this.changes = changes;
        memory.holds().all().forEach(hold -> dueUsById.put(hold.id(), 0L));
    }

    void tick() {
        nextUs = Uptime.NEVER;
        if (memory.holds().all().isEmpty() && dueUsById.isEmpty()) {
            return;
        }
        List<Change.Holding> timed = memory.holds().all().stream()
                .filter(hold -> hold.op().lastsMs() > 0)
                .toList();
        dueUsById.keySet().retainAll(timed.stream().map(Change.Holding::id).toList());
        for (Change.Holding hold : timed) {
            long dueUs = dueUsById.computeIfAbsent(
                    hold.id(), id -> board.uptimeUs() + hold.op().lastsMs() * Uptime.MS);
            if (dueUs <= board.uptimeUs()) {
                changes.write(new Change.Lapsed(hold.op().point(), hold.op().level()));
            } else {
                nextUs = Math.min(nextUs, dueUs);
            }
        }
    }

    long nextUs() {
        return nextUs;
    }
}
