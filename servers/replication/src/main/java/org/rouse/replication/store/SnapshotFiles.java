package org.rouse.replication.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.rouse.replication.disk.Disk;
import org.rouse.replication.proto.Piece;
import org.rouse.replication.proto.SharedFileName;

/** Numbered snapshots, and the files that they share. One counts only once the log leads to it, so a half-written one is just litter. */
final class SnapshotFiles {
    private static final int WRITE_BYTES = 1 << 20;
    /** A shared file is frames of this much, so that a small read can be checked by itself. */
    private static final int BLOCK_BYTES = 4096 - FileFrames.HEADER_BYTES;
    /** So much of a snapshot's files is checked at a start. Gigabytes would delay it, so damage to the rest is found when it is read. */
    private static final long CHECKED_AT_START_BYTES = 64 << 20;

    private final Disk disk;
    private final FatalErrorHandler halt;
    private final AtomicLong lastNumber = new AtomicLong();

    SnapshotFiles(Disk disk, FatalErrorHandler halt) {
        this.disk = disk;
        this.halt = halt;
    }

    void keepOnly(List<Long> named) throws IOException {
        List<String> listed = disk.list();
        Set<Long> shared = new HashSet<>();
        if (!Format.SHARED.numbers(listed).isEmpty()) {
            for (long number : named) {
                if (number != 0) {
                    shared.addAll(pieces(number).get(0).getSharedNumbersList());
                }
            }
        }
        keepOnly(Format.SNAPSHOT, listed, Set.copyOf(named));
        keepOnly(Format.SHARED, listed, shared);
    }

    private void keepOnly(Format format, List<String> listed, Set<Long> named) {
        for (long number : format.numbers(listed)) {
            lastNumber.accumulateAndGet(number, Math::max);
            if (!named.contains(number)) {
                delete(format, number);
            }
        }
        named.forEach(number -> lastNumber.accumulateAndGet(number, Math::max));
    }

    long nextNumber() {
        return lastNumber.incrementAndGet();
    }

    Snapshot read(long number) throws IOException {
        List<Piece> pieces = pieces(number);
        Piece first = pieces.get(0);
        List<SharedFile> files = new ArrayList<>();
        // A snapshot may have the same bytes twice, and one file must have one owner.
        Map<Long, SharedFile> byNumber = new HashMap<>();
        long bytes = 0;
        for (SharedFileName name : first.getHeader().getSharedList()) {
            long shared = first.getSharedNumbers(files.size());
            if (disk.sizeBytes(Format.SHARED.file(shared)) != framedBytes(name.getSizeBytes())) {
                throw new IOException(Format.SHARED.file(shared) + " has a corrupt or missing end");
            }
            bytes += name.getSizeBytes();
            if (bytes <= CHECKED_AT_START_BYTES) {
                var unused = readShared(shared, name.getSizeBytes(), 0, name.getSizeBytes());
            }
            files.add(byNumber.computeIfAbsent(
                    shared, any -> SharedFile.found(this, shared, name.getSizeBytes(), name.getDigest())));
        }
        pieces.set(0, first.toBuilder().clearSharedNumbers().build());
        return new Snapshot(pieces, files);
    }

    private List<Piece> pieces(long number) throws IOException {
        String file = Format.SNAPSHOT.file(number);
        List<Piece> pieces = new ArrayList<>();
        for (ByteBuffer payload : FileFrames.read(file, disk.read(file)).payloads()) {
            pieces.add(Piece.parseFrom(payload));
        }
        if (pieces.isEmpty() || pieces.get(0).getHeader().getPieces() != pieces.size()) {
            throw new IOException(file + " has a corrupt or missing end");
        }
        Format.SNAPSHOT.checkVersion(file, pieces.get(0).getHeader().getVersion());
        return pieces;
    }

    ByteString readShared(long number, int sizeBytes, int offset, int length) throws IOException {
        String file = Format.SHARED.file(number);
        int from = offset - offset % BLOCK_BYTES;
        int to = Math.min(sizeBytes, blocks(offset + length) * BLOCK_BYTES);
        byte[] framed = disk.read(file, framedBytes(from), Math.toIntExact(framedBytes(to - from)));
        ByteBuffer bytes = ByteBuffer.allocate(to - from);
        FileFrames.readPart(file, framed, framedBytes(from)).forEach(bytes::put);
        return UnsafeByteOperations.unsafeWrap(bytes.array(), offset - from, length);
    }

    void cannotRead(IOException failure) {
        halt.cannotRead(disk, failure);
    }

    void writeShared(ByteString contents, Disk.Lane lane, long number, Runnable written) {
        List<ByteBuffer> bytes = new ArrayList<>();
        for (int from = 0; from < contents.size(); from += BLOCK_BYTES) {
            ByteString block = contents.substring(from, Math.min(contents.size(), from + BLOCK_BYTES));
            FileFrames.add(bytes, framedBytes(from), block.toByteArray());
        }
        append(lane, Format.SHARED.file(number), bytes, written);
    }

    private static int blocks(int bytes) {
        return (bytes + BLOCK_BYTES - 1) / BLOCK_BYTES;
    }

    private static long framedBytes(int bytes) {
        return bytes + (long) FileFrames.HEADER_BYTES * blocks(bytes);
    }

    /** Its shared files must be on disk. All but the first megabyte is encoded on the disk's thread, which then tells of the end. */
    void write(Snapshot snapshot, Disk.Lane lane, long number, Runnable written) {
        List<Piece> pieces = new ArrayList<>(snapshot.pieces());
        Piece.Builder first = pieces.get(0).toBuilder();
        snapshot.files().forEach(file -> first.addSharedNumbers(file.number()));
        pieces.set(0, first.build());
        writeFrom(lane, pieces, number, 0, written);
    }

    private void writeFrom(Disk.Lane lane, List<Piece> pieces, long number, long offset, Runnable written) {
        List<ByteBuffer> bytes = new ArrayList<>();
        int count = 0;
        long end = offset;
        while (count < pieces.size() && end - offset < WRITE_BYTES) {
            end = FileFrames.add(bytes, end, pieces.get(count++).toByteArray());
        }
        List<Piece> rest = pieces.subList(count, pieces.size());
        long restOffset = end;
        append(lane, Format.SNAPSHOT.file(number), bytes, () -> {
            if (rest.isEmpty()) {
                written.run();
            } else if (!halt.isHalted()) {
                writeFrom(lane, rest, number, restOffset, written);
            }
        });
    }

    private void append(Disk.Lane lane, String file, List<ByteBuffer> bytes, Runnable then) {
        disk.append(lane, file, bytes, halt.unlessFailed(disk, then));
    }

    /** Segments go this way too: the one lane deletes them in order, so a crash leaves no hole in the log. */
    void delete(Format format, long number) {
        disk.delete(Disk.Lane.BULK, format.file(number), halt.unlessFailed(disk, () -> {}));
    }
}
