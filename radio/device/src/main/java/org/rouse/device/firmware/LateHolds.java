package org.rouse.device.firmware;

import java.util.HashMap;
import java.util.Map;
import org.rouse.device.BoardServices;
import org.rouse.device.Uptime;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Lock;
import org.rouse.device.memory.Memory;
import org.rouse.device.sensing.Sampler;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.HoldTerms;
import org.rouse.wire.Op;

/**
 * Reports the beginning of a brief hold whose commit may have been long on its way. The commit was decided while the device had its
 * lock, so a young lock proves that it was prompt. Then the shard's own date is good enough, and no frame is spent. A hold
 * with a shared start needs no report either.
 *
 * <p>The beginning of a long hold is always reported, since a power cut can put off the acknowledgement that the shard would count from.
 */
public final class LateHolds {
    private static final long PROMPT_US = 500 * Uptime.MS;

    private final BoardServices board;
    private final Memory memory;
    private final Sampler sampler;
    /** The locks that have a timed hold. */
    private final Map<Long, Long> lockedUsByNumber = new HashMap<>(0);

    /** A lock from before the power cut may be of any age. */
    public LateHolds(BoardServices board, Memory memory, Sampler sampler) {
        this.board = board;
        this.memory = memory;
        this.sampler = sampler;
        noteLocks(board.uptimeUs() - PROMPT_US);
    }

    /** After each turn's changes. */
    public void tick() {
        if (!lockedUsByNumber.isEmpty()) {
            for (Change.Holding hold : memory.holds().all()) {
                Long lockedUs = lockedUsByNumber.get(DeviceTupleIds.partNumber(hold.id()));
                if (lockedUs != null
                        && isTimedHold(hold.op())
                        && !memory.holds().isRunning(hold)
                        && (board.uptimeUs() - lockedUs >= PROMPT_US
                                || !HoldTerms.isBrief(hold.op().lastsMs()))) {
                    sampler.beganLate(hold);
                }
            }
            lockedUsByNumber
                    .keySet()
                    .retainAll(memory.locks().stream().map(Lock::number).toList());
        }
        if (!memory.locks().isEmpty()) {
            noteLocks(board.uptimeUs());
        }
    }

    private void noteLocks(long lockedUs) {
        for (Lock lock : memory.locks()) {
            for (Op op : lock.ops()) {
                if (isTimedHold(op)) {
                    lockedUsByNumber.putIfAbsent(lock.number(), lockedUs);
                }
            }
        }
    }

    private static boolean isTimedHold(Op op) {
        return op instanceof Op.Hold hold && hold.lastsMs() > 0;
    }
}
