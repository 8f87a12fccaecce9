package org.rouse.record;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Writes one raw part. Each start of a process gets a file of its own, so a torn line can only be a file's last. */
public final class FileRecorder implements Recorder {
    private static final int BUFFER_BYTES = 1 << 16;

    private final Path path;
    private final LineWriter writer;
    private boolean unflushed;
    private boolean closed;

    private FileRecorder(Path path) throws IOException {
        this.path = path;
        OutputStream file = Files.newOutputStream(path, StandardOpenOption.CREATE_NEW);
        this.writer = new LineWriter(new BufferedOutputStream(file, BUFFER_BYTES), true);
    }

    /** Opens a new part under the record's folder. The name must be this process's alone. */
    public static FileRecorder open(Path recordFolder, String partName) {
        Path parts = recordFolder.resolve(RecordFolder.PARTS);
        try {
            Files.createDirectories(parts);
            Path path;
            int start = 1;
            do {
                path = path(recordFolder, partName, start++);
            } while (Files.exists(path));
            return new FileRecorder(path);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start a part of the record in " + parts, e);
        }
    }

    static Path path(Path recordFolder, String partName, int life) {
        String stem = partName.replaceAll("[^A-Za-z0-9_-]", "_");
        return recordFolder.resolve(RecordFolder.PARTS).resolve(stem + "." + life + ".jsonl");
    }

    /** Lines that arrive after {@link #close} are dropped: other threads may still be winding down. */
    @Override
    public synchronized void write(RecordLine line) {
        if (closed) {
            return;
        }
        try {
            writer.write(line);
            unflushed = true;
        } catch (IOException e) {
            throw failure(e);
        }
    }

    @Override
    public synchronized void flush() {
        if (closed || !unflushed) {
            return;
        }
        try {
            writer.flush();
            unflushed = false;
        } catch (IOException e) {
            throw failure(e);
        }
    }

    @Override
    public synchronized void close() {
        closed = true;
        try {
            writer.close();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    private UncheckedIOException failure(IOException cause) {
        return new UncheckedIOException("cannot write " + path + "; is the disk full?", cause);
    }
}
