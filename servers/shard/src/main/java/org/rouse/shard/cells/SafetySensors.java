package org.rouse.shard.cells;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.SafetyRule;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.shard.state.Plan;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Value;

/** The sensors that a {@code safety} rule reads: by name, through an aggregate, or through a bag that other rules write. */
final class SafetySensors {
    private final Plan plan;
    private final Map<String, List<Rule>> writers;
    /** By bag, what the first field of a tuple must meet to be read. */
    private final Map<String, Set<Condition>> read = new HashMap<>();

    private final Set<String> followed = new HashSet<>();
    private final ArrayDeque<Rule> toFollow = new ArrayDeque<>();

    SafetySensors(Plan plan, Map<String, List<Rule>> writers) {
        this.plan = plan;
        this.writers = writers;
        plan.rules().values().stream()
                .filter(rule -> rule.priority() == Priority.SAFETY)
                .forEach(toFollow::add);
        Set<String> local = new HashSet<>();
        toFollow.forEach(rule -> local.add(rule.name()));
        plan.source().getSafetyRulesList().stream()
                .filter(rule -> !local.contains(rule.getName()))
                .forEach(this::addFar);
        // A plan does not say what another building's rules make of a bag that is no device's.
        for (String bag : plan.exported()) {
            if (!plan.devices().containsKey(bag)) {
                add(bag, new Condition.Any());
            }
        }
        while (!toFollow.isEmpty()) {
            Rule rule = toFollow.remove();
            if (followed.add(rule.name())) {
                rule.lines().stream()
                        .flatMap(line -> Stream.ofNullable(Line.Seek.of(line)))
                        .filter(line -> !line.fields().isEmpty())
                        .forEach(line -> add(line.bag(), line.fields().get(0).condition()));
            }
        }
    }

    List<String> on(DeviceSpec device) {
        Set<Condition> conditions = read.getOrDefault(device.getName(), Set.of());
        List<String> sensors = new ArrayList<>();
        for (PointSpec point : device.getPointsList()) {
            if (point.getRole() == PointSpec.Role.SENSOR
                    && conditions.stream().anyMatch(condition -> condition.accepts(Value.of(point.getName())))) {
                sensors.add(point.getName());
            }
        }
        return sensors;
    }

    private void addFar(SafetyRule rule) {
        for (String device : rule.getDevicesList()) {
            rule.getPointsList().forEach(point -> add(device, Condition.equalTo(Value.of(point))));
            if (rule.getPointsCount() == 0 && plan.exported().contains(device)) {
                add(device, new Condition.Any());
            }
        }
    }

    private void add(String bag, Condition firstField) {
        boolean isNew = !read.containsKey(bag);
        read.computeIfAbsent(bag, any -> new HashSet<>(2)).add(firstField);
        if (isNew && plan.derivations().get(bag) instanceof Aggregate aggregate) {
            aggregate.devices().forEach(device -> add(device, Condition.equalTo(Value.of(aggregate.point()))));
        } else if (isNew && !plan.devices().containsKey(bag)) {
            toFollow.addAll(writers.getOrDefault(bag, List.of()));
        }
    }
}
