package org.rouse.coordinator.volumes;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.plans.Compression;
import org.rouse.coordinator.proto.BlockOutline;
import org.rouse.coordinator.proto.LogRange;
import org.rouse.coordinator.proto.VolumeIndex;
import org.rouse.coordinator.proto.VolumeOutline;
import org.rouse.replication.disk.Disk;

/** A file that is written once. Only its outline stays in memory, and it is open only while it is read. Reads block. */
public final class Volume {
    private static final int FORMAT = 1;
    private static final int HEAD_BYTES = 2 * Integer.BYTES;

    private final Disk disk;
    private final String file;
    private final VolumeOutline outline;
    private final int bodyOffset;

    /** A volume cannot be read, or is not as it was written. */
    public static final class DamagedException extends RuntimeException {
        private static final long serialVersionUID = 1;
        final String file;

        DamagedException(String file, IOException cause) {
            super(file + " cannot be read: " + cause.getMessage(), cause);
            this.file = file;
        }
    }

    /** Makes sense of a block's bytes. */
    public interface Decoder<T> {
        T decode(byte[] plain) throws IOException;
    }

    /** A volume that has yet to be written. Its body is its index and its blocks. */
    record Draft(VolumeOutline outline, ByteString body) {
        static Draft of(VolumeOutline.Builder outline, List<VolumeBlock> blocks) {
            VolumeIndex.Builder index = VolumeIndex.newBuilder();
            long offset = 0;
            for (VolumeBlock block : blocks) {
                index.addBlocks(block.outline().toBuilder().setOffset(offset));
                offset += block.deflated().size();
            }
            ByteString encoded = index.build().toByteString();
            outline.setFormat(FORMAT)
                    .setIndexBytes(encoded.size())
                    .setIndexCrc(crc(encoded.toByteArray()))
                    .setBlockBytes(offset)
                    .setEarliestUs(blocks.stream()
                            .mapToLong(block -> block.outline().getEarliestUs())
                            .min()
                            .orElse(0))
                    .setLatestUs(blocks.stream()
                            .mapToLong(block -> block.outline().getLatestUs())
                            .max()
                            .orElse(0));
            return new Draft(
                    outline.build(),
                    encoded.concat(ByteString.copyFrom(
                            blocks.stream().map(VolumeBlock::deflated).toList())));
        }

        /** The volume can be read once {@code done} has heard of no failure. */
        void write(Disk disk, String file, BiConsumer<Volume, @Nullable IOException> done) {
            byte[] encoded = outline.toByteArray();
            List<ByteBuffer> bytes = new ArrayList<>();
            bytes.add(ByteBuffer.allocate(HEAD_BYTES + encoded.length)
                    .putInt(encoded.length)
                    .putInt(crc(encoded))
                    .put(encoded)
                    .flip());
            bytes.addAll(body.asReadOnlyByteBufferList());
            Volume volume = new Volume(disk, file, outline, HEAD_BYTES + encoded.length);
            disk.append(Disk.Lane.BULK, file, bytes, failure -> done.accept(volume, failure));
        }
    }

    private Volume(Disk disk, String file, VolumeOutline outline, int bodyOffset) {
        this.disk = disk;
        this.file = file;
        this.outline = outline;
        this.bodyOffset = bodyOffset;
    }

    static Volume open(Disk disk, String file) throws IOException {
        long size = disk.sizeBytes(file);
        require(size >= HEAD_BYTES, "it is cut short");
        ByteBuffer head = ByteBuffer.wrap(disk.read(file, 0, HEAD_BYTES));
        int length = head.getInt();
        require(length >= 0 && length <= size - HEAD_BYTES, "it is cut short");
        byte[] encoded = disk.read(file, HEAD_BYTES, length);
        require(crc(encoded) == head.getInt(), "its outline is damaged");
        Volume volume = new Volume(disk, file, VolumeOutline.parseFrom(encoded), HEAD_BYTES + length);
        require(volume.outline.getFormat() == FORMAT, "a later release wrote it");
        require(volume.bytes() == size, "it is cut short");
        return volume;
    }

    public VolumeOutline outline() {
        return outline;
    }

    /** Its records are of log entries after this one. */
    public long afterEntry() {
        return outline.getRangesList().stream()
                .mapToLong(LogRange::getAfter)
                .min()
                .orElse(0);
    }

    public long lastEntry() {
        return outline.getRangesList().stream()
                .mapToLong(LogRange::getLast)
                .max()
                .orElse(0);
    }

    public List<BlockOutline> index() {
        try {
            byte[] encoded = body(0, outline.getIndexBytes());
            require(crc(encoded) == outline.getIndexCrc(), "its index is damaged");
            return VolumeIndex.parseFrom(encoded).getBlocksList();
        } catch (IOException failure) {
            throw new DamagedException(file, failure);
        }
    }

    public <T> T read(BlockOutline block, Decoder<T> decoder) {
        try {
            byte[] deflated = body(outline.getIndexBytes() + block.getOffset(), block.getBytes());
            return decoder.decode(Compression.inflate(UnsafeByteOperations.unsafeWrap(deflated)));
        } catch (IOException failure) {
            throw new DamagedException(file, failure);
        }
    }

    /** Throws unless all of it can be read. */
    void verify() {
        index().forEach(block -> read(block, plain -> plain));
    }

    String file() {
        return file;
    }

    long bytes() {
        return bodyOffset + bodyBytes(outline);
    }

    static long bodyBytes(VolumeOutline outline) {
        return outline.getIndexBytes() + outline.getBlockBytes();
    }

    byte[] body(long offset, int length) {
        try {
            return disk.read(file, bodyOffset + offset, length);
        } catch (IOException failure) {
            throw new DamagedException(file, failure);
        }
    }

    private static void require(boolean holds, String otherwise) throws IOException {
        if (!holds) {
            throw new IOException(otherwise);
        }
    }

    private static int crc(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
