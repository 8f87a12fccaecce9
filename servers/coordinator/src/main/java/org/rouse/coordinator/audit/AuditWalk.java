package org.rouse.coordinator.audit;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.TreeSet;
import org.rouse.coordinator.proto.BlockOutline;
import org.rouse.coordinator.volumes.Volume;
import org.rouse.messages.proto.AuditPage;
import org.rouse.messages.proto.AuditRecord;

/** The records of a stretch of time, in order and each once, from volumes that may overlap. It reads a block only when its turn has come. */
final class AuditWalk {
    private final long sinceUs;
    private final long untilUs;
    private final boolean newestFirst;
    private final TreeSet<AuditRecord> read;
    private final PriorityQueue<Unread> unread = new PriorityQueue<>(Comparator.comparingLong(Unread::turn));

    private record Unread(long turn, Volume volume, BlockOutline block) {}

    AuditWalk(List<Volume> volumes, List<AuditRecord> unwritten, long sinceUs, long untilUs, boolean newestFirst) {
        this.sinceUs = sinceUs;
        this.untilUs = untilUs;
        this.newestFirst = newestFirst;
        read = new TreeSet<>(newestFirst ? AuditFormat.ORDER.reversed() : AuditFormat.ORDER);
        take(unwritten);
        for (Volume volume : volumes) {
            if (overlaps(volume.outline().getEarliestUs(), volume.outline().getLatestUs())) {
                volume.index().stream()
                        .filter(block -> overlaps(block.getEarliestUs(), block.getLatestUs()))
                        .forEach(block -> unread.add(new Unread(
                                Math.min(turn(block.getEarliestUs()), turn(block.getLatestUs())), volume, block)));
            }
        }
    }

    boolean hasNext() {
        while (!unread.isEmpty() && (read.isEmpty() || unread.element().turn <= turn(nextUs()))) {
            Unread next = unread.remove();
            take(next.volume.read(
                    next.block, plain -> AuditPage.parseFrom(plain).getRecordsList()));
        }
        return !read.isEmpty();
    }

    /** Like {@link #next}, only after {@link #hasNext}. */
    long nextUs() {
        return read.first().getAtUs();
    }

    AuditRecord next() {
        return requireNonNull(read.pollFirst());
    }

    private void take(List<AuditRecord> records) {
        records.stream()
                .filter(record -> overlaps(record.getAtUs(), record.getAtUs()))
                .forEach(read::add);
    }

    private boolean overlaps(long earliestUs, long latestUs) {
        return latestUs >= sinceUs && earliestUs < untilUs;
    }

    private long turn(long atUs) {
        return newestFirst ? -atUs : atUs;
    }
}
