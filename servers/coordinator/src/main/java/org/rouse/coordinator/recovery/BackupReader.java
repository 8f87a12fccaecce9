package org.rouse.coordinator.recovery;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.MistakeException;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.BackupPiece;

/** Reads a backup's file once, from its start. It throws {@link MistakeException} for a file that is not one. */
public final class BackupReader implements AutoCloseable {
    private static final int FIRST_WITH_WAITING_STAGES = 5;

    private final InputStream file;
    private final long heapBytes;
    private @Nullable CodedInputStream pieces;
    private int format;
    private boolean hasStages;

    public BackupReader(InputStream file) {
        this(file, Runtime.getRuntime().maxMemory());
    }

    /** It refuses what a coordinator with this heap could not restore, before that has taken the room. */
    public BackupReader(InputStream file, long heapBytes) {
        this.file = file;
        this.heapBytes = heapBytes;
    }

    /** For a cluster in which each coordinator holds every building. */
    public Backup checkWhole() {
        return checkWhole(ReplicaSpread.EVERYWHERE);
    }

    /** Reads to the end, and accepts only a whole backup that fits its own site, and the coordinators. */
    public Backup checkWhole(ReplicaSpread spread) {
        try (file) {
            BackupCheck check = new BackupCheck(heapBytes);
            BackupPiece piece = next();
            for (; piece.hasPage(); piece = next()) {
                check.add(piece.getPage());
            }
            // Only reading past the end makes gzip compare its checksum.
            if (!pieces().isAtEnd()) {
                throw damaged();
            }
            check.checkRoom(spread);
            Backup backup = check.finish(piece.getRest(), format);
            hasStages = check.hasStages();
            return backup;
        } catch (IOException unreadable) {
            throw damaged();
        }
    }

    /** Whether its format shows a stage that waited after {@code then} as done. Ask after {@link #checkWhole}. */
    public boolean lacksWaitingStages() {
        return format < FIRST_WITH_WAITING_STAGES;
    }

    /** Refuses such a backup if anything in it has used {@code then}, since nothing tells whether a stage was waiting. */
    public void requireStagesInOrder() {
        if (lacksWaitingStages() && hasStages) {
            throw new MistakeException("this backup is from before cluster version " + FIRST_WITH_WAITING_STAGES
                    + ", and its rules or clients use then. It shows a waiting stage as done, so at the resume a damper"
                    + " could open before its fan has started. Nothing was changed. Use a newer backup, or give --stages-at-once,"
                    + " and check each output that the comparison lists before 'rouse resume'");
        }
    }

    public synchronized BackupPiece next() {
        try {
            pieces().resetSizeCounter();
            int length = pieces().readRawVarint32();
            BackupCheck.requireRoom((long) length * PieceWeight.FOR_A_BYTE <= heapBytes / 2, heapBytes);
            byte[] piece = pieces().readRawBytes(length);
            // The last piece has every device, and must have room for whatever site an apply admits.
            boolean isLast = WireFormat.getTagFieldNumber(
                            CodedInputStream.newInstance(piece).readTag())
                    == BackupPiece.REST_FIELD_NUMBER;
            BackupCheck.requireRoom(PieceWeight.of(piece) <= (isLast ? heapBytes / 3 * 2 : heapBytes / 4), heapBytes);
            return BackupPiece.parseFrom(piece);
        } catch (IOException unreadable) {
            throw damaged();
        }
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private CodedInputStream pieces() throws IOException {
        if (pieces == null) {
            DataInputStream plain = new DataInputStream(new GZIPInputStream(file, BackupWriter.BUFFER_BYTES));
            format = plain.readInt();
            BackupCheck.require(
                    format >= 1 && format <= BackupWriter.FORMAT,
                    "it has format " + format + ", and this release reads only up to " + BackupWriter.FORMAT);
            pieces = CodedInputStream.newInstance(plain, BackupWriter.BUFFER_BYTES);
            pieces.setSizeLimit(2 * BackupCheck.MOST_REST_BYTES);
        }
        return pieces;
    }

    private static MistakeException damaged() {
        return new MistakeException("this is not a backup, or it is damaged or cut short; nothing was changed");
    }
}
