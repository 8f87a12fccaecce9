package org.rouse.shard.firing;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.HeldUp;
import org.rouse.messages.proto.SafetyCommand;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.TiedLines;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.firing.MatchTimeline.Match;
import org.rouse.shard.home.FarSafetyDates;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.QueuedTuples;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Pattern;

/**
 * Knows since when a rule's matches have waited to commit, and which of them a {@code safety} command has superseded.
 *
 * <pre>
 * free --a match begins--> waiting --it would undo a newer safety command--> superseded
 *   ^------ it commits, or its match ends ---/----------- its match ends ---------/
 * </pre>
 *
 * <p>The next leader needs the beginning only if a safety command may have come since. So it is logged in the entry of a safety command to
 * one of the rule's devices, with the tuples that are queued then. A rule that commands another building's devices hears of no such
 * command, and logs it at once.
 *
 * <p>A superseded match that takes nothing is marked as if it had fired. One that takes tuples leaves them in their bags, and its rule
 * passes them over. If it takes events only those count, so a token beside them serves the next event. A token beside readings makes
 * no newer match by coming back: the wait lasts as long as those readings do.
 *
 * <p>The logged beginning is that of the oldest match in the queue. An event that is known to be newer counts from its own date, and is
 * not superseded along with the one before it.
 */
final class HeldMatches {
    /** A larger bag is taken to have its highest id last. */
    private static final int MOST_SCANNED = 4_096;

    /** Before any command, and safe to add to. */
    private static final long LONG_AGO_US = Long.MIN_VALUE / 4;

    private static final QueuedTuples NOTHING = new QueuedTuples(List.of());

    private final LeaderContext context;
    private final long id;
    private final Rule rule;
    private final Predicate<String> mayBeADevice;
    private final List<String> commanded;
    private final List<String> commandedAbroad;

    /** The lines of {@code when} that take nothing, if the rule takes something beside them and sends none of its values on. */
    private final List<Line> besideTokens;

    private final EventDates dates;
    private final FarSafetyDates farSafetyDates;

    /** The wait for which the commands in other buildings were last dated. */
    private @Nullable HeldUp datedFor;

    /** Nobody knows which tokens the bags had before this time. */
    private long forgottenUntilUs = Long.MIN_VALUE;

    /** The earliest time of the event that this review follows, if that may be dated late. */
    private long lateEventUs = Long.MAX_VALUE;

    private QueuedTuples passedOver = NOTHING;
    private @Nullable Wait wait;
    private boolean wasHeld;
    private boolean isOvertaken;
    private long servedUs = Long.MIN_VALUE;

    /** Whether a firing has committed since the wait was last logged. */
    private boolean isDraining;

    /** Whether tuples that come now are left out of the logged wait, and since when there have been any. They form the next. */
    private boolean isClosed;

    private @Nullable Long leftOutSinceUs;

    /** While a change to a bag that the rule takes from is reviewed: when that happened, if the news of it came late. */
    private @Nullable Long queuedUs;

    /** The foremost match that has yet to commit. */
    private record Wait(long sinceUs, List<Effect.Take> events) {}

    HeldMatches(
            LeaderContext context, long id, Rule rule, Predicate<String> mayBeADevice, FarSafetyDates farSafetyDates) {
        this.context = context;
        this.id = id;
        this.rule = rule;
        this.mayBeADevice = mayBeADevice;
        commanded = rule.lines().stream()
                .filter(line -> line instanceof Line.Put && rule.priority() != Priority.SAFETY)
                .map(line -> ((Line.Put) line).bag())
                .distinct()
                .toList();
        commandedAbroad = commanded.stream()
                .filter(bag ->
                        !Names.belongsToNoBuilding(bag) && !Names.building(bag).equals(context.building()))
                .toList();
        besideTokens = besideTokens(rule);
        dates = new EventDates(context, id);
        this.farSafetyDates = farSafetyDates;
    }

    private static List<Line> besideTokens(Rule rule) {
        List<Line> gets = rule.when().stream()
                .filter(line -> line instanceof Line.Seek seek && seek.is(Line.Verb.GET))
                .toList();
        boolean takesOrders = gets.stream().anyMatch(get -> rule.lines().stream()
                .anyMatch(line -> line instanceof Line.Put put
                        && !put.bag().equals(get.bag())
                        && !Collections.disjoint(put.variables(), get.variables())));
        return gets.isEmpty() || takesOrders
                ? List.of()
                : rule.when().stream()
                        .filter(line -> line instanceof Line.Seek && !gets.contains(line))
                        .toList();
    }

    /** The bags in which a safety command could supersede it. */
    List<String> commanded() {
        return commanded;
    }

    QueuedTuples passedOver() {
        return passedOver;
    }

    /** When the rule last committed under this leader. */
    long servedUs() {
        return servedUs;
    }

    boolean wasHeld() {
        return wasHeld;
    }

    /** What its firings tell their branches. */
    HeldUp forFirings() {
        HeldUp.Builder told = logged().toBuilder()
                .clearWaiting()
                .clearEventDates()
                .clearWhy()
                .clearSuperseded()
                .addAllSuperseded(passedOver.queues());
        if (wait == null) {
            return told.build();
        }
        long sinceUs = wait.events.stream()
                .mapToLong(event -> dates.earliestUs(event.bag(), event.entry()))
                .reduce(told.hasSinceSteadyUs() ? told.getSinceSteadyUs() : wait.sinceUs, Math::max);
        // Only the events before it have waited through an outage.
        if (Lists.any(wait.events, event -> dates.seenUs(event.bag(), event.entry()) >= sinceUs)) {
            told.clearCrossedOutage();
        }
        return told.setSinceSteadyUs(sinceUs).build();
    }

    /** The match that stands needs a firing. Its beginning counts only if it is not waiting already. */
    void awaitsACommit(Match match, long sinceUs) {
        awaitsACommit(match.events(), sinceUs, nowUs(match));
    }

    private void awaitsACommit(List<Effect.Take> events, long sinceUs, long nowUs) {
        if (wait == null || !wait.events.equals(events)) {
            // A safety commit may itself take the foremost event. Those behind it are older than that commit.
            long latestUs = wait != null && isOvertaken ? wait.sinceUs : nowUs;
            wait = new Wait(Math.min(Math.min(sinceUs, lateEventUs), latestUs), events);
            // The news of the match may have come late.
            commanded.forEach(this::isOvertakenAt);
        }
    }

    /**
     * The clock stands still through a leader's turn. A match must count as older than a safety command that follows it in that turn, and so
     * must an event that has only waited for the firing before it.
     */
    private long nowUs(Match match) {
        long justBeforeUs = context.steadyUs() - 1;
        boolean wasQueued = servedUs > justBeforeUs && !match.events().isEmpty();
        return wasQueued || !Lists.any(commanded, bag -> hasSafetyCommandAfter(bag, justBeforeUs))
                ? justBeforeUs
                : context.steadyUs();
    }

    /**
     * Dates the events that have come.
     *
     * @param lateByUs by how much the change may be dated too late
     */
    void observe(MatchTimeline.Sight sight, List<String> taken, long lateByUs) {
        Long changedUs = sight.changedUs();
        Long earliestUs = changedUs == null ? null : Long.valueOf(changedUs - lateByUs);
        if (earliestUs != null && lateByUs > 0 && taken.contains(sight.changed())) {
            queuedUs = earliestUs;
            lateEventUs = earliestUs;
        }
        for (String bag : commanded.isEmpty() ? List.<String>of() : taken) {
            if (mayBeADevice.test(bag)) {
                dates.follow(bag, bag.equals(sight.changed()) ? earliestUs : null);
            }
        }
    }

    /** An outage of all coordinators has cost the rule its earlier steps. */
    void lostItsPast() {
        forgottenUntilUs = context.steadyUs();
    }

    /**
     * A late reading may show a match that lost its token before anybody knew of it. The rule has waited since then all the same. In a
     * forgotten time the token may have been there.
     */
    void recall(MatchTimeline timeline, List<String> tokenBags) {
        for (Match match : besideTokens.isEmpty() ? List.<Match>of() : possibleMatches(timeline, tokenBags)) {
            if (match.beginUs() > servedUs
                    && (wait == null || (wait.events.isEmpty() && match.beginUs() < wait.sinceUs))
                    && lostOnlyItsTokens(timeline, match, tokenBags)) {
                wait = null;
                awaitsACommit(match, timeline.beganUs(match));
                return;
            }
        }
    }

    private List<Match> possibleMatches(MatchTimeline timeline, List<String> tokenBags) {
        if (timeline.horizonUs() >= forgottenUntilUs || Lists.any(tokenBags, mayBeADevice)) {
            return timeline.matches();
        }
        Stream<Match> forgotten = timeline.truth.times(timeline.horizonUs(), forgottenUntilUs).stream()
                .skip(1)
                .map(atUs -> new Match(atUs, forgottenUntilUs, List.of()));
        return Stream.concat(forgotten, timeline.matches().stream())
                .sorted(Comparator.comparingLong(Match::beginUs))
                .toList();
    }

    /** Whether the match has ended with no commit in it or after it, and its lines on all other bags have been met ever since. */
    private static boolean lostOnlyItsTokens(MatchTimeline timeline, Match match, List<String> tokenBags) {
        return !match.isOpen()
                && match.events().isEmpty()
                && !timeline.tracks.isEmpty()
                && timeline.cuts().higher(match.beginUs()) == null
                && timeline.truth.times(match.beginUs(), Long.MAX_VALUE).stream()
                        .allMatch(atUs -> timeline.truth.mayHold(atUs, track -> tokenBags.contains(track.bag())));
    }

    void mayHaveBegunAt(long sinceUs) {
        logIfUnlogged();
        log(logged().toBuilder().setSinceSteadyUs(sinceUs));
    }

    /** A new or edited rule has its first look. The events that it finds are no newer for that. */
    void begins(Bags bags) {
        oldestEvent(() -> bags).ifPresent(event -> {
            awaitsACommit(
                    List.of(event),
                    Math.max(LONG_AGO_US, dates.earliestUs(event.bag(), event.entry())),
                    context.steadyUs());
            logIfAtRisk();
        });
    }

    void inheritDates(HeldMatches former) {
        dates.inherit(former.dates);
    }

    private Optional<Effect.Take> oldestEvent(Supplier<Bags> bags) {
        for (Line line : commanded.isEmpty() ? List.<Line>of() : rule.when()) {
            if (line instanceof Line.Seek get && get.is(Line.Verb.GET) && mayBeADevice.test(get.bag())) {
                Iterator<Entry> fits = bags.get().find(get.bag(), patternOf(get));
                Entry oldest = fits.hasNext() ? fits.next() : null;
                if (oldest != null && DeviceTupleIds.isSampled(oldest.id())) {
                    return Optional.of(new Effect.Take(get.bag(), oldest));
                }
            }
        }
        return Optional.empty();
    }

    private static Pattern patternOf(Line.Seek line) {
        return new Pattern(line.fields().stream().map(Line.Field::condition).toList());
    }

    /** An event waits from when it occurred, even while the rule's other lines are not met. */
    void hasNoMatch(Supplier<Bags> bags) {
        Optional<Effect.Take> event = oldestEvent(bags);
        if (event.isPresent()) {
            wasHeld = false;
            awaitsACommit(List.of(event.get()), context.steadyUs(), context.steadyUs());
        } else if (wait != null && !(wait.events.isEmpty() && lacksOnlyTokens(bags.get()))) {
            wait = null;
            wasHeld = false;
        }
    }

    /** Notes whether the bag has a safety command that is newer than the waiting match, so that the rule has to be reviewed. */
    boolean isOvertakenAt(String bag) {
        isOvertaken |= wait != null && hasSafetyCommandAfter(bag, wait.sinceUs);
        return isOvertaken;
    }

    private boolean hasSafetyCommandAfter(String bag, long atUs) {
        SafetyCommand command = context.plan().devices().containsKey(bag)
                ? context.state().device(bag).newestSafetyCommand()
                : null;
        return command != null && command.getSteadyUs() > atUs;
    }

    void noteQueued(@Nullable Long atUs) {
        queuedUs = atUs;
        lateEventUs = Long.MAX_VALUE;
    }

    /** Ends a review. */
    void logIfAtRisk() {
        // An event may be older than its match at the head of the queue, or than the one that it waits behind.
        if (queuedUs != null && wait != null && !wait.events.isEmpty()) {
            long occurredUs = queuedUs;
            wait = new Wait(Math.min(wait.sinceUs, occurredUs), wait.events);
            isOvertaken |= Lists.any(commanded, bag -> hasSafetyCommandAfter(bag, occurredUs));
        }
        queuedUs = null;
        if (wait != null && isOvertaken) {
            logWait();
            isClosed = true;
        } else if (wait != null && Lists.any(commandedAbroad, mayBeADevice)) {
            logIfUnlogged();
        }
        isOvertaken = false;
        logDates();
    }

    private void logDates() {
        HeldUp held = context.state().heldUp(id);
        if (held == null || !held.hasSinceSteadyUs() || context.clusterVersion() < 5) {
            return;
        }
        log(held.toBuilder().clearEventDates().addAllEventDates(dates.toLog()));
        HeldUp queue = HeldUp.newBuilder()
                .setSinceSteadyUs(held.getSinceSteadyUs())
                .addAllWaiting(held.getWaitingList())
                .build();
        if (!queue.equals(datedFor) && Lists.any(commandedAbroad, mayBeADevice)) {
            datedFor = queue;
            farSafetyDates.seek(
                    id, commandedAbroad.stream().filter(mayBeADevice).toList());
        }
    }

    void stoppedByAHold() {
        wasHeld = true;
        logIfUnlogged();
    }

    void logIfUnlogged() {
        if (!logged().hasSinceSteadyUs()) {
            logWait();
        }
    }

    /** Logs that the foremost match waits, and with it every tuple that is queued now. */
    private void logWait() {
        if (context.clusterVersion() >= TiedLines.CLUSTER_VERSION) {
            isDraining = false;
            isClosed = false;
            leftOutSinceUs = null;
            HeldUp.Builder held = logged().toBuilder().clearWaiting().addAllWaiting(queues());
            log(
                    held.hasSinceSteadyUs()
                            ? held
                            : held.setSinceSteadyUs(wait != null ? wait.sinceUs : context.steadyUs()));
        }
    }

    void superseded(String why) {
        HeldUp held = logged();
        List<HeldUp.Queue> ended = noNewerThanTheForemost();
        wait = null;
        wasHeld &= !ended.equals(held.getWaitingList());
        isDraining = false;
        Map<HeldUp.Queue, HeldUp.Queue> byLine = new LinkedHashMap<>();
        Stream.concat(held.getSupersededList().stream(), ended.stream())
                .forEach(queue -> byLine.put(queue.toBuilder().clearNewestId().build(), queue));
        log((held.getWaitingCount() == 0 ? withoutWait(held.toBuilder()) : held.toBuilder())
                .clearSuperseded()
                .addAllSuperseded(byLine.values())
                .setWhy(why));
    }

    /** The waiting tuples, up to the first event that is known to have occurred after the foremost match began. */
    private List<HeldUp.Queue> noNewerThanTheForemost() {
        long sinceUs = forFirings().getSinceSteadyUs();
        List<HeldUp.Queue> queues = new ArrayList<>();
        for (HeldUp.Queue queue : logged().getWaitingList()) {
            HeldUp.Queue.Builder older = queue.toBuilder();
            if (QueuedTuples.isOfEvents(queue)) {
                Overlay.only(
                                tuplesOf(
                                        queue,
                                        passedOver.hiddenIn(context.state().shardBags())),
                                event -> dates.earliestUs(queue.getBag(), event) <= sinceUs)
                        .forEachRemaining(event -> older.setNewestId(event.id()));
            }
            queues.add(older.build());
        }
        return queues;
    }

    /** The foremost match has had its commit. Tuples that were queued behind it go on waiting. */
    void served() {
        servedUs = context.steadyUs();
        wait = null;
        wasHeld = false;
        isDraining = true;
        isClosed = true;
        HeldUp held = context.state().heldUp(id);
        if (held != null && held.getWaitingCount() + held.getSupersededCount() == 0) {
            log(HeldUp.newBuilder().setRule(id));
        }
    }

    /** The match that stands turns out to need no firing. */
    void rests() {
        if (wait != null || context.state().heldUp(id) != null) {
            wait = null;
            log(withoutWait(logged().toBuilder()));
        }
    }

    /** The tuples that are superseded with the foremost match, for the first line which has any, oldest first. */
    Iterator<Entry> waiting(Bags bags) {
        List<HeldUp.Queue> queues = noNewerThanTheForemost();
        return queues.isEmpty() ? Collections.emptyIterator() : tuplesOf(queues.get(0), bags);
    }

    /** Forgets the matches that have ended, and settles on what to pass over. These bags hide nothing. */
    void follow(Supplier<Bags> whole) {
        passedOver = NOTHING;
        HeldUp held = context.state().heldUp(id);
        if (held == null) {
            return;
        }
        Bags bags = whole.get();
        boolean isMet = solve(bags) != null;
        Predicate<HeldUp.Queue> lasts = queue -> (isMet || QueuedTuples.isOfEvents(queue))
                && tuplesOf(queue, bags).hasNext();
        List<HeldUp.Queue> superseded =
                held.getSupersededList().stream().filter(lasts).toList();
        passedOver = toPassOver(superseded, bags);
        HeldUp.Builder next = held.toBuilder().clearSuperseded().addAllSuperseded(superseded);
        if (superseded.isEmpty() && (!isMet || held.getSupersededCount() > 0)) {
            next.clearWhy();
        }
        Bags seen = passedOver.hiddenIn(bags);
        if (!held.hasSinceSteadyUs()) {
            log(next);
        } else if (!isDraining
                && !Lists.any(held.getWaitingList(), QueuedTuples::isOfEvents)
                && lacksOnlyTokens(bags)) {
            log(next.clearWaiting().addAllWaiting(queues()));
        } else if (held.getWaitingCount() == 0) {
            log(isMet ? next : withoutWait(next));
        } else {
            boolean anyIsLeft = Lists.any(
                    held.getWaitingList(),
                    queue -> lasts.test(queue) && tuplesOf(queue, seen).hasNext());
            log(withNewTuples(next, anyIsLeft));
        }
    }

    private HeldUp.Builder withNewTuples(HeldUp.Builder held, boolean anyIsLeft) {
        List<HeldUp.Queue> queues = queues();
        if (anyIsLeft && isClosed) {
            if (leftOutSinceUs == null && !held.getWaitingList().containsAll(queues)) {
                leftOutSinceUs = requireNonNullElse(queuedUs, context.steadyUs());
            }
            return held;
        }
        if (anyIsLeft) {
            return held.clearWaiting().addAllWaiting(queues);
        }
        Long sinceUs = leftOutSinceUs;
        leftOutSinceUs = null;
        boolean areAlike = Lists.any(queues, QueuedTuples::isOfEvents)
                == Lists.any(held.getWaitingList(), QueuedTuples::isOfEvents);
        return sinceUs == null || queues.isEmpty() || !areAlike
                ? withoutWait(held)
                : withoutWait(held).setSinceSteadyUs(sinceUs).addAllWaiting(queues);
    }

    /** Whether the rule takes tokens beside other lines, and those are met. */
    private boolean lacksOnlyTokens(Bags bags) {
        return !besideTokens.isEmpty() && !(Matcher.solve(besideTokens, Map.of(), bags) instanceof Matcher.Unmet);
    }

    /** Without events, a new tuple for any one line makes a new match. */
    private QueuedTuples toPassOver(List<HeldUp.Queue> superseded, Bags bags) {
        return superseded.stream()
                .filter(queue -> superseded.size() > 1 && !QueuedTuples.isOfEvents(queue))
                .map(queue -> new QueuedTuples(List.of(queue)))
                .filter(one -> solve(one.hiddenIn(bags)) != null)
                .findFirst()
                .orElse(new QueuedTuples(superseded));
    }

    private List<HeldUp.Queue> queues() {
        List<HeldUp.Queue> queues = new ArrayList<>();
        for (Line line : rule.when()) {
            if (line instanceof Line.Seek get && get.verb() == Line.Verb.GET) {
                Pattern pattern = patternOf(get);
                newestId(get.bag(), pattern)
                        .ifPresent(newest -> queues.add(HeldUp.Queue.newBuilder()
                                .setBag(get.bag())
                                .addAllPattern(Protos.data(pattern))
                                .setNewestId(newest)
                                .build()));
            }
        }
        List<HeldUp.Queue> ofEvents =
                queues.stream().filter(QueuedTuples::isOfEvents).toList();
        return ofEvents.isEmpty() ? queues : ofEvents;
    }

    private Optional<Long> newestId(String name, Pattern pattern) {
        IndexedBag bag = context.state().shardBags().bag(name);
        if (bag == null || bag.size() > MOST_SCANNED) {
            return Optional.ofNullable(bag).map(IndexedBag::newest).map(Entry::id);
        }
        return bag.copyOfEntries().stream()
                .filter(entry -> pattern.fits(entry.tuple()))
                .map(Entry::id)
                .max(Comparator.comparingLong(QueuedTuples::place));
    }

    private Matcher.@Nullable Solution solve(Bags bags) {
        return Matcher.solve(rule.when(), Map.of(), bags) instanceof Matcher.Solution solution ? solution : null;
    }

    private HeldUp logged() {
        return requireNonNullElse(
                context.state().heldUp(id), HeldUp.newBuilder().setRule(id).build());
    }

    private void log(HeldUp.Builder held) {
        if (!held.build().equals(logged())) {
            context.log().recordLazily(Fact.newBuilder().setHeldUp(held));
        }
    }

    private static HeldUp.Builder withoutWait(HeldUp.Builder held) {
        return held.clearSinceSteadyUs()
                .clearCrossedOutage()
                .clearWaiting()
                .clearEventDates()
                .clearFarCommands();
    }

    private static Iterator<Entry> tuplesOf(HeldUp.Queue queue, Bags bags) {
        QueuedTuples queued = new QueuedTuples(List.of(queue));
        return Overlay.only(
                bags.find(queue.getBag(), Protos.pattern(queue.getPatternList())),
                entry -> queued.contain(queue.getBag(), entry));
    }
}
