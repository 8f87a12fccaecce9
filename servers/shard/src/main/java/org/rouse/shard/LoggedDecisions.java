package org.rouse.shard;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import org.rouse.messages.proto.Decision;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.LogEntry;

/** Finds the bytes of each decision in those of its entry, so that no replica has to encode it again. */
final class LoggedDecisions {
    private final Iterator<Fact> facts;
    private final CodedInputStream in;

    LoggedDecisions(LogEntry entry, byte[] encoded) {
        facts = entry.getFactsList().iterator();
        in = CodedInputStream.newInstance(encoded);
    }

    /** Decisions must be asked for in the entry's order. One that is not in it is encoded. */
    @SuppressWarnings("ReferenceEquality")
    byte[] bytesOf(Decision decision) {
        try {
            while (facts.hasNext()) {
                int factEnd = seek(LogEntry.FACTS_FIELD_NUMBER);
                Decided decided = facts.next().getDecided();
                byte[] found = null;
                if (decided.hasDecision() && decided.getDecision() == decision) {
                    seek(Fact.DECIDED_FIELD_NUMBER);
                    found = in.readRawBytes(seek(Decided.DECISION_FIELD_NUMBER) - in.getTotalBytesRead());
                }
                in.skipRawBytes(factEnd - in.getTotalBytesRead());
                if (found != null) {
                    return found;
                }
            }
            return decision.toByteArray();
        } catch (IOException failure) {
            throw new UncheckedIOException("an entry differs from its own bytes", failure);
        }
    }

    /** Goes to the start of the next message in this field, and gives its end. */
    private int seek(int field) throws IOException {
        for (int tag = in.readTag(); WireFormat.getTagFieldNumber(tag) != field; tag = in.readTag()) {
            in.skipField(tag);
        }
        int length = in.readRawVarint32();
        return in.getTotalBytesRead() + length;
    }
}
