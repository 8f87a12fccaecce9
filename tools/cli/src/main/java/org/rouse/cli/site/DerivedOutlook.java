package org.rouse.cli.site;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Derivation;
import org.rouse.rules.Fitness;
import org.rouse.rules.Names;
import org.rouse.rules.Setting;
import org.rouse.rules.WeeklySchedule;
import org.rouse.rules.matching.AggregateTally;
import org.rouse.site.Site;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Works out what the aggregates and settings that an apply adds or changes would hold. */
final class DerivedOutlook {
    private DerivedOutlook() {}

    static Map<String, List<Tuple>> of(
            @Nullable Site before,
            Site site,
            UnaryOperator<String> formerName,
            Instant when,
            Function<String, List<Tuple>> reader) {
        Set<StoreBag> old = before == null
                ? Set.of()
                : before.bags().stream().filter(bag -> bag.derivation() != null).collect(Collectors.toSet());
        Map<String, @Nullable Derivation> earlier = new HashMap<>();
        old.forEach(bag -> earlier.put(bag.name(), bag.derivation()));
        boolean movesClock = before != null && !before.timeZone().equals(site.timeZone());
        List<StoreBag> changed = site.bags().stream()
                .filter(bag -> (bag.derivation() instanceof Aggregate || bag.derivation() instanceof Setting)
                        && (!old.contains(bag)
                                || hasOtherSensors(bag, formerName)
                                || (movesClock && bag.derivation() instanceof WeeklySchedule)))
                .toList();
        Map<String, List<Tuple>> now = before == null
                ? Map.of()
                : Forecast.readAll(changed.stream().flatMap(bag -> sources(bag, formerName)), reader);
        Map<String, List<Tuple>> contents = new HashMap<>();
        Set<Value> trusted = now.entrySet().stream()
                .filter(bag -> Names.isHealth(bag.getKey()))
                .flatMap(bag -> bag.getValue().stream())
                .filter(tuple -> counts(requireNonNullElse(Fitness.of(tuple.get(1)), Fitness.SILENT)))
                .map(tuple -> tuple.get(0))
                .collect(Collectors.toSet());
        for (StoreBag bag : changed) {
            if (bag.derivation() instanceof Aggregate aggregate) {
                AggregateTally tally = new AggregateTally(aggregate);
                for (String device :
                        aggregate.devices().stream().map(formerName).toList()) {
                    now.getOrDefault(device, List.of()).stream()
                            .filter(tuple -> tuple.get(0).equals(Value.of(aggregate.point()))
                                    && trusted.contains(Value.of(device)))
                            .forEach(tuple -> tally.update(device, tuple.get(1)));
                }
                contents.put(bag.name(), tally.tuples());
            } else if (bag.derivation() instanceof Setting setting) {
                List<Tuple> tuples = new ArrayList<>(now.getOrDefault(formerName.apply(bag.name()), List.of()));
                if (setting instanceof WeeklySchedule schedule
                        && earlier.get(formerName.apply(bag.name())) instanceof WeeklySchedule was) {
                    tuples.addAll(schedule.marksAfter(was, tuples));
                }
                Value value = setting.valueAt(tuples, when.atZone(site.timeZone()));
                contents.put(bag.name(), List.of(Tuple.of(requireNonNull(value))));
            }
        }
        return contents;
    }

    /** An aggregate has only devices that are in service, so one that is out of it now is coming back. It is taken to work. */
    private static boolean counts(Fitness health) {
        return health.isTrusted() || health == Fitness.OUT_OF_SERVICE;
    }

    private static boolean hasOtherSensors(StoreBag bag, UnaryOperator<String> formerName) {
        return bag.derivation() instanceof Aggregate aggregate
                && aggregate.devices().stream()
                        .anyMatch(name -> !formerName.apply(name).equals(name));
    }

    private static Stream<String> sources(StoreBag bag, UnaryOperator<String> formerName) {
        return bag.derivation() instanceof Aggregate aggregate
                ? aggregate.devices().stream()
                        .map(formerName)
                        .flatMap(device -> Stream.of(device, Names.health(Names.building(device))))
                : Stream.of(formerName.apply(bag.name()));
    }
}
