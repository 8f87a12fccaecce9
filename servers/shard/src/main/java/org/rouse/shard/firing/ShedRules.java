package org.rouse.shard.firing;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.rules.Priority;
import org.rouse.shard.home.HomeTransaction;
import org.rouse.shard.leading.LeaderContext;

/**
 * The rules whose firings were shed for lack of processor time. Each abort is logged, replicated and kept, so with thousands of rules trying
 * again at once a leader would spend all of its time on refusals. They <b>stand aside</b> instead, and are called back cell by cell.
 *
 * <pre>
 * shed --> aside --those called before have had their turns, the shortage ends, a new match, or too long a wait--> trying
 * </pre>
 *
 * <p>Each call is twice as large as the last, until a firing is shed again. So rules come back as fast as they are served.
 */
final class ShedRules {
    private static final long LOOK_EVERY_US = 250_000;
    private static final int LARGEST_CALL = 64;

    private final LeaderContext context;
    private final Predicate<String> isShortOfTime;
    private final Map<Lane, Queue> queues = new HashMap<>();

    /** {@code comfort} firings may wait for as long as there are others, so they hold up only each other. */
    private record Lane(String cell, Priority priority) {}

    private static final class Queue {
        final Set<Trigger> aside = new LinkedHashSet<>();
        List<Trigger> called = List.of();
        int nextCall = 1;
    }

    /** @param isShortOfTime says of a cell whether its gateway or this leader is short of processor time */
    ShedRules(LeaderContext context, Predicate<String> isShortOfTime) {
        this.context = context;
        this.isShortOfTime = isShortOfTime;
    }

    /** A firing has waited in vain for a turn in the cell of this device. */
    void shed(Trigger trigger, String bag) {
        DeviceSpec device = context.plan().devices().get(bag);
        if (device == null || trigger.rule.priority() == Priority.MANUAL || !isShortOfTime.test(device.getCell())) {
            return;
        }
        Queue queue = queues.computeIfAbsent(new Lane(device.getCell(), trigger.rule.priority()), lane -> {
            Queue first = new Queue();
            lookLater(lane, first);
            return first;
        });
        queue.aside.remove(trigger);
        queue.aside.add(trigger);
        queue.nextCall = Math.max(1, queue.nextCall / 2);
        trigger.firingBackoff.standAside();
    }

    private void lookLater(Lane lane, Queue queue) {
        context.agenda().after(LOOK_EVERY_US, () -> look(lane, queue));
    }

    private void look(Lane lane, Queue queue) {
        if (!isShortOfTime.test(lane.cell)) {
            call(queue, LARGEST_CALL);
        } else if (queue.called.stream().noneMatch(ShedRules::awaitsItsTurn)) {
            call(queue, queue.nextCall);
            queue.nextCall = Math.min(2 * queue.called.size(), LARGEST_CALL);
        }
        if (queue.aside.isEmpty() && queue.called.isEmpty()) {
            queues.remove(lane);
        } else {
            lookLater(lane, queue);
        }
    }

    private static void call(Queue queue, int most) {
        queue.aside.removeIf(trigger -> !trigger.firingBackoff.standsAside());
        queue.called = queue.aside.stream().limit(most).toList();
        for (Trigger trigger : queue.called) {
            queue.aside.remove(trigger);
            trigger.firingBackoff.callBack();
        }
    }

    private static boolean awaitsItsTurn(Trigger trigger) {
        HomeTransaction firing = trigger.foremost();
        return firing != null && firing.lacksATurn();
    }
}
