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
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Matcher;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.state.QueuedTuples;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Pattern;

/**
 * Keeps in the log which of a rule's matches a hold has kept waiting, and which of those a {@code safety} command has superseded.
 *
 * <pre>
 * free --a hold stops a firing--> waiting --it would undo a newer safety command--> superseded
 *   ^---------- it commits, or its match ends ------/----------- its match ends ---------/
 * </pre>
 *
 * <p>A superseded match that takes nothing is marked as if it had fired. One that takes tuples leaves them in their bags, and its rule
 * passes them over. If it takes events only those count, so a token beside them serves the next event.
 */
final class HeldMatches {
    /** A larger bag is taken to have its highest id last. */
    private static final int MOST_SCANNED = 4_096;

    private static final QueuedTuples NOTHING = new QueuedTuples(List.of());

    private final LeaderContext context;
    private final long id;
    private final Rule rule;
    private QueuedTuples passedOver = NOTHING;

    /** Whether a firing has committed since the last was stopped. Until then each new tuple waits too, even between two attempts. */
    private boolean isDraining;

    HeldMatches(LeaderContext context, long id, Rule rule) {
        this.context = context;
        this.id = id;
        this.rule = rule;
    }

    QueuedTuples passedOver() {
        return passedOver;
    }

    /** What its firings tell their branches. */
    @Nullable
    HeldUp forFirings() {
        HeldUp held = context.state().heldUp(id);
        return held == null
                ? null
                : held.toBuilder()
                        .clearWaiting()
                        .clearWhy()
                        .clearSuperseded()
                        .addAllSuperseded(passedOver.queues())
                        .build();
    }

    /** A hold keeps the foremost firing waiting, and with it every tuple that is queued now. */
    void waits(long sinceUs) {
        isDraining = false;
        HeldUp.Builder held = logged().toBuilder().clearWaiting().addAllWaiting(queues());
        log(held.hasSinceSteadyUs() ? held : held.setSinceSteadyUs(sinceUs));
    }

    void superseded(String why) {
        HeldUp held = logged();
        Map<HeldUp.Queue, HeldUp.Queue> byLine = new LinkedHashMap<>();
        Stream.concat(held.getSupersededList().stream(), held.getWaitingList().stream())
                .forEach(queue -> byLine.put(queue.toBuilder().clearNewestId().build(), queue));
        log(withoutWait(held.toBuilder())
                .clearSuperseded()
                .addAllSuperseded(byLine.values())
                .setWhy(why));
    }

    /** Tuples that were queued behind the firing go on counting as kept waiting. */
    void committed() {
        isDraining = true;
        HeldUp held = context.state().heldUp(id);
        if (held != null && held.getWaitingCount() + held.getSupersededCount() == 0) {
            log(HeldUp.newBuilder().setRule(id));
        }
    }

    /** The tuples that wait for the first line which has any, oldest first. */
    Iterator<Entry> waiting(Bags bags) {
        List<HeldUp.Queue> queues = logged().getWaitingList();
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
        boolean waits = held.getWaitingCount() == 0
                ? isMet
                : held.getWaitingList().stream()
                        .anyMatch(queue ->
                                lasts.test(queue) && tuplesOf(queue, seen).hasNext());
        if (waits && !isDraining) {
            next.clearWaiting().addAllWaiting(queues());
        }
        log(waits ? next : withoutWait(next));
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
                Pattern pattern = new Pattern(
                        get.fields().stream().map(Line.Field::condition).toList());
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
            context.log().record(Fact.newBuilder().setHeldUp(held));
        }
    }

    private static HeldUp.Builder withoutWait(HeldUp.Builder held) {
        return held.clearSinceSteadyUs().clearCrossedOutage().clearWaiting();
    }

    private static Iterator<Entry> tuplesOf(HeldUp.Queue queue, Bags bags) {
        QueuedTuples queued = new QueuedTuples(List.of(queue));
        return Overlay.only(
                bags.find(queue.getBag(), Protos.pattern(queue.getPatternList())),
                entry -> queued.contain(queue.getBag(), entry));
    }
}
