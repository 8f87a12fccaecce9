package org.rouse.shard.inspect;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.HoldRow;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.PointStateRow;
import org.rouse.messages.proto.ZoneRow;
import org.rouse.rules.Names;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.recording.PointValues;
import org.rouse.shard.state.ActuatorPositions;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.HealthFacts;
import org.rouse.shard.state.Plan;
import org.rouse.tuples.Value;

/** A building's zones and points, by the paths of its devices' names. A look at one zone visits only that zone's devices. */
final class PointTree {
    private final LeaderContext context;
    private final NavigableMap<String, DeviceSpec> byName = new TreeMap<>();
    private @Nullable Plan sorted;

    PointTree(LeaderContext context) {
        this.context = context;
    }

    boolean has(String zone) {
        return zone.isEmpty() || zone.equals(context.building()) || !under(zone).isEmpty();
    }

    String whyNoZone(String zone) {
        return "no device is at or under " + Names.quoted(zone) + "; 'rouse zones " + context.building()
                + "' lists what is there";
    }

    /** What lies directly under the zone: zones, and devices. */
    Stream<ZoneRow> zones(Inspect request, WordFilter search) {
        NavigableMap<String, ZoneRow.Builder> zones = new TreeMap<>();
        for (DeviceSpec device : shown(request, search)) {
            int end = device.getName().indexOf('/', request.getUnder().length() + 1);
            ZoneRow.Builder zone = zones.computeIfAbsent(
                    end < 0 ? device.getName() : device.getName().substring(0, end),
                    name -> ZoneRow.newBuilder().setName(name));
            zone.setDevices(zone.getDevices() + 1).setIsDevice(zone.getIsDevice() || end < 0);
            if (!HealthFacts.word(context.state(), device).equals("ok")) {
                zone.setNotOk(zone.getNotOk() + 1);
            }
            if (!HoldRows.of(context, device.getName()).isEmpty()) {
                zone.setHeld(zone.getHeld() + 1);
            }
        }
        zones.remove(request.getUnder());
        zones.keySet().removeIf(name -> !search.fits(() -> name));
        return zones.tailMap(request.getAfter(), false).values().stream()
                .limit(request.getLimit())
                .map(ZoneRow.Builder::build);
    }

    /** In order of device, and then of point. */
    List<PointStateRow> points(Inspect request, WordFilter search) {
        List<PointStateRow> page = new ArrayList<>();
        for (DeviceSpec device : shown(request, search)) {
            int order = device.getName().compareTo(request.getAfter());
            NavigableMap<String, PointSpec> wanted = new TreeMap<>();
            for (PointSpec point : device.getPointsList()) {
                if ((request.getPoint().isEmpty() || request.getPoint().equals(point.getName()))
                        && search.fits(() -> device.getName() + "." + point.getName() + " "
                                + Protos.word(point.getRole()) + " " + HealthFacts.word(context.state(), device))
                        && page.size() < request.getLimit()
                        && (order > 0 || (order == 0 && point.getName().compareTo(request.getAfterPoint()) > 0))) {
                    wanted.put(point.getName(), point);
                }
            }
            if (!wanted.isEmpty()) {
                List<HoldRow> holds = HoldRows.of(context, device.getName());
                wanted.values().stream()
                        .limit((long) request.getLimit() - page.size())
                        .forEach(point -> page.add(row(device, point, holds)));
            }
        }
        return page;
    }

    private PointStateRow row(DeviceSpec device, PointSpec point, List<HoldRow> holds) {
        DeviceState state = context.state().device(device.getName());
        // A reading can wait at its gateway while other frames pass, so only a logged sample vouches for a sensor.
        long asOfUs = Math.max(
                state.loggedSample() == 0 ? 0 : context.sampledWallUs(state),
                point.getRole() == PointSpec.Role.SENSOR || state.heardUs() == 0 ? 0 : context.wallUs(state.heardUs()));
        PointStateRow.Builder row = PointStateRow.newBuilder()
                .setDevice(device.getName())
                .setPoint(point.getName())
                .setRole(Protos.word(point.getRole()))
                .setType(Protos.word(point.getType()))
                .setMin(point.getMin())
                .setMax(point.getMax())
                .setHealth(HealthFacts.word(context.state(), device))
                .setObserved(PointValues.isObserved(context.state(), device, point))
                .setAsOfUs(asOfUs)
                .setPending(state.pendingCount());
        holds.stream().filter(hold -> hold.getPoint().equals(point.getName())).forEach(row::addHolds);
        if (point.getRole() == PointSpec.Role.SENSOR || point.getRole() == PointSpec.Role.ACTUATOR) {
            Value inBag = context.state().shardBags().pointValue(device.getName(), point.getName());
            if (inBag != null) {
                row.setValue(Protos.data(inBag));
            }
            if (row.getHoldsCount() > 0) {
                row.setBase(row.getValue()).setValue(row.getHolds(0).getValue());
            }
        }
        ActuatorPositions.of(context.state(), device).stream()
                .filter(read -> read.getFields(0).getText().equals(point.getName()))
                .forEach(read -> row.setStanding(read.getFields(1)));
        HoldRows.endedUnseen(context, device).stream()
                .filter(held -> held.getFields(0).getText().equals(point.getName()))
                .forEach(held -> row.setEndedHold(held.getFields(1)));
        if (!row.hasStanding()) {
            state.leased().getOutputsList().stream()
                    .filter(output -> output.hasSeen() && output.getPoint().equals(point.getName()))
                    .forEach(output -> row.setLastRead(output.getSeen()));
        }
        return row.build();
    }

    private List<DeviceSpec> shown(Inspect request, WordFilter search) {
        return under(request.getUnder()).stream()
                .filter(device -> search.shows(device.getName()))
                .toList();
    }

    /** In order of name. The devices are sorted only once somebody looks. */
    private List<DeviceSpec> under(String zone) {
        if (sorted != context.plan()) {
            sorted = context.plan();
            byName.clear();
            byName.putAll(sorted.devices());
        }
        if (zone.isEmpty()) {
            return List.copyOf(byName.values());
        }
        return Stream.concat(
                        Stream.ofNullable(byName.get(zone)),
                        byName.subMap(zone + '/', zone + (char) ('/' + 1)).values().stream())
                .toList();
    }
}
