package org.rouse.coordinator.mending;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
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
    private final InputStream file;
    private @Nullable CodedInputStream pieces;

    public BackupReader(InputStream file) {
        this.file = file;
    }

    /** Reads to the end, and accepts only a whole backup that fits its own site. */
    public Backup checkWhole() {
        try (file) {
            BackupCheck check = new BackupCheck();
            BackupPiece piece = next();
            for (; piece.hasPage(); piece = next()) {
                check.add(piece.getPage());
            }
            // Only reading past the end makes gzip compare its checksum.
            if (!pieces().isAtEnd()) {
                throw damaged();
            }
            check.finish(piece.getRest());
            return piece.getRest();
        } catch (IOException unreadable) {
            throw damaged();
        }
    }

    public synchronized BackupPiece next() {
        try {
            pieces().resetSizeCounter();
            return pieces().readMessage(BackupPiece.parser(), ExtensionRegistryLite.getEmptyRegistry());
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
            int format = plain.readInt();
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
