package org.rouse.device.flash;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.rouse.device.BoardFlash;
import org.rouse.device.BoardServices;
import org.rouse.device.DevicePoint;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.ChangeLog;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.OutsideEffect;
import org.rouse.device.memory.RamBudget;
import org.rouse.device.memory.StoredTuple;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Value;
import org.rouse.wire.ByteWriter;

/**
 * Keeps {@link Memory} in flash, and holds back whatever would reveal a change until the change is there.
 *
 * <pre>
 * a change:      applied in RAM --> in the open record --> sealed --> written --> its effects happen, its frames leave
 * a checkpoint:  taken where a record ends --> written when no record can be --> the records before it are not needed
 * </pre>
 *
 * A record is whole or, by its checksum, absent. One is written at a time, after the effects of the one before, so a
 * power cut leaves only the last record's effects in doubt. Where the bytes go is the business of a {@link RecordStore}.
 */
public final class Journal implements ChangeLog {
    /** Changes that can wait get a write of their own rather than make an urgent one much longer. */
    private static final int WAITING_BYTES = 16;

    private record Sealed(int bytes, long stamp, List<OutsideEffect> effects, List<Runnable> afterwards) {}

    private final BoardServices board;
    private final RecordStore store;
    private final Memory memory;
    private final List<OutsideEffect> lastEffects;
    private final long lastStamp;
    private final ArrayDeque<Sealed> sealed = new ArrayDeque<>(2);

    private final ByteWriter open = new ByteWriter();
    private List<OutsideEffect> openEffects = new ArrayList<>();
    private List<Runnable> openAfterwards = new ArrayList<>();
    private boolean urgent;
    private boolean gaveAMomentary;

    private long sealedEnd;
    private int unwrittenBytes;

    private Journal(BoardServices board, FlashImage image, RecordStore store) {
        this.board = board;
        this.store = store;
        this.memory = image.memory();
        sealedEnd = image.endPosition;
        lastEffects = image.lastEffects;
        byte[] last = image.lastRecord;
        lastStamp = last == null ? 0 : RecordBytes.stamp(sealedEnd - last.length, last);
        if (last != null && store.resume(last)) {
            sealed.add(new Sealed(0, lastStamp, List.of(), new ArrayList<>()));
        }
        takeCheckpointIfDue();
    }

    /** Reads a board's NOR flash, and writes nothing before {@link #flush}. */
    public static Journal onFlash(BoardServices board, BoardFlash flash) {
        PageReader reader = new PageReader(flash::readFlash, flash.flashPages());
        FlashImage image = new FlashImage(board.provisioning(), reader);
        return new Journal(board, image, new PageStore(flash, reader));
    }

    /** Reads the file that a gateway keeps for wired equipment, and writes nothing before {@link #flush}. */
    public static Journal onDisk(BoardServices board) {
        RingReader reader =
                new RingReader(RingLayout.of(board.provisioning().points().size()), board::readFlash);
        FlashImage image = new FlashImage(board.provisioning(), reader);
        return new Journal(board, image, new RingStore(board, reader));
    }

    public Memory memory() {
        return memory;
    }

    /**
     * Finishes what a power cut may have cut short, once the last record is sure to stay. Outputs are set to where the whole
     * record leaves them, and only if they stand elsewhere, so none moves twice. It comes before any change.
     */
    public void redoLastRecord() {
        for (int point = 0; point < memory.points().size(); point++) {
            StoredTuple tuple = memory.output(point);
            if (tuple != null && !board.position(point).equals(Optional.of(tuple.value()))) {
                int astray = point;
                Value value = requireNonNull(memory.outputAtBoot(point)).value();
                afterWrites(() -> align(astray, value));
            }
        }
        if (!lastEffects.isEmpty()) {
            afterWrites(() -> {
                board.log().batch(lastStamp, true);
                lastEffects.forEach(effect -> effect.log(board.log()));
                lastEffects.clear();
            });
        }
    }

    /** Just after a boot: the parts whose momentary commands may or may not have been given. None is given again. */
    public List<Long> momentariesInDoubt() {
        List<Long> numbers = new ArrayList<>(0);
        for (OutsideEffect effect : lastEffects) {
            if (effect instanceof OutsideEffect.Act act && isMomentary(act) && act.number() >= memory.floor()) {
                numbers.add(act.number());
            }
        }
        return numbers;
    }

    /** Whether the last record has given a momentary command. Only a later record shows a boot that it has. */
    public boolean leavesAMomentaryInDoubt() {
        return gaveAMomentary && sealed.isEmpty() && !urgent;
    }

    private boolean isMomentary(OutsideEffect.Act act) {
        return memory.points().get(act.point()).momentary()
                && act.number() > 0
                && DeviceTupleIds.partNumber(act.tuple().id()) == act.number();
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
        return unwrittenBytes + open.size() > RamBudget.UNWRITTEN_BYTES;
    }

    /** Ends a turn. The changes of turns that pass during one write share the next. */
    public void flush() {
        if (urgent && (sealed.isEmpty() || open.size() > RamBudget.UNWRITTEN_BYTES)) {
            seal();
        }
        store.proceed();
    }

    /** The board has finished the write. */
    public void written() {
        int checkpoints = store.unfinishedCheckpoints();
        boolean endsRecord = store.written();
        if (store.unfinishedCheckpoints() < checkpoints) {
            memory.setCheckpointing(checkpoints > 1);
        }
        if (endsRecord) {
            Sealed record = sealed.remove();
            unwrittenBytes -= record.bytes;
            reveal(record);
        }
    }

    /** The radio has been given a frame. Flash is erased while that leaves, when it costs no charge and delays no answer. */
    public void radioSends() {
        store.radioSends();
    }

    private void seal() {
        byte[] record = RecordBytes.of(sealedEnd, open.toArray());
        sealed.add(new Sealed(record.length, RecordBytes.stamp(sealedEnd, record), openEffects, openAfterwards));
        store.append(record);
        sealedEnd += record.length;
        unwrittenBytes += record.length;
        open.truncate(0);
        openEffects = new ArrayList<>();
        openAfterwards = new ArrayList<>();
        urgent = false;
        takeCheckpointIfDue();
    }

    private void takeCheckpointIfDue() {
        if (store.wantsCheckpoint()) {
            ByteWriter changes = new ByteWriter();
            memory.checkpoint().forEach(change -> ChangeCodec.write(changes, change));
            store.checkpoint(sealedEnd, changes.toArray());
            memory.setCheckpointing(true);
        }
    }

    private void reveal(Sealed record) {
        gaveAMomentary = false;
        if (!record.effects.isEmpty()) {
            board.log().batch(record.stamp, false);
        }
        for (OutsideEffect effect : record.effects) {
            if (effect instanceof OutsideEffect.Act act) {
                board.drive(act.point(), act.tuple().value());
                gaveAMomentary |= isMomentary(act);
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
