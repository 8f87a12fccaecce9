package org.rouse.shard.firing;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Verb;
import org.rouse.platform.Loop;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Alternatives;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.battery.Spender;
import org.rouse.shard.firing.MatchTimeline.Match;
import org.rouse.shard.home.HomeTransaction;
import org.rouse.shard.home.Work;
import org.rouse.shard.leading.Culprit;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Disabled;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.state.RaisedAlarms;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Value;

/** One rule, its match, and the firings that it has under way. */
abstract sealed class Trigger implements Work.Owner permits MatchTrigger, QueueTrigger {
    static final String MATCH_ENDED = "its match ended before the decision";

    private static final long FAULTS_LOGGED_EVERY_US = 1_000_000;

    final Firings firings;
    final Tenure tenure;
    /** The hash of the rule's text. */
    final long id;

    final Rule rule;
    final Pace pace;
    /** The bags of its {@code when} lines, and those of them that it takes from. */
    final List<String> watched;

    final List<String> taken;

    final Choice choice;
    final RuleHours schedule;
    final Repeats repeats;
    /** What its commits have taken in another building, and the copy of that bag still shows. */
    final List<Effect.Take> gone = new ArrayList<>(0);

    /** The watched bag that changed last, and a count of all their changes. */
    String changed;

    int changes;
    /** When the change that has yet to be followed really happened, if the news of it came late. */
    @Nullable
    Long changedUs;

    /** Whether it is new in this leader's time, so that none of its matches is older than its first review. */
    private final boolean isNew;
    /** Whether the clock has turned since the last review. */
    boolean clockTurned;

    @Nullable
    OwedFiring owed;

    /** Null until its bags first show something that can be trusted. */
    private @Nullable DerivedMatches matches;

    /** What the rule's earlier text owed for the match that this one finds. */
    private @Nullable OwedFiring inherited;

    /** False once all its devices have joined after a pause. */
    private boolean mayBeResuming = true;

    private final boolean hasAlternatives;
    private final List<String> bags;
    private final RestoreWait restoreWait;
    private final Spender spender;

    private final LoopSense loopSense;

    private Loop.@Nullable Timer enabling;
    private long faultLoggedUs = Long.MIN_VALUE / 2;
    private boolean retired;
    private boolean isFaulty;

    Trigger(Firings firings, long id, Rule rule) {
        this.firings = firings;
        this.id = id;
        this.tenure = firings.tenure;
        this.rule = rule;
        pace = new Pace(tenure, id, firings.random, rule.priority(), () -> firings.review(this));
        hasAlternatives = Alternatives.occurIn(rule.when());
        choice = new Choice(tenure, rule, () -> view(List.of()));
        schedule = RuleHours.of(rule);
        repeats = new Repeats(tenure, id, rule, schedule.isDaily());
        watched = rule.when().stream()
                .map(Line::bag)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        isNew = firings.hasFollowedAPlan();
        restoreWait = new RestoreWait(this, tenure, rule.when());
        taken = bagsOf(rule, Line.Verb.GET);
        loopSense = new LoopSense(rule);
        noteGone(tenure.state().takenAbroad().by(rule.name()));
        bags = rule.lines().stream()
                .map(Line::bag)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        spender = Spender.of(
                Long.hashCode(id),
                followsAState(),
                Protos.urgency(rule.priority()),
                rule.deadline().toNanos() / 1000);
        changed = watched.isEmpty() ? "" : watched.get(0);
    }

    static Trigger of(Firings firings, long id, Rule rule) {
        long buildings = rule.when().stream()
                .map(Line::bag)
                .filter(Objects::nonNull)
                .map(bag -> firings.tenure.plan().owns(bag) ? firings.tenure.building() : Names.building(bag))
                .distinct()
                .count();
        boolean oneAtATime = !rule.dwell().isZero() || !rule.rest().isZero() || Alternatives.occurIn(rule.when());
        return buildings == 1 && !oneAtATime && !bagsOf(rule, Line.Verb.GET).isEmpty()
                ? new QueueTrigger(firings, id, rule)
                : new MatchTrigger(firings, id, rule);
    }

    /** Brings the match up to date with the bags, and starts or cancels firings to suit. A part of a bag proves nothing, so the rule then stands still. */
    final void review() {
        reviewIfPossible();
        changedUs = null;
    }

    private void reviewIfPossible() {
        if (retired || lacksABag()) {
            return;
        }
        gone.removeIf(take -> !isShown(take));
        Matcher.Solution solution = match(gone);
        if (restoreWait.holdsBack(solution != null)) {
            return;
        }
        // Only a timer needs to know when a minute that is shown late began.
        boolean isDated = !changed.equals(Names.CLOCK) || dwellUs() > 0;
        MatchTimeline.Sight sight =
                new MatchTimeline.Sight(changed, isDated ? changedUs : null, view(gone), awaited(), solution);
        DerivedMatches derived = matches != null ? matches : begin(sight);
        derived.observe(sight);
        follow(derived, solution);
        derived.conclude();
        clockTurned = false;
    }

    /** Whether what an alarm of this kind says of the rule is still so, or cannot be told. */
    final boolean causeLasts(String kind) {
        Mark mark = tenure.state().mark(id);
        boolean isUnknown = isFaulty || lacksABag();
        Match current = matches == null ? null : matches.timeline.current();
        boolean hasCommitted = current != null && history().commitIn(current) != null;
        return switch (kind) {
            case RaisedAlarms.UNWORKABLE -> isUnknown;
            case RaisedAlarms.BLOCKED -> isUnknown || owed != null || (mark != null && !mark.getFired());
            default -> isUnknown || mark != null || hasCommitted;
        };
    }

    private DerivedMatches begin(MatchTimeline.Sight sight) {
        DerivedMatches derived = DerivedMatches.of(this, sight, isNew ? tenure.steadyUs() : Track.EVER_US);
        matches = derived;
        Match current = derived.timeline.current();
        if (inherited != null && current != null) {
            derived.verdicts.inheritDebt();
            if (inherited.isOnRecord()) {
                derived.history.noteAttempt(current.beginUs());
            }
        }
        inherited = null;
        return derived;
    }

    private boolean lacksABag() {
        for (String bag : watched) {
            if (tenure.state().shelves().bag(bag) == null
                    || tenure.state().copies().isUnfinished(bag)) {
                return true;
            }
        }
        return false;
    }

    final long dwellUs() {
        return rule.dwell().toNanos() / 1000;
    }

    final void retire(String why) {
        retired = true;
        restoreWait.stop();
        cancel(why);
        if (matches != null) {
            matches.verdicts.judgeAll();
            matches.inquiries.stop();
        }
    }

    /** The match that a retired rule owed is missed, unless its new text meets that too, with the same events, and owes it from now on. */
    final void bequeath(@Nullable Trigger heir, String why) {
        OwedFiring due = owed != null ? owed : inherited;
        dropOwed();
        Match current = matches == null ? null : matches.timeline.current();
        if (due == null || (matches != null && current != null && matches.history.commitIn(current) != null)) {
            return;
        }
        Matcher.Solution same = heir == null || heir.lacksABag() ? null : heir.match(heir.gone);
        if (heir != null
                && same != null
                && MatchTimeline.eventsIn(same.effects()).containsAll(due.events)) {
            heir.inherited = due;
        } else {
            firings.failures.missed(rule, changed, excuse(why), due.events, !due.isOnRecord());
        }
    }

    @Override
    public final Culprit culprit() {
        return Culprit.rule(rule.name(), id);
    }

    final boolean isRetired() {
        return retired;
    }

    /** A disabled rule still follows its match, so that it fires for one that began meanwhile and not again for an old one. */
    final boolean mayFire() {
        if (owed != null) {
            owed.watch(this::holdup);
        }
        Disabled disabled = disabled();
        if (tenure.isPaused()
                || (isResuming()
                        && !(Matcher.solve(rule.when(), Map.of(), tenure.state().shelves())
                                instanceof Matcher.Solution))) {
            return false;
        }
        if (enabling != null) {
            enabling.cancel();
        }
        enabling = disabled == null
                ? null
                : tenure.agenda().after(disabled.getUntilSteadyUs() - tenure.steadyUs(), () -> firings.review(this));
        return disabled == null && pace.permits(tenure.rations().waitUs(bags, spender));
    }

    @Override
    public final OptionalInt cause() {
        return OptionalInt.of(spender.cause());
    }

    @Override
    public final boolean isOnReadings() {
        return spender.onReadings();
    }

    @Override
    public final OptionalInt cascade() {
        return OptionalInt.of(pace.cascade());
    }

    /** A feed that is sent again has no counts. */
    @Override
    public final boolean isCountWhole() {
        return !pace.isDoubted()
                && watched.stream()
                        .allMatch(bag -> Names.belongsToNoBuilding(bag)
                                || Names.building(bag).equals(tenure.building()));
    }

    /** A firing with so many before it has made this change. */
    final void setOff(LoopSense.Change change, int cascade, Pace.Count count) {
        loopSense.setOffAfter(change, cascade).ifPresent(length -> pace.setOffAfter(length, count));
    }

    /** Starts or cancels firings to suit the match that stands. {@code solution} meets the lines now, if anything does. */
    abstract void follow(DerivedMatches derived, Matcher.@Nullable Solution solution);

    abstract void cancel(String why);

    /** The firing that is next to commit. */
    abstract @Nullable HomeTransaction foremost();

    /** The oldest way to meet the {@code when} lines once some tuples are taken. */
    final Matcher.@Nullable Solution match(List<? extends Effect> takes) {
        Matcher.Result result = Matcher.solve(rule.when(), Map.of(), view(takes));
        isFaulty = result instanceof Matcher.Fault;
        if (result instanceof Matcher.Fault fault) {
            log(fault);
        }
        return result instanceof Matcher.Solution solution ? solution : null;
    }

    /** The committed writes that count for this rule, and have yet to reach its bags. */
    private List<Effect> awaited() {
        return tenure.state().spread().missingFrom(watched, hasAlternatives);
    }

    /** The bags as they were last heard, with every commit whole, and without some tuples. */
    private Bags view(List<? extends Effect> takes) {
        Bags shelves = tenure.isPaused()
                ? firings.unlogged
                : isResuming()
                        ? UnloggedBags.asLastHeard(tenure)
                        : tenure.state().shelves();
        List<Effect> effects = new ArrayList<>(awaited());
        effects.addAll(takes);
        return effects.isEmpty()
                ? shelves
                : (bag, pattern) -> Overlay.find(shelves.find(bag, pattern), bag, pattern, effects);
    }

    /** The logged readings of a device are from before a pause until it has joined again. */
    private boolean isResuming() {
        mayBeResuming = mayBeResuming
                && watched.stream()
                        .anyMatch(bag -> tenure.plan().devices().containsKey(bag)
                                && tenure.state().device(bag).beforeResume() != null);
        return mayBeResuming;
    }

    /** The match that stands is due, and has been since this time within it. */
    final OwedFiring owe(DerivedMatches derived, Match match, long atUs) {
        if (owed != null && !isOwedFor(owed, derived, match)) {
            dropOwed();
            pace.forgetFailures();
        }
        if (owed == null) {
            owed = new OwedFiring(tenure, firings.failures, rule, atUs, match.events());
            derived.history.noteOwed(match);
        }
        return owed;
    }

    private static boolean isOwedFor(OwedFiring due, DerivedMatches derived, Match match) {
        return due.events.equals(match.events()) && (match.contains(due.matchUs) || derived.timeline.isHead(match));
    }

    /** No firing is due any more. Whether the match was missed is for {@link Verdicts} to say. */
    final void dropOwed() {
        if (owed != null) {
            owed.stopWatching();
            owed = null;
        }
    }

    final boolean allShown(List<Effect.Take> takes) {
        for (Effect.Take take : takes) {
            if (!isShown(take)) {
                return false;
            }
        }
        return true;
    }

    final HomeTransaction fire(
            Map<String, Value> pinned, long sinceWallUs, Decided.Builder cause, @Nullable HomeTransaction previous) {
        if (owed != null && previous == null) {
            owed.tried();
        }
        cause.getDecisionBuilder().setRule(rule.name());
        repeats.stamp(cause);
        return firings.home.begin(
                new Work(
                        choice.program(pinned),
                        withoutTaken(pinned),
                        Protos.urgency(rule.priority()),
                        rule.deadline(),
                        sinceWallUs,
                        cause.build(),
                        this),
                previous);
    }

    /** The foremost firing has ended so. */
    final void account(@Nullable Decision decision) {
        if (decision != null && decision.getOutcome() == Outcome.COMMITTED) {
            dropOwed();
            if (!taken.isEmpty()) {
                history().spent(eventsTakenBy(decision));
            }
        } else if (owed != null && decision != null) {
            owed.aborted(decision);
            if (owed.isOnRecord()) {
                history().noteAttempt(owed.matchUs);
            }
        }
    }

    final MatchHistory history() {
        return requireNonNull(matches).history;
    }

    private List<Effect.Take> eventsTakenBy(Decision commit) {
        List<Effect.Take> events = new ArrayList<>(0);
        for (Op op : commit.getOpsList()) {
            if (op.getVerb() == Verb.GET
                    && DeviceTupleIds.isSampled(op.getEntry().getId())) {
                events.add(new Effect.Take(op.getBag(), Protos.entry(op.getEntry())));
            }
        }
        return events;
    }

    @Override
    public void ended(HomeTransaction transaction, @Nullable Decision decision) {
        if (decision != null && decision.getOutcome() == Outcome.COMMITTED) {
            noteGone(decision.getOpsList());
            loopSense.committed();
            Pace.Count count = isCountWhole() ? Pace.Count.WHOLE : Pace.Count.DOUBTED;
            firings.committed(decision, pace.committed(transaction.reachedDevices()), count);
        } else if (decision != null) {
            choice.aborted(decision);
            pace.aborted(decision, transaction.reachedDevices());
        }
        firings.review(this);
    }

    /** Only in the bags that {@code when} takes from. The actions may have swapped another's tuple for one that still fits. */
    private void noteGone(List<Op> committed) {
        for (Op op : committed) {
            if (op.getVerb() == Verb.GET
                    && taken.contains(op.getBag())
                    && !tenure.plan().owns(op.getBag())) {
                gone.add(new Effect.Take(op.getBag(), Protos.entry(op.getEntry())));
            }
        }
    }

    /** A rule that takes a token beside a reading follows the reading. One that takes events or requests serves each. */
    private boolean followsAState() {
        return taken.isEmpty()
                || (tenure.plan().stores().containsAll(taken)
                        && watched.stream().anyMatch(tenure.plan().devices()::containsKey));
    }

    /** If another transaction takes the match's tuple first, the firing must take the next, and not a later one with equal values. */
    private Map<String, Value> withoutTaken(Map<String, Value> pinned) {
        if (taken.isEmpty() || pinned.isEmpty()) {
            return pinned;
        }
        Map<String, Value> kept = new LinkedHashMap<>(pinned);
        rule.when().stream()
                .filter(line -> line instanceof Line.Seek seek && seek.verb() == Line.Verb.GET)
                .forEach(line -> line.variables().forEach(kept::remove));
        return kept;
    }

    /** Why a match has ended without a commit, with what kept the rule from firing. */
    final String excuse(String why) {
        Disabled disabled = disabled();
        if (tenure.isPaused()) {
            return "its building was paused, and " + why;
        }
        return disabled == null ? why : disabled.getBy() + " had disabled it, and " + why;
    }

    private @Nullable String holdup() {
        Disabled disabled = disabled();
        HomeTransaction firing = foremost();
        if (tenure.isPaused() || (firing == null && isResuming())) {
            return "its building is paused";
        }
        if (disabled != null) {
            return disabled.getBy() + " has disabled it";
        }
        return firing != null ? firing.holdup() : "it is held back for firing or failing too often";
    }

    private @Nullable Disabled disabled() {
        return tenure.state().notes().disabled(rule.name(), tenure.steadyUs());
    }

    /** Nobody can tell whether the rule matches, so it fails as a firing would with these lines. */
    private void log(Matcher.Fault fault) {
        if (tenure.steadyUs() - faultLoggedUs >= FAULTS_LOGGED_EVERY_US) {
            faultLoggedUs = tenure.steadyUs();
            String bag = rule.when().get(fault.line()).bag();
            firings.failures.abort(rule, Reason.NOK, bag != null ? bag : changed, fault.cause());
            firings.failures.alarm("unworkable", rule, "its when cannot be worked out: " + fault.cause());
        }
    }

    private boolean isShown(Effect.Take take) {
        IndexedBag bag = tenure.state().shelves().bag(take.bag());
        return bag != null && bag.get(take.entry().id()) != null;
    }

    private static List<String> bagsOf(Rule rule, Line.Verb verb) {
        return rule.when().stream()
                .filter(line -> line instanceof Line.Seek seek && seek.verb() == verb)
                .map(line -> ((Line.Seek) line).bag())
                .distinct()
                .toList();
    }
}
