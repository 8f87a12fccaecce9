package org.rouse.replication.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.rouse.replication.disk.Disk;
import org.rouse.replication.proto.Piece;

/** Numbered snapshot files. One counts only once the log names it, so a half-written one is just litter. */
final class SnapshotFiles {
    private static final int WRITE_BYTES = 1 << 20;

    private final Disk disk;
    private final Halt halt;
    private final AtomicLong lastNumber = new AtomicLong();

    SnapshotFiles(Disk disk, Halt halt) {
        this.disk = disk;
        this.halt = halt;
    }

    void keepOnly(List<Long> named) throws IOException {
        for (long number : Format.SNAPSHOT.numbers(disk.list())) {
            lastNumber.set(number);
            if (!named.contains(number)) {
                delete(Format.SNAPSHOT, number);
            }
        }
        named.forEach(number -> lastNumber.accumulateAndGet(number, Math::max));
    }

    Snapshot read(long number) throws IOException {
        String file = Format.SNAPSHOT.file(number);
        List<Piece> pieces = new ArrayList<>();
        for (ByteBuffer payload : FileFrames.read(file, disk.read(file)).payloads()) {
            pieces.add(Piece.parseFrom(payload));
        }
        if (pieces.isEmpty() || pieces.get(0).getHeader().getPieces() != pieces.size()) {
            throw new IOException(file + " has a corrupt or missing end");
        }
        Format.checkVersion(file, pieces.get(0).getHeader().getVersion());
        return new Snapshot(pieces);
    }

    /** All but the first megabyte is encoded on the disk's thread, which then hears the file's number. */
    void write(Snapshot snapshot, LongFunction<Disk.Lane> laneByNumber, LongConsumer written) {
        long number = lastNumber.incrementAndGet();
        writeFrom(laneByNumber.apply(number), snapshot.pieces(), number, 0, written);
    }

    private void writeFrom(Disk.Lane lane, List<Piece> pieces, long number, long offset, LongConsumer written) {
        List<ByteBuffer> bytes = new ArrayList<>();
        int count = 0;
        long end = offset;
        while (count < pieces.size() && end - offset < WRITE_BYTES) {
            end = FileFrames.add(bytes, end, pieces.get(count++).toByteArray());
        }
        List<Piece> rest = pieces.subList(count, pieces.size());
        long restOffset = end;
        disk.append(lane, Format.SNAPSHOT.file(number), bytes, failure -> {
            if (failure != null) {
                halt.cannotWrite(disk, failure);
            } else if (rest.isEmpty()) {
                written.accept(number);
            } else if (!halt.isHalted()) {
                writeFrom(lane, rest, number, restOffset, written);
            }
        });
    }

    /** Segments go this way too: the one lane deletes them in order, so a crash leaves no hole in the log. */
    void delete(Format format, long number) {
        disk.delete(Disk.Lane.BULK, format.file(number), failure -> {
            if (failure != null) {
                halt.cannotWrite(disk, failure);
            }
        });
    }
}
