package org.rouse.shard.home;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.Limits;
import org.rouse.rules.Line;
import org.rouse.shard.leading.ErrorSource;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Conclusion;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.proto.StagesDated;
import org.rouse.shard.state.Ops;

/**
 * Carries out what stands after {@code then}, in this shard's bags, once every earlier stage is over in every shard.
 *
 * <p>A follow-up is an ordinary transaction of this shard alone, so it takes fresh numbers and outlives nothing. The log
 * has what is owed, and a follow-up's commit strikes that off in the same fact, so each op is carried out once. A stage's
 * devices are first tried together. After a failure each is tried alone, so that a dead one holds up no other. They stay
 * together while a hold keeps one of them from moving.
 */
public final class FollowUps {
    private static final Duration TOGETHER_FOR = Duration.ofSeconds(2);
    private static final long FIRST_PAUSE_US = 50_000;
    private static final int MOST_DOUBLINGS = 9;

    /** Most stages are over sooner, and are not worth a fact. */
    private static final long DATED_AFTER_US = 1_000_000;

    private final LeaderContext context;
    private final Home home;
    private final Consumer<Decision> onCommit;
    private final Map<TxnId, Course> courses = new HashMap<>();
    private final Set<TxnId> toReview = new LinkedHashSet<>();

    /** What this leader knows of one commit. */
    private static final class Course {
        final Map<List<?>, Tries> tries = new HashMap<>();
        /** The stage that its home, if that is another shard, has let go. */
        int opened;

        /** When this leader saw that the decision was committed. */
        @Nullable
        Long committedUs;

        Tries of(StagedPart part) {
            return tries.computeIfAbsent(List.of(part.getStage().getNumber(), part.getBag()), any -> new Tries());
        }
    }

    private static final class Tries {
        boolean goesAlone;
        boolean wasHeld;
        int failures;
        long notBeforeUs = Long.MIN_VALUE;
    }

    public FollowUps(LeaderContext context, Home home, Consumer<Decision> onCommit) {
        this.onCommit = onCommit;
        this.context = context;
        this.home = home;
    }

    public void changed(TxnId txn) {
        if (toReview.add(txn)) {
            context.agenda().soon(() -> {
                toReview.remove(txn);
                review(txn);
                home.participant.reportSettled(txn);
                home.deliveries.openNextStage(txn);
            });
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

    /** Takes up what earlier leaders left, and tries again after a pause. */
    public void tick() {
        context.ticker().briskIf(!context.state().staged().transactions().isEmpty());
        for (TxnId txn : List.copyOf(context.state().staged().transactions())) {
            date(txn);
            review(txn);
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
        Long committedUs = context.isPaused() ? null : course(txn).committedUs;
        if (committedUs != null
                && context.steadyUs() - committedUs >= DATED_AFTER_US
                && context.state().staged().of(txn).stream()
                        .anyMatch(part -> part.getOpsCount() > 0 && !part.hasCommittedSteadyUs())) {
            context.log()
                    .recordLazily(Fact.newBuilder()
                            .setStagesDated(StagesDated.newBuilder().setTxn(txn).setSteadyUs(committedUs)));
        }
    }

    private void review(TxnId txn) {
        if (!context.isPaused()
                && (context.quarantine().isEmpty() || !context.quarantine().holds(ErrorSource.stagesOf(txn)))) {
            context.agenda().actFor(() -> ErrorSource.stagesOf(txn), () -> carryOn(txn));
        }
    }

    private void carryOn(TxnId txn) {
        context.state().staged().of(txn).stream()
                .filter(part -> !part.getSuperseded().isEmpty())
                .toList()
                .forEach(this::recordSuperseded);
        if (context.state().staged().of(txn).isEmpty()) {
            courses.remove(txn);
            return;
        }
        Course course = course(txn);
        int open = txn.getHome().equals(context.building()) ? home.deliveries.openStage(txn) : course.opened;
        List<StagedPart> stores = new ArrayList<>();
        List<StagedPart> devices = new ArrayList<>();
        for (StagedPart part : context.state().staged().of(txn)) {
            if (part.getOpsCount() == 0
                    || (part.hasTiming() && !part.getTiming().hasStartSteadyUs())
                    || part.getStage().getNumber() > open
                    || course.of(part).notBeforeUs > context.steadyUs()) {
                continue;
            }
            if (course.of(part).goesAlone) {
                begin(course, List.of(part), Limits.DEADLINE);
            } else {
                (context.plan().devices().containsKey(part.getBag()) ? devices : stores).add(part);
            }
        }
        begin(course, stores, TOGETHER_FOR);
        begin(
                course,
                devices,
                devices.stream().anyMatch(part -> course.of(part).wasHeld) ? Limits.DEADLINE : TOGETHER_FOR);
    }

    private void begin(Course course, List<StagedPart> parts, Duration deadline) {
        if (parts.isEmpty()) {
            return;
        }
        parts.forEach(part -> course.of(part).notBeforeUs = Long.MAX_VALUE);
        StagedPart first = parts.get(0);
        TransactionSpec.Owner owner = new TransactionSpec.Owner() {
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
                return parts.stream().allMatch(part -> context.state().staged().on(part.getBag()).stream()
                        .anyMatch(now -> now.getStage().equals(part.getStage())
                                && now.getOpsList().equals(part.getOpsList())));
            }

            @Override
            public void ended(HomeTransaction transaction, @Nullable Decision decision) {
                if (decision != null && decision.getOutcome() == Outcome.COMMITTED) {
                    onCommit.accept(decision);
                }
                for (StagedPart part : parts) {
                    Tries tries = course.of(part);
                    int doublings = transaction.onlyWaited() ? 0 : Math.min(tries.failures++, MOST_DOUBLINGS);
                    tries.wasHeld = transaction.obstacle().getHeld();
                    tries.goesAlone |= !tries.wasHeld;
                    tries.notBeforeUs = context.steadyUs() + (FIRST_PAUSE_US << doublings);
                }
            }
        };
        List<Line> lines = parts.stream()
                .flatMap(part -> part.getOpsList().stream())
                .map(Ops::line)
                .toList();
        Decided cause = Decided.newBuilder()
                .setDecision(Decision.newBuilder().setFollows(first.getStage()))
                .build();
        home.begin(
                new TransactionSpec(
                        new Program(List.of(), lines),
                        Map.of(),
                        first.getUrgency(),
                        deadline,
                        context.loop().wallUs(),
                        cause,
                        owner),
                null);
    }

    private void recordSuperseded(StagedPart part) {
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
