package org.rouse.proxy.io;

import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.platform.Loop;
import org.rouse.platform.files.DurableFiles;
import org.rouse.proxy.EquipmentStore;
import org.rouse.proxy.OutputRecords;

/** The files {@code STEM.flash} and {@code STEM.outputs} of one piece of equipment. */
final class EquipmentFiles implements EquipmentStore {
    private final Path flashFile;
    private final Path outputsFile;
    private final Executor disk;
    private final Loop loop;
    private final Consumer<String> fatal;
    private final byte[] flash;
    private final WrittenOutputs outputs;
    private boolean closed;

    private interface FileChange {
        void make() throws IOException;
    }

    /** Call it on the disk's thread, so that it reads what earlier stores wrote. */
    EquipmentFiles(Path folder, String stem, int flashBytes, Executor disk, Loop loop, Consumer<String> fatal)
            throws IOException {
        this.flashFile = folder.resolve(stem + ".flash");
        this.outputsFile = folder.resolve(stem + ".outputs");
        this.disk = disk;
        this.loop = loop;
        this.fatal = fatal;
        if (!Files.exists(flashFile)) {
            DurableFiles.replace(flashFile, new byte[flashBytes]);
        }
        flash = Arrays.copyOf(Files.readAllBytes(flashFile), flashBytes);
        outputs = Files.exists(outputsFile)
                ? WrittenOutputs.parseFrom(Files.readAllBytes(outputsFile))
                : WrittenOutputs.getDefaultInstance();
        if (outputs.getFormat() > OutputRecords.FORMAT) {
            throw new IOException(outputsFile + " was written by a later release");
        }
    }

    /** What is known of a register stays true when another point, or its own range, is edited. */
    static void carryOutputsOver(Path folder, String prefix, String stem) throws IOException {
        Path file = folder.resolve(stem + ".outputs");
        try (DirectoryStream<Path> earlier = Files.newDirectoryStream(folder, prefix + "*.outputs")) {
            for (Path other : earlier) {
                if (!Files.exists(file)) {
                    WrittenOutputs known = WrittenOutputs.parseFrom(Files.readAllBytes(other));
                    WrittenOutputs.Builder kept = known.toBuilder().clearByPoint();
                    known.getByPointMap().forEach((point, output) -> {
                        if (output.getPlace() != 0) {
                            kept.putByPoint(point, output);
                        }
                    });
                    DurableFiles.replace(file, kept.build().toByteArray());
                }
            }
        }
    }

    @Override
    public byte[] readFlash(int offset, int length) {
        return Arrays.copyOfRange(flash, offset, offset + length);
    }

    @Override
    public void writeFlash(int offset, byte[] bytes, Runnable done) {
        change(done, () -> {
            try (FileChannel file = FileChannel.open(flashFile, WRITE)) {
                for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
                    file.write(rest, (long) offset + rest.position());
                }
                file.force(false);
            }
        });
    }

    @Override
    public WrittenOutputs readOutputs() {
        return outputs;
    }

    @Override
    public void writeOutputs(WrittenOutputs written, Runnable done) {
        change(done, () -> DurableFiles.replace(outputsFile, written.toByteArray()));
    }

    @Override
    public void close() {
        closed = true;
    }

    private void change(Runnable done, FileChange change) {
        disk.execute(() -> {
            try {
                change.make();
                loop.execute(() -> {
                    if (!closed) {
                        done.run();
                    }
                });
            } catch (IOException failure) {
                fatal.accept(
                        "the state of its equipment cannot be written to " + flashFile.getParent() + ": " + failure);
            }
        });
    }
}
