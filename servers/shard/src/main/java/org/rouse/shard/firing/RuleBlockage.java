package org.rouse.shard.firing;

import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Alarm;
import org.rouse.shard.home.HomeTransaction;
import org.rouse.shard.state.RaisedAlarms;

/** Keeps a trigger's {@link Blockage} up to date. A rule that has raised an alarm {@code blocked} of its own raises another for each new cause. */
final class RuleBlockage {
    final Blockage state;

    private final Trigger trigger;
    private final LongWaits longWaits;
    private @Nullable String calledText;
    private Blockage.@Nullable Cause calledFor;

    RuleBlockage(Trigger trigger, LongWaits longWaits) {
        this.trigger = trigger;
        this.longWaits = longWaits;
        state = new Blockage(trigger.context, trigger.rule);
    }

    void due() {
        state.due();
    }

    void clear() {
        state.clear();
        calledText = null;
        calledFor = null;
    }

    /** Raises the rule's own alarm. */
    void call(String cause) {
        gather();
        state.tell();
        calledFor = state.cause();
        calledText = FailureLog.subject(trigger.rule) + " is due and cannot commit (" + cause + ")";
        trigger.firings.failures.alarm(RaisedAlarms.BLOCKED, trigger.rule, calledText);
    }

    /** Whether the rule has since raised one for another cause. */
    boolean hasReplaced(Alarm alarm) {
        return calledText != null && !calledText.equals(alarm.getText());
    }

    /** Null unless the rule is due. */
    @Nullable
    Blockage now() {
        if (state.sinceUs() == null) {
            return null;
        }
        gather();
        Blockage.Cause cause = state.cause();
        if (calledText != null && cause != null) {
            if (calledFor != null && !calledFor.place().equals(cause.place())) {
                call(cause.text());
            }
            calledFor = cause;
        }
        return state;
    }

    private void gather() {
        Blockage.Cause standstill = trigger.standstill();
        HomeTransaction firing = trigger.foremost();
        if (standstill != null) {
            state.keptBackBy(standstill);
        } else if (firing != null) {
            state.stopped(firing);
        } else if (!state.hasTried()) {
            String rationed = longWaits.rationedBag();
            state.keptBackBy(
                    rationed != null
                            ? new Blockage.Cause(rationed, rationed + ": " + LongWaits.SLOWED)
                            : new Blockage.Cause(
                                    trigger.rule.name(), "it is held back for firing or failing too often"));
        }
    }
}
