package org.rouse.coordinator.mending;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.zip.GZIPOutputStream;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.messages.proto.StorePage;

/** Writes a backup's file, and makes the checks that reading will. Any thread may call it. */
public final class BackupWriter implements AutoCloseable {
    static final int FORMAT = 1;
    static final int BUFFER_BYTES = 64 << 10;

    private final BackupCheck check = new BackupCheck();
    private final OutputStream file;
    private final DataOutputStream out;

    public BackupWriter(OutputStream file) {
        this.file = file;
        try {
            out = new DataOutputStream(new GZIPOutputStream(file, BUFFER_BYTES));
            out.writeInt(FORMAT);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    public synchronized void add(StorePage page) {
        check.add(page);
        write(BackupPiece.newBuilder().setPage(page));
    }

    /** Checks and packs side by side, since each takes as long as the other. Unless this succeeds, throw the file away. */
    public CompletableFuture<Void> finish(Backup backup, Executor threads) {
        return CompletableFuture.allOf(
                CompletableFuture.runAsync(() -> check.finish(backup), threads),
                CompletableFuture.runAsync(() -> write(BackupPiece.newBuilder().setRest(backup)), threads));
    }

    @Override
    public synchronized void close() {
        try (file) {
            out.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private synchronized void write(BackupPiece.Builder piece) {
        try {
            piece.build().writeDelimitedTo(out);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
