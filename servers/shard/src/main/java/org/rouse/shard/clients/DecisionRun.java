package org.rouse.shard.clients;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.rouse.messages.proto.Decisions;

/**
 * Decisions that follow each other, as {@link Decisions} has them, but still encoded.
 *
 * @param cursor the number of the last
 * @param missed how many were wanted before the first, and are no longer known
 */
public record DecisionRun(List<EncodedDecision> decisions, long cursor, long missed) {
    public static DecisionRun of(Decisions page) {
        return new DecisionRun(
                page.getDecisionsList().stream().map(EncodedDecision::new).toList(),
                page.getCursor(),
                page.getMissed());
    }

    /** The oldest, up to the one that passes this size. */
    DecisionRun first(int bytes) {
        int count = 0;
        for (long taken = 0; count < decisions.size() && taken <= bytes; count++) {
            taken += decisions.get(count).sizeBytes();
        }
        return new DecisionRun(decisions.subList(0, count), cursor - (decisions.size() - count), missed);
    }

    public Decisions decode() {
        Decisions.Builder page = withoutDecisions();
        decisions.forEach(decision -> page.addDecisions(decision.decode()));
        return page.build();
    }

    /** The bytes of what {@link #decode} gives. */
    public byte[] toByteArray() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CodedOutputStream out = CodedOutputStream.newInstance(bytes);
        try {
            for (EncodedDecision decision : decisions) {
                decision.writeTo(out);
            }
            withoutDecisions().build().writeTo(out);
            out.flush();
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return bytes.toByteArray();
    }

    private Decisions.Builder withoutDecisions() {
        return Decisions.newBuilder().setCursor(cursor).setMissed(missed);
    }
}
