package org.rouse.coordinator.plans;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.EditWaivers;
import org.rouse.messages.ModbusMappings;
import org.rouse.messages.Units;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceRow;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.HoldClaim;
import org.rouse.messages.proto.HoldRow;
import org.rouse.messages.proto.LockRow;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.Fitness;
import org.rouse.rules.Names;
import org.rouse.rules.Owners;
import org.rouse.shard.state.ConfigurationCheck;
import org.rouse.shard.state.DeviceSuccessors;
import org.rouse.tuples.HoldTerms;

/**
 * What a change of the site would strand: the holds that it would lose or leave with no rule to end them, and the pending parts
 * that it would cut off. A timed hold needs no rule to end it, but one of wired equipment needs its gateway.
 */
public final class StrandedWork {
    /** The states of the locks that {@link #amongParts} looks at. A part is pending before it is overdue, so ask in this order. */
    public static final List<String> PART_STATES = List.of("left-out", "pending", "overdue");

    private static final Set<String> PENDING = Set.of("pending", "overdue");

    private final Map<String, Change> changes = new HashMap<>();
    /** Why each of these devices must have no part pending. */
    private final Map<String, String> cutOff = new HashMap<>();

    /** The points whose events never expire, by the devices that would join again. */
    private final Map<String, List<String>> lastingEvents = new TreeMap<>();

    /** The units that go to another building, where they start afresh, by their old names. */
    private final Map<String, DeviceSpec> emigrants = new TreeMap<>();

    /** The leaving devices that are out of service by the site's word, which the edit may end. */
    private final Set<String> markedInTheSite = new HashSet<>();

    /** Whether the author has accepted all but the loss of a latch or of an operator's order. */
    private final boolean abandons;

    private final Map<String, Long> reseated = new TreeMap<>();

    /** {@code after} is null if the device's building no longer has it. */
    private record Change(DeviceSpec before, @Nullable DeviceSpec after, boolean leavesItsNameToAnother) {
        boolean leavesItsWire() {
            return WiredSpecs.isWired(before)
                    && (after == null || !after.getCell().equals(before.getCell()));
        }

        /**
         * Wired equipment joins again, as if it were wiped, when more than a deadband of its points changes. A radio device does to
         * take an output's first initial value, and when it fits the site again after a change of its points, cell or id, by a rollback too.
         */
        boolean joinsAgain() {
            if (after == null) {
                return false;
            }
            return WiredSpecs.isWired(before)
                    ? !mapping(before).equals(mapping(after))
                    : !after.getCell().equals(before.getCell())
                            || listsAnotherUnit(before, after)
                            || ConfigurationCheck.pointsDigest(before) != ConfigurationCheck.pointsDigest(after)
                            || after.getPointsList().stream().anyMatch(this::getsAFirstValue);
        }

        /** Whether the device stays, but without this output as it was. */
        boolean losesOutput(String point) {
            PointSpec was = actuator(before, point);
            if (was == null || after == null) {
                return false;
            }
            PointSpec is = actuator(after, point);
            return is == null || is.getType() != was.getType();
        }

        /** Whether the device stays, but this output could keep no latch and take no late command. */
        boolean stopsLasting(String point) {
            PointSpec was = actuator(before, point);
            PointSpec is = after == null ? null : actuator(after, point);
            return losesOutput(point) || (was != null && is != null && is.getMomentary() && !was.getMomentary());
        }

        boolean leavesOrStopsLasting() {
            return after == null || before.getPointsList().stream().anyMatch(point -> stopsLasting(point.getName()));
        }

        private boolean getsAFirstValue(PointSpec point) {
            PointSpec was = actuator(before, point.getName());
            return was != null && !was.hasInitial() && point.hasInitial();
        }

        private static DeviceSpec mapping(DeviceSpec device) {
            return DeviceSpec.newBuilder()
                    .addAllPoints(device.getPointsList())
                    .setModbus(ModbusMappings.of(device.getModbus()))
                    .setBacnet(WiredSpecs.mapping(device.getBacnet()))
                    .setMqtt(WiredSpecs.mapping(device.getMqtt()))
                    .build();
        }
    }

    public StrandedWork(List<PlanChange> plans, EditWaivers waivers) {
        abandons = waivers.abandonsHolds();
        Map<Long, String> leaving = new HashMap<>();
        plans.forEach(plan -> compare(plan, leaving));
        for (PlanChange plan : leaving.isEmpty() ? List.<PlanChange>of() : plans) {
            for (DeviceSpec device : plan.after().getDevicesList()) {
                String former = leaving.get(Units.hardwareId(device));
                if (former != null) {
                    emigrants.put(former, device);
                }
            }
        }
    }

    /** Whether the site gives the device other hardware. {@code rouse replace} lists none, and says that the old unit is gone. */
    static boolean listsAnotherUnit(DeviceSpec before, DeviceSpec next) {
        return before.getHardwareId() != next.getHardwareId() && Units.hardwareId(before) != Units.hardwareId(next);
    }

    /** Where such holds could be. */
    public NavigableSet<String> buildings() {
        return buildingsOf(abandons ? Set.of() : changes.keySet());
    }

    /** Where latches could be undone. */
    public NavigableSet<String> buildingsWithLatches() {
        return buildingsOf(changes.keySet().stream().filter(this::mayLoseALatch).toList());
    }

    private boolean mayLoseALatch(String device) {
        Change change = changes.get(device);
        return change != null
                && change.leavesOrStopsLasting()
                && (change.after != null || !abandons || emigrants.containsKey(device));
    }

    /** Null unless the change would undo this latch. A removed unit keeps its latches, but only for a return to its building under its own id. */
    public @Nullable String ofLatch(String device, String point, String txn) {
        Change change = changes.get(device);
        if (change == null || !mayLoseALatch(device) || (change.after != null && !change.stopsLasting(point))) {
            return null;
        }
        DeviceSpec emigrant = emigrants.get(device);
        String fate = emigrant != null
                ? "start afresh as " + emigrant.getName()
                : change.after == null ? "leave the site" : "go or change its kind";
        return point + " of " + device + " is latched by " + txn + ", and would " + fate
                + "; reset it first, with: rouse put --resets " + txn + " " + device + " TUPLE";
    }

    /** Where an operator's order could be lost. */
    public NavigableSet<String> buildingsWithEmigrants() {
        return buildingsOf(emigrants.keySet());
    }

    /** A sentence for each of these devices that is out of service, and would be in service in another building. */
    public List<String> amongDevices(Collection<DeviceRow> devices) {
        return devices.stream()
                .filter(device -> {
                    DeviceSpec emigrant = emigrants.get(device.getName());
                    return emigrant != null
                            && !emigrant.getOutOfService()
                            && !markedInTheSite.contains(device.getName())
                            && device.getHealth().equals(Fitness.OUT_OF_SERVICE.toString());
                })
                .map(device ->
                        device.getName() + " is out of service, and that order would not follow it to another building;"
                                + " put it back first, or mark it out_of_service in devices.csv")
                .toList();
    }

    private static NavigableSet<String> buildingsOf(Collection<String> devices) {
        return new TreeSet<>(devices.stream().map(Names::building).toList());
    }

    /** The devices that would lose any events that never expire. */
    public Set<String> devicesWithEvents() {
        return abandons ? Set.of() : lastingEvents.keySet();
    }

    /** A sentence for each of the device's points that has such events, given the first fields of its bag's tuples. */
    public List<String> amongEvents(String device, Collection<String> points) {
        return lastingEvents.getOrDefault(device, List.of()).stream()
                .filter(points::contains)
                .map(point -> device + " has events of " + point
                        + " that never expire, and joining again after this change would lose them; take each first with: rouse txn 'get "
                        + device + " (\"" + point + "\", _)'")
                .toList();
    }

    /** Where such parts could be. */
    public NavigableSet<String> buildingsWithParts() {
        return buildingsOf(
                abandons
                        ? List.of()
                        : Stream.concat(
                                        cutOff.keySet().stream(),
                                        changes.keySet().stream().filter(this::losesWhatIsLeftOut))
                                .toList());
    }

    private boolean losesWhatIsLeftOut(String device) {
        Change change = changes.get(device);
        return change != null && change.leavesOrStopsLasting();
    }

    /**
     * The buildings in which a name would mean another unit or none, each with the version of its present plan. A shard that skipped
     * that version could take two changes for one of another kind.
     */
    public Map<String, Long> reseated() {
        return abandons ? Map.of() : reseated;
    }

    /** A sentence for each of these locks that is a pending or left-out part, and would be cut off. */
    public List<String> amongParts(Collection<LockRow> locks) {
        List<String> sentences = new ArrayList<>();
        for (LockRow lock : locks) {
            if (cutOff.containsKey(lock.getBag()) && PENDING.contains(lock.getState())) {
                sentences.add(lock.getBag() + " has yet to apply its part of " + lock.getTxn() + ", and "
                        + cutOff.get(lock.getBag()) + "; let it apply that first");
            } else if (lock.getState().equals("left-out") && losesWhatIsLeftOut(lock.getBag())) {
                sentences.add(lock.getBag() + " is owed a left-out command of " + lock.getTxn()
                        + ", and it or one of its outputs would go or change its kind; let it have that first");
            }
        }
        return sentences;
    }

    /** A sentence for each of these holds that would be stranded, which says how to settle it. */
    public List<String> among(Collection<HoldRow> holds) {
        return holds.stream()
                .filter(hold -> fate(hold) != null)
                .map(hold -> (hold.getOwner().isEmpty() ? "an earlier rule or client" : hold.getOwner()) + " holds "
                        + hold.getPoint() + " of "
                        + hold.getDevice() + ", and " + fate(hold)
                        + (goesOutOfService(hold.getDevice())
                                ? "; if the device is dead, pass --abandon-holds, since a release needs its vote"
                                : "")
                        + "; if it still answers, let the hold end first, or end it with: rouse txn --priority "
                        + hold.getPriority() + " 'release " + hold.getDevice() + " (\"" + hold.getPoint() + "\")"
                        + (hold.getOwner().isEmpty() ? "" : " as " + hold.getOwner()) + "'")
                .toList();
    }

    private boolean goesOutOfService(String device) {
        Change change = changes.get(device);
        return change != null && change.after != null && change.after.getOutOfService();
    }

    private void compare(PlanChange plan, Map<Long, String> leaving) {
        BuildingPlan old = plan.before();
        DeviceSuccessors deviceSuccessors = plan.deviceSuccessors();
        if (!deviceSuccessors.unseated().isEmpty()) {
            reseated.put(old.getBuilding(), old.getVersion());
        }
        for (DeviceSpec before : old.getDevicesList()) {
            DeviceSpec after = deviceSuccessors.heirOf(before.getName());
            Change change = new Change(before, after, deviceSuccessors.leavesItsNameToAnother(before.getName()));
            if (after == null) {
                cutOff.put(before.getName(), "the device would leave its building's site");
                leaving.put(Units.hardwareId(before), before.getName());
                if (before.getOutOfService()) {
                    markedInTheSite.add(before.getName());
                }
            } else if (change.leavesItsWire()) {
                cutOff.put(before.getName(), "its present gateway could still write that after the move");
            }
            List<String> lasting = before.getPointsList().stream()
                    .filter(point -> point.getRole() == PointSpec.Role.EVENT && point.getExpiresMs() == 0)
                    .map(PointSpec::getName)
                    .toList();
            if (!lasting.isEmpty() && change.joinsAgain()) {
                lastingEvents.put(before.getName(), lasting);
            }
            boolean hasOutputs =
                    before.getPointsList().stream().anyMatch(point -> point.getRole() == PointSpec.Role.ACTUATOR);
            if (hasOutputs
                    && (after == null
                            || change.leavesItsNameToAnother
                            || change.leavesItsWire()
                            || change.joinsAgain()
                            || !after.getPointsList().containsAll(before.getPointsList())
                            || !after.getClaimsList().containsAll(before.getClaimsList()))) {
                changes.put(before.getName(), change);
            }
        }
    }

    private @Nullable String fate(HoldRow hold) {
        Change change = changes.get(hold.getDevice());
        if (change == null) {
            return null;
        }
        DeviceSpec after = change.after;
        if (after != null && change.leavesItsNameToAnother) {
            return "the hold would go with its unit to " + after.getName()
                    + " while other hardware takes the name; if that is meant, first rename it to a name that is new";
        }
        if (hold.getUntilUs() != 0 && change.leavesItsWire()) {
            return "its present gateway times that hold";
        }
        if (after == null) {
            return "the device would leave its building's site; to rename it there, give it its hardware_id";
        }
        if (change.losesOutput(hold.getPoint())) {
            return "that point would go or change its kind";
        }
        PointSpec is = actuator(after, hold.getPoint());
        if (is != null && is.getMomentary() && change.joinsAgain()) {
            return "joining again after this change would end a hold on a momentary point";
        }
        if (hold.getUntilUs() != 0) {
            boolean isBrief = HoldTerms.isBrief((hold.getUntilUs() - hold.getSinceUs()) / 1_000);
            return isBrief && change.joinsAgain() ? "joining again after this change would end so brief a hold" : null;
        }
        Predicate<HoldClaim> itsOwn = claim -> claim.getPoint().equals(hold.getPoint())
                && claim.getPriority().name().equalsIgnoreCase(hold.getPriority())
                && (hold.getOwner().isEmpty() || claim.getOwner().equals(hold.getOwner()));
        boolean lost = !Owners.isClient(hold.getOwner())
                && (loses(change.before, after, itsOwn)
                        || loses(change.before, after, itsOwn.and(HoldClaim::getReleased)));
        return lost ? "no rule would be left to release it" : null;
    }

    private static boolean loses(DeviceSpec before, DeviceSpec after, Predicate<HoldClaim> claim) {
        return before.getClaimsList().stream().anyMatch(claim)
                && after.getClaimsList().stream().noneMatch(claim);
    }

    private static @Nullable PointSpec actuator(DeviceSpec device, String name) {
        return device.getPointsList().stream()
                .filter(point -> point.getName().equals(name) && point.getRole() == PointSpec.Role.ACTUATOR)
                .findFirst()
                .orElse(null);
    }
}
