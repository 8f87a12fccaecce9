package org.rouse.shard.firing;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.platform.Loop;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Alternatives;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Effect;
import org.rouse.rules.matching.Matcher;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.home.Transaction;
import org.rouse.shard.home.Work;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Disabled;
import org.rouse.shard.state.Shelves;
import org.rouse.tuples.Value;

/** One rule, its match, and the firings that it has under way. */
abstract sealed class Trigger implements Work.Owner permits MatchTrigger, QueueTrigger {
    static final String MATCH_ENDED = "its match ended before the decision";

    final Firings firings;
    final Tenure tenure;
    final Rule rule;
    final Pace pace;
    /** The bags of its {@code when} lines, and those of them that it takes from. */
    final List<String> watched;

    final List<String> taken;
    final Choice choice;
    private Loop.@Nullable Timer enabling;
    private boolean retired;

    Trigger(Firings firings, Rule rule) {
        this.firings = firings;
        this.tenure = firings.tenure;
        this.rule = rule;
        pace = new Pace(tenure, () -> firings.review(this));
        choice = new Choice(tenure, rule);
        watched = rule.when().stream()
                .map(Line::bag)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        taken = takenBags(rule);
    }

    static Trigger of(Firings firings, long id, Rule rule) {
        long buildings = rule.when().stream()
                .map(Line::bag)
                .filter(Objects::nonNull)
                .map(bag -> firings.tenure.plan().owns(bag) ? firings.tenure.building() : Names.building(bag))
                .distinct()
                .count();
        boolean oneAtATime = !rule.dwell().isZero() || !rule.rest().isZero() || Alternatives.occurIn(rule.when());
        return buildings == 1 && !oneAtATime && !takenBags(rule).isEmpty()
                ? new QueueTrigger(firings, rule)
                : new MatchTrigger(firings, id, rule);
    }

    /** Brings the match up to date with the bags, and starts or cancels firings to suit. */
    final void review() {
        if (!retired && !tenure.isPaused()) {
            follow();
        }
    }

    final void retire() {
        retired = true;
        cancel("the rule was changed or removed");
    }

    final boolean isRetired() {
        return retired;
    }

    /** A disabled rule still follows its match, so that it fires for one that began meanwhile and not again for an old one. */
    final boolean mayFire() {
        Disabled disabled = tenure.state().notes().disabled(rule.name(), tenure.steadyUs());
        if (enabling != null) {
            enabling.cancel();
        }
        enabling = disabled == null
                ? null
                : tenure.agenda().after(disabled.getUntilSteadyUs() - tenure.steadyUs(), () -> firings.review(this));
        return disabled == null && pace.permits();
    }

    abstract void follow();

    abstract void cancel(String why);

    /** The oldest way to meet the {@code when} lines once some tuples are taken. A bag yet to be followed meets nothing. */
    final @Nullable Map<String, Value> match(List<Effect> takes) {
        Shelves shelves = tenure.state().shelves();
        if (watched.stream().anyMatch(bag -> shelves.bag(bag) == null)) {
            return null;
        }
        Bags bags = (bag, pattern) -> Overlay.find(shelves.find(bag, pattern), bag, pattern, takes);
        return Matcher.solve(rule.when(), Map.of(), bags) instanceof Matcher.Solution solution
                ? solution.bindings()
                : null;
    }

    final Transaction fire(
            Map<String, Value> pinned, long sinceWallUs, Decided.Builder cause, @Nullable Transaction previous) {
        cause.setDecision(Decision.newBuilder().setRule(rule.name()));
        return firings.home.begin(
                new Work(
                        choice.program(pinned),
                        pinned,
                        Protos.urgency(rule.priority()),
                        rule.deadline(),
                        sinceWallUs,
                        cause.build(),
                        this),
                previous);
    }

    @Override
    public void ended(Transaction transaction, @Nullable Decision decision) {
        if (decision != null && decision.getOutcome() == Outcome.COMMITTED) {
            firings.committed(decision, pace.committed());
        } else if (decision != null) {
            choice.aborted(decision);
            pace.aborted(decision, transaction.reachedDevices());
        }
        firings.review(this);
    }

    private static List<String> takenBags(Rule rule) {
        return rule.when().stream()
                .filter(line -> line instanceof Line.Seek seek && seek.verb() == Line.Verb.GET)
                .map(line -> ((Line.Seek) line).bag())
                .distinct()
                .toList();
    }
}
