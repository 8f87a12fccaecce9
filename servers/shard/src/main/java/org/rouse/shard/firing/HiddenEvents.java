package org.rouse.shard.firing;

import java.util.List;
import java.util.function.Predicate;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.HeldUp;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.home.SupersededEvents;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.SupersededTuples;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Pattern;

/**
 * The events that one rule has given up, as early or as overtaken. An event is hidden rule by rule. Once it is hidden from all its
 * takers, {@link SupersededEvents} takes it off its device.
 *
 * <pre>
 * discarded while another rule is about to take it --that commits--> served, with no record
 *                                                  --that fails, or the event goes otherwise--> recorded
 * </pre>
 */
final class HiddenEvents {
    private final Trigger trigger;
    private final LeaderContext context;

    HiddenEvents(Trigger trigger) {
        this.trigger = trigger;
        context = trigger.context;
    }

    /** Whether a {@code get} of the rule means the event, and the rule has not given it up. */
    boolean isWanted(String device, Entry event) {
        List<Line> when = trigger.rule.when();
        return Lists.any(
                        when,
                        line -> line instanceof Line.Seek get
                                && fits(get, device, event)
                                && OtherLines.isMeant(
                                        when, get, event, context.state().shardBags()))
                && !trigger.superseded().contain(device, event);
    }

    /** Whether a {@code get} of the rule fits the event. */
    boolean isTaken(String device, Entry event) {
        return Lists.any(trigger.rule.when(), line -> line instanceof Line.Seek get && fits(get, device, event));
    }

    /**
     * @param isWantedElsewhere whether it must stay for another building's rule
     * @param unrecorded why it was discarded, if that is to be recorded only should no other rule serve it; or else empty
     */
    void hide(String device, Entry event, boolean isWantedElsewhere, String unrecorded) {
        Pattern exact = new Pattern(
                event.tuple().fields().stream().map(Condition::equalTo).toList());
        boolean isLeftToOthers = isWantedElsewhere
                || Lists.any(
                        trigger.firings.takersOf(device),
                        other -> !other.equals(trigger) && other.hidden.isWanted(device, event));
        HeldUp.Queue queue = HeldUp.Queue.newBuilder()
                .setBag(device)
                .setNewestId(event.id())
                .addAllPattern(Protos.data(exact))
                .setLeftToOthers(isLeftToOthers)
                .setUnrecorded(unrecorded)
                .build();
        log(Lists.concat(Lists.only(queues(), this::stillMatters), List.of(queue)));
    }

    /** An edit of the rule must not bring back what it has left to others. */
    void inherit(HiddenEvents former) {
        List<HeldUp.Queue> left = Lists.only(former.queues(), HeldUp.Queue::getLeftToOthers);
        if (!left.isEmpty() && queues().isEmpty()) {
            log(left);
        }
    }

    /** Another rule has committed with these events. */
    void served(List<Effect.Take> events) {
        settle(
                queue -> Lists.any(
                        events,
                        event -> event.bag().equals(queue.getBag())
                                && event.entry().id() == queue.getNewestId()),
                false);
    }

    /** Records the discards that have waited for another rule in vain. Unless that has failed, those are the ones whose events have gone. */
    void recordUnserved(boolean hasFailed) {
        settle(queue -> hasFailed || !isShown(queue), true);
    }

    private void settle(Predicate<HeldUp.Queue> which, boolean records) {
        Predicate<HeldUp.Queue> isDue = queue -> !queue.getUnrecorded().isEmpty() && which.test(queue);
        List<HeldUp.Queue> queues = queues();
        if (!Lists.any(queues, isDue)) {
            return;
        }
        log(queues.stream()
                .map(queue ->
                        isDue.test(queue) ? queue.toBuilder().clearUnrecorded().build() : queue)
                .toList());
        for (HeldUp.Queue queue : records ? Lists.only(queues, isDue) : List.<HeldUp.Queue>of()) {
            trigger.firings.failures.discarded(trigger.rule, queue.getBag(), queue.getUnrecorded(), false);
        }
    }

    private List<HeldUp.Queue> queues() {
        HeldUp held = trigger.logged().heldUp();
        return held == null ? List.of() : held.getSupersededList();
    }

    private boolean isShown(HeldUp.Queue queue) {
        IndexedBag bag = context.state().shardBags().bag(queue.getBag());
        return bag != null && bag.get(queue.getNewestId()) != null;
    }

    private boolean stillMatters(HeldUp.Queue queue) {
        IndexedBag bag = context.state().shardBags().bag(queue.getBag());
        SupersededTuples hidden = new SupersededTuples(List.of(queue));
        return bag == null
                || !queue.getUnrecorded().isEmpty()
                || Lists.any(bag.copyOfEntries(), entry -> hidden.contain(queue.getBag(), entry));
    }

    private void log(List<HeldUp.Queue> queues) {
        context.log()
                .record(Fact.newBuilder()
                        .setHeldUp(HeldUp.newBuilder()
                                .setRule(trigger.id)
                                .setWhy("newer events have been served")
                                .addAllSuperseded(queues)));
    }

    private static boolean fits(Line.Seek line, String device, Entry event) {
        return line.verb() == Line.Verb.GET
                && line.bag().equals(device)
                && LineHistory.patternOf(line).fits(event.tuple());
    }
}
