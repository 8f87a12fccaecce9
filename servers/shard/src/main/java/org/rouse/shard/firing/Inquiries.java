package org.rouse.shard.firing;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.rules.Priority;
import org.rouse.shard.firing.Takeovers.Takeover;
import org.rouse.shard.leading.Tenure;

/**
 * The questions that one rule has put to lines which have not been heard far enough. Each lasts for as long as every review asks it again.
 *
 * <pre>
 * asked --the lines are heard, so that no review asks it--> gone      asked --its time is up--> given up
 * </pre>
 */
final class Inquiries {
    private static final long LOOK_EVERY_US = 250_000;

    /** More wake calls than this for one question would crowd the channel. */
    private static final int MOST_CALLED = 8;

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

    private final Tenure tenure;
    private final Watermarks watermarks;
    private final Runnable review;
    private final boolean isSafety;
    private final Map<Key, Inquiry> open = new HashMap<>(0);
    private Loop.@Nullable Timer look;

    private enum Subject {
        MISS,
 END,
        TAKEOVER,
        BREAK
    }

    private record Key(Subject subject, long atUs) {}

    private static final class Inquiry {
        long sinceUs;
        long untilUs;
        boolean isWanted;
    }

    Inquiries(Tenure tenure, Watermarks watermarks, Priority priority, Runnable review) {
        this.tenure = tenure;
        this.watermarks = watermarks;
        this.review = review;
        isSafety = priority == Priority.SAFETY;
    }

    /** Whether a match that began then should wait for these bags before it is recorded as missed. */
    boolean awaitsVerdict(long beginUs, List<String> bags) {
        return awaits(new Key(Subject.MISS, beginUs), bags, isSafety && bags.size() <= MOST_CALLED, () -> wakePeriodUs(bags, true) + REACH_US);
    }

    /** Whether a match that began then should wait for these bags, which may show that it has fired. One that is heard promptly never does. */
    boolean awaitsBridge(long beginUs, List<String> bags) {
        return awaits(
                new Key(Subject.BREAK, beginUs),
                bags,
                true,
                () -> tenure.steadyUs() - beginUs > HELD_UP_US ? BACKLOGS_US : 0);
    }

    /** Asks whether these bags saw a match end then. That only brings their heartbeats forward, and many wait for their windows as those do. */
    void askAfterEnd(long endUs, List<String> bags) {
        if (!bags.isEmpty()) {
            awaits(new Key(Subject.END, endUs), bags, bags.size() <= MOST_CALLED, () -> wakePeriodUs(bags, true) + REACH_US);
        }
    }

    /** Whether some carrier may yet answer. One is enough, so the three that were heard last are asked first. */
    boolean awaitsCarrier(Takeover takeover, boolean hurry) {
        Key key = new Key(Subject.TAKEOVER, takeover.atUs());
        Inquiry asked = open.get(key);
        List<String> bags = takeover.awaited().stream()
                .sorted(Comparator.comparingLong(Track::watermarkUs).reversed())
                .map(Track::bag)
                .limit(asked == null || tenure.steadyUs() - asked.sinceUs < CALL_US / 2 ? 3 : Long.MAX_VALUE)
                .toList();
        return !bags.isEmpty() && awaits(key, bags, hurry || isSafety, () -> patienceUs(takeover));
    }

    /**
     * A {@code safety} rule fires when this is up. What held up the news of a takeover most likely holds up its carrier's too, so
     * one that was not lost before then is given its heartbeat.
     */
    private long patienceUs(Takeover takeover) {
        List<String> bags = takeover.unheard();
        if (!isSafety) {
            return wakePeriodUs(bags, true) + REACH_US;
        }
        if (takeover.carriers().isEmpty()) {
            return HELD_UP_US;
        }
        boolean wereLost = bags.stream().allMatch(bag -> watermarks.wasLostBy(bag, takeover.atUs()));
        if (tenure.steadyUs() - takeover.atUs() > HELD_UP_US) {
            return wereLost ? BACKLOGS_US : HEARTBEAT_US + CALL_US;
        }
        return wereLost ? 0 : CALL_US + 2 * wakePeriodUs(bags, false);
    }

    /** Ends a review. No word of a device sets a rule off unless it changes a bag, so the rule looks again while it waits. */
    void close() {
        if (open.isEmpty()) {
            return;
        }
        open.values().removeIf(inquiry -> !inquiry.isWanted);
        open.values().forEach(inquiry -> inquiry.isWanted = false);
        stop();
        if (open.values().stream().anyMatch(inquiry -> tenure.steadyUs() < inquiry.untilUs)) {
            look = tenure.agenda().after(LOOK_EVERY_US, review);
        }
    }

    void stop() {
        if (look != null) {
            look.cancel();
            look = null;
        }
    }

    private boolean awaits(Key key, List<String> bags, boolean hurry, LongSupplier patienceUs) {
        long nowUs = tenure.steadyUs();
        Inquiry inquiry = open.computeIfAbsent(key, any -> {
            Inquiry fresh = new Inquiry();
            fresh.sinceUs = nowUs;
            fresh.untilUs = nowUs + patienceUs.getAsLong();
            return fresh;
        });
        inquiry.isWanted = true;
        if (nowUs >= inquiry.untilUs) {
            return false;
        }
        boolean inEarnest = hurry || inquiry.untilUs - nowUs < REACH_US;
        bags.forEach(bag -> watermarks.ask(bag, inEarnest));
        return true;
    }

    /** The longest among these bags' devices, or among those that cannot be called. */
    private long wakePeriodUs(List<String> bags, boolean ofAll) {
        return bags.stream()
                .map(tenure.plan().devices()::get)
                .filter(device -> device != null && (ofAll || !device.getOnDemand()))
                .mapToLong(device -> device.getWakePeriodMs() * 1000L)
                .max()
                .orElse(0);
    }
}
