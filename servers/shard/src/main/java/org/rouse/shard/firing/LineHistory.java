package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.RulePast;
import org.rouse.shard.state.BagRef;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.OperatorNotes;
import org.rouse.shard.state.ShardBags;
import org.rouse.shard.state.SkippedReadings;
import org.rouse.tuples.Condition;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Extremes;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** The steps of one line of a rule, and its watermark. A step is dated by when it happened, and not by when the shard heard of it. */
final class LineHistory {
    /** The time of a first step that is presumed to have stood for ever. */
    static final long EVER_US = Long.MIN_VALUE / 2;

    /** How many tuples a step keeps, if a late change of another bag may have to be set beside them. */
    private static final int MOST_COMPARED = 512;

    final Line.Seek line;

    private final LeaderContext context;
    private final Watermarks watermarks;
    private final BagRef ref;
    private final Pattern pattern;
    private final boolean hasVariables;
    private final boolean bagHasVariables;
    private final List<Pattern> bagPatterns;
    /** How many tuples the rule's lines take from its bag. A line below them sees only the rest. */
    private final int takenFromBag;

    private final List<Step> steps = new ArrayList<>(2);
    private final boolean mayComeLate;
    private final int mostTuples;
    private long lastChangedUs = EVER_US;
    private long loggedWatermarkUs = EVER_US;
    /** What its bag held at the end of a blind time, until the line's point has a newer reading. */
    private @Nullable List<Entry> unrenewed;

    /** No later step is other than {@linkplain Step#isPlain plain}. */
    private long lastOddUs = Long.MIN_VALUE;

    /** For a {@code none} that began before its sensor's first reading, the time of that, which may be yet to come. */
    private long firstReadUs = EVER_US;

    private int unlogged;
    private long allGaps = -1;
    private int gaps;
    private int blindGaps;

    private @Nullable SkippedReadings lastSkipped;

    /** How well the time of a step was watched. In a gap its tuples are only those of the step before. */
    enum Watch {
        OBSERVED,
        /** The device observed, but a pause or a lost feed kept the rule from following it. */
        UNFOLLOWED,
        /** The device had yet to be read for the first time. */
        UNREAD,
        /** The device was without power or room, so its room may have changed and changed back. */
        BLIND,
        /** The log has only a summary. By that the line failed at some time, so the step shows it failing, but it may have held at others. */
        SKIPPED
    }

    /**
     * What fitted the line from one time until its next step.
     *
     * @param isCrowded too many tuples fitted to keep. It then has one if the whole rule matched, and none if not
     * @param isGuess its time is only a lower bound
     * @param lateByUs it may have happened so much before its time
     * @param ownUs its own time, if it had to be put after a guessed step, or {@link #EVER_US} if nobody knows that. Otherwise {@code atUs}
     */
    record Step(
            long atUs, List<Entry> tuples, boolean isCrowded, boolean isGuess, Watch watch, long lateByUs, long ownUs) {
        Step(long atUs, List<Entry> tuples, boolean isCrowded, boolean isGuess, Watch watch) {
            this(atUs, tuples, isCrowded, isGuess, watch, 0, atUs);
        }

        /** Whether it was observed, is dated well and has all its tuples, as nearly every step is. */
        boolean isPlain() {
            return watch == Watch.OBSERVED && !isCrowded && !isGuess && !mayBeLate() && !isPutOff();
        }

        boolean isPutOff() {
            return ownUs != atUs;
        }

        boolean mayBeLate() {
            return lateByUs > 0;
        }

        long earliestUs() {
            return atUs - lateByUs;
        }

        /** Whether it may have happened by this time, though it is dated after it. */
        boolean mayPrecede(long us) {
            return us >= earliestUs() && us < atUs;
        }

        Step lateBy(long us) {
            return us == lateByUs ? this : new Step(atUs, tuples, isCrowded, isGuess, watch, us, ownUs);
        }

        boolean isUnobserved() {
            return watch == Watch.UNFOLLOWED || watch == Watch.UNREAD || watch == Watch.BLIND;
        }

        boolean isSkipped() {
            return watch == Watch.SKIPPED;
        }

        Step dated(long newUs, boolean guess) {
            return new Step(newUs, tuples, isCrowded, guess, Watch.OBSERVED);
        }
    }

    /**
     * @param ofItsBag all the rule's lines on its bag. Each is tried on its tuples, so an old one stands only for a newer that none can tell from it
     * @param meetsLateChanges whether a line on another bag may come late
     */
    LineHistory(
            LeaderContext context,
            Watermarks watermarks,
            Line.Seek line,
            List<Line.Seek> ofItsBag,
            boolean meetsLateChanges) {
        this.context = context;
        this.watermarks = watermarks;
        this.line = line;
        ref = new BagRef(line.bag());
        pattern = patternOf(line);
        hasVariables = !line.variables().isEmpty();
        bagHasVariables = ofItsBag.stream().anyMatch(other -> !other.variables().isEmpty());
        bagPatterns = ofItsBag.stream().map(LineHistory::patternOf).toList();
        takenFromBag =
                (int) ofItsBag.stream().filter(other -> other.is(Line.Verb.GET)).count();
        mayComeLate = watermarks.mayComeLate(line);
        mostTuples = meetsLateChanges && hasVariables ? MOST_COMPARED : LoggedSteps.MOST_TUPLES;
        gaps = countGaps(true);
        blindGaps = countGaps(false);
        lastSkipped = skippedByDevice();
    }

    void begin(Step first) {
        lastChangedUs = context.plan().imports(bag()) ? context.steadyUs() : loggedChangeUs();
        add(first);
        Value point = line.is(Line.Verb.NONE) ? line.fields().get(0).condition().only() : null;
        if (point != null
                && context.plan().role(bag(), Tuple.of(point)) == PointSpec.Role.SENSOR
                && context.state().device(bag()).incarnation() == 0) {
            firstReadUs = Long.MAX_VALUE;
        }
    }

    /** Notes the first reading of its point, if these bags have just come to show one. */
    void followUnreadSensor(Bags bags, long atUs) {
        if (firstReadUs == Long.MAX_VALUE && bags.find(bag(), ofItsPoint()).hasNext()) {
            firstReadUs = atUs;
        }
    }

    /** Whether its device is known to have had no reading of the point before this time. */
    boolean isNoneOfAnUnreadSensorUntil(long atUs) {
        return firstReadUs >= atUs && !isUnheardAt(atUs);
    }

    /** When the log last changed its bag, if that is one of this building's. */
    long loggedChangeUs() {
        OperatorNotes.Change change = context.state().notes().lastChange(bag());
        return change == null ? EVER_US : change.steadyUs();
    }

    /** Nothing shows how the line stood before this time, if its first step is older. */
    long knownFromUs() {
        return lastChangedUs;
    }

    /** Replaces the first step, which the log does not have yet. */
    void beginAgain(List<Step> first) {
        steps.clear();
        first.forEach(this::add);
    }

    void resume(RulePast.Line logged, Step seen) {
        LoggedSteps.read(logged.getStepsList(), seen).forEach(this::append);
        loggedWatermarkUs = logged.hasWatermarkSteadyUs() ? logged.getWatermarkSteadyUs() : EVER_US;
        lastChangedUs = logged.hasKnownFromSteadyUs() ? logged.getKnownFromSteadyUs() : EVER_US;
        unrenewed = mayComeLate && at(last().atUs - 1).watch == Watch.BLIND ? readings() : null;
    }

    String bag() {
        return line.bag();
    }

    boolean isOfAnotherBuilding() {
        return context.plan().imports(bag());
    }

    List<Step> steps() {
        return steps;
    }

    Step last() {
        return steps.get(steps.size() - 1);
    }

    /** The first step stands for the times before it too. */
    Step at(long atUs) {
        int index = steps.size() - 1;
        while (index > 0 && steps.get(index).atUs > atUs) {
            index--;
        }
        return steps.get(index);
    }

    /** @param kind one of which no {@linkplain Step#isPlain plain} step is */
    boolean hasAny(Predicate<Step> kind) {
        for (int index = 0; !isPlain() && index < steps.size() && steps.get(index).atUs <= lastOddUs; index++) {
            if (kind.test(steps.get(index))) {
                return true;
            }
        }
        return false;
    }

    /** A sensor tells of its boot before it tells of its reading, so the step between the two is as blind as the gap. */
    boolean isBlindAt(long atUs) {
        return isInGapAt(Watch.BLIND, atUs);
    }

    /** A sensor that joins again after a pause tells only what it shows then. */
    boolean isUnfollowedAt(long atUs) {
        return isInGapAt(Watch.UNFOLLOWED, atUs);
    }

    /** Whether this step of another building's bag ends an unfollowed time. That building may still pass on readings from within it. */
    boolean hasJustBeenFollowedAgain(Step step) {
        return !isPlain()
                && step.equals(last())
                && at(step.atUs - 1).watch == Watch.UNFOLLOWED
                && isOfAnotherBuilding();
    }

    private boolean isInGapAt(Watch gap, long atUs) {
        Step step = at(atUs);
        return step.watch == gap
                || (at(step.atUs - 1).watch == gap
                        && (isUnheardAt(step.atUs + MatchTimeline.BLUR_US)
                                || at(step.atUs + MatchTimeline.BLUR_US).atUs > step.atUs));
    }

    /** When the gaps began of which this is the last. The instant between two of them shows only what stood before. */
    long unwatchedSinceUs(Step gap) {
        int index = steps.indexOf(gap);
        while (index >= 2
                && steps.get(index - 2).isUnobserved()
                && steps.get(index).atUs - steps.get(index - 1).atUs < MatchTimeline.BLUR_US) {
            index -= 2;
        }
        return steps.get(index).atUs;
    }

    /** Whether a step that is dated after this time may have made the line fail by then. */
    boolean mayFailEarlyAt(long atUs) {
        return hasAny(step -> step.mayPrecede(atUs) && !mayHold(step));
    }

    boolean mayHoldEarlyAt(long atUs) {
        return hasAny(step -> step.mayPrecede(atUs) && mayHold(step));
    }

    boolean wasBlind() {
        return hasAny(step -> step.watch == Watch.BLIND);
    }

    boolean stepsAt(long atUs) {
        return at(atUs).atUs == atUs;
    }

    /** Whether its step at this time is a device's sample, whose time is rough. A commit's is exact. */
    boolean isSampledAt(long atUs) {
        return mayComeLate
                && Stream.of(at(atUs - 1), at(atUs))
                        .flatMap(step -> step.tuples.stream())
                        .anyMatch(entry -> DeviceTupleIds.isSampled(entry.id()));
    }

    /** Whether what it showed at this time has been forgotten, or was never logged. */
    boolean isForgottenAt(long atUs) {
        return atUs < rememberedFromUs();
    }

    long rememberedFromUs() {
        long fromUs = Math.max(steps.get(0).atUs, lastChangedUs);
        return steps.size() == 1 ? fromUs : Math.min(fromUs, steps.get(1).atUs);
    }

    /** No step can still come that is older than this. */
    long watermarkUs() {
        if (!mayComeLate) {
            return Long.MAX_VALUE;
        }
        return unrenewed != null && Lists.any(unrenewed, this::awaitsRenewal)
                ? last().atUs
                : Math.max(Math.max(last().atUs, loggedWatermarkUs), watermarks.of(ref));
    }

    boolean isUnheardAt(long atUs) {
        return watermarkUs() < atUs;
    }

    /** Whether the line, taken alone, may be met by this step. */
    boolean mayHold(Step step) {
        return step.isCrowded || step.tuples.isEmpty() == line.is(Line.Verb.NONE);
    }

    /** What these bags show the line, as a step that has yet to be dated. One tuple stands for all if the line asks nothing more of it. */
    Step look(Bags bags, Matcher.@Nullable Solution match) {
        Iterator<Entry> found = bags.seek(line, pattern);
        int most = hasVariables || line.is(Line.Verb.GET) ? mostTuples : 1 + takenFromBag;
        List<Entry> tuples = new ArrayList<>(1);
        while (tuples.size() < most && found.hasNext()) {
            tuples.add(found.next());
        }
        if (!hasVariables || !found.hasNext()) {
            return new Step(EVER_US, tuples, false, false, Watch.OBSERVED);
        }
        List<Entry> witness = match == null
                ? List.of()
                : List.of(MatchTimeline.eventsIn(match.effects()).stream()
                        .filter(event -> event.bag().equals(bag()))
                        .map(Effect.Take::entry)
                        .findFirst()
                        .orElse(tuples.get(0)));
        return new Step(EVER_US, witness, true, false, Watch.OBSERVED);
    }

    boolean isNews(Step seen) {
        List<Entry> before = last().tuples;
        if (last().isSkipped() || seen.isCrowded != last().isCrowded || seen.tuples.size() != before.size()) {
            return true;
        }
        boolean tellsTuplesApart = bagHasVariables || (takenFromBag > 0 && bagPatterns.size() > 1);
        if ((tellsTuplesApart && !seen.isCrowded) || takesEventsOf(seen)) {
            return !seen.tuples.equals(before);
        }
        return !seen.isCrowded && bagPatterns.size() > 1 && !fits(seen.tuples).equals(fits(before));
    }

    boolean takesEventsOf(Step step) {
        return line.is(Line.Verb.GET)
                && !step.tuples.isEmpty()
                && DeviceTupleIds.isSampled(step.tuples.get(0).id());
    }

    /** Whether the bag has just come back from a time in which nobody watched it. If so, that time has become a step. */
    boolean followGap(long untilUs) {
        if (allGaps == watermarks.allGaps()) {
            return false;
        }
        allGaps = watermarks.allGaps();
        int before = gaps;
        gaps = countGaps(true);
        if (gaps == before) {
            return false;
        }
        int blindBefore = blindGaps;
        blindGaps = countGaps(false);
        boolean isBlind = blindGaps != blindBefore && mayComeLate;
        long fromUs = Math.max(last().atUs, Math.min(watermarks.beforeGap(bag()), untilUs - 2)) + 1;
        Watch watch = isBlind ? Watch.BLIND : hasNeverBeenRead() ? Watch.UNREAD : Watch.UNFOLLOWED;
        add(new Step(fromUs, last().tuples, last().isCrowded, false, watch));
        unrenewed = isBlind ? readings() : null;
        return true;
    }

    /** Asked as its device joins, which is logged before the first reading. Of another building's device only the bag is known. */
    private boolean hasNeverBeenRead() {
        return context.plan().devices().containsKey(bag())
                ? context.state().device(bag()).incarnation() == 1
                        || (mayComeLate && last().tuples.isEmpty() && readings().isEmpty())
                : !line.fields().isEmpty()
                        && last().tuples.isEmpty()
                        && readings().isEmpty();
    }

    /** Whether its point has just been read for the first time since a blind time. That is a step, even if the line fits as before. */
    boolean followFirstReading(long atUs) {
        List<Entry> old = unrenewed;
        if (old == null) {
            return false;
        }
        List<Entry> now = readings();
        if (now.equals(old)) {
            return false;
        }
        unrenewed = null;
        if (atUs - last().atUs < MatchTimeline.BLUR_US) {
            unrenewed = old.containsAll(now) ? now : null;
            return unrenewed == null && mayHold(last());
        }
        if (!Lists.any(old, reading -> !now.contains(reading) && predatesAJoin(reading, now))) {
            return false;
        }
        stayBlindUntil(atUs - 1);
        return true;
    }

    /** A sensor that has lost its memory dates its boot by the oldest event that it has kept. What it sensed since then is not told. */
    private void stayBlindUntil(long untilUs) {
        Step boot = steps.remove(steps.size() - 1);
        if (steps.isEmpty() || last().watch != Watch.BLIND) {
            append(new Step(boot.atUs, boot.tuples, boot.isCrowded, false, Watch.BLIND));
        }
        append(boot.dated(untilUs, false));
        unlogged = steps.size();
    }

    /** Whether it is a sensor's reading from before its device joined. Another building's bag shows that only by the reading that follows it. */
    private boolean predatesAJoin(Entry reading, List<Entry> newer) {
        if (!DeviceTupleIds.isSampled(reading.id())) {
            return false;
        }
        long incarnation = DeviceTupleIds.incarnation(reading.id());
        return context.plan().devices().containsKey(bag())
                ? context.plan().role(bag(), reading.tuple()) == PointSpec.Role.SENSOR
                        && incarnation != context.state().device(bag()).incarnation()
                : Lists.any(newer, other -> DeviceTupleIds.incarnation(other.id()) != incarnation);
    }

    private boolean awaitsRenewal(Entry reading) {
        return predatesAJoin(reading, List.of());
    }

    private List<Entry> readings() {
        List<Entry> found = new ArrayList<>(1);
        context.state().shardBags().find(bag(), ofItsPoint()).forEachRemaining(found::add);
        return found;
    }

    private Pattern ofItsPoint() {
        return new Pattern(List.of(line.fields().get(0).condition(), Condition.ANY));
    }

    boolean hasANewSummary() {
        return !Objects.equals(skippedByDevice(), lastSkipped);
    }

    /** The step that a new summary stands for, dated by its first reading. Null if there is none, or no such reading could have flipped the line. */
    @Nullable
    Step takeSummary() {
        SkippedReadings skipped = skippedByDevice();
        boolean isNew = !Objects.equals(skipped, lastSkipped);
        lastSkipped = skipped;
        if (skipped == null || !isNew || !line.fields().get(0).condition().accepts(Value.of(skipped.point()))) {
            return null;
        }
        Condition condition = line.fields().get(1).condition();
        Extremes extremes = skipped.extremes();
        boolean leastFits = condition.accepts(extremes.least());
        boolean allFit = leastFits && condition.accepts(extremes.greatest());
        boolean isMixed = !allFit && extremes.mayMeet(condition);
        if (!isMixed && allFit != last().tuples.isEmpty()) {
            return null;
        }
        boolean showsOne = isMixed ? line.is(Line.Verb.NONE) : allFit;
        List<Entry> tuples =
                showsOne ? List.of(skipped.showing(leastFits ? extremes.least() : extremes.greatest())) : List.of();
        return new Step(skipped.sinceUs(), tuples, false, false, isMixed ? Watch.SKIPPED : Watch.OBSERVED);
    }

    private @Nullable SkippedReadings skippedByDevice() {
        DeviceState device = mayComeLate ? ref.device(context.state()) : null;
        return device == null ? null : device.skipped();
    }

    void add(Step step) {
        if (!steps.isEmpty() && step.atUs <= last().atUs) {
            throw new IllegalStateException("the steps of " + bag() + " are out of order");
        }
        loggedWatermarkUs = Math.min(loggedWatermarkUs, step.atUs);
        append(step);
        unlogged++;
    }

    private void append(Step step) {
        steps.add(step);
        lastOddUs = step.isPlain() ? lastOddUs : Math.max(lastOddUs, step.atUs);
    }

    /** Whether all its steps surely are. */
    boolean isPlain() {
        return lastOddUs == Long.MIN_VALUE;
    }

    /** Drops the steps after this time, but for the first of all. */
    void forgetAfter(long atUs) {
        while (steps.size() > 1 && last().atUs > atUs) {
            steps.remove(steps.size() - 1);
        }
        unlogged = steps.size();
    }

    void forgetBefore(long atUs) {
        while (steps.size() > 1 && steps.get(1).atUs <= atUs) {
            steps.remove(0);
            lastOddUs = lastOddUs < steps.get(0).atUs ? Long.MIN_VALUE : lastOddUs;
        }
    }

    /** Makes the first step stand for forgotten ones, which may have happened as early as this. */
    void reachBackTo(long earliestUs) {
        steps.set(0, steps.get(0).lateBy(Math.max(0, steps.get(0).atUs - earliestUs)));
        lastOddUs = Math.max(lastOddUs, steps.get(0).atUs);
        unlogged = steps.size();
    }

    /** The steps that the log lacks, or all. The log is taken to have them from now on. */
    RulePast.Line.Builder takeNews(boolean whole, boolean withWatermark, LongPredicate matchedAt) {
        int kept = whole ? 0 : Math.max(0, steps.size() - unlogged);
        RulePast.Line.Builder news = RulePast.Line.newBuilder().setKept(kept);
        for (int index = kept; index < steps.size(); index++) {
            Step step = steps.get(index);
            Step before = index == 0 ? null : steps.get(index - 1);
            news.addSteps(LoggedSteps.write(before, step, matchedAt.test(step.atUs), context.clusterVersion()));
        }
        unlogged = 0;
        if (lastChangedUs > steps.get(0).atUs) {
            news.setKnownFromSteadyUs(lastChangedUs);
        }
        if (withWatermark && mayComeLate) {
            loggedWatermarkUs = watermarkUs();
            news.setWatermarkSteadyUs(loggedWatermarkUs);
        }
        return news;
    }

    private int countGaps(boolean withUnfollowed) {
        int unloggedGaps = mayComeLate ? watermarks.gapsInPauses(bag()) : 0;
        return unloggedGaps
                + context.state()
                        .shardBags()
                        .gaps(
                                bag(),
                                point -> point.equals(ShardBags.UNFOLLOWED) ? withUnfollowed : mindsTheGapOf(point));
    }

    /** A sensor with no reading ends the match of any line but a {@code none}, so only that minds the gap. Readings passed over end none. */
    private boolean mindsTheGapOf(String point) {
        boolean isPassedOver = point.startsWith(ShardBags.PASSED_OVER);
        String name = isPassedOver ? point.substring(ShardBags.PASSED_OVER.length()) : point;
        return (isPassedOver || line.is(Line.Verb.NONE))
                && line.fields().get(0).condition().accepts(Value.of(name));
    }

    private List<Boolean> fits(List<Entry> tuples) {
        return tuples.stream()
                .flatMap(entry -> bagPatterns.stream().map(each -> each.fits(entry.tuple())))
                .toList();
    }

    static Pattern patternOf(Line.Seek line) {
        return new Pattern(line.fields().stream().map(Line.Field::condition).toList());
    }
}
