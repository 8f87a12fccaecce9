package org.rouse.shard.firing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.firing.MatchTimeline.Match;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Mark;

/** The firing that a rule's earlier text owed, until the new text has seen its bags. */
final class InheritedDebt {
    private final Trigger heir;
    private @Nullable OwedFiring due;

    InheritedDebt(Trigger heir) {
        this.heir = heir;
    }

    @Nullable
    OwedFiring due() {
        return due;
    }

    /** Whether the rule owes this from now on. It does if it meets the match too, with the same events. */
    boolean accept(OwedFiring owed, boolean isRenamed) {
        if (heir.inputs.lackOne()) {
            if (!isRenamed || !heir.taken.isEmpty()) {
                return false;
            }
            // Its far bags have yet to be copied under their new names, and another leader may see them first.
            Mark mark = heir.logged().mark();
            Mark.Builder debt = mark != null
                    ? mark.toBuilder()
                    : Mark.newBuilder().setRule(heir.id).setMatching(true).setSinceSteadyUs(heir.context.steadyUs());
            heir.context.log().record(Fact.newBuilder().setMarked(debt.setWasDue(true)));
        } else if (!meets(owed, isRenamed)) {
            return false;
        }
        due = owed;
        return true;
    }

    /** Hands the debt to the match that the rule finds at its first review. Without one it is missed. */
    void takeUp(MatchHistory history) {
        Match current = history.timeline.current();
        Mark mark = heir.logged().mark();
        if (due != null && current != null) {
            history.inheritDebt();
            if (due.isOnRecord()) {
                history.noteAttempt(current.beginUs());
            }
        } else if (history.timeline.matches().isEmpty() && mark != null && mark.getWasDue() && !mark.getFired()) {
            heir.firings.failures.missed(
                    heir.rule, heir.changed, "its match ended", List.of(), due == null || !due.isOnRecord());
        }
        due = null;
    }

    private boolean meets(OwedFiring owed, boolean isRenamed) {
        Matcher.Solution same = heir.inputs.match();
        return same != null
                && known(MatchTimeline.eventsIn(same.effects()), isRenamed).containsAll(known(owed.events, isRenamed));
    }

    /** A renamed rule reads the same devices, whatever they are called now. */
    private static List<?> known(List<Effect.Take> events, boolean isRenamed) {
        return isRenamed ? events.stream().map(Effect.Take::entry).toList() : events;
    }
}
