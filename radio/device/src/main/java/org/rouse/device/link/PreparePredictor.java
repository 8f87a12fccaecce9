package org.rouse.device.link;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.rouse.device.Board;
import org.rouse.device.DevicePoint;
import org.rouse.device.Uptime;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.StoredTuple;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;
import org.rouse.wire.Brief;
import org.rouse.wire.Cover;
import org.rouse.wire.Downlink;
import org.rouse.wire.Op;

/**
 * Guesses what a wake call is for, so that the device can vote without waiting for its prepare. It expects a part like
 * the last. A wrong guess costs a frame and changes nothing.
 */
final class PreparePredictor {
    private static final int NO_POINT = -1;

    /** A sensor answers a wake call only if it has had nothing to report for this long. */
    private static final long STEADY_SENSOR_MS = 1_000;

    private final Board board;
    private final Memory memory;
    private int point;
    private long servedUs = Long.MIN_VALUE / 2;
    private long heededUs = Long.MIN_VALUE;
    private int heedsAfterMs;

    PreparePredictor(Board board, Memory memory) {
        this.board = board;
        this.memory = memory;
        point = memory.points().size() == 1 ? 0 : NO_POINT;
    }

    /** The device has said ok to this part. */
    void prepared(List<Op> ops) {
        Op op = ops.get(0);
        DevicePoint.Role fitting = op instanceof Op.Put ? DevicePoint.Role.ACTUATOR : DevicePoint.Role.SENSOR;
        point = Cover.couldCover(ops) && memory.points().get(op.point()).role() == fitting ? op.point() : NO_POINT;
    }

    /** At the start of a turn. */
    void tick() {
        if (!memory.locks().isEmpty()) {
            served();
        }
    }

    /** It has been told what it was called for. */
    void served() {
        servedUs = board.uptimeUs();
    }

    void heed(Downlink.Heed heed) {
        heededUs = board.uptimeUs();
        heedsAfterMs = heed.ms();
    }

    /** A call that ends soon after it last held a lock, or was served, began before that and was for the same. */
    long ignoresCallsUntilUs(Brief brief) {
        int ms = heededUs >= servedUs ? Math.min(heedsAfterMs, brief.callMs()) : brief.callMs();
        return servedUs + ms * Uptime.MS + Board.WAKING_US;
    }

    /** The ops to lock now, if any. A put among them only stands in for the one that is to come. */
    Optional<List<Op>> guess(long nowMs) {
        if (point == NO_POINT) {
            return Optional.empty();
        }
        DevicePoint guessed = memory.points().get(point);
        Optional<Op> op =
                switch (guessed.role()) {
                    case ACTUATOR -> standIn(guessed).map(value -> new Op.Put(point, value));
                    // The lock is on the very value, which a restless sensor would soon break.
                    case SENSOR ->
                        memory.bag().of(point).stream()
                                .map(StoredTuple::value)
                                .filter(value -> Cover.isSmall(value) && nowMs - memory.clockMs() >= STEADY_SENSOR_MS)
                                .findFirst()
                                .map(value -> new Op.Rd(point, Condition.equalTo(value)));
                    case EVENT, SLOT -> Optional.empty();
                };
        return op.map(List::of);
    }

    private static Optional<Value> standIn(DevicePoint actuator) {
        List<Value> ends = Stream.of(actuator.min(), actuator.max())
                .filter(Objects::nonNull)
                .<Value>map(Value::of)
                .toList();
        return switch (actuator.type()) {
            case BOOLEAN -> Optional.of(Value.of(false));
            case NUMBER ->
                ends.stream().allMatch(Cover::isSmall)
                        ? Optional.of(ends.isEmpty() ? Value.of(BigDecimal.ZERO) : ends.get(0))
                        : Optional.empty();
            case STRING -> Optional.empty();
        };
    }
}
