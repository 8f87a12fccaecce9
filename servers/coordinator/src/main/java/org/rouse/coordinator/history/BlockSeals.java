package org.rouse.coordinator.history;

import java.io.IOException;
import java.util.LongSummaryStatistics;
import java.util.zip.CRC32C;
import org.rouse.coordinator.plans.Compression;
import org.rouse.coordinator.proto.HistoryBlock;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;

/** The proof that a block is as it was written. A search passes over blocks by their numbers and dates, so those must be right too. */
final class BlockSeals {
    private BlockSeals() {}

    static HistoryBlock sealed(HistoryBlock block) {
        return block.toBuilder().setCrc(crc(block)).build();
    }

    static boolean isSound(HistoryBlock block) {
        return block.hasCrc() ? block.getCrc() == crc(block) : describesItsDecisions(block);
    }

    /** A block of 0.4.0 or before has a checksum only for its decisions. */
    private static boolean describesItsDecisions(HistoryBlock block) {
        try {
            Decisions inside = Decisions.parseFrom(Compression.inflate(block.getDecisions()));
            LongSummaryStatistics times = inside.getDecisionsList().stream()
                    .mapToLong(Decision::getProposedUs)
                    .summaryStatistics();
            return block.getLast() == inside.getCursor()
                    && block.getFirst() == inside.getCursor() - times.getCount() + 1
                    && block.getEarliestUs() == times.getMin()
                    && block.getLatestUs() == times.getMax();
        } catch (IOException damaged) {
            return false;
        }
    }

    private static int crc(HistoryBlock block) {
        CRC32C crc = new CRC32C();
        crc.update(block.toBuilder().clearCrc().build().toByteArray());
        return (int) crc.getValue();
    }
}
