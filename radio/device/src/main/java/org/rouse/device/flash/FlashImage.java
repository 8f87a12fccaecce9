package org.rouse.device.flash;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.device.BoardFlash;
import org.rouse.device.Provisioning;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.OutsideEffect;

/** What a device's flash says: its newest whole checkpoint, and every whole record after that. */
public final class FlashImage {
    /** Reads a range of flash. */
    interface Source {
        byte[] read(int offset, int length);
    }

    private final Provisioning provisioning;
    private final Memory memory;
    /** How many checkpoints and records have been visited, and which is the first of this installation. */
    private int visited;

    private int firstOwn;
    private long checkpointPosition;

    long endPosition;
    byte @Nullable [] lastRecord;
    /** What the last record set off, which a power cut may or may not have let happen. */
    final List<OutsideEffect> lastEffects = new ArrayList<>();

    FlashImage(Provisioning provisioning, StoreReader reader) {
        this.provisioning = provisioning;
        this.memory = new Memory(provisioning.points());
        reader.read((position, changes, isRecord) -> checkInstallation(changes));
        visited = 0;
        reader.read(this::apply);
    }

    /** Reads a copy of a board's flash. */
    public static FlashImage of(Provisioning provisioning, byte[] flash) {
        Source source = (offset, length) -> Arrays.copyOfRange(flash, offset, offset + length);
        return new FlashImage(provisioning, new PageReader(source, flash.length / BoardFlash.PAGE_BYTES));
    }

    /** How many bytes of records the checkpoint that was read stands for. */
    public long checkpointPosition() {
        return checkpointPosition;
    }

    public Memory memory() {
        return memory;
    }

    /**
     * Finds where the changes of this installation begin. Those of another name other points by the same indexes, or an address in
     * another cell or for other keys, so the device starts blank and takes its shard's word. Changes from before the first stamp go with it.
     */
    private void checkInstallation(byte[] changes) {
        if (ChangeCodec.first(changes) instanceof Change.Installed stamp) {
            boolean isOwn = stamp.digest() == provisioning.unitDigest() || stamp.digest() == provisioning.flashDigest();
            firstOwn = isOwn ? Math.min(firstOwn, visited) : Integer.MAX_VALUE;
        }
        visited++;
    }

    private void apply(long position, byte[] changes, boolean isRecord) {
        lastEffects.clear();
        if (visited++ >= firstOwn) {
            for (Change change : ChangeCodec.read(changes)) {
                memory.apply(change, lastEffects);
            }
        }
        if (isRecord) {
            lastRecord = RecordBytes.of(position, changes);
            endPosition = position + lastRecord.length;
        } else {
            lastEffects.clear();
            checkpointPosition = position;
            endPosition = position;
        }
    }
}
