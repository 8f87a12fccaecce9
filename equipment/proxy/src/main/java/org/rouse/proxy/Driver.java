package org.rouse.proxy;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.device.BoardCondition;
import org.rouse.messages.WiredSpecs;
import org.rouse.platform.Loop;
import org.rouse.proxy.Port.Urgency;
import org.rouse.proxy.ReadPlan.Batch;
import org.rouse.tuples.Value;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Works the port of one piece of equipment, a request at a time: what the {@link Reconciler} chooses, then the readings that votes
 * wait for, and then the routine ones.
 *
 * <pre>
 * unread --every batch is answered--> answering --a request is not--> failing --nor is the next--> silent
 * failing --the next is answered--> answering;   silent --every batch is answered--> answering
 * answering --the equipment stays busy at a reading--> failing
 * </pre>
 */
final class Driver {
    private static final Logger LOG = LoggerFactory.getLogger(Driver.class);
    private static final long IDLE_PERIOD_US = 1_000_000;
    /** A notification may be lost, and a small change gets none. */
    private static final long FOLLOWED_PERIOD_US = 10_000_000;
    /** However many notifications come, they cost no more readings than this allows. */
    private static final long CHANGED_PERIOD_US = 25_000;

    private static final long FAULTY_PERIOD_US = 500_000;
    private static final long WATCHFUL_PERIOD_US = 250_000;
    private static final long READ_BACK_PERIOD_US = 50_000;
    /** A routine reading that is so late takes every second turn, so that a stream of parts cannot blind the sensors. */
    private static final long OVERDUE_US = 2_500_000;
    /** How long a write may wait for a shared line. The shard allows for that at the end of a lease. */
    private static final long WRITE_WAITS_US = 1_500_000;
    /** How long a start that ends a timed hold waits for its note on disk. After that only the shard is told. */
    private static final long NOTE_WAITS_US = 250_000;
    /** The first failure may be an old connection's. */
    private static final int FAILURES_FOR_SILENCE = 2;
    /** Each stands for half a second of asking. Equipment that is busy for longer counts as refusing, so that somebody is told. */
    private static final int MOST_BUSY_REPLIES = 10;

    private final Equipment equipment;
    private final Loop loop;
    private final Port port;
    private final Outputs outputs;
    private final WriteLease lease;
    private final ReadPlan plan;
    private final Consumer<Round> onRound;
    private final Map<Integer, Value> readings = new HashMap<>();
    private final Map<Integer, Value> untold = new TreeMap<>();

    private Attention requestedListening = new Attention(Set.of(), false, Long.MAX_VALUE);
    private Reach reach = Reach.UNREAD;
    private int failures;
    private int busyWrites;
    private @Nullable Batch unanswered;
    private long requestsBegun;
    private long requestsEnded;
    private long askedUs;
    private boolean wasRoutine;

    // The numbers of the last requests before which no reading will do: for a write, a read-back, a vote, and anything.
    private long staleUpTo;
    private long lastWrite;
    private long blindUpTo;
    private long silentUpTo;

    private long gapToldUs = Long.MIN_VALUE / 2;
    private BoardCondition loggedFitness = BoardCondition.OK;
    private boolean stopped;
    private Loop.@Nullable Timer timer;

    private enum Reach {
        UNREAD,
        ANSWERING,
        SILENT
    }

    /**
     * What the device's parts need.
     *
     * @param points those that are locked or asked about, which are read more often
     * @param nextLapseUs when a timed hold may next run out, after which its value must not be sent
     */
    record Attention(Set<Integer> points, boolean forSafety, long nextLapseUs) {}

    /** What a request has brought. If it {@code endsBlindTime}, nobody knows what the sensors showed for a while before it. */
    record Round(Map<Integer, Value> readings, boolean endsBlindTime) {}

    Driver(Equipment equipment, Loop loop, Port port, Outputs outputs, WriteLease lease, Consumer<Round> onRound) {
        this.equipment = equipment;
        this.loop = loop;
        this.port = port;
        this.outputs = outputs;
        this.lease = lease;
        this.onRound = onRound;
        plan = new ReadPlan(equipment, port, outputs.signals().points());
        port.follow(this::changed);
    }

    /** At the end of each of the device's turns, since anything may have changed. */
    void attend(Attention now) {
        requestedListening = now;
        if (requestsBegun == requestsEnded) {
            stepAfter(0);
        } else if (now.forSafety || !now.points.isEmpty() || !outputs.lines().isEmpty()) {
            port.hurry(urgency());
        }
    }

    /** Something else is wanted, and is not written before a reading has looked for an override. */
    void lookAgain() {
        staleUpTo = requestsBegun;
    }

    /** These are polled even if the equipment tells of their changes. */
    void alwaysPoll(Collection<Integer> points) {
        plan.alwaysPoll(points);
    }

    boolean canWrite(int point, Value value) {
        return port.canWrite(point, value);
    }

    long requestsBegun() {
        return requestsBegun;
    }

    long requestsEnded() {
        return requestsEnded;
    }

    /** Whether the points, and those that show an override, have been read by later requests than this one. If not, they will be. */
    boolean lookAt(Collection<Integer> points, long afterRequest) {
        long after = Math.max(afterRequest, blindUpTo);
        List<Batch> batches = plan.vouchingFor(points);
        batches.forEach(batch -> batch.wantedAfter = Math.max(batch.wantedAfter, after));
        return batches.stream().allMatch(batch -> batch.answeredIn > after);
    }

    /** The readings that vouch for these points were all taken after this time. */
    long readSinceUs(Collection<Integer> points) {
        return plan.vouchingFor(points).stream()
                .mapToLong(batch -> batch.readSinceUs)
                .min()
                .orElseThrow();
    }

    void stop() {
        stopped = true;
        port.close();
    }

    boolean answers() {
        return reach == Reach.ANSWERING && failures == 0;
    }

    /** Whether the open lines wait for another writer, and for nothing else. */
    boolean isStalled() {
        return answers()
                && outputs.reports().otherWriter().isPresent()
                && outputs.file().isSaved()
                && Reconciler.isStalled(situation());
    }

    /** Whether the point has been read since the last write. */
    boolean isReadBack(int point) {
        return plan.of(point).readIn > Math.max(lastWrite, staleUpTo);
    }

    boolean isSilent() {
        return reach == Reach.SILENT;
    }

    BoardCondition fitness() {
        return fault().isPresent()
                ? BoardCondition.FAULT
                : outputs.override().isPresent() ? BoardCondition.OVERRIDE : BoardCondition.OK;
    }

    boolean isFitButForInterlocks() {
        return answers() && ownFault().isEmpty() && outputs.override().isEmpty();
    }

    Optional<Value> reading(int point) {
        return Optional.ofNullable(readings.get(point));
    }

    private Optional<String> fault() {
        return ownFault().or(() -> Optional.of(
                        "an interlock or a left-out command keeps it from being written its commands again")
                .filter(why -> lease.isWithheldForLong() && outputs.override().isEmpty()));
    }

    private Optional<String> ownFault() {
        return plan.first(batch -> batch.refusal != null)
                .map(batch -> "it refuses to be read: " + batch.refusal)
                .or(() -> outputs.reports().first(Port.Control.FAULTY))
                .or(() -> outputs.refusal().filter(why -> outputs.override().isEmpty()));
    }

    private void changed(int point) {
        Batch batch = plan.of(point);
        if (!batch.hasChanged) {
            batch.hasChanged = true;
            stepAfter(0);
        }
    }

    private static long idlePeriodUs(Batch batch) {
        return batch.hasChanged ? CHANGED_PERIOD_US : batch.isFollowed ? FOLLOWED_PERIOD_US : IDLE_PERIOD_US;
    }

    private void stepAfter(long delayUs) {
        if (timer != null) {
            timer.cancel();
        }
        timer = loop.after(Math.max(0, delayUs), this::step);
    }

    private void step() {
        if (stopped || requestsBegun > requestsEnded) {
            return;
        }
        if (answers()) {
            serve();
        } else if (failures >= FAILURES_FOR_SILENCE && loop.nowUs() < askedUs + FAULTY_PERIOD_US && !isSought()) {
            stepAfter(askedUs + FAULTY_PERIOD_US - loop.nowUs());
        } else {
            Batch batch = unanswered != null
                    ? unanswered
                    : plan.first(each -> each.answeredIn <= silentUpTo)
                            .orElseGet(() -> plan.vouchingFor(List.of()).get(0));
            read(
                    batch,
                    requestedListening.forSafety || !outputs.lines().isEmpty() || isSought()
                            ? urgency()
                            : Urgency.POLL);
        }
    }

    /** Whether the shard has asked after the equipment since the last request began. */
    private boolean isSought() {
        return plan.first(batch -> batch.wantedAfter >= requestsBegun).isPresent();
    }

    private void serve() {
        long nowUs = loop.nowUs();
        Reconciler.Step step = Reconciler.next(situation());
        if (step instanceof Reconciler.Confirm) {
            outputs.confirm();
            onRound.accept(new Round(Map.of(), false));
            return;
        }
        if (step instanceof Reconciler.Write start && outputs.announceStart(start.point(), nowUs)) {
            onRound.accept(new Round(Map.of(), false));
            return;
        }
        if (step instanceof Reconciler.Write noted) {
            long untilUs = outputs.unnotedSinceUs(noted.point()) + NOTE_WAITS_US;
            step = nowUs < untilUs ? new Reconciler.Wait(untilUs) : step;
        }
        Map<Batch, Long> periodsUs = periodsUs();
        Batch routine = plan.batches().stream()
                .max(Comparator.comparingDouble(
                        batch -> (double) (nowUs - batch.askedUs) / periodsUs.getOrDefault(batch, idlePeriodUs(batch))))
                .orElseThrow();
        Batch oldest = plan.batches().stream()
                .filter(batch -> !batch.isFollowed || nowUs - batch.askedUs >= idlePeriodUs(batch))
                .min(Comparator.comparingLong(batch -> batch.askedUs))
                .orElseThrow();
        Optional<Batch> needed = neededFor(step).or(() -> plan.first(batch -> batch.answeredIn <= batch.wantedAfter));
        if (step instanceof Reconciler.Write write) {
            write(write.point(), write.command());
        } else if (needed.isPresent()) {
            boolean yields = !wasRoutine && nowUs - oldest.askedUs >= OVERDUE_US;
            read(yields ? oldest : needed.get(), urgency());
            wasRoutine = yields;
        } else if (nowUs - routine.askedUs >= periodsUs.getOrDefault(routine, idlePeriodUs(routine))) {
            boolean isWatched = periodsUs.containsKey(routine) && routine.refusal == null;
            read(routine, isWatched ? Urgency.TRANSACTION : Urgency.POLL);
            wasRoutine = true;
        } else {
            long dueUs = plan.batches().stream()
                    .mapToLong(batch -> batch.askedUs + periodsUs.getOrDefault(batch, idlePeriodUs(batch)))
                    .min()
                    .orElseThrow();
            stepAfter(Math.min(dueUs, step instanceof Reconciler.Wait wait ? wait.untilUs() : dueUs) - nowUs);
        }
    }

    private Reconciler.Situation situation() {
        long nowUs = loop.nowUs();
        Signals signals = outputs.signals();
        return new Reconciler.Situation(
                equipment,
                outputs.unsettled(),
                outputs.lines(),
                new Reconciler.Sight(
                        signals.points(),
                        plan.guards(),
                        point -> plan.isFresh(point, staleUpTo, nowUs),
                        this::isReadBack,
                        outputs::isOutOfHand,
                        outputs::overtakes,
                        signals.readIn()),
                new Reconciler.Permits(
                        !signals.isLocal() && lease.permitsLines() && outputs.diskPermitsLines(),
                        !signals.isLocal() && lease.permitsEndOfHold()),
                nowUs);
    }

    /** A batch that is refused is tried again in its routine turn. */
    private Optional<Batch> neededFor(Reconciler.Step step) {
        if (!(step instanceof Reconciler.Read read)) {
            return Optional.empty();
        }
        List<Batch> batches = read.points().stream().map(plan::of).toList();
        return batches.stream().anyMatch(batch -> batch.refusal != null)
                ? Optional.empty()
                : batches.stream().min(Comparator.comparingLong(batch -> batch.readIn));
    }

    /** Of the batches that are not idle. */
    private Map<Batch, Long> periodsUs() {
        Map<Batch, Long> periodsUs = new HashMap<>();
        if (!requestedListening.points.isEmpty()) {
            plan.vouchingFor(requestedListening.points)
                    .forEach(batch -> periodsUs.put(batch, Math.min(WATCHFUL_PERIOD_US, idlePeriodUs(batch))));
        }
        outputs.unsettled().forEach((point, output) -> {
            if (output.state() instanceof Actuator.Taken) {
                boolean isDirect = equipment.point(point).reading() == Equipment.Reading.DIRECT;
                periodsUs.merge(plan.of(point), isDirect ? READ_BACK_PERIOD_US : WATCHFUL_PERIOD_US, Math::min);
            }
        });
        plan.batches().stream()
                .filter(batch -> batch.refusal != null)
                .forEach(batch -> periodsUs.put(batch, FAULTY_PERIOD_US));
        return periodsUs;
    }

    private Urgency urgency() {
        return requestedListening.forSafety ? Urgency.SAFETY : Urgency.TRANSACTION;
    }

    private void read(Batch batch, Urgency urgency) {
        long request = begin();
        batch.askedUs = askedUs;
        batch.hasChanged = false;
        port.read(batch.points, urgency, given -> {
            batch.busyReplies = given instanceof Port.Busy ? batch.busyReplies + 1 : 0;
            Port.Reply reply = given instanceof Port.Busy busy && batch.busyReplies >= MOST_BUSY_REPLIES
                    ? new Port.Refused(busy.why())
                    : given;
            plan.requestEnded(loop.nowUs() - askedUs, reply instanceof Port.Readings);
            unanswered = reply instanceof Port.Unanswered || reply instanceof Port.Busy ? batch : null;
            if (reply instanceof Port.Refused refused) {
                plan.refused(batch, request, refused.why());
            } else if (reply instanceof Port.TooMany) {
                plan.divide(batch, List.of(batch.points), request);
                plan.chooseGuards();
            }
            end(reply, reply instanceof Port.Readings read && takeIn(batch, read, request));
        });
    }

    /** Says whether the reading ends a blind time that nobody has been told of. */
    private boolean takeIn(Batch batch, Port.Readings read, long request) {
        long beforeUs = plan.read(batch, request, loop.nowUs());
        long unwatchedUs = plan.unwatchedUs(loop.nowUs());
        boolean isLate = unwatchedUs - beforeUs > WiredSpecs.LONGEST_UNREAD_US;
        batch.readSinceUs = askedUs;
        readings.putAll(read.byPoint());
        untold.putAll(read.byPoint());
        if (isLate) {
            outputs.unwatched(batch.points);
        }
        boolean isAlone = outputs.saw(read, askedUs, loop.nowUs(), request);
        if (outputs.takeNewsOfLostCommands()) {
            staleUpTo = Math.max(staleUpTo, request - 1);
            lease.askAnew();
        }
        if (batch.points.isEmpty()
                || plan.guards().isEmpty()
                || batch.points.stream().anyMatch(plan::isNeededToWrite)) {
            lease.surveyed(isAlone, isLate);
        }
        if (unwatchedUs - Math.max(beforeUs, gapToldUs) <= WiredSpecs.LONGEST_UNREAD_US) {
            return false;
        }
        // The gateway may have hung between the equipment's answer and now.
        gapToldUs = unwatchedUs;
        blindUpTo = request;
        staleUpTo = request;
        return true;
    }

    private void write(int point, Actuator.Command command) {
        lastWrite = begin();
        boolean wasInDoubt = outputs.at(point).inDoubt().contains(command.value());
        outputs.change(point, output -> output.doubting(command.value()));
        long untilUs = Math.min(
                askedUs + WRITE_WAITS_US, command.endsHold() ? Long.MAX_VALUE : requestedListening.nextLapseUs);
        port.spare(point, outputs.foreignRanks(point));
        port.write(point, command.value(), urgency(), untilUs, given -> {
            busyWrites = given instanceof Port.Busy ? busyWrites + 1 : 0;
            Port.Reply reply = !(given instanceof Port.Busy busy)
                    ? given
                    : busyWrites < MOST_BUSY_REPLIES ? new Port.NotSent() : new Port.Refused(busy.why());
            plan.requestEnded(loop.nowUs() - askedUs, false);
            if (reply instanceof Port.Refused || reply instanceof Port.NotSent) {
                outputs.neverArrived(point, command.value(), wasInDoubt);
            }
            outputs.change(point, output -> output.answered(equipment.point(point), command, reply, loop.nowUs()));
            if (!(reply instanceof Port.Accepted)) {
                lookAgain();
            }
            end(reply, false);
        });
    }

    private long begin() {
        askedUs = loop.nowUs();
        return ++requestsBegun;
    }

    private void end(Port.Reply reply, boolean endsBlindTime) {
        requestsEnded++;
        lease.polled();
        String name = equipment.provisioning().name();
        if (reply instanceof Port.Unanswered lost) {
            lookAgain();
            if (++failures >= FAILURES_FOR_SILENCE) {
                if (reach != Reach.SILENT) {
                    LOG.warn("{} does not answer: {}", name, lost.why());
                }
                reach = Reach.SILENT;
                silentUpTo = requestsEnded;
                outputs.unwatched(outputs.unsettled().keySet());
            }
        } else if (reply instanceof Port.Busy) {
            lookAgain();
            failures = 1;
        } else if (!(reply instanceof Port.NotSent)) {
            failures = 0;
            if (reach != Reach.ANSWERING
                    && plan.first(batch -> batch.answeredIn <= silentUpTo).isEmpty()) {
                reach = Reach.ANSWERING;
            }
        }
        if (answers() && loggedFitness != fitness()) {
            loggedFitness = fitness();
            LOG.warn(
                    "{} is {}: {}",
                    name,
                    loggedFitness,
                    fault().or(outputs::override).orElse("it holds what it was commanded"));
        }
        Map<Integer, Value> news = answers() ? new TreeMap<>(untold) : Map.of();
        untold.keySet().removeAll(news.keySet());
        onRound.accept(new Round(news, endsBlindTime));
    }
}
