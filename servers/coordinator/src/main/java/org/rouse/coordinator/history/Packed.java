package org.rouse.coordinator.history;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.plans.Packing;
import org.rouse.coordinator.proto.HistoryBlock;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;

/** A block of decisions, and its bytes in a file, which are worked out by whichever thread needs them first. */
final class Packed {
    final Decisions block;
    private byte @Nullable [] bytes;

    Packed(Decisions block) {
        this.block = block;
    }

    long first() {
        return block.getCursor() - block.getDecisionsCount() + 1;
    }

    synchronized byte[] bytes() {
        bytes = bytes != null ? bytes : encode();
        return bytes;
    }

    private byte[] encode() {
        LongSummaryStatistics times = block.getDecisionsList().stream()
                .mapToLong(Decision::getProposedUs)
                .summaryStatistics();
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try {
            HistoryBlock.newBuilder()
                    .setFormat(DecisionHistory.FORMAT)
                    .setDecisions(Packing.deflate(block))
                    .setFirst(first())
                    .setLast(block.getCursor())
                    .setEarliestUs(times.getMin())
                    .setLatestUs(times.getMax())
                    .build()
                    .writeDelimitedTo(out);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return out.toByteArray();
    }
}
