package org.rouse.device.firmware;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.rouse.device.BoardServices;
import org.rouse.device.Uptime;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.ChangeLog;
import org.rouse.device.memory.Memory;
import org.rouse.device.sensing.Sampler;
import org.rouse.tuples.HoldTerms;

/**
 * Ends timed holds. A board cannot tell how long it was without power, so a boot ends the brief ones. Of a long one it
 * writes down now and then what is left, and goes on from there. That is never too little, and the shard tells it the truth.
 * The end of a long one is reported, and so is that of one with a shared start, or that a boot ends.
 */
public final class HoldTimers {
    private static final long AT_BOOT_US = 0;
    private static final int NOTES_A_HOLD = 20;
    private static final long LONGEST_BETWEEN_NOTES_MS = 300_000;

    private final BoardServices board;
    private final Memory memory;
    private final ChangeLog changes;
    private final Sampler sampler;
    private final Map<Long, Long> dueUsById = new HashMap<>();
    private long nextUs = Uptime.NEVER;
    private boolean reportsAll;
    private boolean wasBlank;

    public HoldTimers(BoardServices board, Memory memory, ChangeLog changes, Sampler sampler) {
        this.board = board;
        this.memory = memory;
        this.changes = changes;
        this.sampler = sampler;
        memory.holds().all().stream()
                .filter(hold -> HoldTerms.isBrief(hold.op().lastsMs()))
                .forEach(hold -> dueUsById.put(hold.id(), AT_BOOT_US));
    }

    public void tick() {
        tick(hold -> false);
    }

    /** The time of a hold does not begin while it is {@code unbegun}, unless it counts from its stage's start. */
    public void tick(Predicate<Change.Holding> unbegun) {
        nextUs = Uptime.NEVER;
        if (wasBlank && !memory.isBlank()) {
            // The snapshot says what is left of each hold, and the shard goes by that.
            dueUsById.clear();
        }
        wasBlank = memory.isBlank();
        if (memory.holds().all().isEmpty() && dueUsById.isEmpty()) {
            return;
        }
        List<Change.Holding> timed = memory.holds().all().stream()
                .filter(hold -> hold.op().lastsMs() > 0)
                .toList();
        dueUsById.keySet().retainAll(timed.stream().map(Change.Holding::id).toList());
        // Those that drive an output end last, or it would move to a lower hold that ends in the same turn.
        List<Change.Holding> driving = timed.stream().filter(this::drives).toList();
        timeEach(timed.stream().filter(hold -> !drives(hold)).toList(), unbegun);
        timeEach(driving, unbegun);
    }

    /** For holds that had yet to move their outputs when the power failed. */
    public void startAfresh(Predicate<Change.Holding> unbegun) {
        memory.holds().all().stream()
                .filter(hold -> unbegun.test(hold) && !memory.holds().isRunning(hold))
                .forEach(hold -> dueUsById.remove(hold.id()));
    }

    /** For brief holds whose outputs kept their power, and whose time something else has counted meanwhile. */
    public void goOn(Map<Long, Integer> leftMsById) {
        leftMsById.forEach((id, leftMs) -> dueUsById.replace(id, board.uptimeUs() + leftMs * Uptime.MS));
    }

    /** For a hold whose time something else counts too. */
    public void endWithin(Change.Holding hold, int leftMs) {
        dueUsById.merge(
                hold.id(), board.uptimeUs() + Math.min(leftMs, memory.holds().leftMs(hold)) * Uptime.MS, Math::min);
    }

    /** Where a report costs no airtime, the end of a brief hold is reported too. */
    public void reportEveryEnd() {
        reportsAll = true;
    }

    public long nextUs() {
        return nextUs;
    }

    private boolean drives(Change.Holding hold) {
        return hold.tuple().equals(memory.output(hold.op().point()));
    }

    private void timeEach(List<Change.Holding> holds, Predicate<Change.Holding> unbegun) {
        holds.stream()
                .filter(hold ->
                        dueUsById.containsKey(hold.id()) || memory.holds().isRunning(hold) || !unbegun.test(hold))
                .forEach(this::time);
    }

    private void time(Change.Holding hold) {
        long nowUs = board.uptimeUs();
        long dueUs = dueUsById.computeIfAbsent(
                hold.id(), id -> nowUs + memory.holds().leftMs(hold) * Uptime.MS);
        if (dueUs <= nowUs) {
            boolean reports = reportsAll
                    || dueUs == AT_BOOT_US
                    || memory.holds().isRunning(hold)
                    || !HoldTerms.isBrief(hold.op().lastsMs());
            changes.write(new Change.Lapsed(
                    hold.op().point(), hold.op().level(), hold.op().owner()));
            if (reports) {
                sampler.ranOut(hold);
            }
            return;
        }
        if (noteAtUs(hold, dueUs) <= nowUs) {
            changes.write(new Change.Aged(hold.id(), (int) ((dueUs - nowUs) / Uptime.MS) + 1));
        }
        nextUs = Math.min(nextUs, Math.min(dueUs, noteAtUs(hold, dueUs)));
    }

    private long noteAtUs(Change.Holding hold, long dueUs) {
        if (HoldTerms.isBrief(hold.op().lastsMs())) {
            return Uptime.NEVER;
        }
        long everyMs = Math.min(hold.op().lastsMs() / NOTES_A_HOLD, LONGEST_BETWEEN_NOTES_MS);
        return dueUs - (memory.holds().leftMs(hold) - everyMs) * Uptime.MS;
    }
}
