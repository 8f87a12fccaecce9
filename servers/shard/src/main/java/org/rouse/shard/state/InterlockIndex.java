package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.InterlockSpec;
import org.rouse.rules.Interlock;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Value;

/** A building's interlocks, by the devices that they name. */
public final class InterlockIndex {
    private final List<Interlock> all;
    private final Map<String, List<Interlock>> byDevice = new HashMap<>();
    private final Map<String, Set<String>> points = new HashMap<>();

    InterlockIndex(BuildingPlan plan) {
        all = read(plan);
        for (Interlock interlock : all) {
            interlock.devices().forEach(device -> byDevice.computeIfAbsent(device, any -> new ArrayList<>(1))
                    .add(interlock));
            interlock.terms().forEach(term -> term.devices()
                    .forEach(device -> points.computeIfAbsent(device, any -> new HashSet<>(2))
                            .add(term.point())));
        }
    }

    public static List<Interlock> read(BuildingPlan plan) {
        return plan.getInterlocksList().stream()
                .map(spec -> new Interlock(
                        spec.getName(),
                        spec.getTermsList().stream().map(InterlockIndex::term).toList(),
                        spec.getExemptList()))
                .toList();
    }

    public static InterlockSpec spec(Interlock interlock) {
        InterlockSpec.Builder spec =
                InterlockSpec.newBuilder().setName(interlock.name()).addAllExempt(interlock.exempt());
        for (Interlock.Term term : interlock.terms()) {
            spec.addTermsBuilder()
                    .addAllDevices(term.devices())
                    .addAllPattern(Protos.data(
                            new Pattern(List.of(Condition.equalTo(Value.of(term.point())), term.condition()))));
        }
        return spec.build();
    }

    public List<Interlock> all() {
        return all;
    }

    public Set<String> devices() {
        return byDevice.keySet();
    }

    public boolean names(String device) {
        return byDevice.containsKey(device);
    }

    public boolean names(String device, String point) {
        return points.getOrDefault(device, Set.of()).contains(point);
    }

    public List<Interlock> on(String device) {
        return byDevice.getOrDefault(device, List.of());
    }

    private static Interlock.Term term(InterlockSpec.Term term) {
        List<Condition> fields = Protos.pattern(term.getPatternList()).conditions();
        return new Interlock.Term(
                term.getDevicesList().stream().map(String::intern).toList(),
                ((Value.Text) requireNonNull(fields.get(0).only())).text(),
                fields.get(1));
    }
}
