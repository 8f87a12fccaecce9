package org.rouse.device.flash;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.device.BoardServices;
import org.rouse.device.DevicePoint;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.ChangeLog;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.OutsideEffect;
import org.rouse.device.memory.RamBudget;
import org.rouse.device.memory.StoredTuple;
import org.rouse.tuples.Value;
import org.rouse.wire.ByteWriter;

/**
 * Keeps {@link Memory} in flash, and holds back whatever would reveal a change until the change is there.
 *
 * <pre>
 * a change:      applied in RAM --> in the open record --> sealed --> written --> its effects happen, its frames leave
 * a checkpoint:  taken where a record ends --> written in small pieces when no record waits --> the ring is free to there
 * </pre>
 *
 * A record is whole or, by its checksum, absent. One is written at a time, after the effects of the one before, so a
 * power cut leaves only the last record's effects in doubt. A checkpoint overwrites the older slot, and the ring is
 * reused only behind a whole one. Checkpoints are less than a ring apart, so a record that finds the ring full always
 * has one before it to wait for.
 */
public final class Journal implements ChangeLog {
    private static final int CHECKPOINT_EVERY_BYTES = 6 * 1024;
    /** The longest that a record waits for a checkpoint is the millisecond that this takes. */
    private static final int PIECE_BYTES = 32;
    /** Changes that can wait get a write of their own rather than make an urgent one much longer. */
    private static final int WAITING_BYTES = 16;

    @SuppressWarnings("ArrayRecordComponent") // Private, and never compared or changed.
    private record Sealed(
            long position, byte[] bytes, long stamp, List<OutsideEffect> effects, List<Runnable> afterwards) {
        long end() {
            return position + bytes.length;
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // Private, and never compared or changed.
    private record Checkpoint(long position, byte[] bytes) {}

    private final BoardServices board;
    private final FlashLayout layout;
    private final Memory memory;
    private final List<OutsideEffect> lastEffects;
    private final long lastStamp;
    private final ArrayDeque<Sealed> sealed = new ArrayDeque<>(2);
    private final ArrayDeque<Checkpoint> checkpoints = new ArrayDeque<>(1);

    private final ByteWriter open = new ByteWriter();
    private List<OutsideEffect> openEffects = new ArrayList<>();
    private List<Runnable> openAfterwards = new ArrayList<>();
    private boolean urgent;

    private long sealedEnd;
    private long writtenEnd;
    private long lastCheckpointTaken;
    private long ringFreeTo;
    private int slotInUse;
    private int checkpointBytesWritten;
    private @Nullable Runnable whenWritten;

    public Journal(BoardServices board, FlashImage image) {
        this.board = board;
        this.layout = image.layout;
        this.memory = image.memory();
        sealedEnd = image.endPosition;
        writtenEnd = image.endPosition;
        lastCheckpointTaken = image.checkpointPosition;
        ringFreeTo = image.checkpointPosition;
        slotInUse = image.slot;
        lastEffects = image.lastEffects;
        lastStamp = image.lastStamp;
        takeCheckpointIfDue();
    }

    /**
     * Finishes what a power cut may have cut short. Outputs are set to where the whole record leaves them, and only if
     * they stand elsewhere, so none moves twice.
     */
    public void redoLastRecord() {
        for (int point = 0; point < memory.points().size(); point++) {
            StoredTuple tuple = memory.output(point);
            if (tuple != null && !board.position(point).equals(Optional.of(tuple.value()))) {
                align(point, requireNonNull(memory.outputAtBoot(point)).value());
            }
        }
        if (!lastEffects.isEmpty()) {
            board.log().batch(lastStamp, true);
            lastEffects.forEach(effect -> effect.log(board.log()));
        }
    }

    @Override
    public void write(Change change) {
        note(change);
        urgent = true;
    }

    @Override
    public void note(Change change) {
        memory.apply(change, openEffects);
        ChangeCodec.write(open, change);
        urgent |= !openEffects.isEmpty() || open.size() > WAITING_BYTES;
    }

    /** Runs the action once every change given to {@link #write} so far is in flash, and after earlier actions. */
    public void afterWrites(Runnable action) {
        if (urgent) {
            openAfterwards.add(action);
        } else if (!sealed.isEmpty()) {
            sealed.getLast().afterwards.add(action);
        } else {
            action.run();
        }
    }

    public boolean isAboutToWrite() {
        return urgent;
    }

    /** So much waits for flash that no more work should be taken on. */
    public boolean isBusy() {
        return sealedEnd - writtenEnd + open.size() > RamBudget.UNWRITTEN_BYTES;
    }

    /** Ends a turn. The changes of turns that pass during one write share the next. */
    public void flush() {
        if (urgent && (sealed.isEmpty() || open.size() > RamBudget.UNWRITTEN_BYTES)) {
            seal();
        }
        if (whenWritten != null) {
            return;
        }
        Sealed record = sealed.peek();
        Checkpoint checkpoint = checkpoints.peek();
        if (record != null && record.end() - ringFreeTo <= layout.ringBytes()) {
            writeRecord(record);
        } else if (checkpoint != null && checkpoint.position <= writtenEnd) {
            writePiece(checkpoint);
        } else if (record != null) {
            throw new IllegalStateException(
                    "the ring is full at " + record.position + ", and no checkpoint can free it");
        }
    }

    /** The board has finished the write. */
    public void written() {
        Runnable next = whenWritten;
        whenWritten = null;
        if (next != null) {
            next.run();
        }
    }

    private void seal() {
        byte[] changes = open.toArray();
        byte[] bytes = FlashLayout.record(sealedEnd, changes);
        sealed.add(new Sealed(sealedEnd, bytes, FlashLayout.stamp(sealedEnd, changes), openEffects, openAfterwards));
        sealedEnd += bytes.length;
        open.truncate(0);
        openEffects = new ArrayList<>();
        openAfterwards = new ArrayList<>();
        urgent = false;
        takeCheckpointIfDue();
    }

    private void takeCheckpointIfDue() {
        if (sealedEnd - lastCheckpointTaken >= (long) CHECKPOINT_EVERY_BYTES * layout.boards()) {
            ByteWriter changes = new ByteWriter();
            memory.checkpoint().forEach(change -> ChangeCodec.write(changes, change));
            checkpoints.add(new Checkpoint(sealedEnd, layout.checkpoint(sealedEnd, changes.toArray())));
            lastCheckpointTaken = sealedEnd;
            memory.setCheckpointing(true);
        }
    }

    /** A record that runs past the end of the ring takes two writes. */
    private void writeRecord(Sealed record) {
        int from = (int) (writtenEnd - record.position);
        int offset = (int) (writtenEnd % layout.ringBytes());
        int length = Math.min(record.bytes.length - from, layout.ringBytes() - offset);
        board.writeFlash(layout.ringStart() + offset, Arrays.copyOfRange(record.bytes, from, from + length));
        whenWritten = () -> {
            writtenEnd += length;
            if (writtenEnd == record.end()) {
                sealed.remove();
                reveal(record);
            }
        };
    }

    private void writePiece(Checkpoint checkpoint) {
        int from = checkpointBytesWritten;
        // On a gateway's disk each piece costs a sync, whatever its size.
        int pieceBytes = layout.boards() == 1 ? PIECE_BYTES : layout.slotBytes();
        int to = Math.min(checkpoint.bytes.length, from + pieceBytes);
        board.writeFlash((1 - slotInUse) * layout.slotBytes() + from, Arrays.copyOfRange(checkpoint.bytes, from, to));
        whenWritten = () -> {
            checkpointBytesWritten = to;
            if (to == checkpoint.bytes.length) {
                checkpoints.remove();
                memory.setCheckpointing(!checkpoints.isEmpty());
                checkpointBytesWritten = 0;
                slotInUse = 1 - slotInUse;
                ringFreeTo = checkpoint.position;
            }
        };
    }

    private void reveal(Sealed record) {
        if (!record.effects.isEmpty()) {
            board.log().batch(record.stamp, false);
        }
        for (OutsideEffect effect : record.effects) {
            if (effect instanceof OutsideEffect.Act act) {
                board.drive(act.point(), act.tuple().value());
            } else if (effect instanceof OutsideEffect.Restore restore) {
                restore.uppermost().forEach(tuple -> align(tuple.point(), tuple.value()));
            }
            effect.log(board.log());
        }
        record.afterwards.forEach(Runnable::run);
    }

    private void align(int point, Value value) {
        if (memory.points().get(point).role() == DevicePoint.Role.ACTUATOR
                && !board.position(point).equals(Optional.of(value))) {
            board.drive(point, value);
        }
    }
}
