package org.rouse.shard.home;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Fitness;
import org.rouse.rules.Limits;
import org.rouse.shard.leading.ErrorSource;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.StagedPart;
import org.rouse.shard.state.LeftOut;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;

/**
 * Delivers the commands that were {@linkplain LeftOut left out} of their commits, once their device is back. Each part is a follow-up of its
 * own. Those for one output go one by one, in an order that takes it straight to where all of them leave it.
 */
public final class LateCommands {
    private static final long LOOK_EVERY_US = 250_000;
    private static final int MOST_DOUBLINGS = 7;

    private static final List<Urgency> LESSER = List.of(Urgency.MANUAL, Urgency.NORMAL, Urgency.COMFORT);

    private final LeaderContext context;
    private final Home home;
    private final Map<List<?>, Delivery> deliveries = new HashMap<>();
    private long nextLookUs;

    public LateCommands(LeaderContext context, Home home) {
        this.context = context;
        this.home = home;
    }

    public void tick() {
        Set<String> devices = context.state().staged().leftOutDevices();
        if (devices.isEmpty()) {
            deliveries.clear();
            return;
        }
        if (context.steadyUs() >= nextLookUs && context.halted() == null) {
            nextLookUs = context.steadyUs() + LOOK_EVERY_US;
            deliveries.values().removeIf(delivery -> !delivery.running && !delivery.isCurrent());
            List.copyOf(devices).forEach(this::look);
        }
        context.ticker().within(LOOK_EVERY_US);
    }

    private void look(String device) {
        for (StagedPart part : List.copyOf(context.state().staged().on(device))) {
            if (LeftOut.is(part) && !part.getSuperseded().isEmpty()) {
                FollowUps.recordSuperseded(home, part);
            }
        }
        List<StagedPart> parts =
                new ArrayList<>(mayTakeCommands(device) ? LeftOut.owedTo(context.state(), device) : List.of());
        parts.sort(Comparator.comparingInt(LateCommands::turn));
        Set<String> busy = new HashSet<>();
        for (StagedPart part : parts) {
            if (!Lists.any(part.getOpsList(), op -> busy.contains(Ops.point(op)))) {
                deliveries
                        .computeIfAbsent(List.of(part.getStage(), device), any -> new Delivery(part))
                        .begin();
            }
            part.getOpsList().forEach(op -> busy.add(Ops.point(op)));
        }
    }

    /** Wired equipment that shows a fault or an override may still take a stop, or a command that outranks it. Only its gateway knows. */
    private boolean mayTakeCommands(String device) {
        DeviceSpec spec = context.plan().devices().get(device);
        Fitness absence = LeftOut.absence(context.state(), device);
        return spec != null
                && (absence == null
                        || (WiredSpecs.isWired(spec) && (absence == Fitness.FAULT || absence == Fitness.OVERRIDE)));
    }

    /** Whatever masks or ends another command goes before it, and what uncovers one goes after it. */
    private static int turn(StagedPart part) {
        return part.getOpsList().stream()
                .mapToInt(op -> turn(op, part.getUrgency()))
                .min()
                .orElseThrow();
    }

    private static int turn(Op op, Urgency urgency) {
        if (op.getVerb() == Verb.RELEASE) {
            return 6 + LESSER.size() - (urgency == Urgency.SAFETY ? 0 : 1 + LESSER.indexOf(urgency));
        } else if (urgency == Urgency.SAFETY) {
            return op.getVerb() == Verb.HOLD ? 0 : 1;
        }
        return op.getVerb() == Verb.HOLD ? 2 + LESSER.indexOf(urgency) : 5;
    }

    /** The attempts to deliver one part as it stands. */
    private final class Delivery implements TransactionSpec.Owner {
        private final StagedPart part;
        private boolean running;
        private int failures;
        private long notBeforeUs = Long.MIN_VALUE;
        private boolean wasAbsent;

        Delivery(StagedPart part) {
            this.part = part;
        }

        boolean isCurrent() {
            return mayTakeCommands(part.getBag()) && stillWants();
        }

        /** The end of a fault cuts a pause short. */
        void begin() {
            boolean isAbsent = LeftOut.absence(context.state(), part.getBag()) != null;
            if (running
                    || context.quarantine().holds(culprit())
                    || (context.steadyUs() < notBeforeUs && (isAbsent || !wasAbsent))) {
                return;
            }
            running = true;
            wasAbsent = isAbsent;
            Stage stage = part.getStage();
            home.begin(
                    new TransactionSpec(
                            new Program(List.of(), LeftOut.lines(part)),
                            Map.of(),
                            part.getUrgency(),
                            Limits.DEADLINE,
                            context.loop().wallUs(),
                            Decided.newBuilder()
                                    .setDecision(Decision.newBuilder().setFollows(stage))
                                    .build(),
                            this),
                    null);
        }

        @Override
        public WorkKind kind() {
            return WorkKind.STAGE;
        }

        @Override
        public ErrorSource.Input culprit() {
            return ErrorSource.stagesOf(part.getStage().getTxn());
        }

        @Override
        public Optional<String> actsFor() {
            return Optional.of(part.getSafetyRule());
        }

        @Override
        public boolean stillWants() {
            return Lists.any(
                    context.state().staged().on(part.getBag()),
                    now -> now.getStage().equals(part.getStage())
                            && now.getOpsList().equals(part.getOpsList()));
        }

        @Override
        public void ended(HomeTransaction transaction, @Nullable Decision decision) {
            running = false;
            boolean failed =
                    !transaction.onlyWaited() && (decision == null || decision.getOutcome() != Outcome.COMMITTED);
            notBeforeUs = context.steadyUs() + (failed ? LOOK_EVERY_US << Math.min(failures++, MOST_DOUBLINGS) : 0);
        }
    }
}
