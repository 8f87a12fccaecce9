package org.rouse.shard.firing;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.platform.Loop;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.firing.LinePast.Step;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.RulePast;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Value;

/**
 * Judges a rule on several bags by when its readings were taken. After an outage each device's samples come in a bunch, so the
 * shard's bags pass through states that the building never had, and leave out some that it did have.
 *
 * <p>It only sets the record of missed matches right, and leaves it to {@link FiredMatch} to tell one match from the next. In doubt a match counts. What it remembers is logged with the
 * changes that it follows, so the next leader goes on from there.
 */
final class Hindsight {
    /** Samples of two devices that are closer than this, and a fiftieth of their age, may have been taken in either order. */
    static final long BLUR_US = 1_000_000;
    /** By then a device that has sent nothing new is taken to have stayed as it was. */
    private static final long SETTLED_AFTER_US = 10_000_000;

    private final Tenure tenure;
    private final FailureLog failures;
    private final long id;
    private final Rule rule;
    private final long installedUs;
    /** False for a rule on no device, whose lines are followed only to time its {@code when for}. */
    private final boolean judgesOverlaps;
    /** An event that the shard has shown beside the other lines was a match, whenever it came. */
    private final boolean isOnEvents;

    final FiredMatch firedMatch;
    private final List<LinePast> lines = new ArrayList<>(0);
    /** A time within each match that is on record although the shard's bags never showed it. */
    private final NavigableSet<Long> recordedUs = new TreeSet<>();

    /** Whether the last leader may have been waiting to record a match. */
    private boolean isInherited;

    private boolean hasUnloggedRecord;
    private long turn;
    private boolean isMet;
    private long metSinceTurn;
    /** The last in which the rule's timer had run out, or had to begin again. */
    private long judgedTurn;
    /** Whether the lines are met, by a match that the timer has yet to judge. */
    private boolean isUnjudged;
    /** The line whose new step came late in this turn. */
    private @Nullable LinePast late;

    private Loop.@Nullable Timer settling;

    /** @param isDated false if a time that it rests on is only a guess */
    record Break(long fromUs, long untilUs, boolean isDated) {}

    Hindsight(Tenure tenure, FailureLog failures, long id, Rule rule, List<String> watched, long installedUs) {
        this.tenure = tenure;
        this.failures = failures;
        this.id = id;
        this.rule = rule;
        this.installedUs = installedUs;
        List<Line.Seek> seeks = rule.when().stream()
                .filter(Line.Seek.class::isInstance)
                .map(Line.Seek.class::cast)
                .toList();
        judgesOverlaps = watched.size() > 1
                && watched.stream()
                        .anyMatch(bag -> tenure.plan().devices().containsKey(bag)
                                || tenure.plan().imports(bag));
        isOnEvents = seeks.stream().anyMatch(this::asksForAnEvent);
        RulePast past = tenure.state().pasts().of(id);
        firedMatch = new FiredMatch(tenure, this, past);
        if (judgesOverlaps || (watched.size() > 1 && dwellUs() > 0)) {
            for (Line.Seek line : seeks) {
                int index = lines.size();
                lines.add(new LinePast(
                        tenure,
                        line,
                        seeks.stream()
                                .filter(other -> other.bag().equals(line.bag()))
                                .toList(),
                        index < past.getLinesCount() ? past.getLines(index).getStepsList() : List.of()));
                turn = Math.max(turn, lines.get(index).last().turn);
            }
            recordedUs.addAll(past.getRecordedSteadyUsList());
            metSinceTurn = turn;
            judgedTurn = turn;
            isInherited = judgesOverlaps && turn > 0;
            isMet = meets(lines.stream().map(LinePast::last).toList());
        }
    }

    /** Before the trigger follows a change. */
    void observe(@Nullable Long takenAbroadUs, String changedBag, @Nullable Long changedUs) {
        turn++;
        boolean changed = false;
        for (LinePast line : lines) {
            if (line.follow(turn, takenAbroadUs, line.line.bag().equals(changedBag) ? changedUs : null)) {
                changed = true;
                late = judgesOverlaps && isLate(line) ? line : late;
            }
        }
        if (changed) {
            boolean wasMet = isMet;
            isMet = meets(lines.stream().map(LinePast::last).toList());
            metSinceTurn = isMet && !wasMet ? turn : metSinceTurn;
            if (late != null && !wasMet) {
                warnIfUnknown(late);
            }
        }
    }

    /** Whether the match that the bags have just stopped showing was made of readings that never stood together. */
    boolean neverWas() {
        LinePast ender = late;
        if (ender == null || isMet || isOnEvents || !lines.stream().allMatch(line -> line.last().isDated)) {
            return false;
        }
        Step ended = ender.lastButOne();
        long endUs = ender.last().atUs;
        long fromUs = ended.atUs - blurUs(endUs);
        NavigableSet<Long> times = times().subSet(fromUs, true, endUs + blurUs(endUs), true);
        times.add(fromUs);
        for (long atUs : times.descendingSet()) {
            List<Step> steps = at(atUs, ender, ended);
            if (steps == null) {
                return false;
            }
            long withinUs = Math.max(ended.atUs, Math.min(atUs, endUs - 1));
            if (meets(steps) && !(wasShown(steps) && lastTurn(steps) <= metSinceTurn) && !isOnRecord(withinUs)) {
                noteRecorded(withinUs);
                return false;
            }
        }
        return true;
    }

    /**
     * Whether all lines held together for the rule's time between these two, in a match that is not on record yet. If so, it is taken to be
     * from now on.
     */
    boolean bearsOut(long beganUs, long endUs) {
        if (lines.isEmpty() || beganUs < knownSinceUs()) {
            return true;
        }
        NavigableSet<Long> times = times().subSet(beganUs, true, endUs, true);
        times.add(beganUs);
        times.add(endUs);
        Long sinceUs = null;
        for (long atUs : times) {
            List<Step> steps = at(atUs, null, null);
            if (atUs < endUs && (steps == null || meets(steps))) {
                sinceUs = sinceUs != null ? sinceUs : atUs;
            } else if (sinceUs != null && atUs - sinceUs >= dwellUs() && isUnrecorded(sinceUs, atUs)) {
                noteRecorded(sinceUs, atUs);
                return true;
            } else {
                sinceUs = null;
            }
        }
        return false;
    }

    /** When the change that is being followed happened. Empty if it has left every line as it was, or none can come late. */
    OptionalLong changedUs() {
        return lines.stream()
                .map(LinePast::last)
                .filter(step -> judgesOverlaps && step.turn == turn)
                .mapToLong(step -> step.atUs)
                .min();
    }

    List<LinePast> lines() {
        return lines;
    }

    /** The breaks between two matches that a reading which has just come late shows to have begun after this time, oldest first. */
    List<Break> lateBreaks(long afterUs) {
        LinePast cause = late;
        if (cause == null) {
            return List.of();
        }
        List<Break> breaks = new ArrayList<>(1);
        Long fromUs = null;
        boolean isDated = true;
        for (long atUs : times().tailSet(Math.max(cause.last().atUs, afterUs + 1), true)) {
            List<Step> steps = at(atUs, null, null);
            if (steps == null) {
                return breaks;
            }
            isDated &= steps.stream().allMatch(step -> step.isDated || step.atUs <= afterUs);
            if (meets(steps) && fromUs != null) {
                breaks.add(new Break(fromUs, atUs, isDated));
                fromUs = null;
            } else if (fromUs == null && !meets(steps) && holds(at(atUs, cause, cause.lastButOne()))) {
                fromUs = atUs;
            }
        }
        return breaks;
    }

    /** Where a break ends by what is known now. That is where it began, if readings have filled it. */
    long unfilledUntilUs(Break gap) {
        NavigableSet<Long> times = times().subSet(gap.fromUs(), true, gap.untilUs(), false);
        times.add(gap.fromUs());
        long untilUs = gap.untilUs();
        for (long atUs : times.descendingSet()) {
            if (!holds(at(atUs, null, null))) {
                break;
            }
            untilUs = atUs;
        }
        return untilUs;
    }

    /** The rule's timer has run out on the match that the bags show, or has had to begin again. */
    void timerHasJudged() {
        judgedTurn = turn;
    }

    /** After the trigger has followed the change. */
    void conclude() {
        if (late != null || settling != null || isInherited || isUnjudged) {
            recordUnshown(false);
        }
        isInherited = false;
        late = null;
        if (settling == null && !lines.isEmpty()) {
            long keptUs = tenure.steadyUs();
            for (LinePast line : lines) {
                boolean mayEndLate = line.mayComeLate() && line.mayHold(line.last());
                keptUs = Math.min(keptUs, mayEndLate ? line.last().atUs : line.knownUntilUs());
            }
            long forgottenUs = keptUs - 2 * blurUs(keptUs);
            keepOnRecordPast(forgottenUs);
            lines.forEach(line -> line.forgetBefore(forgottenUs));
            recordedUs.headSet(knownSinceUs()).clear();
            firedMatch.forgetBefore(knownSinceUs());
        }
        logNews();
    }

    void stop() {
        if (settling != null) {
            settling.cancel();
            settling = null;
        }
    }

    /** Records each match that has ended and that the trigger never judged. An event that the rule takes is one match for as long as it waits. */
    private void recordUnshown(boolean isSettled) {
        stop();
        Long beganUs = null;
        boolean judged = false;
        boolean sure = false;
        boolean met = false;
        List<Effect.Take> events = List.of();
        for (long atUs : times()) {
            List<Step> steps = at(atUs, null, null);
            Matcher.Solution match = steps == null ? null : match(steps);
            met = match != null;
            if (steps != null && match != null) {
                events = eventsTaken(match);
                judged = (beganUs != null && judged) || wasJudged(steps);
                sure = (beganUs != null && sure) || lines.stream().allMatch(line -> line.knownUntilUs() >= atUs);
                beganUs = beganUs != null ? beganUs : atUs;
            } else if (steps == null || events.stream().noneMatch(event -> isWaiting(event, steps))) {
                if (beganUs != null && steps != null && !judged) {
                    record(beganUs, atUs, sure || isSettled);
                }
                beganUs = null;
            }
        }
        if (beganUs != null && !judged && !met) {
            record(beganUs, tenure.steadyUs(), sure || isSettled);
        }
        isUnjudged = beganUs != null && !judged && met;
    }

    private void record(long beganUs, long endUs, boolean isSure) {
        if (!counts(beganUs, endUs)) {
            return;
        }
        if (isSure) {
            noteRecorded(beganUs, endUs);
            new OwedFiring(tenure, failures, rule).lapse(lines.get(0).line.bag(), "its match ended", false);
        } else if (settling == null) {
            settling = tenure.agenda().after(SETTLED_AFTER_US, () -> {
                recordUnshown(true);
                logNews();
            });
        }
    }

    private List<Effect.Take> eventsTaken(Matcher.Solution match) {
        return match.effects().stream()
                .filter(Effect.Take.class::isInstance)
                .map(Effect.Take.class::cast)
                .filter(take -> DeviceTupleIds.isSampled(take.entry().id()))
                .toList();
    }

    private boolean isWaiting(Effect.Take event, List<Step> steps) {
        return IntStream.range(0, lines.size())
                .anyMatch(index -> lines.get(index).line.bag().equals(event.bag())
                        && requireNonNull(steps.get(index).tuples).contains(event.entry()));
    }

    /** A timer may have seen only a part of its match, too short to count. */
    private boolean wasJudged(List<Step> steps) {
        return wasShown(steps) && (dwellUs() == 0 || steps.stream().allMatch(step -> step.turn <= judgedTurn));
    }

    /** At both ends, since later news can move either. */
    private void noteRecorded(long beganUs, long endUs) {
        noteRecorded(beganUs);
        noteRecorded(endUs - 1);
    }

    void noteRecorded(long atUs) {
        hasUnloggedRecord |= recordedUs.add(atUs);
    }

    private void logNews() {
        if ((hasUnloggedRecord || firedMatch.hasNews() || lines.stream().anyMatch(LinePast::hasNews))
                && tenure.clusterVersion() >= 3) {
            hasUnloggedRecord = false;
            RulePast.Builder news = RulePast.newBuilder().setRule(id).addAllRecordedSteadyUs(recordedUs);
            firedMatch.writeTo(news);
            lines.forEach(line -> news.addLines(line.takeNews()));
            tenure.log().recordLazily(Fact.newBuilder().setLookedBack(news));
        }
    }

    private boolean counts(long beganUs, long endUs) {
        return endUs >= Math.max(beganUs, installedUs) + Math.max(dwellUs(), BLUR_US) && isUnrecorded(beganUs, endUs);
    }

    /** What will be left of a match that is on record stays so, when the steps before this time are forgotten. */
    private void keepOnRecordPast(long forgottenUs) {
        Long knownUs = recordedUs.isEmpty() ? null : times().floor(forgottenUs);
        if (knownUs != null && recordedUs.first() < knownUs && isOnRecord(knownUs)) {
            noteRecorded(knownUs);
        }
    }

    /** Whether a match stood at this time, and is on record. */
    private boolean isOnRecord(long atUs) {
        return holds(at(atUs, null, null))
                && Stream.of(recordedUs.floor(atUs), recordedUs.ceiling(atUs))
                        .filter(Objects::nonNull)
                        .anyMatch(notedUs -> holdsThroughout(Math.min(notedUs, atUs), Math.max(notedUs, atUs)));
    }

    private boolean holdsThroughout(long fromUs, long untilUs) {
        return holds(at(fromUs, null, null))
                && times().subSet(fromUs, true, untilUs, true).stream().allMatch(atUs -> holds(at(atUs, null, null)));
    }

    private boolean isUnrecorded(long beganUs, long endUs) {
        return recordedUs.subSet(beganUs, endUs).isEmpty();
    }

    /** What another device showed that long ago may be forgotten, as it is after an outage of the whole shard. */
    private void warnIfUnknown(LinePast line) {
        Step ended = line.lastButOne();
        if (rule.priority() == Priority.SAFETY
                && line.mayHold(ended)
                && ended.turn > 0
                && line.last().atUs - ended.atUs >= dwellUs()
                && lines.stream()
                        .anyMatch(other -> other.mayComeLate()
                                && other.steps().get(0).turn < ended.turn
                                && other.at(ended.atUs + blurUs(ended.atUs)) == null)) {
            failures.alarm(
                    "missed",
                    rule,
                    "this safety rule may have missed a match: readings of " + line.line.bag()
                            + " came too late to tell");
        }
    }

    private boolean isLate(LinePast line) {
        long atUs = line.last().atUs;
        for (LinePast other : lines) {
            if (other.last().atUs > atUs + blurUs(atUs) && !other.line.bag().equals(line.line.bag())) {
                return true;
            }
        }
        return false;
    }

    private NavigableSet<Long> times() {
        NavigableSet<Long> times = new TreeSet<>();
        lines.forEach(line -> line.steps().forEach(step -> times.add(step.atUs)));
        return times;
    }

    private long knownSinceUs() {
        long sinceUs = Long.MIN_VALUE;
        for (LinePast line : lines) {
            sinceUs = Math.max(sinceUs, line.steps().get(0).atUs);
        }
        return sinceUs;
    }

    /** Each line's step at that time, except that one line may be given. Null if any is unknown. */
    @Nullable
    List<Step> at(long atUs, @Nullable LinePast given, @Nullable Step itsStep) {
        List<Step> steps = new ArrayList<>(lines.size());
        for (LinePast line : lines) {
            Step step = line.equals(given) ? itsStep : line.at(atUs);
            if (step == null || step.tuples == null) {
                return null;
            }
            steps.add(step);
        }
        return steps;
    }

    private boolean holds(@Nullable List<Step> steps) {
        return steps != null && meets(steps);
    }

    private boolean meets(List<Step> steps) {
        return match(steps) != null;
    }

    /** Two lines on one bag may date a change differently. Here one that found nothing is not met by what the other found. */
    boolean surelyHolds(@Nullable List<Step> steps) {
        return steps != null && match(steps, (bag, entry) -> isDenied(bag, entry, steps)) != null;
    }

    private boolean isDenied(String bag, Entry entry, List<Step> steps) {
        return IntStream.range(0, lines.size())
                .anyMatch(index -> lines.get(index).wouldFind(bag, entry)
                        && requireNonNull(steps.get(index).tuples).isEmpty());
    }

    private Matcher.@Nullable Solution match(List<Step> steps) {
        return match(steps, (bag, entry) -> false);
    }

    private Matcher.@Nullable Solution match(List<Step> steps, BiPredicate<String, Entry> isLeftOut) {
        if (steps.stream().anyMatch(step -> step.tuples == null)) {
            return null;
        }
        Bags then = (bag, pattern) -> IntStream.range(0, lines.size())
                .filter(index -> lines.get(index).line.bag().equals(bag))
                .boxed()
                .flatMap(index -> requireNonNull(steps.get(index).tuples).stream())
                .filter(entry -> pattern.fits(entry.tuple()) && !isLeftOut.test(bag, entry))
                .distinct()
                .iterator();
        return Matcher.solve(rule.when(), Map.of(), then) instanceof Matcher.Solution solution ? solution : null;
    }

    /** Whether the shard's bags held all of these at once. */
    private static boolean wasShown(List<Step> steps) {
        long lastTurn = lastTurn(steps);
        return steps.stream().allMatch(step -> step.turn < lastTurn);
    }

    /** The turn in which the first of them gave way. */
    private static long lastTurn(List<Step> steps) {
        return steps.stream().mapToLong(step -> step.nextTurn).min().orElseThrow();
    }

    long blurUs(long atUs) {
        return BLUR_US + Math.max(0, tenure.steadyUs() - atUs) / 50;
    }

    private long dwellUs() {
        return rule.dwell().toNanos() / 1000;
    }

    /** A tuple that is taken abroad may be one. */
    private boolean asksForAnEvent(Line.Seek line) {
        DeviceSpec device = tenure.plan().devices().get(line.bag());
        if (line.is(Line.Verb.GET) && tenure.plan().imports(line.bag())) {
            return true;
        }
        return device != null
                && device.getPointsList().stream()
                        .anyMatch(point -> point.getRole() == PointSpec.Role.EVENT
                                && line.fields().get(0).condition().accepts(Value.of(point.getName())));
    }
}
