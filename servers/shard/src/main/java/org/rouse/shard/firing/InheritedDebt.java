package org.rouse.shard.firing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.firing.MatchTimeline.Match;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Mark;

/** The firing that a rule's earlier text owed, until the new text has seen its bags. */
final class InheritedDebt {
    /** The cluster version from which a mark can say which events are owed. */
    private static final int TAKERS_VERSION = 6;

    private final Trigger heir;
    private @Nullable OwedFiring due;

    /** It goes on with a debt that an earlier leader has logged. */
    InheritedDebt(Trigger heir) {
        this.heir = heir;
        Mark mark = heir.logged().mark();
        if (mark != null && mark.getWasDue() && !mark.getFired()) {
            String bag = heir.taken.isEmpty() ? "" : heir.taken.get(0);
            List<Effect.Take> events = mark.getOwedEventsList().stream()
                    .map(event -> new Effect.Take(bag, Protos.entry(event)))
                    .toList();
            due = new OwedFiring(heir.context, heir.firings.failures, heir.rule, mark.getSinceSteadyUs(), events);
        }
    }

    @Nullable
    OwedFiring due() {
        return due;
    }

    /** Whether the rule owes this from now on. It does if it meets the match too, with the same events. */
    boolean accept(OwedFiring owed, boolean isRenamed) {
        if (heir.inputs.lackOne()) {
            if (!isRenamed || (!heir.taken.isEmpty() && heir.context.clusterVersion() < TAKERS_VERSION)) {
                return false;
            }
            // Its far bags have yet to be copied under their new names, and another leader may see them first.
            Mark mark = heir.logged().mark();
            Mark.Builder debt = mark != null
                    ? mark.toBuilder().clearOwedEvents()
                    : Mark.newBuilder().setRule(heir.id).setMatching(true).setSinceSteadyUs(heir.context.steadyUs());
            owed.events.forEach(event -> debt.addOwedEvents(Protos.data(event.entry())));
            heir.context.log().record(Fact.newBuilder().setMarked(debt.setWasDue(true)));
        } else if (!meets(owed, isRenamed)) {
            return false;
        }
        due = owed;
        return true;
    }

    /** Hands the debt to the match that the rule finds at its first review. It is missed if there is none, or one for other events. */
    void takeUp(MatchHistory history) {
        OwedFiring owed = due;
        due = null;
        if (owed == null) {
            return;
        }
        Match current = history.timeline.current();
        Mark mark = heir.logged().mark();
        if (current != null && known(current.events(), true).containsAll(known(owed.events, true))) {
            history.inheritDebt();
            if (owed.isOnRecord()) {
                history.noteAttempt(current.beginUs());
            }
        } else if (current != null
                || (history.timeline.matches().isEmpty() && !heir.logged().hasFired())) {
            String why = owed.events.isEmpty() ? "its match ended" : "its event expired or was taken";
            heir.firings.failures.missed(heir.rule, heir.changed, why, owed.events, !owed.isOnRecord());
        }
        if (mark != null && mark.getOwedEventsCount() > 0) {
            // The next leader must not judge the debt again.
            heir.context
                    .log()
                    .record(Fact.newBuilder().setMarked(mark.toBuilder().clearOwedEvents()));
        }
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
