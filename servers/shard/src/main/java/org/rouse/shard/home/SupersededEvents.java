package org.rouse.shard.home;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.HeldUp;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Limits;
import org.rouse.rules.Line;
import org.rouse.rules.Owners;
import org.rouse.rules.Resets;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.SupersededTuples;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;

/**
 * Takes the events that are hidden from all their takers off their devices, one commit for each. Each device is tried by itself, so a
 * dead one keeps no other full. The events of a release before 0.5.0 wait until the upgrade is over.
 */
public final class SupersededEvents {
    private static final long FIRST_PAUSE_US = 500_000;
    private static final long LONGEST_PAUSE_US = 30_000_000;

    private final LeaderContext context;
    private final Home home;
    private final BiPredicate<String, Entry> isWanted;
    private final Map<String, Removal> removals = new HashMap<>();

    /** @param isWanted says whether any rule may still take this event of that device */
    public SupersededEvents(LeaderContext context, Home home, BiPredicate<String, Entry> isWanted) {
        this.context = context;
        this.home = home;
        this.isWanted = isWanted;
    }

    public void tick() {
        if (context.clusterVersion() < Resets.CLUSTER_VERSION || context.halted() != null) {
            return;
        }
        Set<String> devices = new HashSet<>();
        for (HeldUp held : List.copyOf(context.state().heldUp())) {
            boolean isOfARule = context.plan().rules().containsKey(held.getRule());
            if (held.getSupersededList().stream()
                    .allMatch(queue -> SupersededTuples.isOfEvents(queue)
                            && (queue.getUnrecorded().isEmpty() || !isOfARule)
                            && isGone(queue))) {
                context.log()
                        .recordLazily(
                                Fact.newBuilder().setHeldUp(HeldUp.newBuilder().setRule(held.getRule())));
                continue;
            }
            for (HeldUp.Queue queue : Lists.only(held.getSupersededList(), SupersededTuples::isOfEvents)) {
                devices.add(queue.getBag());
                removals.computeIfAbsent(queue.getBag(), Removal::new).tryFor(queue);
            }
        }
        removals.values().removeIf(removal -> !removal.isUnderWay() && !devices.contains(removal.device));
    }

    /** A copy of another building's bag that has yet to come proves nothing. */
    private boolean isGone(HeldUp.Queue queue) {
        String bag = queue.getBag();
        return context.state().shardBags().bag(bag) == null
                ? !context.plan().imports(bag)
                : !context.state().copies().isUnfinished(bag) && !events(queue).hasNext();
    }

    private Iterator<Entry> events(HeldUp.Queue queue) {
        SupersededTuples superseded = new SupersededTuples(List.of(queue));
        return Overlay.only(
                context.state().shardBags().find(queue.getBag(), Protos.pattern(queue.getPatternList())),
                entry -> superseded.contain(queue.getBag(), entry));
    }

    /** The attempts at one device. */
    private final class Removal implements TransactionSpec.Owner {
        private final String device;
        private @Nullable HomeTransaction taking;
        private Effect.@Nullable Take wanted;
        private long pauseUs;
        private long notBeforeUs = Long.MIN_VALUE;

        /** The ids of a device's samples count downward. */
        private long newestId = Long.MAX_VALUE;

        Removal(String device) {
            this.device = device;
        }

        boolean isUnderWay() {
            return taking != null && !taking.hasEnded();
        }

        void tryFor(HeldUp.Queue queue) {
            if (queue.getNewestId() < newestId) {
                // A device that tells of a new event is there.
                newestId = queue.getNewestId();
                notBeforeUs = Long.MIN_VALUE;
            }
            if (isUnderWay() || context.steadyUs() < notBeforeUs) {
                return;
            }
            Iterator<Entry> events = events(queue);
            Effect.Take first = events.hasNext() ? new Effect.Take(device, events.next()) : null;
            // The copy of another building's bag may still show the one that was taken last.
            if (first != null
                    && !(pauseUs == 0 && first.equals(wanted))
                    && !(queue.getLeftToOthers() && isWanted.test(device, first.entry()))) {
                take(first);
            }
        }

        private void take(Effect.Take event) {
            List<Line.Field> fields = event.entry().tuple().fields().stream()
                    .map(value -> new Line.Field(null, Condition.equalTo(value)))
                    .toList();
            wanted = event;
            taking = home.begin(
                    new TransactionSpec(
                            new Program(List.of(new Line.Seek(Line.Verb.GET, device, fields)), List.of())
                                    .acrossSites(true),
                            Map.of(),
                            Urgency.NORMAL,
                            Limits.DEADLINE,
                            context.loop().wallUs(),
                            Decided.newBuilder()
                                    .setDecision(Decision.newBuilder().setRule(Owners.EVENT_GIVEN_UP))
                                    .build(),
                            this),
                    null);
        }

        /** If the event has expired meanwhile, the line may have bound a newer one that looks the same. */
        @Override
        public boolean stillWants() {
            return taking != null && wanted != null && List.of(wanted).equals(taking.takes());
        }

        @Override
        public WorkKind kind() {
            return WorkKind.FIRING;
        }

        @Override
        public void ended(HomeTransaction transaction, @Nullable Decision decision) {
            boolean isTaken = decision != null && decision.getOutcome() == Outcome.COMMITTED;
            pauseUs = isTaken ? 0 : Math.min(LONGEST_PAUSE_US, Math.max(FIRST_PAUSE_US, 2 * pauseUs));
            notBeforeUs = context.steadyUs() + pauseUs;
        }
    }
}
