package org.rouse.shard.clients;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Decisions;
import org.rouse.messages.proto.Outcome;

/**
 * A decision as it is kept for a while. As a message it is some fifty objects, and copying those was most of the garbage collector's work.
 * What is kept beside its bytes lets a search pass over nearly all that it does not want.
 */
public final class EncodedDecision {
    private final byte[] bytes;
    private final long proposedUs;
    private final long counter;
    private final int ruleHash;
    private final boolean isCommit;

    EncodedDecision(Decision decision) {
        this(decision, decision.toByteArray());
    }

    public EncodedDecision(Decision decision, byte[] bytes) {
        this.bytes = bytes;
        proposedUs = decision.getProposedUs();
        counter = decision.getTxn().getCounter();
        ruleHash = decision.getRule().hashCode();
        isCommit = decision.getOutcome() == Outcome.COMMITTED;
    }

    public long proposedUs() {
        return proposedUs;
    }

    boolean isCommit() {
        return isCommit;
    }

    boolean mayBeOfRule(String rule) {
        return ruleHash == rule.hashCode();
    }

    boolean mayHaveId(String txn) {
        return txn.endsWith(Long.toString(counter));
    }

    public int sizeBytes() {
        return bytes.length;
    }

    Decision decode() {
        try {
            return Decision.parseFrom(bytes);
        } catch (InvalidProtocolBufferException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    void writeTo(CodedOutputStream page) throws IOException {
        page.writeByteArray(Decisions.DECISIONS_FIELD_NUMBER, bytes);
    }
}
