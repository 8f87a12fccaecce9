package org.rouse.shard.state;

import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.HeldUp;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Overlay;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;

/** Tuples that are still in their bags, and that rules pass over: events that a newer one has overtaken or that came early, and whatever a release before 0.5.0 gave up as older than a {@code safety} put. */
public record SupersededTuples(List<HeldUp.Queue> queues) {
    public static final SupersededTuples NONE = new SupersededTuples(List.of());

    /** The rule's own, and the events that any rule has given up for all, so that no edit brings those back. */
    public static SupersededTuples of(ShardState state, long rule) {
        return state.heldUp().isEmpty()
                ? NONE
                : new SupersededTuples(state.heldUp().stream()
                        .flatMap(held -> held.getSupersededList().stream()
                                .filter(queue ->
                                        held.getRule() == rule || (isOfEvents(queue) && !queue.getLeftToOthers())))
                        .toList());
    }

    public static boolean isOfEvents(HeldUp.Queue queue) {
        return DeviceTupleIds.isSampled(queue.getNewestId());
    }

    public boolean contain(String bag, Entry entry) {
        for (HeldUp.Queue queue : queues) {
            if (queue.getBag().equals(bag)
                    && isOfEvents(queue) == DeviceTupleIds.isSampled(entry.id())
                    && place(entry.id()) <= place(queue.getNewestId())
                    && Protos.pattern(queue.getPatternList()).fits(entry.tuple())) {
                return true;
            }
        }
        return false;
    }

    public Bags hiddenIn(Bags bags) {
        return queues.isEmpty()
                ? bags
                : (bag, pattern) -> Overlay.only(bags.find(bag, pattern), entry -> !contain(bag, entry));
    }

    /** Orders the ids of one bag's events, or of its other tuples, from the oldest. Those that a bag starts with are negative. */
    private static long place(long id) {
        return DeviceTupleIds.isSampled(id) ? -id : Math.max(id, 0);
    }
}
