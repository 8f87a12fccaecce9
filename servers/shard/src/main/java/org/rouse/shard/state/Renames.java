package org.rouse.shard.state;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.messages.CellAddress;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.tuples.IndexedBag;
import org.rouse.tuples.Tuple;

/** Moves what a shard knows of the devices that a new plan calls by other names. */
final class Renames {
    private Renames() {}

    /** The new names by the old, as entries before cluster version 3 have them. */
    static Map<String, String> byAddress(Collection<DeviceSpec> before, Collection<DeviceSpec> after) {
        Map<CellAddress, String> oldNames = new HashMap<>();
        before.forEach(device -> oldNames.put(CellAddress.of(device), device.getName()));
        Map<String, String> renames = new LinkedHashMap<>();
        for (DeviceSpec device : after) {
            String oldName = oldNames.get(CellAddress.of(device));
            if (oldName != null && !oldName.equals(device.getName())) {
                renames.put(oldName, device.getName().intern());
            }
        }
        return renames;
    }

    /**
     * Moves all that the shard knows of those devices, and gives the old plan as it would have been with their new names. A
     * device that had one of those names and has no other is gone.
     */
    static Plan carryOut(ShardState state, Plan old, Plan plan, boolean withHealth) {
        Map<String, String> renames = state.factVersion >= 3
                ? new DeviceSuccessors(old.source(), plan.source()).renames()
                : byAddress(old.source().getDevicesList(), plan.source().getDevicesList());
        if (renames.isEmpty()) {
            return old;
        }
        BuildingPlan.Builder renamed = old.source().toBuilder().clearDevices();
        for (DeviceSpec device : old.devices().values()) {
            String name = device.getName();
            if (renames.containsKey(name) || !renames.containsValue(name)) {
                renamed.addDevices(device.toBuilder().setName(renames.getOrDefault(name, name)));
            } else {
                if (state.factVersion >= DroppedOutputs.KEEPS_ALL_VERSION) {
                    DroppedOutputs.note(state, device, null);
                }
                DeviceFacts.forget(state, name);
            }
        }
        Map<String, DeviceState> devices = new LinkedHashMap<>();
        Map<String, IndexedBag> bags = new LinkedHashMap<>();
        Map<String, Tuple> health = withHealth ? HealthFacts.underNewNames(state, renames) : Map.of();
        renames.forEach((from, to) -> {
            HealthFacts.forget(state, from);
            DeviceState left = state.device(from);
            if (state.factVersion >= 3) {
                left.pending.replaceAll((number, part) -> part.getCommittedAs().isEmpty()
                        ? part.toBuilder().setCommittedAs(from).build()
                        : part);
            }
            DeviceState moved = new DeviceState(left);
            moved.heard(left.heardUs());
            devices.put(to, moved);
            bags.put(to, state.shardBags.bags.remove(from));
            left.pending.clear();
            left.expiries.clear();
            left.changeOutputs(
                    output -> state.factVersion >= 6 ? LoggedOutput.plain(output.point()) : output.withoutHolds());
        });
        devices.forEach((name, device) -> device.changeOutputs(output -> output.onDevice(name)));
        state.devices.putAll(devices);
        HealthFacts.putAll(state, health, Installation.firstId(plan, 0));
        state.shardBags.bags.putAll(bags);
        state.shardBags.eventDates().rename(renames);
        if (state.factVersion < 3) {
            bags.keySet().stream().filter(old.exported()::contains).forEach(state::feedWhole);
        }
        state.pending.values().forEach(waiting -> {
            List<String> names = waiting.stream()
                    .map(name -> renames.getOrDefault(name, name))
                    .toList();
            waiting.clear();
            waiting.addAll(names);
        });
        Map<String, String> withStoreBags = new HashMap<>(renames);
        Inheritances.of(plan.source(), old.source().getVersion())
                .getBagsList()
                .forEach(bag -> withStoreBags.put(bag.getFrom(), bag.getTo()));
        state.serviceMarks.rename(renames);
        state.staged.rename(withStoreBags);
        state.earlierStages.rename(renames);
        return new Plan(renamed.build(), old);
    }
}
