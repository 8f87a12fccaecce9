package org.rouse.shard.firing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Reason;
import org.rouse.platform.Loop;
import org.rouse.shard.battery.Spender;
import org.rouse.shard.leading.LeaderContext;

/** Puts on record why a rule that is due has made no attempt for long. A pause or an order to disable it has a record of its own. */
final class LongWaits {
    static final String SLOWED = "the rule is slowed to spare this device's battery";

    /** After a pause, the devices that work have joined again within this. */
    static final long JOINS_US = 10_000_000;

    /** Each match is to be on record within 30 s. */
    private static final long SLOWED_US = 25_000_000;

    private final Trigger trigger;
    private final LeaderContext context;
    private final List<String> bags;
    private final Spender spender;
    private final long joinsUs;
    private Loop.@Nullable Timer waking;

    LongWaits(Trigger trigger, List<String> bags, Spender spender) {
        this.trigger = trigger;
        this.bags = bags;
        this.spender = spender;
        context = trigger.context;
        joinsUs = Math.min(JOINS_US, trigger.rule.deadline().toNanos() / 1000);
    }

    void note(OwedFiring owed) {
        if (owed.isOnRecord() || context.isPaused() || trigger.foremost() != null) {
            return;
        }
        if (trigger.inputs.awaitAJoin()) {
            if (hasWaited(owed, joinsUs)) {
                trigger.watched.stream()
                        .filter(bag -> context.plan().devices().containsKey(bag)
                                && context.state().device(bag).beforeResume() != null)
                        .findFirst()
                        .ifPresent(bag -> record(owed, Reason.UNREACHABLE, bag, "it has not joined since the pause"));
            }
        } else if (isRationed(bags) && !hasARecord() && hasWaited(owed, SLOWED_US)) {
            String bag = rationedBag();
            if (bag != null) {
                record(owed, Reason.BUDGET, bag, SLOWED);
            }
        }
    }

    /** The first device for whose battery the rule has to wait, or null. */
    @Nullable
    String rationedBag() {
        return bags.stream().filter(bag -> isRationed(List.of(bag))).findFirst().orElse(null);
    }

    /** A match that is due again with newer values has its commit. */
    private boolean hasARecord() {
        MatchTimeline.Match match = trigger.history().timeline.current();
        return match == null || trigger.history().isSettled(match);
    }

    private boolean isRationed(List<String> some) {
        return context.batteryAdmission().waitUs(some, spender) > 0;
    }

    private boolean hasWaited(OwedFiring owed, long forUs) {
        long leftUs = owed.sinceUs + forUs - context.steadyUs();
        if (waking != null) {
            waking.cancel();
        }
        waking = leftUs > 0 ? context.agenda().after(leftUs, () -> trigger.firings.review(trigger)) : null;
        return leftUs <= 0;
    }

    private void record(OwedFiring owed, Reason reason, String bag, String detail) {
        trigger.firings.failures.abort(trigger.rule, reason, bag, detail);
        owed.explained();
        trigger.history().noteAttempt(owed.matchUs);
    }
}
