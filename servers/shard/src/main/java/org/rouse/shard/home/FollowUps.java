package org.rouse.shard.home;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Limits;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.shard.leading.ErrorSource;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.outputs.ProofClause;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.proto.Conclusion;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Delivery;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.proto.Settled;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.proto.StagesDated;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.ProofWaits;
import org.rouse.shard.state.StagedParts;
import org.rouse.shard.state.TimedHoldsAbove;

/**
 * Carries out what stands after {@code then}, once every earlier stage is over in every shard.
 *
 * <p>A follow-up is an ordinary transaction of all that one stage owes, so whatever stops one of its lines stops them all. The shard that
 * has all its bags runs it, or else the commit's home. Each shard's log has what it owes, and strikes that off in the fact that commits
 * the follow-up there, so each op is carried out once.
 *
 * <pre>
 * the whole stage --only devices that do not answer stop it--> the rest --it commits, or anything else stops it--> all that is left
 * </pre>
 */
public final class FollowUps {
    /** How long a stage waits for a device that is known not to answer, at first and later. */
    private static final Duration FIRST_PATIENCE = Duration.ofSeconds(2);

    private static final Duration LATER_PATIENCE = Duration.ofSeconds(10);

    private static final long FIRST_PAUSE_US = 50_000;
    private static final int MOST_DOUBLINGS = 9;

    /** Most stages are over sooner, and are not worth a fact. */
    private static final long DATED_AFTER_US = 1_000_000;

    private static final int REVIEWS_AT_ONCE = 64;

    private final LeaderContext context;
    private final Home home;
    private final Consumer<Decision> onCommit;
    private final Map<TxnId, Course> courses = new LinkedHashMap<>();
    private final Set<TxnId> toReview = new LinkedHashSet<>();
    private final Set<TxnId> putOff = new LinkedHashSet<>();
    private boolean hasASliceToCome;

    /** When commits are to be reviewed though nothing has changed. An entry counts only while its course has the same time. */
    private final PriorityQueue<Due> dues = new PriorityQueue<>(Comparator.comparingLong(Due::atUs));

    private boolean hasTakenOver;

    private record Due(long atUs, TxnId txn) {}

    /** What this leader knows of one commit. */
    private static final class Course {
        long dueUs = Long.MAX_VALUE;

        final Map<Integer, Tries> tries = new HashMap<>();

        /** What each other shard has last told of its first unfinished stage. */
        final Map<String, Told> abroad = new HashMap<>();

        /** The stage that its home, if that is another shard, has let go. */
        int opened;

        /** When this leader saw that the decision was committed. */
        @Nullable
        Long committedUs;

        /** The latest follow-up, unless it has committed. */
        @Nullable
        HomeTransaction attempt;

        /** The end of the wait for a proof, for which a timer has been set. A test of rules skips idle ticks. */
        long proofDueUs;
    }

    private record Told(int stage, List<StagedPart> waiting) {}

    /** The attempts at one stage. */
    private static final class Tries {
        /** The devices that the next attempt goes without. */
        final Set<String> leftOut = new HashSet<>();

        /** The device of this building that has stopped the last attempt by its absence. Its return ends the pause. */
        @Nullable
        String absent;

        Duration deadline = FIRST_PATIENCE;
        int failures;
        long notBeforeUs = Long.MIN_VALUE;
    }

    public FollowUps(LeaderContext context, Home home, Consumer<Decision> onCommit) {
        this.onCommit = onCommit;
        this.context = context;
        this.home = home;
    }

    /** One reading or one command may bear on thousands of commits. Those past the first few wait for later turns, but for {@code safety}. */
    public void changed(TxnId txn) {
        if (toReview.size() >= REVIEWS_AT_ONCE && !isSafety(txn)) {
            putOff(txn);
        } else if (toReview.add(txn)) {
            context.agenda().soon(() -> {
                toReview.remove(txn);
                review(txn);
                home.participant.reportSettled(txn);
                home.deliveries.openNextStage(txn);
            });
        }
    }

    private boolean isSafety(TxnId txn) {
        return Lists.any(context.state().staged().of(txn), part -> part.getUrgency() == Urgency.SAFETY);
    }

    private void putOff(TxnId txn) {
        if (putOff.add(txn) && !hasASliceToCome) {
            hasASliceToCome = true;
            context.agenda().after(0, this::reviewASlice);
        }
    }

    private void reviewASlice() {
        for (Iterator<TxnId> oldest = putOff.iterator(); oldest.hasNext() && toReview.size() < REVIEWS_AT_ONCE; ) {
            TxnId txn = oldest.next();
            oldest.remove();
            changed(txn);
        }
        hasASliceToCome = !putOff.isEmpty();
        if (hasASliceToCome) {
            context.agenda().after(0, this::reviewASlice);
        }
    }

    public void heard(Conclusion conclusion) {
        TxnId txn = conclusion.getTxn();
        if (conclusion.getStage() > 0 && context.state().staged().transactions().contains(txn)) {
            Course course = course(txn);
            course.opened = Math.max(course.opened, conclusion.getStage());
            review(txn);
        }
    }

    /** Another shard has told how far it is with a commit of this one. */
    public void heard(Settled settled, List<StagedPart> waiting) {
        if (settled.getStage() > 0 && context.state().deliveries().containsKey(settled.getTxn())) {
            course(settled.getTxn()).abroad.put(settled.getBuilding(), new Told(settled.getStage(), waiting));
        }
        if (courses.containsKey(settled.getTxn())) {
            review(settled.getTxn());
        }
    }

    /** Takes up what earlier leaders left, and then only what is due. A stage that waits for news costs nothing here. */
    public void tick() {
        context.ticker().briskIf(!context.state().staged().transactions().isEmpty());
        if (context.isPaused()) {
            return;
        }
        List<TxnId> due = new ArrayList<>(
                hasTakenOver ? Set.of() : context.state().staged().transactions());
        hasTakenOver = true;
        long nowUs = context.steadyUs();
        while (!dues.isEmpty() && dues.element().atUs <= nowUs) {
            Due next = dues.remove();
            Course course = courses.get(next.txn);
            if (course != null && course.dueUs == next.atUs) {
                course.dueUs = Long.MAX_VALUE;
                due.add(next.txn);
            }
        }
        for (int index = 0; index < due.size(); index++) {
            if (index < REVIEWS_AT_ONCE || isSafety(due.get(index))) {
                review(due.get(index));
            } else {
                putOff(due.get(index));
            }
        }
    }

    private void reviewBy(long atUs, TxnId txn) {
        Course course = course(txn);
        if (atUs < course.dueUs) {
            course.dueUs = atUs;
            dues.add(new Due(atUs, txn));
        }
    }

    private Course course(TxnId txn) {
        return courses.computeIfAbsent(txn, any -> {
            Course course = new Course();
            context.log().afterCommit(() -> course.committedUs = context.steadyUs());
            return course;
        });
    }

    /** A waiting part keeps its point for a time that counts from its commit, and the log has only when that was proposed. */
    private void date(TxnId txn) {
        if (!Lists.any(
                context.state().staged().of(txn), part -> part.getOpsCount() > 0 && !part.hasCommittedSteadyUs())) {
            return;
        }
        long committedUs = requireNonNullElse(course(txn).committedUs, context.steadyUs());
        if (context.steadyUs() - committedUs < DATED_AFTER_US) {
            reviewBy(committedUs + DATED_AFTER_US, txn);
        } else {
            context.log()
                    .recordLazily(Fact.newBuilder()
                            .setStagesDated(StagesDated.newBuilder().setTxn(txn).setSteadyUs(committedUs)));
        }
    }

    private void review(TxnId txn) {
        if (context.isPaused()
                || (!context.quarantine().isEmpty() && context.quarantine().holds(ErrorSource.stagesOf(txn)))) {
            reviewBy(context.steadyUs(), txn);
        } else {
            context.agenda().actFor(() -> ErrorSource.stagesOf(txn), () -> carryOn(txn));
        }
    }

    private void carryOn(TxnId txn) {
        watchProof(txn);
        for (StagedPart part : context.state().staged().of(txn)) {
            if (!part.getSuperseded().isEmpty() && !part.getAwaitsProof()) {
                recordSuperseded(home, part);
            }
        }
        if (!context.state().staged().transactions().contains(txn)
                && !context.state().deliveries().containsKey(txn)) {
            courses.remove(txn);
            return;
        }
        date(txn);
        Course course = course(txn);
        boolean isHome = txn.getHome().equals(context.building());
        int open = isHome
                ? home.deliveries.openStage(txn)
                : Math.min(course.opened, context.state().staged().firstUnfinished(txn));
        Tries tries = course.tries.computeIfAbsent(open, any -> new Tries());
        if (open == 0 && isHome) {
            return;
        } else if (tries.notBeforeUs > context.steadyUs() && !hasReturned(tries.absent)) {
            if (tries.absent != null) {
                context.wakeups().add(context.plan().health(), new HealthNews(this, txn));
            }
            reviewBy(tries.notBeforeUs, txn);
            return;
        }
        List<StagedPart> parts = new ArrayList<>(context.state().staged().waitingIn(txn, open));
        if (parts.stream()
                        .anyMatch(part -> part.hasTiming() && !part.getTiming().hasStartSteadyUs())
                || (isHome && home.deliveries.isShared(txn, open) && !addPartsAbroad(txn, open, parts))) {
            return;
        }
        if (parts.stream().anyMatch(StagedParts::holdsUpItsStage)) {
            return;
        }
        if (parts.stream().allMatch(part -> tries.leftOut.contains(part.getBag()))) {
            tries.leftOut.clear();
        }
        parts.removeIf(part -> tries.leftOut.contains(part.getBag()));
        if (!parts.isEmpty()) {
            begin(course, tries, parts);
        }
    }

    private boolean hasReturned(@Nullable String absent) {
        return absent != null && LeftOut.absence(context.state(), absent) == null;
    }

    private record HealthNews(FollowUps followUps, TxnId txn) implements Runnable {
        @Override
        public void run() {
            followUps.changed(txn);
        }
    }

    private void watchProof(TxnId txn) {
        for (StagedPart part : ProofWaits.awaited(context.state(), txn)) {
            context.wakeups().add(part.getBag(), new ProofNews(this, part.getBag()));
            long dueUs = Math.min(
                    ProofWaits.dueUs(part), TimedHoldsAbove.nextEndUs(context.state(), txn, context.steadyUs()));
            reviewBy(dueUs + 1, txn);
            Course course = course(txn);
            if (course.proofDueUs != dueUs) {
                course.proofDueUs = dueUs;
                context.agenda().after(Math.max(0, course.proofDueUs + 1 - context.steadyUs()), () -> changed(txn));
            }
            ProofWatch.endIfOver(home, txn, course.attempt == null ? null : course.attempt.hindrance());
        }
    }

    /** A record, so that a sensor's next reading is awaited only once, however many commits have waited for it. */
    private record ProofNews(FollowUps followUps, String sensor) implements Runnable {
        @Override
        public void run() {
            followUps
                    .context
                    .state()
                    .staged()
                    .on(sensor)
                    .forEach(part -> followUps.changed(part.getStage().getTxn()));
        }
    }

    /** Returns false if some shard has yet to tell what it owes. */
    private boolean addPartsAbroad(TxnId txn, int stage, List<StagedPart> parts) {
        for (Delivery delivery : context.state().deliveries().getOrDefault(txn, List.of())) {
            if (StagedParts.firstUnfinished(delivery) == stage) {
                Told told = course(txn).abroad.get(delivery.getBuilding());
                if (told == null || told.stage != stage) {
                    return false;
                }
                parts.addAll(told.waiting);
            }
        }
        return true;
    }

    /** Settles what the next attempt has, and when it begins. */
    private void planNext(Tries tries, List<StagedPart> parts, HomeTransaction failed) {
        Progress obstacle = failed.obstacle();
        boolean someAnswer = obstacle.getAbsentCount() > 0
                && obstacle.getAbsentCount() < parts.size()
                && !parts.get(0).getAwaitsProof();
        if (someAnswer) {
            tries.leftOut.addAll(obstacle.getAbsentList());
        } else {
            tries.leftOut.clear();
        }
        boolean isSilence = obstacle.getReason() == Reason.UNREACHABLE && parts.size() > 1;
        if (RoundStops.isSilence(obstacle)) {
            tries.deadline = Collections.min(List.of(tries.deadline.multipliedBy(2), Limits.DEADLINE));
        } else if (someAnswer || (isSilence && obstacle.getAbsentCount() == 0 && tries.failures < 2)) {
            tries.deadline = FIRST_PATIENCE;
        } else {
            tries.deadline = isSilence ? LATER_PATIENCE : Limits.DEADLINE;
        }
        int doublings = failed.onlyWaited() || someAnswer ? 0 : Math.min(tries.failures++, MOST_DOUBLINGS);
        tries.absent = LeftOut.absence(context.state(), obstacle.getBag()) == null ? null : obstacle.getBag();
        tries.notBeforeUs = context.steadyUs() + (FIRST_PAUSE_US << doublings);
    }

    private void begin(Course course, Tries tries, List<StagedPart> parts) {
        tries.notBeforeUs = Long.MAX_VALUE;
        tries.absent = null;
        StagedPart first = parts.get(0);
        TransactionSpec.Owner owner = new TransactionSpec.Owner() {
            @Override
            public WorkKind kind() {
                return WorkKind.STAGE;
            }

            @Override
            public ErrorSource culprit() {
                return ErrorSource.stagesOf(first.getStage().getTxn());
            }

            @Override
            public Optional<String> actsFor() {
                return Optional.of(first.getSafetyRule());
            }

            @Override
            public boolean stillWants() {
                return (!first.getAwaitsProof()
                                || ProofClause.isOpen(context.state(), first.getStage(), context.steadyUs()))
                        && parts.stream()
                                .filter(part -> Names.belongsToNoBuilding(part.getBag())
                                        || Names.building(part.getBag()).equals(context.building()))
                                .allMatch(part -> {
                                    StagedPart now = context.state().staged().find(part.getStage(), part.getBag());
                                    return now != null && now.getOpsList().equals(part.getOpsList());
                                });
            }

            @Override
            public void ended(HomeTransaction transaction, @Nullable Decision decision) {
                if (decision != null && decision.getOutcome() == Outcome.COMMITTED) {
                    course.tries.remove(first.getStage().getNumber());
                    course.abroad.clear();
                    course.attempt = null;
                    home.parcels.release(first.getStage());
                    onCommit.accept(decision);
                } else {
                    planNext(tries, parts, transaction);
                    reviewBy(
                            tries.absent == null ? tries.notBeforeUs : context.steadyUs(),
                            first.getStage().getTxn());
                }
            }
        };
        List<Line> lines = Stream.concat(
                        parts.stream().flatMap(ProofWatch::reads),
                        parts.stream()
                                .flatMap(part -> part.getOpsList().stream())
                                .map(Ops::line))
                .toList();
        Decided cause = Decided.newBuilder()
                .setDecision(Decision.newBuilder().setFollows(first.getStage()))
                .build();
        course.attempt = home.begin(
                new TransactionSpec(
                        Program.ofStage(lines),
                        Map.of(),
                        first.getUrgency(),
                        tries.deadline,
                        context.loop().wallUs(),
                        cause,
                        owner),
                null);
    }

    static void recordSuperseded(Home home, StagedPart part) {
        LeaderContext context = home.context;
        long nowUs = context.loop().wallUs();
        Decision.Builder decision = Decision.newBuilder()
                .setTxn(home.nextId())
                .setFollows(part.getStage())
                .setBegunUs(nowUs)
                .setProposedUs(nowUs)
                .setOutcome(Outcome.ABORTED)
                .setReason(Reason.SUPERSEDED)
                .setBag(part.getBag())
                .setDetail(part.getSuperseded());
        context.log()
                .record(Fact.newBuilder()
                        .setDecided(Decided.newBuilder().setDecision(decision).setUrgency(part.getUrgency())));
    }
}
