package org.rouse.verification.history;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordedOp;
import org.rouse.site.Point;
import org.rouse.site.SiteDevice;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** One device's lines, in its own order, and the parts that commits gave it. */
public final class DeviceHistory {
    private final SiteDevice spec;
    private final List<DeviceLine> lines = new ArrayList<>();
    private final List<CommittedPart> parts = new ArrayList<>();
    private final List<LockSpan> locks = new ArrayList<>();
    private final List<DeviceLine> strays = new ArrayList<>(0);
    private final List<DeviceLine> wipes = new ArrayList<>(0);
    private final List<DeviceLine> restores = new ArrayList<>(1);
    private final Map<Long, DeviceLine> published = new HashMap<>();
    private final Map<Long, DeviceLine> expired = new HashMap<>();
    private final Map<String, List<DeviceLine>> samples = new HashMap<>();
    private final Map<String, List<DeviceLine>> publishes = new HashMap<>();
    private final Map<Long, RecordedOp> claims = new HashMap<>();
    private final Set<String> claimedPoints = new HashSet<>();
    private final List<OwedAtAJoin.Decided> snapshotHolds = new ArrayList<>();
    private Spans broken = Spans.NONE;
    private boolean blank;
    private boolean interrupted;

    /** A lock that serves several transactions has its lines once for each. */
    private record LockKey(long number, @Nullable String txn) {}

    DeviceHistory(SiteDevice spec) {
        this.spec = spec;
    }

    /** The point that a device's tuple belongs to. */
    public static String point(@Nullable Tuple tuple) {
        return tuple != null && tuple.size() > 0 && tuple.get(0) instanceof Value.Text name ? name.text() : "";
    }

    /** How many of these lines, which are in time order, are no later than the given time. */
    public static int countUpTo(List<DeviceLine> lines, long atUs) {
        return Times.countUpTo(lines, DeviceLine::atUs, atUs);
    }

    public SiteDevice spec() {
        return spec;
    }

    public String name() {
        return spec.name();
    }

    public Point.@Nullable Role role(@Nullable Tuple tuple) {
        Point point = spec.point(point(tuple));
        return point == null ? null : point.role();
    }

    /** Whether the tuple comes from the room, and not from a transaction. */
    public boolean senses(@Nullable Tuple tuple) {
        Point.Role role = role(tuple);
        return role == Point.Role.SENSOR || role == Point.Role.EVENT;
    }

    public List<DeviceLine> lines() {
        return lines;
    }

    public List<CommittedPart> parts() {
        return parts;
    }

    public List<LockSpan> locks() {
        return locks;
    }

    /** Changes under a number or transaction that gave this device no committed part. */
    public List<DeviceLine> strays() {
        return strays;
    }

    public List<DeviceLine> wipes() {
        return wipes;
    }

    public List<DeviceLine> restores() {
        return restores;
    }

    /** What a snapshot has in place of this command, if its point is momentary. */
    public @Nullable Tuple restOf(@Nullable Tuple command) {
        Point point = spec().point(point(command));
        return point == null || !point.momentary() || point.initial() == null
                ? null
                : Tuple.point(point.name(), point.initial());
    }

    /** The committed {@code hold} or {@code release} with this id. */
    public @Nullable RecordedOp claim(long id) {
        return claims.get(id);
    }

    /** Whether any commit held or released the tuple's point. */
    public boolean wasClaimed(@Nullable Tuple tuple) {
        return claimedPoints.contains(point(tuple));
    }

    public @Nullable DeviceLine published(long id) {
        return published.get(id);
    }

    public @Nullable DeviceLine expired(long id) {
        return expired.get(id);
    }

    public List<DeviceLine> samples(String point) {
        return samples.getOrDefault(point, List.of());
    }

    public List<DeviceLine> publishes(String point) {
        return publishes.getOrDefault(point, List.of());
    }

    /** Whether the sample is of a sensor, and is no value that its point can hold. */
    public boolean isBroken(DeviceLine sample) {
        Point point = spec.point(point(sample.tuple()));
        return point != null
                && point.role() == Point.Role.SENSOR
                && point.objectionTo(requireNonNull(sample.tuple()).get(1)) != null;
    }

    /** The times in which one of its sensors showed no value of its point. */
    public Spans broken() {
        return broken;
    }

    /** Whether it ended the run wiped, with no snapshot yet. */
    public boolean blank() {
        return blank;
    }

    /** Whether it ever lost its power or its flash. */
    public boolean interrupted() {
        return interrupted;
    }

    /** How many samples it numbered between these two and never published, as when it had no room for them behind a lock. */
    public long unpublishedBetween(long earlierId, long laterId) {
        return DeviceTupleIds.incarnation(earlierId) != DeviceTupleIds.incarnation(laterId)
                ? 0
                : LongStream.range(laterId + 1, earlierId)
                        .filter(id -> published(id) == null)
                        .count();
    }

    void index(long slackUs) {
        Map<String, CommittedPart> partsByTxn = new HashMap<>();
        parts.forEach(part -> partsByTxn.put(part.commit().attempt().txn(), part));
        parts.forEach(part -> part.ops().forEach(this::noteClaim));
        Map<LockKey, LockSpan> held = new HashMap<>();
        for (DeviceLine line : lines) {
            CommittedPart part = line.txn() == null ? null : partsByTxn.get(line.txn());
            switch (line.event()) {
                case SAMPLE -> file(samples, line);
                case PUBLISH -> {
                    published.putIfAbsent(line.id(), line);
                    file(publishes, line);
                }
                case EXPIRE -> expired.putIfAbsent(line.id(), line);
                case LOCK, OFFER -> lock(line, part, held, slackUs);
                case UNLOCK, RETRACT ->
                    Optional.ofNullable(held.remove(lockKey(line))).ifPresent(lock -> lock.end(line));

                case ACT, ADD, TAKE, BASE, HOLD, DROP, RELEASE -> (part == null ? strays : part.changes()).add(line);
                case WIPE -> {
                    held.values().forEach(lock -> lock.end(line));
                    held.clear();
                    wipes.add(line);
                    blank = true;
                    interrupted = true;
                }
                case RESTORE -> {
                    restores.add(line);
                    blank = false;
                }
                case OFF -> interrupted = true;
                case BOOT, REDO, LAPSE -> {}
            }
        }
        parts.forEach(CommittedPart::reconcile);
        samples.values().forEach(this::noteBroken);
    }

    private void noteBroken(List<DeviceLine> ofPoint) {
        List<Spans.Span> spans = new ArrayList<>(0);
        for (int index = 0; index < ofPoint.size(); index++) {
            if (isBroken(ofPoint.get(index))) {
                long untilUs =
                        index + 1 < ofPoint.size() ? ofPoint.get(index + 1).atUs() : Spans.FOREVER_US;
                spans.add(new Spans.Span(ofPoint.get(index).atUs(), untilUs));
            }
        }
        broken = broken.union(new Spans(spans));
    }

    /** The left-out holds that its snapshots gave it ahead of their deliveries. */
    public List<OwedAtAJoin.Decided> snapshotHolds() {
        return snapshotHolds;
    }

    void noteSnapshotHolds(List<Commit> commits) {
        for (DeviceLine restore : restores()) {
            for (OwedAtAJoin.Decided hold :
                    new OwedAtAJoin(commits, name(), restore.atUs()).holdsGiven(this, restore)) {
                snapshotHolds.add(hold);
                noteClaim(hold.op());
            }
        }
    }

    private void noteClaim(RecordedOp op) {
        if (op.claim() != null) {
            claims.put(op.id(), op);
            claimedPoints.add(point(op.tuple()));
        }
    }

    // A device may name a lock again when it finds it in flash after a power cut.
    private void lock(DeviceLine line, @Nullable CommittedPart part, Map<LockKey, LockSpan> held, long slackUs) {
        LockSpan lock = new LockSpan(line);
        if (held.putIfAbsent(lockKey(line), lock) == null) {
            locks.add(lock);
            if (part != null) {
                part.locked(lock, slackUs);
            }
        }
    }

    private static LockKey lockKey(DeviceLine line) {
        return new LockKey(line.number(), line.txn());
    }

    private static void file(Map<String, List<DeviceLine>> byPoint, DeviceLine line) {
        byPoint.computeIfAbsent(point(line.tuple()), point -> new ArrayList<>()).add(line);
    }
}
