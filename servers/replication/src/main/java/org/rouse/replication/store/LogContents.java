package org.rouse.replication.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.rouse.replication.disk.Disk;
import org.rouse.replication.proto.Batch;
import org.rouse.replication.proto.Change;
import org.rouse.replication.proto.SegmentHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the segments hold: read at start-up, and kept current as the log grows. */
final class LogContents {
    private static final Logger LOG = LoggerFactory.getLogger(LogContents.class);

    final TreeMap<String, GroupImage> groups = new TreeMap<>();
    /** The segment with each group's latest durable base. Older segments are not needed for that group. */
    final TreeMap<String, Long> baseSegments = new TreeMap<>();

    final ArrayDeque<Long> segments = new ArrayDeque<>();
    /** The numbers of the {@link Format#NEWEST} files. */
    final ArrayDeque<Long> marks = new ArrayDeque<>();
    /** The header that the next segment must have. */
    final SegmentHeader.Builder end = SegmentHeader.newBuilder().setVersion(Format.VERSION);

    private final TreeSet<String> withoutBase = new TreeSet<>();

    void read(Disk disk) throws IOException {
        segments.addAll(Format.SEGMENT.numbers(disk.list()));
        for (long segment : segments) {
            String file = Format.SEGMENT.file(segment);
            // The earlier ones were synced before this was begun, or secured at an earlier start.
            readSegment(disk, segment, segment == segments.getLast() ? disk.secure(file) : disk.read(file));
        }
        marks.addAll(Format.NEWEST.numbers(disk.list()));
        if (!marks.isEmpty() && marks.getLast() > end.getPreviousSegment()) {
            throw new IOException(Format.SEGMENT.file(marks.getLast()) + " is missing or empty");
        }
        if (!withoutBase.isEmpty()) {
            throw new IOException("the log of " + withoutBase.first() + " has lost its beginning");
        }
    }

    private void readSegment(Disk disk, long segment, byte[] bytes) throws IOException {
        String file = Format.SEGMENT.file(segment);
        FileFrames frames = FileFrames.read(file, bytes);
        List<ByteBuffer> payloads = frames.payloads();
        if (IntStream.range(frames.soundBytes(), bytes.length).anyMatch(at -> bytes[at] != 0)) {
            LOG.warn(
                    "{} in {} ends in a torn write. Its last {} bytes are ignored; other members supply what is missing.",
                    file,
                    disk,
                    bytes.length - frames.soundBytes());
        }
        if (payloads.isEmpty()) {
            return;
        }
        SegmentHeader header = SegmentHeader.parseFrom(payloads.get(0));
        Format.SEGMENT.checkVersion(file, header.getVersion());
        if (end.getPreviousSegment() != 0 && !header.equals(end.build())) {
            throw new IOException(Format.SEGMENT.file(header.getPreviousSegment()) + " has a corrupt or missing end");
        }
        for (ByteBuffer payload : payloads.subList(1, payloads.size())) {
            for (Change change : Batch.parseFrom(payload).getChangesList()) {
                replay(change, segment);
            }
        }
        end.setPreviousSegment(segment).setPreviousBytes(frames.soundBytes());
    }

    private void replay(Change change, long segment) {
        if (change.getKind() == Change.Kind.UPDATE && !groups.containsKey(change.getGroup())) {
            withoutBase.add(change.getGroup());
        } else {
            withoutBase.remove(change.getGroup());
            apply(change);
            noteDurable(change, segment);
        }
    }

    void apply(Change change) {
        switch (change.getKind()) {
            case BASE -> groups.put(change.getGroup(), new GroupImage(change));
            case REMOVAL -> groups.remove(change.getGroup());
            default -> image(change.getGroup()).update(change);
        }
    }

    void noteDurable(Change change, long segment) {
        if (change.getKind() == Change.Kind.BASE) {
            baseSegments.put(change.getGroup(), segment);
        } else if (change.getKind() == Change.Kind.REMOVAL) {
            baseSegments.remove(change.getGroup());
        }
    }

    GroupImage image(String group) {
        GroupImage image = groups.get(group);
        if (image == null) {
            throw new IllegalStateException("the log has no group " + group);
        }
        return image;
    }
}
