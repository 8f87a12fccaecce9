package org.rouse.coordinator.audit;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.rouse.coordinator.volumes.Volume;
import org.rouse.coordinator.volumes.VolumeBlock;
import org.rouse.coordinator.volumes.VolumeFormat;
import org.rouse.messages.proto.AuditPage;
import org.rouse.messages.proto.AuditRecord;
import org.rouse.shard.recording.AuditRecorder;

/** The audit in volumes: blocks of records in order of time. */
public final class AuditFormat implements VolumeFormat<AuditRecord> {
    /** Records of one time come in an order that every member agrees on, a cause before its alarm and a raising before a closing. */
    public static final Comparator<AuditRecord> ORDER = Comparator.comparingLong(AuditRecord::getAtUs)
            .thenComparing(AuditRecord::getKindCase)
            .thenComparingLong(record -> record.getDecision().getTxn().getCounter())
            .thenComparingLong(record -> record.getAlarm().getAlarm().getCount())
            .thenComparing(record -> record.getAlarm().getChange().equals(AuditRecorder.CLOSED))
            .thenComparing(
                    record -> record.toBuilder().clearMayBeUndone().build().toByteString(),
                    ByteString.unsignedLexicographicalComparator());

    private static final int BLOCK_BYTES = 64 << 10;
    private static final int HEAP_FOR_A_BYTE = 4;

    @Override
    public String name() {
        return "audit";
    }

    @Override
    public boolean isIrreplaceable() {
        return true;
    }

    @Override
    public int heapBytes(AuditRecord record) {
        return HEAP_FOR_A_BYTE * record.getSerializedSize();
    }

    @Override
    public List<VolumeBlock> encode(List<AuditRecord> records) {
        return blocks(List.of(), records);
    }

    @Override
    public List<VolumeBlock> merge(List<Volume> volumes) {
        return blocks(volumes, List.of());
    }

    private static List<VolumeBlock> blocks(List<Volume> volumes, List<AuditRecord> unwritten) {
        AuditWalk walk = new AuditWalk(volumes, unwritten, Long.MIN_VALUE, Long.MAX_VALUE, false);
        List<VolumeBlock> blocks = new ArrayList<>();
        while (walk.hasNext()) {
            AuditPage.Builder block = AuditPage.newBuilder();
            for (int bytes = 0; bytes < BLOCK_BYTES && walk.hasNext(); ) {
                AuditRecord record = walk.next();
                block.addRecords(record);
                bytes += record.getSerializedSize();
            }
            blocks.add(VolumeBlock.of(
                    "",
                    block.getRecords(0).getAtUs(),
                    block.getRecords(block.getRecordsCount() - 1).getAtUs(),
                    block.build().toByteArray()));
        }
        return blocks;
    }
}
