package org.rouse.shard.firing;

import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.RenameNotice;
import org.rouse.platform.Loop;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Disabled;

/** The orders that keep a rule from firing while it goes on following its match: a pause, a disable, or an edit that moves it away. */
final class RuleStops {
    private final Trigger trigger;
    private final LeaderContext context;
    private Loop.@Nullable Timer enabling;
    private boolean wasLeaving;

    RuleStops(Trigger trigger) {
        this.trigger = trigger;
        context = trigger.context;
    }

    /** Whether an edit was moving the rule when that was last asked. */
    boolean wasLeaving() {
        return wasLeaving;
    }

    /** Another shard may be running the rule by now, and would not hear of a firing here. */
    boolean stopsForAMove() {
        RenameNotice notice = MovingRules.noticeFor(context, trigger.id);
        wasLeaving = notice != null;
        return notice != null && context.steadyUs() < MovingRules.stopsUntilUs(notice, trigger.rule);
    }

    @Nullable
    Disabled disabled() {
        return context.state().notes().disabled(trigger.rule.name(), context.steadyUs());
    }

    /** Whether the rule is disabled. If so, it is reviewed when that ends. */
    boolean awaitsEnabling() {
        Disabled disabled = disabled();
        if (enabling != null) {
            enabling.cancel();
        }
        enabling = disabled == null
                ? null
                : context.agenda()
                        .after(disabled.getUntilSteadyUs() - context.steadyUs(), () -> trigger.firings.review(trigger));
        return disabled != null;
    }

    /** Why a match has ended without a commit, with what kept the rule from firing. */
    String excuse(String why) {
        Disabled disabled = disabled();
        if (context.isPaused()) {
            return "its building was paused, and " + why;
        }
        if (wasLeaving) {
            return "an edit was moving it to another building, and " + why;
        }
        return disabled == null ? why : disabled.getBy() + " had disabled it, and " + why;
    }
}
