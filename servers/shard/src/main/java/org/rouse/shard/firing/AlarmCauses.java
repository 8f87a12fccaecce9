package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.FarReading;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.Aggregate;
import org.rouse.rules.AlarmNumbers;
import org.rouse.rules.AlarmText;
import org.rouse.rules.Expression;
import org.rouse.rules.Fitness;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Alternatives;
import org.rouse.rules.matching.Bags;
import org.rouse.rules.matching.Matcher;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.HealthFacts;
import org.rouse.shard.state.RaisedAlarms;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * Judges the causes of the alarms that one rule's {@code alarm} lines have raised. A cause is present while the rule's {@code when} can be met with
 * the names that its text gives, whether or not the rule may fire. It is unknown while that fails only for want of a reading on which it rested.
 * Neither depends on which leader saw the firing.
 */
final class AlarmCauses {
    /** An aggregate takes a device in again by a transaction, which may have to wait for its readers. */
    private static final long RECOUNTED_WITHIN_US = 5_000_000;

    private final LeaderContext context;
    private final Rule rule;
    private final List<Line> when;
    private final List<Line> alarmLines;
    private final WatchedBags inputs;

    /** The devices on whose readings the match rested when it last stood. Null until this leader has seen it stand or end. */
    private @Nullable Set<String> witnesses;

    /** The most devices that each aggregate of another building has counted in that match. */
    private final Map<String, Long> farWitnesses = new HashMap<>();

    private Set<String> standing = Set.of();
    private Set<String> looselyStanding = Set.of();
    private boolean hasLostSight = true;

    AlarmCauses(LeaderContext context, Rule rule, WatchedBags inputs) {
        this.context = context;
        this.inputs = inputs;
        this.rule = rule;
        when = rule.when();
        alarmLines = when.stream().anyMatch(line -> line.is(Line.Verb.GET))
                ? List.of()
                : rule.lines().stream()
                        .filter(line -> Names.ALARMS.equals(line.bag()))
                        .toList();
    }

    boolean areAny() {
        return !alarmLines.isEmpty();
    }

    /** Call it at each review. */
    void follow(boolean matches) {
        if (!areAny()) {
            return;
        }
        if (matches) {
            witnesses = presentWitnesses();
        } else if (inputs.isFaulty() || (!Set.of().equals(witnesses) && mayHold(inputs.view(List.of())))) {
            hasLostSight |= !Set.of().equals(witnesses);
        } else {
            witnesses = Set.of();
            farWitnesses.clear();
            hasLostSight = false;
        }
    }

    void committed() {
        hasLostSight = false;
    }

    /** Whether a match that seems new may be the one that raised the open alarms, since nobody saw that end. */
    boolean mayContinue() {
        return areAny() && hasLostSight;
    }

    /** The wordings of the alarms that the match would raise now, and the same with marks for their unclear numbers too. */
    void noteStanding(Set<String> wordings, Set<String> looseWordings) {
        standing = wordings;
        looselyStanding = looseWordings;
    }

    /**
     * False only if the cause is absent. An alarm with an unclear number lasts for its latest value, and while the rule is due to tell of the next.
     * Before cluster version 5, a text that names another bed may have joined the alarm.
     */
    boolean mayLast(Alarm alarm, boolean isDue) {
        if (alarm.getLatestText().isEmpty() && standing.contains(alarm.getWording())) {
            return true;
        }
        if (!isDue && hasLostItsNumber(alarm.getLatestText().isEmpty() ? alarm.getText() : alarm.getLatestText())) {
            return false;
        }
        return mayLastAsWorded(alarm)
                || (!alarm.hasWording()
                        && !alarm.getLatestText().isEmpty()
                        && mayLastAsWorded(
                                alarm.toBuilder().setText(alarm.getLatestText()).build()));
    }

    private boolean hasLostItsNumber(String text) {
        return looselyStanding.stream().anyMatch(wording -> AlarmText.hasWording(text, wording))
                && standing.stream().noneMatch(wording -> AlarmText.hasWording(text, wording))
                && when.stream().noneMatch(line -> line instanceof Line.Seek seek && isBlind(seek));
    }

    private boolean mayLastAsWorded(Alarm alarm) {
        List<Line> authors = authorsOf(alarm);
        Bags bags = inputs.view(List.of());
        return authors.isEmpty()
                ? areAny() && !isReworded(alarm) && mayHold(bags)
                : authors.stream().anyMatch(line -> mayLast(alarm, line, namedIn(alarm.getText(), line, bags)));
    }

    /** A word that the line works out, such as a level, stands until the next has been raised for the same names. */
    private boolean mayLast(Alarm alarm, Line line, Bags named) {
        return mayHold(named, wordsOf(alarm, line))
                || (mayHold(named)
                        && others(alarm)
                                .filter(other -> authorsOf(other).contains(line))
                                .noneMatch(
                                        other -> mayHold(namedIn(other.getText(), line, named), wordsOf(other, line))));
    }

    /** Tests that fail where the line would work out other words than the alarm's. */
    private List<Line> wordsOf(Alarm alarm, Line alarmLine) {
        Set<String> matched = new HashSet<>();
        when.stream()
                .filter(line -> line instanceof Line.Seek seek && seek.verb().binds())
                .forEach(line -> matched.addAll(line.variables()));
        return alarmLine.expressions().stream()
                .filter(field -> field instanceof Expression.Operation && matched.containsAll(field.variables()))
                .<Line>flatMap(field -> AlarmText.wordsNotTold(alarmLine.expressions(), field, alarm.getText()).stream()
                        .map(word -> new Line.If(field, Relation.NOT_EQUAL, new Expression.Literal(word))))
                .toList();
    }

    private List<Line> authorsOf(Alarm alarm) {
        return alarmLines.stream()
                .filter(line -> AlarmText.mayComeFrom(line.expressions(), alarm.getText()))
                .toList();
    }

    /** An edit has changed the rule's words, and the old ones stand until the new have been raised. */
    private boolean isReworded(Alarm old) {
        return others(old).anyMatch(other -> !authorsOf(other).isEmpty());
    }

    /** The rule's other alarms whose causes last. */
    private Stream<Alarm> others(Alarm alarm) {
        return context.state().alarms().all().stream()
                .filter(other -> other.getId() != alarm.getId()
                        && other.getKind().equals(alarm.getKind())
                        && other.getSubject().equals(alarm.getSubject())
                        && RaisedAlarms.lasts(other));
    }

    /** The bags without the tuples that would give the line other words. */
    private Bags namedIn(String text, Line alarmLine, Bags all) {
        AlarmNumbers numbers = context.plan().alarmNumbers(rule, context.clusterVersion());
        List<Expression> told = alarmLine.expressions();
        return told.stream().noneMatch(Expression.Variable.class::isInstance)
                ? all
                : (bag, pattern) -> StreamSupport.stream(
                                Spliterators.spliteratorUnknownSize(all.find(bag, pattern), Spliterator.ORDERED), false)
                        .filter(entry -> when.stream()
                                .anyMatch(line -> line instanceof Line.Seek seek
                                        && seek.bag().equals(bag)
                                        && agrees(seek, entry.tuple(), told, numbers, text)))
                        .iterator();
    }

    private static boolean agrees(
            Line.Seek line, Tuple tuple, List<Expression> told, AlarmNumbers numbers, String text) {
        if (!patternOf(line).fits(tuple)) {
            return false;
        }
        for (int index = 0; index < tuple.size(); index++) {
            String variable = line.fields().get(index).variable();
            int place = variable == null ? -1 : told.indexOf(new Expression.Variable(variable));
            if (place >= 0
                    && !(tuple.get(index) instanceof Value.Decimal && numbers.mayMeasure(told.get(place)))
                    && !AlarmText.mayStandAt(told, place, tuple.get(index), text)) {
                return false;
            }
        }
        return true;
    }

    private boolean mayHold(Bags bags) {
        return mayHold(bags, List.of());
    }

    /** Whether the lines and the tests are met, if each that has lost its reading is taken to be. */
    private boolean mayHold(Bags bags, List<Line> tests) {
        List<Line> lines = new ArrayList<>();
        Set<String> unbound = new HashSet<>();
        for (List<Line> group : Alternatives.groups(when)) {
            Line first = group.get(0);
            boolean binds = first instanceof Line.Seek seek && seek.verb().binds();
            if (group.stream().anyMatch(line -> line instanceof Line.Seek seek && isBlind(seek))) {
                unbound.addAll(binds ? first.variables() : Set.of());
            } else if (binds || Collections.disjoint(first.variables(), unbound)) {
                lines.add(first);
                group.stream().skip(1).forEach(other -> lines.add(((Line.Seek) other).as(Line.Verb.OR)));
            }
        }
        tests.stream()
                .filter(test -> Collections.disjoint(test.variables(), unbound))
                .forEach(lines::add);
        return !(Matcher.solve(lines, Map.of(), bags) instanceof Matcher.Unmet);
    }

    private boolean isBlind(Line.Seek line) {
        FarReading far = farReading(line);
        if (far != null) {
            return far.getPoint().isEmpty()
                    ? counted(line.bag())
                            < (witnesses == null ? far.getDevices() : farWitnesses.getOrDefault(line.bag(), 0L))
                    : isWitness(line.bag()) && reading(line.bag(), far.getPoint()) == null;
        }
        if (context.plan().derivations().get(line.bag()) instanceof Aggregate aggregate) {
            return aggregate.devices().stream()
                    .anyMatch(device -> isWitness(device) && (isLeftOut(device) || isJustBack(device)));
        }
        DeviceSpec device = context.plan().devices().get(line.bag());
        return device != null
                && !device.getOutOfService()
                && isWitness(line.bag())
                && device.getPointsList().stream()
                        .anyMatch(point -> point.getRole() == PointSpec.Role.SENSOR
                                && line.fields().get(0).condition().accepts(Value.of(point.getName()))
                                && reading(line.bag(), point.getName()) == null);
    }

    private @Nullable FarReading farReading(Line.Seek line) {
        FarReading aggregate = context.plan().farReading(line.bag(), "");
        return aggregate == null
                        && !line.fields().isEmpty()
                        && line.fields().get(0).condition().only() instanceof Value.Text point
                ? context.plan().farReading(line.bag(), point.text())
                : aggregate;
    }

    private long counted(String aggregate) {
        return reading(aggregate, Aggregate.COUNTED) instanceof Value.Decimal count
                ? count.number().longValue()
                : 0;
    }

    private @Nullable Value reading(String bag, String point) {
        Iterator<Entry> found = context.state()
                .shardBags()
                .find(bag, new Pattern(List.of(Condition.equalTo(Value.of(point)), Condition.ANY)));
        return found.hasNext() ? found.next().tuple().get(1) : null;
    }

    private boolean isJustBack(String device) {
        return context.steadyUs() - context.state().device(device).diagnosedUs() < RECOUNTED_WITHIN_US;
    }

    private boolean isWitness(String device) {
        return witnesses == null || witnesses.contains(device);
    }

    private boolean isLeftOut(String device) {
        Fitness fitness = HealthFacts.shown(context.state(), device);
        return fitness == null || (!fitness.isTrusted() && fitness != Fitness.OUT_OF_SERVICE);
    }

    /** An aggregate lags behind its devices' health, so one that it has counted in this match stays a witness. */
    private Set<String> presentWitnesses() {
        Set<String> devices = new HashSet<>();
        Bags bags = inputs.view(List.of());
        for (Line line : when) {
            if (!(line instanceof Line.Seek seek)) {
                continue;
            }
            FarReading far = farReading(seek);
            if (far != null && far.getPoint().isEmpty()) {
                farWitnesses.merge(seek.bag(), counted(seek.bag()), Math::max);
                devices.add(seek.bag());
            } else if (context.plan().derivations().get(seek.bag()) instanceof Aggregate aggregate) {
                aggregate.devices().stream()
                        .filter(device -> (witnesses != null && witnesses.contains(device)) || !isLeftOut(device))
                        .forEach(devices::add);
            } else if ((far != null || context.plan().devices().containsKey(seek.bag()))
                    && (bags.find(seek.bag(), patternOf(seek)).hasNext() || (witnesses != null && isBlind(seek)))) {
                devices.add(seek.bag());
            }
        }
        return devices;
    }

    private static Pattern patternOf(Line.Seek line) {
        return new Pattern(line.fields().stream().map(Line.Field::condition).toList());
    }
}
