package org.rouse.shard.firing;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.rouse.rules.Priority;
import org.rouse.shard.firing.AmbiguousMatches.Takeover;
import org.rouse.shard.leading.LeaderContext;

/**
 * The questions that one rule has put to lines which have not been heard far enough. Each lasts for as long as every review asks it again.
 *
 * <pre>
 * asked --the lines are heard, so that no review asks it--> gone      asked --its time is up--> given up
 * </pre>
 *
 * <p>A bag is named as unheard when its question is given up. So the leader's own lack of time must not use the question's up: it is sent while a
 * device that works can still answer, and the answers that came in time are read first.
 */
final class WatermarkQueries {
    /** More wake calls than this for one question would crowd the channel. */
    private static final int MOST_CALLED = 8;

    private static final int FIRST_ASKED = 3;

    /** A device that can be called answers within this, unless loss is no longer a likely cause. */
    private static final long CALL_US = 5_000_000;

    /** The devices of a cell repeat their backlogs within this of an outage's end. */
    private static final long BACKLOGS_US = 4_000_000;

    /** With a wake period, the bound within which a device that works is reached. */
    private static final long REACH_US = 10_000_000;

    /** A reading that is older than this when it comes has been held up by more than a lost frame. */
    private static final long HELD_UP_US = 1_500_000;

    /** The heartbeat of a {@code safety} rule's devices, by which one that is dead has been found out. */
    private static final long HEARTBEAT_US = 50_000_000;

    private final LeaderContext context;
    private final Watermarks watermarks;
    private final Runnable review;
    private final boolean isSafety;
    private final Map<Key, Inquiry> open = new LinkedHashMap<>(0);

    private enum Subject {
        MISS,
        END,
        TAKEOVER,
        BREAK,
        REPEAT
    }

    private record Key(Subject subject, long atUs) {}

    private static final class Inquiry {
        long sinceUs;
        long untilUs;

        /** A {@code safety} rule or a firing waits for it, so it ends on time even if the leader is behind. */
        boolean isPunctual;

        boolean isWanted;
        boolean hurries;
        boolean isGivenUp;

        /** It has asked only some of the bags so far. */
        boolean widens;

        /** The bags that it waits for, each with its watermark at the last review. */
        final Map<String, Long> heardUs = new LinkedHashMap<>();
    }

    WatermarkQueries(LeaderContext context, Watermarks watermarks, Priority priority, Runnable review) {
        this.context = context;
        this.watermarks = watermarks;
        this.review = review;
        isSafety = priority == Priority.SAFETY;
    }

    /** Whether a match that began then should wait for these bags before it is recorded as missed. */
    boolean awaitsVerdict(long beginUs, List<String> bags) {
        return awaits(
                new Key(Subject.MISS, beginUs),
                bags,
                isSafety && bags.size() <= MOST_CALLED,
                () -> wakePeriodUs(bags, true) + REACH_US);
    }

    /** Whether a match that began then should wait for these bags, which may show that it has fired. One that is heard promptly never does. */
    boolean awaitsBridge(long beginUs, List<String> bags) {
        return awaits(
                new Key(Subject.BREAK, beginUs),
                bags,
                bags.size() <= MOST_CALLED,
                () -> context.steadyUs() - beginUs > HELD_UP_US ? BACKLOGS_US : 0);
    }

    /** Asks whether these bags saw a match end then. Only a {@code safety} rule wakes them for it. */
    void askAfterEnd(long endUs, List<String> bags) {
        if (!bags.isEmpty()) {
            awaits(
                    new Key(Subject.END, endUs),
                    bags,
                    isSafety && bags.size() <= MOST_CALLED,
                    () -> wakePeriodUs(bags, true) + REACH_US);
        }
    }

    /** Whether some carrier may yet answer. One is enough, so those that were heard last are asked first. */
    boolean awaitsCarrier(Takeover takeover, boolean hurry) {
        Key key = new Key(Subject.TAKEOVER, takeover.atUs());
        Inquiry asked = open.get(key);
        List<LineHistory> awaited = takeover.awaited();
        boolean widens =
                awaited.size() > FIRST_ASKED && (asked == null || context.steadyUs() - asked.sinceUs < CALL_US / 2);
        List<String> bags = awaited.stream()
                .sorted(Comparator.comparingLong(LineHistory::watermarkUs).reversed())
                .map(LineHistory::bag)
                .limit(widens ? FIRST_ASKED : awaited.size())
                .toList();
        if (bags.isEmpty() || !awaits(key, bags, hurry || isSafety, () -> patienceUs(takeover))) {
            return false;
        }
        requireNonNull(open.get(key)).widens = widens;
        return true;
    }

    /**
     * A {@code safety} rule fires when this is up. What held up the news of a takeover most likely holds up its carrier's too, so
     * one that was not lost before then is given its heartbeat.
     */
    private long patienceUs(Takeover takeover) {
        List<String> bags = takeover.unheard();
        if (!isSafety || !takeover.lasts()) {
            return wakePeriodUs(bags, true) + REACH_US;
        }
        if (takeover.carriers().isEmpty()) {
            return HELD_UP_US;
        }
        boolean wereLost = bags.stream().allMatch(bag -> watermarks.wasLostBy(bag, takeover.atUs()));
        if (context.steadyUs() - takeover.atUs() > HELD_UP_US) {
            return wereLost ? BACKLOGS_US : HEARTBEAT_US + CALL_US;
        }
        return wereLost ? 0 : CALL_US + 2 * wakePeriodUs(bags, false);
    }

    /** Asks again each time that a carrier has sent some of its backlog, since it has yet to say that there is no more. */
    void askAfterRepeat(Takeover takeover) {
        List<String> bags = takeover.awaited().stream().map(LineHistory::bag).toList();
        takeover.awaited().stream()
                .mapToLong(LineHistory::watermarkUs)
                .max()
                .ifPresent(heardUs -> awaits(
                        new Key(Subject.REPEAT, heardUs), bags, false, () -> wakePeriodUs(bags, true) + REACH_US));
    }

    /** Ends a review. */
    void close() {
        if (!open.isEmpty()) {
            open.values().removeIf(inquiry -> !inquiry.isWanted);
            open.values().forEach(inquiry -> inquiry.isWanted = false);
        }
    }

    void stop() {
        open.clear();
    }

    /** Has the rule reviewed if a bag has been heard further, or some time is up. False once there is nothing to wait for. */
    boolean poll() {
        boolean waits = false;
        for (Inquiry inquiry : open.values()) {
            if (inquiry.isGivenUp) {
                continue;
            }
            waits = true;
            if (isUp(inquiry)
                    || inquiry.heardUs.entrySet().stream()
                            .anyMatch(bag -> watermarks.of(bag.getKey()) != bag.getValue())
                    || (inquiry.widens && context.steadyUs() - inquiry.sinceUs >= CALL_US / 2)) {
                review.run();
            } else {
                ask(inquiry);
            }
        }
        return waits;
    }

    private boolean awaits(Key key, List<String> bags, boolean hurry, LongSupplier patienceUs) {
        long nowUs = context.steadyUs();
        Inquiry inquiry = open.computeIfAbsent(key, any -> {
            Inquiry fresh = new Inquiry();
            fresh.sinceUs = nowUs;
            fresh.untilUs = nowUs + patienceUs.getAsLong();
            fresh.isPunctual = isSafety || key.subject() == Subject.BREAK;
            return fresh;
        });
        inquiry.isWanted = true;
        inquiry.isGivenUp = isUp(inquiry);
        if (inquiry.isGivenUp) {
            return false;
        }
        inquiry.hurries = hurry;
        inquiry.heardUs.clear();
        bags.forEach(bag -> inquiry.heardUs.put(bag, watermarks.of(bag)));
        watermarks.poll(this);
        ask(inquiry);
        return true;
    }

    private boolean isUp(Inquiry inquiry) {
        return (inquiry.isPunctual ? context.steadyUs() : context.leaderLag().readUpToUs()) >= inquiry.untilUs;
    }

    /** A leader that has no time for its firings spends none on questions that can wait. */
    private void ask(Inquiry inquiry) {
        if (inquiry.hurries || !watermarks.isLeaderShortOfTime() || !canWait(inquiry)) {
            boolean inEarnest = inquiry.hurries
                    || (inquiry.untilUs - context.steadyUs() < REACH_US && inquiry.heardUs.size() <= MOST_CALLED);
            inquiry.heardUs.keySet().forEach(bag -> watermarks.ask(bag, inEarnest));
        }
    }

    /** Whether its devices could still answer if it were sent later. Those that will not be called need their wake period too. */
    private boolean canWait(Inquiry inquiry) {
        Set<String> bags = inquiry.heardUs.keySet();
        return inquiry.untilUs - context.steadyUs() >= REACH_US + wakePeriodUs(bags, bags.size() > MOST_CALLED);
    }

    /** The longest among these bags' devices, or among those that cannot be called. */
    private long wakePeriodUs(Collection<String> bags, boolean ofAll) {
        return bags.stream()
                .map(context.plan().devices()::get)
                .filter(device -> device != null && (ofAll || !device.getOnDemand()))
                .mapToLong(device -> device.getWakePeriodMs() * 1000L)
                .max()
                .orElse(0);
    }
}
