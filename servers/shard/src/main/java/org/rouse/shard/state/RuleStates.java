package org.rouse.shard.state;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.HeldUp;
import org.rouse.messages.proto.Inheritance;
import org.rouse.messages.proto.RuleProgress;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.shard.proto.Admitted;
import org.rouse.shard.proto.Cascade;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.proto.Moment;
import org.rouse.shard.proto.Rest;
import org.rouse.shard.proto.RulePast;
import org.rouse.shard.proto.StateImage;

/** A shard's {@link RuleState}s, by the hashes of their rules' texts. A rule of which the log knows nothing has none. */
public final class RuleStates {
    private static final RuleState NOTHING = new RuleState(0);

    private final Map<Long, RuleState> byId = new HashMap<>();

    /** Every review asks for these, and there are nearly always none. */
    private final Map<Long, HeldUp> heldUp = new TreeMap<>();

    RuleState of(long id) {
        return byId.getOrDefault(id, NOTHING);
    }

    Collection<HeldUp> heldUp() {
        return heldUp.isEmpty() ? List.of() : Collections.unmodifiableCollection(heldUp.values());
    }

    /** In the same order on every replica. */
    List<RuleState> all() {
        return byId.values().stream()
                .sorted(Comparator.comparingLong(rule -> rule.id))
                .toList();
    }

    void change(long id, Consumer<RuleState> change) {
        RuleState rule = byId.computeIfAbsent(id, RuleState::new);
        change.accept(rule);
        if (rule.heldUp != null) {
            heldUp.put(id, rule.heldUp);
        } else {
            heldUp.remove(id);
        }
        if (rule.isEmpty()) {
            byId.remove(id);
        }
    }

    void changeAll(Consumer<RuleState> change) {
        List.copyOf(byId.keySet()).forEach(id -> change(id, change));
    }

    void note(Mark mark) {
        change(mark.getRule(), rule -> rule.mark = mark.getMatching() ? mark : null);
    }

    void note(RulePast news) {
        change(
                news.getRule(),
                rule -> rule.past = news.getLinesCount() + news.getBridgesCount() + news.getUnorderedCount() == 0
                        ? null
                        : new LoggedPast(news, rule.past));
    }

    void note(Moment moment) {
        change(moment.getRule(), rule -> rule.moment = moment.getMinute() == 0 ? null : moment);
    }

    void note(Cascade cascade) {
        change(cascade.getRule(), rule -> rule.cascade = cascade);
    }

    void note(HeldUp held) {
        change(
                held.getRule(),
                rule -> rule.heldUp = held.hasSinceSteadyUs() || !held.getWhy().isEmpty() ? held : null);
    }

    void note(Admitted admitted) {
        change(admitted.getRule(), rule -> rule.admitted = admitted.getEventsCount() == 0 ? null : admitted);
    }

    boolean anyMoment(Predicate<Moment> kind) {
        return byId.values().stream().anyMatch(rule -> rule.moment != null && kind.test(rule.moment));
    }

    void forgetMoments(Predicate<Moment> kind) {
        if (anyMoment(kind)) {
            changeAll(rule -> rule.moment = rule.moment != null && kind.test(rule.moment) ? null : rule.moment);
        }
    }

    /** Dates a rest that has begun. */
    void note(Rest rest) {
        if (of(rest.getRule()).restingSinceUs != null) {
            rest(rest.getRule(), rest.getSinceSteadyUs());
        }
    }

    void committed(Decided decided, ShardState state) {
        if (decided.hasRests()) {
            rest(decided.getRests(), RuleState.UNDATED);
        }
        if (decided.hasMoment()) {
            ClockFacts.committed(state, decided.getMoment());
        }
        if (decided.hasMark()) {
            note(decided.getMark());
            change(decided.getMark().getRule(), rule -> rule.hasJustArrived = false);
        }
    }

    /** Moves each record to the rule that carries it on in the next plan, and drops the others. */
    void followPlan(Plan old, Plan next, Inheritance inheritance, int factVersion) {
        List<RuleState> heirs = inheritance.getRulesList().stream()
                .map(heir -> of(heir.getFrom()).renamed(heir.getTo(), newBags(old, next, heir)))
                .toList();
        Inheritances.rulesIn(inheritance).forEach(id -> put(new RuleState(id)));
        heirs.forEach(this::put);
        inheritance.getArrivalsList().forEach(arrival -> arrive(arrival, next, factVersion));
        if (factVersion >= 3) {
            GainedOwners.idsByFormer(old.source(), next.source())
                    .forEach((former, id) -> change(id, rule -> rule.takeFiringsOf(of(former))));
        }
        all().stream()
                .filter(rule -> !next.rules().containsKey(rule.id))
                .forEach(rule -> put(rule.remains(factVersion)));
    }

    /** Takes what a backup has for the rules of the plan in force. */
    void restore(BuildingImage backup, Plan plan, long steadyUs, int factVersion) {
        changeAll(RuleState::forgetBags);
        BiConsumer<Long, Consumer<RuleState>> restore = (id, change) -> {
            if (plan.rules().containsKey(id)) {
                change(id, change);
            }
        };
        backup.getOversight()
                .getRestingList()
                .forEach(rest -> restore.accept(rest.getRule(), rule -> rule.restoreRest(steadyUs - rest.getForUs())));
        backup.getOversight()
                .getHeldUpList()
                .forEach(held -> restore.accept(held.getRule(), rule -> rule.restore(held, steadyUs)));
        Map<Long, Long> newIds = factVersion >= 3 ? GainedOwners.idsByFormer(plan.source()) : Map.of();
        for (BuildingImage.Fired fired : backup.getFiredList()) {
            restore.accept(
                    newIds.getOrDefault(fired.getRule(), fired.getRule()), rule -> rule.restore(fired, steadyUs));
        }
    }

    void readFrom(StateImage image) {
        image.getMarksList().forEach(this::note);
        image.getPastsList().forEach(this::note);
        image.getMomentsList().forEach(this::note);
        image.getCascadesList().forEach(this::note);
        image.getHeldUpList().forEach(this::note);
        image.getAdmittedList().forEach(this::note);
        image.getRestsList().forEach(rest -> rest(rest.getRule(), rest.getSinceSteadyUs()));
        image.getArrivedRulesList().forEach(id -> change(id, rule -> rule.hasJustArrived = true));
    }

    private void rest(long id, long sinceUs) {
        change(id, rule -> rule.restingSinceUs = sinceUs);
    }

    private void put(RuleState rule) {
        byId.put(rule.id, rule);
        change(rule.id, same -> {});
    }

    /** The leader dates its rest in the same entry. A rule that takes a tuple cannot repeat a firing. */
    private void arrive(RuleProgress arrival, Plan plan, int factVersion) {
        if (arrival.hasRestedForUs()) {
            rest(arrival.getRule(), RuleState.UNDATED);
        }
        Rule rule = plan.rules().get(arrival.getRule());
        if (factVersion >= 6
                && rule != null
                && rule.priority() == Priority.SAFETY
                && rule.firesOnMatches()
                && taken(plan, arrival.getRule()).isEmpty()) {
            change(arrival.getRule(), arrived -> arrived.hasJustArrived = true);
        }
    }

    private static UnaryOperator<String> newBags(Plan old, Plan next, Inheritance.OfRule heir) {
        List<String> bags = taken(old, heir.getFrom());
        List<String> newBags = taken(next, heir.getTo());
        return bag -> bags.contains(bag) && newBags.size() == bags.size() ? newBags.get(bags.indexOf(bag)) : bag;
    }

    private static List<String> taken(Plan plan, long rule) {
        return Stream.ofNullable(plan.rules().get(rule))
                .flatMap(found -> found.when().stream())
                .filter(line -> line.is(Line.Verb.GET))
                .map(line -> ((Line.Seek) line).bag())
                .toList();
    }
}
