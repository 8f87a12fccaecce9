package org.rouse.coordinator.history;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.plans.Compression;
import org.rouse.coordinator.proto.HistoryBlock;
import org.rouse.shard.clients.DecisionRun;
import org.rouse.shard.clients.EncodedDecision;

/** A block of decisions, and its bytes in a file, which are worked out by whichever thread needs them first. */
final class CompressedBlock {
    final DecisionRun block;
    private final long steadyUs;
    private byte @Nullable [] bytes;

    CompressedBlock(DecisionRun block, long steadyUs) {
        this.steadyUs = steadyUs;
        this.block = block;
    }

    long first() {
        return block.cursor() - block.decisions().size() + 1;
    }

    synchronized byte[] bytes() {
        bytes = bytes != null ? bytes : encode();
        return bytes;
    }

    private byte[] encode() {
        LongSummaryStatistics times = block.decisions().stream()
                .mapToLong(EncodedDecision::proposedUs)
                .summaryStatistics();
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try {
            BlockSeals.sealed(HistoryBlock.newBuilder()
                            .setFormat(DecisionHistory.FORMAT)
                            .setDecisions(Compression.deflate(block.toByteArray()))
                            .setFirst(first())
                            .setLast(block.cursor())
                            .setEarliestUs(times.getMin())
                            .setLatestUs(times.getMax())
                            .setPackedSteadyUs(steadyUs)
                            .build())
                    .writeDelimitedTo(out);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return out.toByteArray();
    }
}
