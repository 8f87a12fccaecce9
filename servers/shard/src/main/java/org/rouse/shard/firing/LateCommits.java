package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.firing.MatchTimeline.Match;
import org.rouse.shard.firing.MatchTimeline.Sight;
import org.rouse.shard.firing.RecentWrites.Late;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Prepared;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;

/**
 * Puts a commit whose word came late where it belongs among one rule's matches. Until then a match may seem to have ended that it kept
 * up, or to have lasted through a break that it made.
 *
 * <p>The matches are worked out again from {@link RecentWrites}. If those do not reach back, or the commit has no date, the order is
 * unknown: a new match may be a repeat, a {@code safety} rule fires again if there may have been a break, and any other doubt is recorded.
 */
final class LateCommits {
    private final Trigger trigger;
    private final LeaderContext context;
    private final RecentWrites recent;
    private final boolean matter;
    private final List<Late> unfollowed = new ArrayList<>(0);

    /** When one of its bags last changed in a way that cannot be undone, as by a hold. */
    private long otherChangeUs = LineHistory.EVER_US;

    /** The shares that would have kept its last match up, if they had been decided by its end. */
    private List<Prepared> bridges = List.of();

    private boolean hasDoubted;

    LateCommits(Trigger trigger) {
        this.trigger = trigger;
        context = trigger.context;
        recent = trigger.firings.recentWrites;
        matter = trigger.taken.isEmpty() || trigger.dwellUs() > 0;
    }

    /** A rule that takes tuples with no timer has one match for each, in whatever order they come. */
    boolean matter() {
        return matter;
    }

    void came(Late commit) {
        if (matter() && trigger.watched.contains(commit.bag())) {
            unfollowed.add(commit);
        }
    }

    boolean areUnfollowed() {
        return !unfollowed.isEmpty();
    }

    void forget() {
        unfollowed.clear();
    }

    void otherChangeCame() {
        otherChangeUs = context.steadyUs();
    }

    /** Call it before the timeline takes the sight in. Gives the time from which the matches have been worked out again, if they have. */
    @Nullable
    Long follow(MatchHistory history, Sight sight) {
        Long fromUs = null;
        for (Late commit : unfollowed) {
            if (follow(history, sight, commit)) {
                fromUs = fromUs == null ? commit.atUs() : Math.min(fromUs, commit.atUs());
            }
        }
        unfollowed.clear();
        if (sight.match() == null && history.timeline.current() != null && matter()) {
            bridges = bridges(sight);
        }
        return fromUs;
    }

    /** Call it once the timeline has taken the sight in. A doubt reaches to that step, which is dated by a later reading of the clock. */
    void followed(MatchTimeline timeline) {
        if (hasDoubted) {
            Match current = timeline.current();
            timeline.crowdedTimes.reachTo(Math.max(context.steadyUs(), current == null ? 0 : current.beginUs()) + 1);
        }
        hasDoubted = false;
    }

    /** From when the timeline is needed. */
    long neededUs() {
        long atUs = Long.MAX_VALUE;
        for (int index = 0; matter() && index < trigger.watched.size(); index++) {
            atUs = Math.min(atUs, recent.oldestUs(trigger.watched.get(index)));
        }
        return atUs == Long.MAX_VALUE ? atUs : atUs - 1;
    }

    void inherit(List<TxnId> shares) {
        bridges = shares.stream()
                .map(context.state()::prepared)
                .filter(Objects::nonNull)
                .toList();
    }

    List<TxnId> awaitedBridges() {
        forgetResolved();
        return bridges.isEmpty()
                ? List.of()
                : bridges.stream().map(Prepared::getTxn).toList();
    }

    private void forgetResolved() {
        if (!bridges.isEmpty() && unfollowed.isEmpty()) {
            bridges = Lists.only(bridges, share -> context.state().prepared(share.getTxn()) != null);
        }
    }

    /** The bags in which a share that may have kept the last match up still waits for its word. */
    List<String> mayBridge() {
        if (bridges.isEmpty()) {
            return List.of();
        }
        forgetResolved();
        return bridges.stream()
                .flatMap(share -> writesOf(share).stream())
                .map(Effect::bag)
                .distinct()
                .toList();
    }

    private boolean follow(MatchHistory history, Sight sight, Late commit) {
        MatchTimeline timeline = history.timeline;
        // Steps order the changes of different bags already.
        List<String> bags = timeline.tracks.isEmpty() ? trigger.watched : List.of(commit.bag());
        NavigableSet<Long> times = new TreeSet<>();
        bags.forEach(bag -> times.addAll(recent.timesAfter(bag, commit.atUs())));
        boolean reachesBack = bags.stream().allMatch(bag -> recent.reachBack(bag, commit.atUs()));
        boolean isKnown = commit.order() == RecentWrites.Order.BY_DATE && reachesBack;
        boolean isLast = commit.order() == RecentWrites.Order.SINCE
                ? reachesBack && times.headSet(commit.cameUs()).isEmpty()
                : isKnown && times.isEmpty();
        if (isLast || !Lists.any(commit.writes(), write -> bearsOnALine(write, false))) {
            return false;
        }
        if (!isKnown
                || (timeline.tracks.isEmpty() && otherChangeUs > commit.atUs())
                || Lists.any(sight.awaited(), write -> bags.contains(write.bag()))
                || !timeline.canRedo(commit.bag(), commit.atUs(), times.first())) {
            doubt(history, sight, commit);
            return false;
        }
        times.add(commit.atUs());
        timeline.redo(commit.bag(), times, atUs -> recent.asAt(atUs, bags, sight.bags()), sight.match());
        history.touch();
        return true;
    }

    private void doubt(MatchHistory history, Sight sight, Late commit) {
        Match current = history.timeline.current();
        boolean lasts = sight.match() != null && current != null;
        boolean mayHaveBroken = Lists.any(commit.writes(), write -> bearsOnALine(write, true));
        if (current != null && lasts && !mayHaveBroken) {
            if (Lists.any(bridges, share -> context.state().prepared(share.getTxn()) == null)) {
                history.timeline.crowdedTimes.add(commit.bag(), current.beginUs(), context.steadyUs());
            }
            return;
        }
        history.timeline.crowdedTimes.add(commit.bag(), commit.atUs(), context.steadyUs() + 1);
        hasDoubted = true;
        if (lasts && trigger.rule.priority() == Priority.SAFETY) {
            history.cut();
        } else if (lasts || sight.match() == null) {
            trigger.firings.failures.mayHaveMissed(
                    trigger.rule,
                    "a commit came late to " + commit.bag() + ", and nothing shows which changes it preceded",
                    List.of(commit.bag()),
                    true);
        }
    }

    private boolean bearsOnALine(Effect write, boolean onlyByFailingIt) {
        return Lists.any(
                trigger.rule.when(),
                line -> line instanceof Line.Seek seek
                        && seek.bag().equals(write.bag())
                        && (!onlyByFailingIt || seek.is(Line.Verb.NONE) == write instanceof Effect.Put)
                        && LineHistory.patternOf(seek).fits(Ops.entry(write).tuple()));
    }

    private List<Prepared> bridges(Sight sight) {
        if (context.state().prepared().isEmpty() || recent.oldestUs(sight.changed()) == Long.MAX_VALUE) {
            return List.of();
        }
        List<Prepared> found = new ArrayList<>(0);
        for (Prepared share : context.state().prepared()) {
            List<Effect> writes = writesOf(share);
            Bags with = (bag, pattern) -> Overlay.find(sight.bags().find(bag, pattern), bag, pattern, writes);
            if (!writes.isEmpty() && Matcher.solve(trigger.rule.when(), Map.of(), with) instanceof Matcher.Solution) {
                found.add(share);
            }
        }
        return found;
    }

    private List<Effect> writesOf(Prepared share) {
        List<Effect> writes = new ArrayList<>(0);
        for (Op op : share.getOpsList()) {
            if (op.getStage() == 0 && Ops.writes(op) && trigger.watched.contains(op.getBag())) {
                writes.add(Ops.effect(op, context.plan()));
            }
        }
        return writes;
    }
}
