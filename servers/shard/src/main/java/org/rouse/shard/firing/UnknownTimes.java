package org.rouse.shard.firing;

import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.rouse.rules.Rule;
import org.rouse.shard.firing.LineHistory.Step;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.Lists;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Value;

/** Puts on record the matches that a late step may make with lines of which nothing shows how they stood then. */
final class UnknownTimes {
    private final LeaderContext context;
    private final FailureLog failures;
    private final MatchTimeline timeline;
    private final WatermarkQueries inquiries;
    private final Rule rule;
    private final long dwellUs;

    /** For each line, the late step that last got a record while it still held. Its end needs no other. */
    private final Map<LineHistory, Long> judgedStartsUs = new HashMap<>(0);

    UnknownTimes(Trigger trigger, MatchTimeline timeline, WatermarkQueries inquiries) {
        this.timeline = timeline;
        this.inquiries = inquiries;
        context = trigger.context;
        failures = trigger.firings.failures;
        rule = trigger.rule;
        dwellUs = trigger.dwellUs();
    }

    /** A new step can show that there may have been a match where the timeline has none, since it lacks what some line showed then. */
    void judge(long stepUs) {
        for (LineHistory track : timeline.isOnOneBag ? List.<LineHistory>of() : timeline.tracks) {
            if (track.steps().size() > 2 && track.last().atUs() == stepUs) {
                if (!track.mayHold(track.last()) && heldWhileOthersAreForgotten(track)) {
                    cameTooLate(track, track.at(stepUs - 1).atUs(), stepUs);
                } else if (track.mayHold(track.last())
                        && (mayHaveFittedInItsGap(track) || wasPutOffPastAMatch(track))) {
                    cameTooLate(track.bag());
                }
            }
        }
    }

    void cameTooLate(String bag) {
        failures.mayHaveMissed(rule, "readings of " + bag + " came too late to tell", List.of(bag), true);
    }

    /** One record stands for all the matches that the line may have had between these times, while another line's steps are forgotten. */
    private void cameTooLate(LineHistory track, long fromUs, long untilUs) {
        long knownUs = timeline.tracks.stream()
                .filter(other -> !other.bag().equals(track.bag()))
                .mapToLong(LineHistory::rememberedFromUs)
                .max()
                .orElse(untilUs);
        String since = fromUs < LineHistory.EVER_US / 2 ? "" : " from " + second(fromUs);
        String why = "readings of " + track.bag() + " came too late to tell how often it matched" + since + " until "
                + second(Math.max(fromUs, Math.min(knownUs, untilUs)) + 1_000_000);
        failures.mayHaveMissed(rule, why, List.of(track.bag()), true);
    }

    private Instant second(long steadyUs) {
        return Instant.ofEpochSecond(context.wallUs(steadyUs) / 1_000_000);
    }

    /** A line that still holds may have begun to in time for a match that the others have ended and forgotten. False while it waits. */
    boolean judgeLateStart(LineHistory track, boolean mayWait) {
        long fromUs = track.last().atUs();
        if (track.steps().size() < 2
                || !track.mayHold(track.last())
                || (track.mayHold(track.at(fromUs - 1)) && !changesASharedValue(track))
                || isJudged(track, fromUs)) {
            return true;
        }
        Predicate<LineHistory> isForgotten =
                forgottenBeside(track, fromUs + Math.max(dwellUs, timeline.blurUs(fromUs)));
        if (!Lists.any(timeline.tracks, isForgotten)
                || !timeline.truth.mayHold(fromUs, isForgotten)
                || timeline.truth.holds(fromUs, isForgotten)) {
            return true;
        }
        if (track.isUnheardAt(fromUs + dwellUs) && mayWait && inquiries.awaitsVerdict(fromUs, List.of(track.bag()))) {
            return false;
        }
        judgedStartsUs.put(track, fromUs);
        cameTooLate(track, fromUs, context.steadyUs());
        return true;
    }

    /** Whether the line's last step changes a value that another line is compared with. That can begin a match, though the line held before. */
    private boolean changesASharedValue(LineHistory track) {
        return Lists.any(
                        rule.when(),
                        other -> !track.bag().equals(other.bag())
                                && !Collections.disjoint(other.variables(), track.line.variables()))
                && hasANewTuple(
                        track.at(track.last().atUs() - 1).tuples(), track.last().tuples());
    }

    /** Both are oldest first, so one walk finds all that have stayed. */
    private static boolean hasANewTuple(List<Entry> before, List<Entry> after) {
        int stayed = 0;
        for (Entry old : before) {
            stayed += stayed < after.size() && after.get(stayed).equals(old) ? 1 : 0;
        }
        return Lists.any(
                after.subList(stayed, after.size()),
                now -> !Lists.any(before, old -> old.tuple().equals(now.tuple())));
    }

    private boolean isJudged(LineHistory track, long startUs) {
        return Objects.equals(judgedStartsUs.get(track), startUs);
    }

    private static Predicate<LineHistory> forgottenBeside(LineHistory track, long atUs) {
        return other -> !other.bag().equals(track.bag()) && other.isForgottenAt(atUs);
    }

    private boolean heldWhileOthersAreForgotten(LineHistory track) {
        Step ended = track.steps().get(track.steps().size() - 2);
        long fromUs = ended.atUs();
        long untilUs = track.last().atUs();
        Predicate<LineHistory> isForgotten = forgottenBeside(track, fromUs + timeline.blurUs(fromUs));
        return untilUs - fromUs >= dwellUs
                && !isJudged(track, fromUs)
                && track.mayHold(ended)
                && Lists.any(timeline.tracks, isForgotten)
                && (timeline.matches().stream().noneMatch(match -> match.beginUs() < untilUs && match.endUs() > fromUs)
                        || goesOnOnlyByForgottenLines(track, untilUs))
                && timeline.truth.mayHold(fromUs, isForgotten);
    }

    /** An alternative that fits now is presumed to have done so all along, and hides the end of the line's own match. */
    private boolean goesOnOnlyByForgottenLines(LineHistory track, long atUs) {
        Predicate<LineHistory> isForgotten = forgottenBeside(track, atUs + timeline.blurUs(atUs));
        return timeline.matchAt(atUs) != null && !timeline.truth.holds(atUs, isForgotten);
    }

    /** A sensor that fits as it comes back from a gap came to do so at some time in it. The other lines may have held and ended since. */
    private boolean mayHaveFittedInItsGap(LineHistory track) {
        Step gap = track.steps().get(track.steps().size() - 3);
        long backUs = track.steps().get(track.steps().size() - 2).atUs();
        if (!gap.isUnobserved() || track.mayHold(gap) || track.last().atUs() - backUs > MatchTimeline.BLUR_US) {
            return false;
        }
        Long sinceUs = null;
        for (long atUs : timeline.truth.times(Math.max(track.unwatchedSinceUs(gap), timeline.horizonUs()), backUs)) {
            if (Lists.any(
                    timeline.truth.groups(), group -> group.size() == 1 && isUnreadBeside(track, group.get(0), atUs))) {
                sinceUs = null;
            } else if (timeline.truth.mayHold(atUs, track::equals)) {
                sinceUs = sinceUs == null && timeline.matchAt(atUs) == null ? Long.valueOf(atUs) : sinceUs;
                sinceUs = timeline.matchAt(atUs) == null ? sinceUs : null;
            } else if (sinceUs != null
                    && sinceUs > LineHistory.EVER_US + 1
                    && atUs - sinceUs >= Math.max(dwellUs, MatchTimeline.BLUR_US)) {
                return true;
            } else {
                sinceUs = null;
            }
        }
        return false;
    }

    /** A reading is put after the one before it, even if that was dated by a guess. The other lines may have held and ended in between. */
    private boolean wasPutOffPastAMatch(LineHistory track) {
        long stepUs = track.last().atUs();
        long fromUs = track.last().ownUs();
        if (fromUs == stepUs
                || fromUs == LineHistory.EVER_US
                || (track.mayHold(track.at(stepUs - 1)) && !changesASharedValue(track))) {
            return false;
        }
        Map<String, Value> values = valuesOfItsLastStep(track);
        Long sinceUs = null;
        for (long atUs : timeline.truth.times(fromUs, stepUs)) {
            if (timeline.truth.mayHoldWith(
                    values, atUs, other -> other.bag().equals(track.bag()) || other.isForgottenAt(atUs))) {
                sinceUs = sinceUs != null ? sinceUs : Long.valueOf(atUs);
            } else if (sinceUs != null && atUs - sinceUs >= Math.max(dwellUs, MatchTimeline.BLUR_US)) {
                return true;
            } else {
                sinceUs = null;
            }
        }
        return false;
    }

    /** None, unless it has just one tuple. */
    private static Map<String, Value> valuesOfItsLastStep(LineHistory track) {
        Map<String, Value> values = new HashMap<>();
        Step step = track.last();
        for (int index = 0;
                step.tuples().size() == 1
                        && !step.isCrowded()
                        && index < track.line.fields().size();
                index++) {
            String variable = track.line.fields().get(index).variable();
            if (variable != null) {
                values.put(variable, step.tuples().get(0).tuple().get(index));
            }
        }
        return values;
    }

    /** A device that has never been read shows no tuple, which is no sign that its {@code none} held. */
    private static boolean isUnreadBeside(LineHistory track, LineHistory other, long atUs) {
        return !other.bag().equals(track.bag())
                && (other.at(atUs).watch() == LineHistory.Watch.UNREAD
                        || other.hasAny(step -> step.watch() == LineHistory.Watch.UNREAD && step.atUs() > atUs));
    }
}
