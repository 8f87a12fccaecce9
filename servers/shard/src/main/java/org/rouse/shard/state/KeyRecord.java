package org.rouse.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.rouse.shard.proto.Decided;

/** One answer as a {@link KeyPage} holds it: the time (8 bytes), the key's hash (8), a length (4) and a {@link Decided}. */
record KeyRecord(long steadyUs, long hash, ByteString encoded) {
    private static final int HEADER_BYTES = 20;

    static KeyRecord of(long steadyUs, long hash, byte[] decision, long linesHash) {
        Decided rest = Decided.newBuilder().setLinesHash(linesHash).build();
        byte[] encoded = new byte
                [CodedOutputStream.computeByteArraySize(Decided.DECISION_FIELD_NUMBER, decision)
                        + rest.getSerializedSize()];
        CodedOutputStream out = CodedOutputStream.newInstance(encoded);
        try {
            out.writeByteArray(Decided.DECISION_FIELD_NUMBER, decision);
            rest.writeTo(out);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        return new KeyRecord(steadyUs, hash, UnsafeByteOperations.unsafeWrap(encoded));
    }

    static KeyRecord at(ByteString records, int offset) {
        int start = offset + HEADER_BYTES;
        ByteBuffer header = records.substring(offset, start).asReadOnlyByteBuffer();
        return new KeyRecord(header.getLong(), header.getLong(), records.substring(start, start + header.getInt()));
    }

    static List<KeyRecord> allOf(ByteString records) {
        List<KeyRecord> all = new ArrayList<>();
        for (int offset = 0;
                offset < records.size();
                offset += all.get(all.size() - 1).sizeBytes()) {
            all.add(at(records, offset));
        }
        return all;
    }

    int sizeBytes() {
        return HEADER_BYTES + encoded.size();
    }

    void writeTo(ByteBuffer page) {
        encoded.copyTo(page.putLong(steadyUs).putLong(hash).putInt(encoded.size()));
    }

    Decided answer() {
        try {
            return Decided.parseFrom(encoded);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the key book is corrupt", e);
        }
    }
}
