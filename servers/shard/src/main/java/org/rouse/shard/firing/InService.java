package org.rouse.shard.firing;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Alternatives;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Matcher;
import org.rouse.rules.matching.Overlay;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.SensorTrust;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;

/**
 * Hides from one rule the readings of devices that are out of service, in any building. They begin no match, and hide no other sensor.
 *
 * <p>A match that has fired <em>lingers</em> on those that carried it, or their devices' return would fire it again. It ends as soon as the rule
 * matches without them. A rule that cannot do without one goes on record if its other lines come to be met beside that.
 */
final class InService {
    private final Trigger trigger;
    private final LeaderContext context;
    private final List<String> indispensable;
    private List<String> out = List.of();

    /** The bags that had a fitting tuple while the match stood in service, and have had one ever since. */
    private List<String> carriers = List.of();

    private boolean stood = true;
    private boolean lingers;

    private boolean endsTheMatch;

    /** Whether the lines were met at the last review, or would have been but for an indispensable device. */
    private boolean wouldMatch = true;

    InService(Trigger trigger) {
        this.trigger = trigger;
        context = trigger.context;
        indispensable = Alternatives.groups(trigger.rule.when()).stream()
                .filter(group -> group.size() == 1 && group.get(0).is(Line.Verb.RD))
                .map(group -> group.get(0).bag())
                .distinct()
                .toList();
    }

    Bags over(Bags bags) {
        return Lists.any(trigger.watched, this::isOut) ? hiding(bags, lingers ? carriers : List.of()) : bags;
    }

    /** Call it before each search for the match, with the rule's bags as they were heard. */
    void follow(Supplier<Bags> heard) {
        List<String> before = out;
        boolean lingered = lingers;
        out = Lists.any(trigger.watched, this::isOut) ? Lists.only(trigger.watched, this::isOut) : List.of();
        lingers = false;
        if (out.isEmpty()) {
            return;
        }
        Bags bags = heard.get();
        boolean matches = isMet(hiding(bags, List.of()));
        List<String> carried = carriers;
        carriers = Lists.only(
                trigger.watched,
                bag -> ((stood && !before.contains(bag)) || ((stood || lingered) && carried.contains(bag)))
                        && fitsIn(bag, bags));
        lingers = !matches && trigger.logged().hasFired() && isMet(hiding(bags, carriers));
        if (matches && lingered && !isMet(sifted(bags, bag -> isOut(bag) || !carriers.contains(bag)))) {
            endsTheMatch = true;
            carriers = List.of();
        }

        List<String> needed = Lists.only(indispensable, out::contains);
        if (!matches && !lingers && !needed.isEmpty() && isMet(hiding(bags, needed))) {
            if (!wouldMatch && !needed.contains(trigger.changed)) {
                String why = "its other lines are met, and " + String.join(", ", needed) + " is out of service";
                trigger.firings.failures.mayHaveMissed(trigger.rule, why, needed, true);
            }
            wouldMatch = true;
        } else {
            wouldMatch = matches || lingers;
        }
    }

    /** Call it with the result of that search. */
    void found(boolean matches) {
        wouldMatch = out.isEmpty() ? matches : wouldMatch;
        stood = matches && !lingers;
    }

    /** True once, when the match that stands is a new one, since the last only lingered. */
    boolean takeEnd() {
        boolean ends = endsTheMatch;
        endsTheMatch = false;
        return ends;
    }

    private boolean isMet(Bags bags) {
        return Matcher.solve(trigger.rule.when(), Map.of(), bags) instanceof Matcher.Solution;
    }

    private boolean fitsIn(String bag, Bags bags) {
        return linesOn(bag)
                .anyMatch(line -> bags.find(bag, LineHistory.patternOf(line)).hasNext());
    }

    private boolean breaksANone(String bag, Entry entry) {
        return linesOn(bag)
                .anyMatch(line ->
                        line.is(Line.Verb.NONE) && LineHistory.patternOf(line).fits(entry.tuple()));
    }

    private Stream<Line.Seek> linesOn(String bag) {
        return trigger.rule.when().stream()
                .filter(line -> line instanceof Line.Seek && bag.equals(line.bag()))
                .map(Line.Seek.class::cast);
    }

    private Bags hiding(Bags bags, List<String> shown) {
        return sifted(bags, bag -> isOut(bag) && !shown.contains(bag));
    }

    /** A reading that breaks a {@code none} stays, since hiding it would meet that line. */
    private Bags sifted(Bags bags, Predicate<String> isHidden) {

        return new Bags() {
            @Override
            public Iterator<Entry> find(String bag, Pattern pattern) {
                return sift(bag, bags.find(bag, pattern));
            }

            @Override
            public Iterator<Entry> seek(Line.Seek line, Pattern pattern) {
                return sift(line.bag(), bags.seek(line, pattern));
            }

            private Iterator<Entry> sift(String bag, Iterator<Entry> found) {
                return isHidden.test(bag)
                        ? Overlay.only(found, entry -> !isAReading(bag, entry) || breaksANone(bag, entry))
                        : found;
            }
        };
    }

    /** A plan does not tell another building's readings from its events. Those of a bag that the rule takes from are left alone. */
    private boolean isAReading(String bag, Entry entry) {
        return DeviceTupleIds.isSampled(entry.id())
                && (context.plan().devices().containsKey(bag)
                        ? context.plan().role(bag, entry.tuple()) == PointSpec.Role.SENSOR
                        : !trigger.taken.contains(bag));
    }

    private boolean isOut(String bag) {
        return trigger.firings.watermarks.isOutOfService(bag) || SensorTrust.isCopyOutOfService(context.state(), bag);
    }
}
