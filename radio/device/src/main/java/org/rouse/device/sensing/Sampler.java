package org.rouse.device.sensing;

import static org.rouse.device.Uptime.MS;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.rouse.device.BoardCondition;
import org.rouse.device.BoardServices;
import org.rouse.device.DevicePoint;
import org.rouse.device.Reading;
import org.rouse.device.Uptime;
import org.rouse.device.commit.Voter;
import org.rouse.device.memory.Backlog;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.ChangeLog;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.RamBudget;
import org.rouse.device.memory.StoredTuple;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.HoldTerms;
import org.rouse.tuples.Value;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink.Sample.Kind;
import org.rouse.wire.ValueCodec;

/**
 * Turns what the board senses into numbered samples, and withdraws the votes that it makes untrue.
 *
 * <pre>
 * sensed --> numbered, in flash          sensed, no room --> owed --room--> numbered
 * </pre>
 *
 * Of a sensor only the newest value is owed, and of an event only the news that one was lost. Where a sensor's readings are
 * passed over, an overflow marks each end of the gap: the first outlasts a power cut, and the second restarts timers. A vote is withdrawn when
 * the value is sensed, and a point that owes a value takes no new lock, so being behind never makes an ok untrue.
 */
public final class Sampler {
    private static final int EARLY_EVENTS = 16;
    /** Events that occur before the device has joined are kept in RAM for this long. */
    private static final long EARLY_EVENT_US = 10 * Uptime.SECOND;

    /** As many as a backlog can hold. */
    private static final int MOST_UNTOLD = RamBudget.BACKLOG_BYTES / Backlog.bytesFor(null);

    /** No tuple holds more places after its point. */
    private static final int MOST_PLACES = 18;

    private static final int MOST_OWED_OF_HOLDS = 16;

    private record Sensed(Reading reading, long atUptimeUs) {}

    private final BoardServices board;
    private final Memory memory;
    private final ChangeLog changes;
    private final Voter voter;

    private final ArrayDeque<Sensed> earlyEvents = new ArrayDeque<>(0);
    /** The readings that no shard has seen, oldest first, while the device is blank after a pause. */
    private @Nullable List<Sensed> untold;

    private final OwedReadings owedReadings;
    /** News of holds that found no room. It keeps its date, so no later sample may pass it. */
    private final ArrayDeque<Change.Sampled> owedOfHolds = new ArrayDeque<>(0);

    private final TreeSet<Integer> owedOverflows = new TreeSet<>();
    /** The sensors whose gaps have begun and not ended. */
    private final BitSet inGap = new BitSet();
    /** A point whose events were lost as the device became blank, or since. */
    private OptionalInt droppedAt = OptionalInt.empty();

    private Precedence precedence = Precedence.EQUAL;
    private boolean owesBoot;
    private long startedUs;
    private long clockAtBootMs;

    public Sampler(BoardServices board, Memory memory, ChangeLog changes, Voter voter, OwedReadings owedReadings) {
        this.board = board;
        this.memory = memory;
        this.changes = changes;
        this.voter = voter;
        this.owedReadings = owedReadings;
        voter.refuseExpiredEvents(this::namesAnExpiredEvent);
    }

    /** For a device that is told what its readings are needed for. */
    public void follow(Precedence told) {
        precedence = told;
    }

    /** Readings of this sensor were passed over before they came here. */
    public void passedOver(int point) {
        catchUp();
        lose(point, board.uptimeUs());
    }

    /** After a boot or a join. */
    public void start() {
        clockAtBootMs = memory.clockMs();
        owedReadings.clear();
        owedOverflows.clear();
        inGap.clear();
        owedOfHolds.clear();
        owesBoot = true;
        startedUs = board.uptimeUs();
        while (!earlyEvents.isEmpty() && board.uptimeUs() - earlyEvents.element().atUptimeUs > EARLY_EVENT_US) {
            droppedAt = OptionalInt.of(earlyEvents.remove().reading.point());
        }
        List<Sensed> waiting = new ArrayList<>(untold == null ? List.of() : untold);
        waiting.addAll(earlyEvents);
        waiting.sort(Comparator.comparingLong(Sensed::atUptimeUs));
        untold = null;
        earlyEvents.clear();

        if (!waiting.isEmpty() || droppedAt.isPresent()) {
            // Sample times never go back, so the join is dated with the first sample that waited for it.
            long joinedUs = waiting.isEmpty() ? board.uptimeUs() : waiting.get(0).atUptimeUs;
            owesBoot = !number(Kind.BOOT, 0, null, joinedUs);
            droppedAt.ifPresent(point -> lose(point, joinedUs));
            droppedAt = OptionalInt.empty();
            waiting.forEach(this::numberLate);
        }
        fitnessChanged();
        for (int point = 0; point < memory.points().size(); point++) {
            if (roleOf(point) == DevicePoint.Role.SENSOR) {
                board.sense(point).ifPresent(this::sampled);
            }
        }
    }

    /** Makes the device blank. If events go with its backlog, it reports an overflow once it has joined. */
    public void becomeBlank() {
        abandonBacklog();
        changes.write(Change.Joined.BLANK);
        droppedAt.ifPresent(this::markEventsInRam);
    }

    /** Also after a blank device's boot, for the events that the power cut has taken. */
    public void abandonBacklog() {
        droppedAt = memory.backlog().samples().stream()
                .filter(sample -> sample.kind() == Kind.OVERFLOW
                        || (sample.kind() == Kind.READING && roleOf(sample.point()) == DevicePoint.Role.EVENT))
                .mapToInt(Change.Sampled::point)
                .findFirst();
    }

    /**
     * Before the device becomes blank, if it has been told which of its samples the shard has seen. It tells of the other readings
     * once it has joined, since a rule may have matched on one that no longer stands.
     */
    public void keepReadings() {
        untold = new ArrayList<>();
        for (Change.Sampled sample : memory.backlog().samples()) {
            Value value = sample.value();
            if (sample.kind() == Kind.READING && value != null && roleOf(sample.point()) == DevicePoint.Role.SENSOR) {
                long atUs = Math.max(0, Math.min(board.uptimeUs(), (sample.atMs() - clockAtBootMs) * MS));
                untold.add(new Sensed(new Reading(sample.point(), value, 0), atUs));
            }
        }
    }

    public void sampled(Reading sensed) {
        Reading reading = rounded(sensed);
        if (roleOf(reading.point()) == DevicePoint.Role.EVENT) {
            occurred(reading);
        } else if (roleOf(reading.point()) == DevicePoint.Role.SENSOR && !memory.isBlank()) {
            measured(reading);
        } else if (roleOf(reading.point()) == DevicePoint.Role.SENSOR
                && untold != null
                && untold.size() < MOST_UNTOLD
                && isValid(reading)) {
            untold.add(new Sensed(reading, board.uptimeUs()));
        }
    }

    public void fitnessChanged() {
        catchUp();
        voter.fitnessChanged();
    }

    /** Tells the shard, whose clock may have missed some of the hold's time. */
    public void ranOut(Change.Holding hold) {
        tellOf(hold, Value.of(hold.id()));
    }

    /** Tells the shard, which would count a brief hold from its commit. */
    public void beganLate(Change.Holding hold) {
        tellOf(hold, Value.of(HoldTerms.beginningOf(hold.id())));
    }

    /** Tells the shard, which cannot know whether a part that is unacknowledged was applied before the boot or after it. */
    public void interrupted(Change.Holding hold) {
        tellOf(hold, HoldTerms.interruptionOf(hold.id()));
    }

    private void tellOf(Change.Holding hold, Value news) {
        if (memory.isBlank()) {
            return;
        }
        if (owedOfHolds.size() < MOST_OWED_OF_HOLDS) {
            owedOfHolds.add(new Change.Sampled(Kind.READING, hold.op().point(), news, nowMs()));
        }
        tellOfHolds();
    }

    private void tellOfHolds() {
        while (!owesBoot
                && !owedOfHolds.isEmpty()
                && memory.backlog().hasRoomFor(owedOfHolds.element().value())) {
            changes.write(owedOfHolds.remove());
        }
    }

    /** Sample times never go back, so one that goes before the owed news of a hold is dated no later than that. */
    private long dateMs(long atUptimeUs) {
        long atMs = clockAtBootMs + atUptimeUs / MS;
        return owedOfHolds.isEmpty()
                ? atMs
                : Math.min(atMs, owedOfHolds.element().atMs());
    }

    /** Numbers a sample that only repeats the device's condition, if there is room. */
    public void repeatCondition() {
        catchUp();
        if (!owesBoot) {
            number(board.fitness().sample(), 0, null, board.uptimeUs());
        }
    }

    public long nowMs() {
        return clockAtBootMs + board.uptimeUs() / MS;
    }

    public void tick() {
        for (int point = 0; point < memory.points().size(); point++) {
            for (StoredTuple event : expiring(point)) {
                if (isPastItsTime(point, event)) {
                    changes.write(new Change.Expired(point, DeviceTupleIds.sampleNumber(event.id())));
                }
            }
        }
        catchUp();
        if (heartbeatUs() <= board.uptimeUs() && number(board.fitness().sample(), 0, null, board.uptimeUs())) {
            memory.backlog().markHeartbeat();
        }
    }

    public long nextUs() {
        long nextUs = Uptime.NEVER;
        for (int point = 0; point < memory.points().size(); point++) {
            for (StoredTuple event : expiring(point)) {
                nextUs = Math.min(
                        nextUs, (event.atMs() + memory.points().get(point).expiresMs() - clockAtBootMs) * MS);
            }
        }
        return nextUs;
    }

    /** The first window after some quiet minutes, which the receiver is on for anyway. A sample on its way will do as well. */
    public long heartbeatUs() {
        Backlog backlog = memory.backlog();
        if (backlog.newest() > backlog.logged()) {
            return Uptime.NEVER;
        }
        long dueUs = (memory.clockMs() - clockAtBootMs) * MS
                + quietUs(board.provisioning().hardwareId() + backlog.newest());
        return dueUs
                + Math.floorMod(
                        board.nextWindowUs() - dueUs, board.provisioning().wakePeriodUs());
    }

    private void occurred(Reading event) {
        if (!memory.isBlank()) {
            catchUp();
            numberEvent(event, board.uptimeUs());
            voter.sensed(event);
            return;
        }
        if (earlyEvents.size() < EARLY_EVENTS
                && Backlog.bytesFor(event.value()) <= RamBudget.BACKLOG_BYTES / EARLY_EVENTS) {
            earlyEvents.add(new Sensed(event, board.uptimeUs()));
        } else {
            droppedAt = OptionalInt.of(event.point());
        }
        markEventsInRam(event.point());
    }

    /** All that a blank device knows of its events is in RAM, so its backlog keeps one overflow in case the power fails. A join erases that. */
    private void markEventsInRam(int point) {
        if (memory.backlog().newest() == 0) {
            changes.write(new Change.Sampled(Kind.OVERFLOW, point, null, 0));
        }
    }

    private void measured(Reading reading) {
        int point = reading.point();
        if (owedReadings.has(point) && !inGap.get(point)) {
            inGap.set(point);
            lose(point, board.uptimeUs());
        }
        boolean isNews = isNews(reading);
        if (!isNews && !inGap.get(point)) {
            return;
        }
        catchUp(reading);
        owedReadings.set(point, owesBoot || !tell(reading));
        if (!isNews) {
            return;
        }
        if (isValid(reading)) {
            voter.sensed(reading);
        } else {
            voter.sensedNothing(point);
        }
    }

    /** Ends its sensor's gap, and numbers it if it is news. False if there is no room for that yet. */
    private boolean tell(Reading reading) {
        int point = reading.point();
        boolean isNews = isNews(reading);
        if ((isNews || inGap.get(point)) && !precedence.admits(point)) {
            return false;
        }
        if (inGap.get(point)) {
            boolean wouldFit = !isNews
                    || !isValid(reading)
                    || (fits(reading, memory.heldAt(point), RamBudget.POOL_FOR_READINGS_BYTES)
                            && memory.backlog().hasRoomFor(reading.value()));
            if (!wouldFit || !number(Kind.OVERFLOW, point, null, board.uptimeUs())) {
                return false;
            }
            inGap.clear(point);
        }
        return !isNews || numberReading(reading);
    }

    private void numberLate(Sensed late) {
        Reading reading = late.reading;
        if (roleOf(reading.point()) == DevicePoint.Role.EVENT) {
            numberEvent(reading, late.atUptimeUs);
        } else if (!owesBoot
                && isNews(reading)
                && fits(reading, memory.heldAt(reading.point()), RamBudget.POOL_FOR_READINGS_BYTES)) {
            number(Kind.READING, reading.point(), reading, late.atUptimeUs);
        }
    }

    private boolean isNews(Reading reading) {
        return memory.hasNoReadingAt(reading.point()) ? isValid(reading) : !isValid(reading) || !isInDeadband(reading);
    }

    private boolean numberReading(Reading reading) {
        int point = reading.point();
        return isValid(reading)
                ? fits(reading, memory.heldAt(point), RamBudget.POOL_FOR_READINGS_BYTES)
                        && number(Kind.READING, point, reading, board.uptimeUs())
                : number(Kind.NO_READING, point, null, board.uptimeUs());
    }

    private boolean isInDeadband(Reading reading) {
        BigDecimal deadband = memory.points().get(reading.point()).deadband();
        Value last = deadband == null ? null : memory.newestAt(reading.point());
        return deadband != null && last != null && last.isWithin(deadband, reading.value());
    }

    private boolean isPastItsTime(int point, StoredTuple event) {
        long expiresMs = memory.points().get(point).expiresMs();
        return expiresMs > 0 && event.atMs() + expiresMs <= nowMs();
    }

    private boolean namesAnExpiredEvent(Op op) {
        long sample = op instanceof Op.GetEvent get ? get.sample() : op instanceof Op.RdEvent rd ? rd.sample() : 0;
        return sample != 0
                && op.point() < memory.points().size()
                && roleOf(op.point()) == DevicePoint.Role.EVENT
                && memory.bag().of(op.point()).stream()
                        .anyMatch(event ->
                                DeviceTupleIds.sampleNumber(event.id()) == sample && isPastItsTime(op.point(), event));
    }

    private List<StoredTuple> expiring(int point) {
        if (roleOf(point) != DevicePoint.Role.EVENT
                || memory.points().get(point).expiresMs() == 0) {
            return List.of();
        }
        if (memory.locks().isEmpty()) {
            return List.copyOf(memory.bag().of(point));
        }
        return memory.bag().of(point).stream()
                .filter(event -> memory.locks().stream()
                        .noneMatch(
                                lock -> lock.vouchesFor(point, DeviceTupleIds.sampleNumber(event.id()), event.value())))
                .toList();
    }

    private void catchUp() {
        catchUp(null);
    }

    /** A sensor that has {@code justSensed} something keeps its turn among those that are owed. */
    private void catchUp(@Nullable Reading justSensed) {
        long nowUs = board.uptimeUs();
        // The shard judges by a boot's date which holds that has ended.
        long bootUs = Math.max(startedUs, (memory.backlog().newestAtMs() - clockAtBootMs) * MS);
        if (memory.isBlank() || (owesBoot && !number(Kind.BOOT, 0, null, Math.min(nowUs, bootUs)))) {
            return;
        }
        // A shard may take BOOT to mean fit, so a fault that outlasts a power cut is told again.
        BoardCondition fitness = board.fitness();
        boolean tellsFitness = fitness != memory.fitness() || (owesBoot && fitness != BoardCondition.OK);
        owesBoot = false;
        tellOfHolds();
        if (tellsFitness) {
            number(fitness.sample(), 0, null, nowUs);
        }
        if (owedReadings.isEmpty() && owedOverflows.isEmpty()) {
            return;
        }
        owedReadings.removeIf(
                precedence,
                point -> (justSensed != null && justSensed.point() == point)
                        ? tell(justSensed)
                        : board.sense(point)
                                .map(Sampler::rounded)
                                .map(this::tell)
                                .orElse(true));
        owedOverflows.removeIf(point -> precedence.admits(point) && number(Kind.OVERFLOW, point, null, nowUs));
    }

    private void numberEvent(Reading event, long atUptimeUs) {
        int point = event.point();
        int tuples = memory.bag().of(point).size() + memory.heldAt(point);
        if (owesBoot
                || !fits(event, tuples, RamBudget.POOL_FOR_EVENTS_BYTES)
                || !passNumbersInUse(point, atUptimeUs)
                || !number(Kind.READING, point, event, atUptimeUs)) {
            lose(point, atUptimeUs);
        }
    }

    /** A part names an event by its number alone, and those from a snapshot have an earlier incarnation's. False if there is no room to pass them. */
    private boolean passNumbersInUse(int point, long atUptimeUs) {
        while (memory.bag().meets(new Op.RdEvent(point, memory.backlog().newest() + 1))) {
            if (!number(memory.fitness().sample(), 0, null, atUptimeUs)) {
                return false;
            }
        }
        return true;
    }

    /** Flash has the news at once, so that a power cut cannot take it. */
    private void lose(int point, long atUptimeUs) {
        precedence.overflowed();
        if (memory.backlog().takesAnOverflow() && precedence.admits(point)) {
            changes.write(new Change.Sampled(Kind.OVERFLOW, point, null, dateMs(atUptimeUs)));
        } else {
            owedOverflows.add(point);
        }
    }

    private boolean isValid(Reading reading) {
        return memory.points().get(reading.point()).takes(reading.value()) && fitsAFrame(reading.value());
    }

    private boolean fitsAFrame(Value value) {
        return ValueCodec.sizeOf(value) <= board.payloadLimitBytes() - RamBudget.BESIDE_A_SAMPLES_VALUE_BYTES;
    }

    private static Reading rounded(Reading reading) {
        return reading.value() instanceof Value.Decimal decimal
                        && decimal.number().scale() > MOST_PLACES
                ? new Reading(
                        reading.point(),
                        Value.of(decimal.number().setScale(MOST_PLACES, RoundingMode.HALF_UP)),
                        reading.mark())
                : reading;
    }

    private boolean fits(Reading reading, int tuples, int poolLimitBytes) {
        return tuples < RamBudget.TUPLES_A_POINT
                && fitsAFrame(reading.value())
                && memory.poolBytes() + StoredTuple.bytesFor(reading.value()) <= poolLimitBytes;
    }

    private boolean number(Kind kind, int point, @Nullable Reading reading, long atUptimeUs) {
        var sample = new Change.Sampled(kind, point, reading == null ? null : reading.value(), dateMs(atUptimeUs));
        if (!memory.backlog().hasRoomFor(sample.value()) || (kind != Kind.BOOT && !owedOfHolds.isEmpty())) {
            return false;
        }
        changes.write(sample);
        if (reading != null) {
            board.log()
                    .numbered(
                            reading,
                            DeviceTupleIds.sampled(
                                    memory.incarnation(), memory.backlog().newest()));
        }
        return true;
    }

    /** How long a device stays quiet before a heartbeat: 8 to 10 minutes, spread so that a cell falls out of step. */
    private static long quietUs(long salt) {
        return 8 * Uptime.MINUTE + Math.floorMod((salt * 0x9e3779b97f4a7c15L) >>> 20, 2 * Uptime.MINUTE);
    }

    private DevicePoint.Role roleOf(int point) {
        return memory.points().get(point).role();
    }
}
