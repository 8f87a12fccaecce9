package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.shard.firing.LineHistory.Step;
import org.rouse.shard.firing.MatchTimeline.Sight;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.Lists;

/** Turns what a rule's bags show into dated steps of its lines. Each method gives the time of the oldest step that it has added, or null. */
final class NewSteps {
    private final LeaderContext context;
    private final Watermarks watermarks;
    private final List<LineHistory> tracks;
    private final WhenTruth truth;

    private record News(LineHistory track, Step step) {}

    NewSteps(LeaderContext context, Watermarks watermarks, List<LineHistory> tracks, WhenTruth truth) {
        this.context = context;
        this.watermarks = watermarks;
        this.tracks = tracks;
        this.truth = truth;
    }

    /** The changes of one fact share a time, so that no state between them is ever seen. */
    @Nullable
    Long addSteps(Sight sight, long nowUs, long startUs) {
        Long changedUs = sight.changedUs();
        long atUs = changedUs != null && changedUs < context.steadyUs() ? changedUs : nowUs;
        if (atUs <= startUs && context.plan().schedule(sight.changed()) != null) {
            // A span that a step of the clock has passed over is dated back, though it came after the edit.
            atUs = startUs + 1;
        }
        List<News> news = List.of();
        boolean followsAGuess = false;
        for (LineHistory track : tracks) {
            Step seen = track.look(sight.bags(), sight.match());
            Step last = track.last();
            if (track.followGap(atUs) || track.followFirstReading(atUs) || track.isNews(seen)) {
                followsAGuess |= last.isGuess() || last.isPutOff() || track.hasJustBeenFollowedAgain(last);
                news = Lists.concat(news, List.of(new News(track, seen)));
                atUs = Math.max(atUs, track.last().atUs() + 1);
            }
        }
        for (LineHistory track : tracks) {
            track.followUnreadSensor(sight.bags(), atUs);
        }
        if (news.isEmpty()) {
            return null;
        }
        boolean isGuess = changedUs != null
                && context.plan().devices().containsKey(sight.changed())
                && watermarks.isLooselyDated(sight.changed());
        long ownUs = atUs;
        if (changedUs != null && changedUs < atUs && followsAGuess && !isGuess) {
            ownUs = changedUs;
        } else if (changedUs != null && changedUs >= context.steadyUs() && isGuess) {
            // A guess reaches the present only if the steady clock has missed some time.
            ownUs = LineHistory.EVER_US;
        }
        long lateByUs = lateByUs(sight);
        for (News each : news) {
            Step seen = each.step;
            each.track.add(new Step(
                    atUs, seen.tuples(), seen.isCrowded(), isGuess, LineHistory.Watch.OBSERVED, lateByUs, ownUs));
        }
        return atUs;
    }

    private long lateByUs(Sight sight) {
        return sight.changedUs() == null ? 0 : watermarks.lateByUs(sight.changed());
    }

    /** Puts the readings that a sample has replaced before it. */
    @Nullable
    Long addSummaries(Sight sight) {
        if (!Lists.any(tracks, LineHistory::hasANewSummary)) {
            return null;
        }
        List<News> news = new ArrayList<>(1);
        long atUs = LineHistory.EVER_US;
        for (LineHistory track : tracks) {
            Step step = track.takeSummary();
            if (step != null) {
                news.add(new News(track, step));
                atUs = Math.max(atUs, Math.max(step.atUs(), track.last().atUs() + 1));
            }
        }
        for (News each : news) {
            each.track.add(new Step(atUs, each.step.tuples(), false, false, each.step.watch()).lateBy(lateByUs(sight)));
        }
        return news.isEmpty() ? null : atUs;
    }

    /** An awaited write hides the earlier changes to its bag that are still on their way. One of those that fails its line was a break. */
    @Nullable
    Long revealBreak(Sight sight, @Nullable Long untilUs) {
        if (untilUs == null
                || sight.awaited().stream().noneMatch(write -> write.bag().equals(sight.changed()))) {
            return null;
        }
        for (List<LineHistory> group : truth.groups()) {
            LineHistory track = group.size() == 1 ? group.get(0) : null;
            if (track != null
                    && track.bag().equals(sight.changed())
                    && track.last().atUs() < untilUs - 1) {
                Step before = track.last();
                Step beneath = track.look(context.state().shardBags(), sight.match());
                if (track.mayHold(before)
                        && !track.mayHold(beneath)
                        && track.mayHold(track.look(sight.bags(), sight.match()))) {
                    track.add(beneath.dated(untilUs - 1, false));
                    track.add(before.dated(untilUs, false));
                    return untilUs - 1;
                }
            }
        }
        return null;
    }
}
