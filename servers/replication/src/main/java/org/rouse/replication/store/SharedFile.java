package org.rouse.replication.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Bytes of a machine's state that never change, and so are written once for all the snapshots that have them. Any thread may read.
 *
 * <pre>
 * in the heap --a snapshot with it is saved--> on disk --no snapshot needs it--> deleted
 * </pre>
 */
public final class SharedFile {
    private final int sizeBytes;
    private volatile Place place;
    private volatile @Nullable ByteString digest;

    private sealed interface Place {}

    private record InHeap(ByteString bytes) implements Place {}

    private record OnDisk(SnapshotFiles files, long number) implements Place {}

    private record Deleted() implements Place {}

    private SharedFile(int sizeBytes, Place place, @Nullable ByteString digest) {
        this.sizeBytes = sizeBytes;
        this.place = place;
        this.digest = digest;
    }

    public static SharedFile of(ByteString bytes) {
        return new SharedFile(bytes.size(), new InHeap(bytes), null);
    }

    static SharedFile received(ByteString bytes, ByteString digest) {
        return new SharedFile(bytes.size(), new InHeap(bytes), digest);
    }

    static SharedFile found(SnapshotFiles files, long number, int sizeBytes, ByteString digest) {
        return new SharedFile(sizeBytes, new OnDisk(files, number), digest);
    }

    public int sizeBytes() {
        return sizeBytes;
    }

    public boolean isInHeap() {
        return place instanceof InHeap;
    }

    /**
     * Blocks unless the file is in the heap.
     *
     * @throws IOException if it has been deleted, or is damaged, which also halts the node
     */
    public ByteString read(int offset, int length) throws IOException {
        Objects.checkFromIndexSize(offset, length, sizeBytes);
        Place now = place;
        if (now instanceof InHeap heap) {
            return heap.bytes.substring(offset, offset + length);
        }
        if (!(now instanceof OnDisk disk)) {
            throw new IOException("no snapshot has the file any more");
        }
        try {
            return disk.files.readShared(disk.number, sizeBytes, offset, length);
        } catch (IOException failure) {
            if (place instanceof OnDisk) {
                disk.files.cannotRead(failure);
            }
            throw failure;
        }
    }

    /** It is first asked for when a snapshot is encoded, which is before the bytes leave the heap. */
    ByteString digest() {
        Place now = place;
        ByteString known = digest;
        if (known == null) {
            try {
                MessageDigest sha = MessageDigest.getInstance("SHA-256");
                ((InHeap) now).bytes.asReadOnlyByteBufferList().forEach(sha::update);
                known = ByteString.copyFrom(sha.digest());
            } catch (NoSuchAlgorithmException e) {
                throw new IllegalStateException("every Java runtime has SHA-256", e);
            }
            digest = known;
        }
        return known;
    }

    ByteString unwrittenBytes() {
        return ((InHeap) place).bytes;
    }

    long number() {
        return ((OnDisk) place).number;
    }

    void written(SnapshotFiles files, long number) {
        place = new OnDisk(files, number);
    }

    void delete() {
        if (place instanceof OnDisk disk) {
            place = new Deleted();
            disk.files.delete(Format.SHARED, disk.number);
        }
    }
}
