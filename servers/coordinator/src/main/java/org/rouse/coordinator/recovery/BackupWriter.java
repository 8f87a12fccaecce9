package org.rouse.coordinator.recovery;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPOutputStream;
import org.rouse.messages.Release;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.StorePage;

/** Writes a backup's file, and makes the checks that reading will. Any thread may call it. */
public final class BackupWriter implements AutoCloseable {
    /** A backup holds what a log does, so it has the same version. */
    static final int FORMAT = Release.NEWEST_VERSION;

    static final int BUFFER_BYTES = 64 << 10;

    private final BackupCheck check = new BackupCheck(Long.MAX_VALUE);
    private final OutputStream file;
    private final DataOutputStream out;
    private int format = FORMAT;

    public BackupWriter(OutputStream file) {
        this.file = file;
        try {
            out = new DataOutputStream(new GZIPOutputStream(file, BUFFER_BYTES));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Only before the first page. */
    public synchronized void useFormat(int older) {
        format = older;
    }

    public synchronized void add(StorePage page) {
        check.add(page);
        write(BackupPiece.newBuilder().setPage(page));
    }

    /** Without this, the file is no backup. */
    public synchronized void finish(Backup backup) {
        check.finish(backup, FORMAT);
        write(BackupPiece.newBuilder().setRest(backup));
    }

    @Override
    public synchronized void close() {
        try (file) {
            out.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private void write(BackupPiece.Builder piece) {
        try {
            if (out.size() == 0) {
                out.writeInt(format);
            }
            piece.build().writeDelimitedTo(out);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
