package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.EntryData;
import org.rouse.rules.Fitness;
import org.rouse.shard.proto.Diagnosed;
import org.rouse.shard.proto.Fact;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Keeps this building's share of the bag {@code health}. */
public final class HealthFacts {
    private HealthFacts() {}

    /** Null until the device has been heard, or has failed to be. */
    public static @Nullable Fitness shown(ShardState state, String device) {
        DeviceState known = state.devices.get(device);
        return known == null ? null : shown(state, device, known);
    }

    /** The same of the plan's device at this index, which spares a pass over them all the look-ups by name. */
    public static @Nullable Fitness shownInRoll(ShardState state, int index) {
        DeviceState device = state.roll().get(index);
        return device.knowsShown
                ? device.shown
                : shown(state, state.plan.source().getDevices(index).getName(), device);
    }

    /** The bag {@code health} waits before it gives a cell up, so as not to set rules off. A person is told at once. */
    public static @Nullable Fitness toAPerson(ShardState state, DeviceSpec device, @Nullable Fitness shown) {
        return shown != Fitness.OUT_OF_SERVICE && state.notes().outage(device.getCell()) != null
                ? Fitness.UNREACHABLE
                : shown;
    }

    /** The word that a person is shown for the device's health. */
    public static String word(ShardState state, DeviceSpec device) {
        Fitness fitness = toAPerson(state, device, shown(state, device.getName()));
        return fitness == null ? "unknown" : fitness.toString();
    }

    /** The devices that show trouble, have lost events, or have had a part pending since before this time. */
    public static List<DeviceSpec> troubled(ShardState state, long pendingBeforeUs) {
        List<DeviceSpec> troubled = new ArrayList<>();
        List<DeviceState> roll = state.roll();
        for (int index = 0; index < roll.size(); index++) {
            DeviceState device = roll.get(index);
            Fitness shown = shownInRoll(state, index);
            if ((shown != null && shown != Fitness.OK && shown != Fitness.UNREACHABLE)
                    || device.overflows > 0
                    || (!device.pending.isEmpty()
                            && device.pending.firstEntry().getValue().getSinceSteadyUs() < pendingBeforeUs)) {
                troubled.add(state.plan.source().getDevices(index));
            }
        }
        return troubled;
    }

    /** The device whose health or mark the fact is about to change, unless that is to its first {@code ok}; or null. */
    public static @Nullable String subjectOfNews(ShardState state, Fact fact) {
        if (!fact.hasDiagnosed()) {
            return fact.hasServiceMarked() ? fact.getServiceMarked().getDevice() : null;
        }
        Tuple tuple = Protos.tuple(fact.getDiagnosed().getEntry().getTuple());
        String device = ((Value.Text) tuple.get(0)).text();
        return Fitness.of(tuple.get(1)) == Fitness.OK && shown(state, device) == null ? null : device;
    }

    private static @Nullable Fitness shown(ShardState state, String name, DeviceState device) {
        if (!device.knowsShown) {
            Entry entry = entry(state, name);
            device.shown = entry == null ? null : Fitness.of(entry.tuple().get(1));
            device.knowsShown = true;
        }
        return device.shown;
    }

    static void diagnose(ShardState state, Diagnosed diagnosed) {
        Entry entry = Protos.entry(diagnosed.getEntry());
        String device = ((Value.Text) entry.tuple().get(0)).text();
        boolean wasSilent = state.factVersion >= 3 && shown(state, device) == Fitness.SILENT;
        boolean wasOut = SensorTrust.isOutOfService(state, device);
        forget(state, device);
        state.shardBags.add(state.plan.health(), entry);
        DeviceState known = state.device(device);
        known.diagnosedUs = diagnosed.getSteadyUs();
        known.shown = Fitness.of(entry.tuple().get(1));
        known.silentBeforeMark = wasSilent && known.shown == Fitness.OUT_OF_SERVICE;
        if (wasOut != SensorTrust.isOutOfService(state, device)) {
            SensorTrust.serviceChanged(state, device);
        }
        state.staged.sweep(device);
    }

    /** What this shard has found for itself is newer than a backup's word, and stays. */
    static void restore(ShardState state, EntryData saved, long steadyUs) {
        String device = ((Value.Text) Protos.tuple(saved.getTuple()).get(0)).text();
        if (state.plan.devices().containsKey(device) && shown(state, device) == null) {
            diagnose(
                    state,
                    Diagnosed.newBuilder().setEntry(saved).setSteadyUs(steadyUs).build());
        }
    }

    /** The tuples that these devices have, as they would be under their new names, and by those. */
    static Map<String, Tuple> underNewNames(ShardState state, Map<String, String> renames) {
        Map<String, Tuple> tuples = new LinkedHashMap<>();
        for (Entry entry : state.shardBags.entries(state.plan.health())) {
            String name = renames.get(((Value.Text) entry.tuple().get(0)).text());
            if (name != null) {
                tuples.put(
                        name,
                        new Tuple(
                                UnknownHealth.isOne(entry)
                                        ? List.of(Value.of(name))
                                        : List.of(Value.of(name), entry.tuple().get(1))));
            }
        }
        return tuples;
    }

    /** For devices that have none. Their ids count down from this one, past any that a restore has brought. */
    static void putAll(ShardState state, Map<String, Tuple> tuples, long firstId) {
        long id = firstId;
        for (Map.Entry<String, Tuple> each : tuples.entrySet()) {
            while (requireNonNull(state.shardBags.bag(state.plan.health())).get(id) != null) {
                id--;
            }
            state.shardBags.add(state.plan.health(), new Entry(id--, each.getValue()));
            state.device(each.getKey()).knowsShown = false;
        }
    }

    static void forget(ShardState state, String device) {
        DeviceState known = state.device(device);
        Entry old = known.knowsShown && known.shown == null ? null : entry(state, device);
        known.shown = null;
        known.knowsShown = true;
        if (old != null) {
            state.shardBags.remove(state.plan.health(), old.id());
        } else {
            UnknownHealth.forget(state, Condition.equalTo(Value.of(device)));
        }
    }

    private static @Nullable Entry entry(ShardState state, String device) {
        Iterator<Entry> found = state.shardBags.find(
                state.plan.health(), new Pattern(List.of(Condition.equalTo(Value.of(device)), Condition.ANY)));
        return found.hasNext() ? found.next() : null;
    }
}
