package org.rouse.coordinator.recovery;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import org.rouse.messages.proto.AuditPage;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.StorePage;

/** The heap that a piece of a backup would take once parsed. Two bytes of it can become an object, so its length says little. */
final class PieceWeight {
    /** As it is read, as it is joined up, and as text. */
    static final int FOR_A_BYTE = 4;

    private static final int FOR_A_MESSAGE = 64;
    private static final int FOR_A_FIELD = 8;
    private static final int FOR_A_TEXT = 48;
    private static final int FOR_AN_UNKNOWN_FIELD = 256;
    private static final int DEEPEST = 32;

    private PieceWeight() {}

    static long of(byte[] piece) throws IOException {
        return (long) FOR_A_BYTE * piece.length
                + of(BackupPiece.getDescriptor(), CodedInputStream.newInstance(piece), DEEPEST);
    }

    private static long of(Descriptor type, CodedInputStream in, int depthLeft) throws IOException {
        long weight = FOR_A_MESSAGE + (long) FOR_A_FIELD * type.toProto().getFieldCount();
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
            int wireType = WireFormat.getTagWireType(tag);
            if (wireType == WireFormat.WIRETYPE_START_GROUP || depthLeft == 0) {
                throw new InvalidProtocolBufferException("no backup has this");
            }
            if (field == null || wireType != field.getLiteType().getWireType()) {
                int before = in.getTotalBytesRead();
                in.skipField(tag);
                // A packed list is here too, and may have a number in each byte.
                weight += FOR_AN_UNKNOWN_FIELD + (long) FOR_A_FIELD * (in.getTotalBytesRead() - before);
            } else if (field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
                int outer = in.pushLimit(in.readRawVarint32());
                weight += of(field.getMessageType(), in, depthLeft - 1);
                in.popLimit(outer);
            } else if (field.getContainingType().equals(StorePage.getDescriptor())
                    && field.getNumber() == StorePage.AUDIT_FIELD_NUMBER) {
                weight += of(AuditPage.getDescriptor(), in.readBytes().newCodedInput(), depthLeft - 1);
            } else {
                in.skipField(tag);
                weight += wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED ? FOR_A_TEXT : FOR_A_FIELD;
            }
        }
        return weight;
    }
}
