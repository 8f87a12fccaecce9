package org.rouse.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import org.rouse.replication.store.SharedFile;

/**
 * A run of a {@link KeyBook}'s answers that never changes. Its file has the {@link KeyRecord}s, a directory, the newest record's time
 * (8 bytes) and their count (4). The directory has 8 bytes for each record, its short hash and its offset, and is all that a start reads.
 *
 * @param first the number of its first answer in the {@link KeyIndex}
 */
record KeyPage(SharedFile file, long first, int count, long newestUs) {
    private static final int OFFSET_BITS = Long.SIZE - KeyIndex.HASH_BITS;
    private static final int FOOTER_BYTES = Long.BYTES + Integer.BYTES;
    private static final int MOST_ARRAY_BYTES = 64 << 10;

    /** Reads the directory, and gives each answer's short hash in turn. */
    static KeyPage load(SharedFile file, long first, LongConsumer shortHashes) throws IOException {
        ByteBuffer footer =
                file.read(file.sizeBytes() - FOOTER_BYTES, FOOTER_BYTES).asReadOnlyByteBuffer();
        long newestUs = footer.getLong();
        KeyPage page = new KeyPage(file, first, footer.getInt(), newestUs);
        ByteBuffer directory = page.directory(0, page.count);
        while (directory.hasRemaining()) {
            shortHashes.accept(directory.getLong() >>> OFFSET_BITS);
        }
        return page;
    }

    long end() {
        return first + count;
    }

    ByteString records() throws IOException {
        return file.read(0, recordBytes());
    }

    KeyRecord read(long number) throws IOException {
        ByteBuffer bounds = directory((int) (number - first), number + 1 < end() ? 2 : 1);
        int from = offset(bounds.getLong());
        int to = bounds.hasRemaining() ? offset(bounds.getLong()) : recordBytes();
        return KeyRecord.at(file.read(from, to - from), 0);
    }

    private ByteBuffer directory(int from, int entries) throws IOException {
        return file.read(recordBytes() + from * Long.BYTES, entries * Long.BYTES)
                .asReadOnlyByteBuffer();
    }

    private int recordBytes() {
        return file.sizeBytes() - FOOTER_BYTES - count * Long.BYTES;
    }

    private static int offset(long entry) {
        return (int) (entry & ((1 << OFFSET_BITS) - 1));
    }

    /** The page that is being filled. It only grows, so what it has handed out never changes. */
    static final class Draft {
        private ByteBuffer records = ByteBuffer.allocate(0);
        private ByteBuffer directory = ByteBuffer.allocate(0);
        private long newestUs = Long.MIN_VALUE;

        int count() {
            return directory.position() / Long.BYTES;
        }

        int sizeBytes() {
            return records.position() + directory.position();
        }

        long newestUs() {
            return newestUs;
        }

        void add(KeyRecord record) {
            if (records.position() >= 1 << OFFSET_BITS) {
                throw new IllegalStateException("a page of keys is too long for its directory");
            }
            directory = withRoom(directory, Long.BYTES);
            directory.putLong((KeyIndex.shorten(record.hash()) << OFFSET_BITS) | records.position());
            records = withRoom(records, record.sizeBytes());
            record.writeTo(records);
            newestUs = Math.max(newestUs, record.steadyUs());
        }

        ByteString records() {
            return UnsafeByteOperations.unsafeWrap(filled(records));
        }

        KeyRecord read(int position) {
            return KeyRecord.at(records(), offset(directory.getLong(position * Long.BYTES)));
        }

        KeyPage seal(long first) {
            ByteBuffer file = ByteBuffer.allocate(sizeBytes() + FOOTER_BYTES)
                    .put(filled(records))
                    .put(filled(directory))
                    .putLong(newestUs)
                    .putInt(count());
            // The collector would give an array of a megabyte whole regions, and leave up to half of them empty.
            ByteString parts = ByteString.EMPTY;
            for (file.flip(); file.hasRemaining(); ) {
                parts = parts.concat(ByteString.copyFrom(file, Math.min(file.remaining(), MOST_ARRAY_BYTES)));
            }
            return new KeyPage(SharedFile.of(parts), first, count(), newestUs);
        }

        private static ByteBuffer withRoom(ByteBuffer buffer, int bytes) {
            if (buffer.remaining() >= bytes) {
                return buffer;
            }
            return ByteBuffer.allocate(2 * buffer.position() + bytes).put(filled(buffer));
        }

        private static ByteBuffer filled(ByteBuffer buffer) {
            return buffer.slice(0, buffer.position());
        }
    }
}
