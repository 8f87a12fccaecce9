package org.rouse.shard.state;

import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.HeldUp;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Overlay;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;

/** The tuples that a rule's queues had at some time. Later ones are not among them, however like they are. */
public record QueuedTuples(List<HeldUp.Queue> queues) {
    /** Orders the ids of one bag's events, or of its other tuples, from the oldest. Those that a bag starts with are negative. */
    public static long place(long id) {
        return DeviceTupleIds.isSampled(id) ? -id : Math.max(id, 0);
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
}
