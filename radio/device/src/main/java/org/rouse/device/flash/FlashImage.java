package org.rouse.device.flash;

import static org.rouse.device.flash.FlashLayout.CHECKSUM_BYTES;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rouse.device.Provisioning;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.OutsideEffect;
import org.rouse.tuples.Entry;
import org.rouse.wire.ByteReader;
import org.rouse.wire.ByteWriter;

/** What a device's flash says: its newest whole checkpoint, and every whole record after that. */
public final class FlashImage {
    /** Reads a range of flash. */
    public interface Source {
        byte[] read(int offset, int length);
    }

    final FlashLayout layout;
    private final Source flash;

    private final Memory memory;
    /** The slot of the checkpoint that was read, or 1 if there is none. */
    int slot = 1;

    long checkpointPosition;
    long endPosition;
    /** What the last record set off, which a power cut may or may not have let happen. */
    List<OutsideEffect> lastEffects = List.of();

    long lastStamp;

    public FlashImage(Provisioning provisioning, Source flash) {
        this.flash = flash;
        this.layout = FlashLayout.of(provisioning.points().size());
        this.memory = new Memory(provisioning.points());
        List<List<Change>> batches = new ArrayList<>(List.of(ChangeCodec.read(readCheckpoint())));
        endPosition = checkpointPosition;
        readRecords(batches);
        for (int index = firstSinceInstalled(batches, provisioning); index < batches.size(); index++) {
            List<OutsideEffect> effects = new ArrayList<>();
            batches.get(index).forEach(change -> memory.apply(change, effects));
            lastEffects = index == 0 ? List.of() : effects;
        }
    }

    /** How many bytes of records the checkpoint that was read stands for. */
    public long checkpointPosition() {
        return checkpointPosition;
    }

    public Memory memory() {
        return memory;
    }

    /** The published tuples in a device's flash, point by point and oldest first. */
    public static List<Entry> bag(Provisioning provisioning, byte[] flash) {
        Source source = (offset, length) -> Arrays.copyOfRange(flash, offset, offset + length);
        return new FlashImage(provisioning, source).memory.bag().entries();
    }

    private byte[] readCheckpoint() {
        byte[] newest = new byte[0];
        int headBytes = FlashLayout.POSITION_BYTES + layout.checkpointLengthBytes();
        for (int candidate = 0; candidate < 2; candidate++) {
            ByteReader head = new ByteReader(flash.read(candidate * layout.slotBytes(), headBytes));
            long position = head.fixed(FlashLayout.POSITION_BYTES);
            int length = (int) Math.min(head.fixed(layout.checkpointLengthBytes()), layout.slotBytes());
            if (position <= checkpointPosition || headBytes + length + CHECKSUM_BYTES > layout.slotBytes()) {
                continue;
            }
            ByteReader body =
                    new ByteReader(flash.read(candidate * layout.slotBytes() + headBytes, length + CHECKSUM_BYTES));
            byte[] changes = body.bytes(length);
            if (body.fixed(CHECKSUM_BYTES) == FlashLayout.checksum(position, changes)) {
                newest = changes;
                slot = candidate;
                checkpointPosition = position;
            }
        }
        return newest;
    }

    private void readRecords(List<List<Change>> batches) {
        while (true) {
            // A record is shorter than the largest ring, so its length takes at most three bytes.
            byte[] head = readRing(endPosition, 3);
            int headBytes = head[0] >= 0 ? 1 : head[1] >= 0 ? 2 : 3;
            int length = 0;
            for (int index = 0; index < headBytes; index++) {
                length |= (head[index] & 0x7F) << (7 * index);
            }
            int recordBytes = headBytes + length + CHECKSUM_BYTES;
            if (length == 0 || recordBytes > layout.ringBytes()) {
                return;
            }
            byte[] record = readRing(endPosition, recordBytes);
            byte[] changes = Arrays.copyOfRange(record, headBytes, headBytes + length);
            if (!Arrays.equals(record, FlashLayout.record(endPosition, changes))) {
                return;
            }
            batches.add(ChangeCodec.read(changes));
            lastStamp = FlashLayout.stamp(endPosition, changes);
            endPosition += recordBytes;
        }
    }

    /**
     * Where the changes of this installation begin. Those of another name other points by the same indexes, or an address in
     * another cell or for other keys, so the device starts blank and takes its shard's word. Changes from before the first stamp go with it.
     */
    private static int firstSinceInstalled(List<List<Change>> batches, Provisioning provisioning) {
        List<Integer> digests = List.of(provisioning.unitDigest(), provisioning.flashDigest());
        int first = 0;
        for (int index = 0; index < batches.size(); index++) {
            List<Change> batch = batches.get(index);
            if (!batch.isEmpty() && batch.get(0) instanceof Change.Installed stamp) {
                first = digests.contains(stamp.digest()) ? Math.min(first, index) : batches.size();
            }
        }
        return first;
    }

    private byte[] readRing(long position, int length) {
        int offset = (int) (position % layout.ringBytes());
        int first = Math.min(length, layout.ringBytes() - offset);
        byte[] start = flash.read(layout.ringStart() + offset, first);
        return first == length
                ? start
                : new ByteWriter()
                        .bytes(start)
                        .bytes(flash.read(layout.ringStart(), length - first))
                        .toArray();
    }
}
