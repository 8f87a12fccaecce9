package org.rouse.coordinator.plans;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.messages.proto.FarReading;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.rules.WeeklySchedule;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Value;

/** Finds the sensors and aggregates in other buildings on which a rule's alarms rest. A copy of their bags does not show what they are. */
final class FarReadings {
    private final Site site;
    private final Map<String, StoreBag> bags;

    FarReadings(Site site) {
        this.site = site;
        bags = site.bags().stream().collect(Collectors.toMap(StoreBag::name, bag -> bag));
    }

    List<FarReading> of(Rule rule, String home) {
        return rule.lines().stream().noneMatch(line -> Names.ALARMS.equals(line.bag()))
                ? List.of()
                : rule.lines().stream()
                        .flatMap(line -> line instanceof Line.Seek seek ? of(seek) : Stream.empty())
                        .filter(reading -> !Names.building(reading.getBag()).equals(home))
                        .toList();
    }

    /** Its timer needs their hours on the night when summer time begins. */
    Stream<StoreBag> schedulesOf(Rule rule, String home) {
        return rule.when().stream()
                .flatMap(line -> Stream.ofNullable(bags.get(line.bag())))
                .filter(bag -> !rule.dwell().isZero()
                        && bag.derivation() instanceof WeeklySchedule
                        && !Names.building(bag.name()).equals(home));
    }

    /** A rule that takes tuples treats a device's differently. */
    Stream<String> storeBagsOf(Rule rule, String home) {
        return rule.when().stream().noneMatch(line -> line.is(Line.Verb.GET))
                ? Stream.empty()
                : rule.courses().stream()
                        .flatMap(course -> Stream.concat(rule.when().stream(), course.stream()))
                        .flatMap(line -> Stream.ofNullable(bags.get(line.bag())))
                        .map(StoreBag::name)
                        .filter(name -> !Names.building(name).equals(home));
    }

    /** Those of an aggregate that are in service. Any other bag has none. */
    Stream<String> sensorsOf(String name) {
        StoreBag bag = bags.get(name);
        return bag != null && bag.derivation() instanceof Aggregate aggregate
                ? aggregate.devices().stream().flatMap(this::inService).map(SiteDevice::name)
                : Stream.empty();
    }

    private Stream<FarReading> of(Line.Seek line) {
        FarReading.Builder reading = FarReading.newBuilder().setBag(line.bag());
        StoreBag bag = bags.get(line.bag());
        if (bag != null && bag.derivation() instanceof Aggregate aggregate) {
            return Stream.of(reading.setDevices(aggregate.devices().stream()
                            .flatMap(this::inService)
                            .count())
                    .build());
        }
        return inService(line.bag())
                .flatMap(device -> device.points().stream())
                .filter(point -> point.role() == Point.Role.SENSOR
                        && line.fields().get(0).condition().accepts(Value.of(point.name())))
                .map(point -> reading.setPoint(point.name()).build());
    }

    private Stream<SiteDevice> inService(String name) {
        return Stream.ofNullable(site.device(name)).filter(device -> !device.outOfService());
    }
}
