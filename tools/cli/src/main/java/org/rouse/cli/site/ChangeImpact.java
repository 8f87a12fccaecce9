package org.rouse.cli.site;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rouse.cli.asking.ActiveHolds;
import org.rouse.cli.asking.AllDevices;
import org.rouse.cli.asking.ParallelRequests;
import org.rouse.client.Bag;
import org.rouse.client.Device;
import org.rouse.client.Hold;
import org.rouse.client.RouseClient;
import org.rouse.client.Status;
import org.rouse.coordinator.EditWaivers;
import org.rouse.coordinator.plans.DisarmedRules;
import org.rouse.coordinator.plans.SiteChangePreview;
import org.rouse.coordinator.plans.StrandedWork;
import org.rouse.coordinator.plans.TupleLosses;
import org.rouse.messages.proto.DeviceRow;
import org.rouse.messages.proto.HoldRow;
import org.rouse.messages.proto.LockRow;
import org.rouse.messages.proto.Unit;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.tuples.Tuple;
import org.rouse.wire.HardwareId;

/**
 * What a change of the site would do to devices that are at work.
 *
 * @param renamed as "OLD to NEW"
 * @param otherPoints the devices that would take no part until they are installed again
 * @param otherSettings those that would go on by their old settings until then
 * @param strandedHolds a sentence for each hold that has to end first
 * @param unknownHolds the buildings that may have such holds, and did not answer
 * @param pendingParts a sentence for each part that has to be applied first
 * @param lostEvents a sentence for each point whose events have to be taken first
 * @param strandedOrders a sentence for each disabled rule that could not stay so
 * @param disarmedRules a sentence for each way in which a safety rule would stop working
 * @param lostTuples a sentence for each bag that would lose tuples
 */
record ChangeImpact(
        List<String> renamed,
        List<String> otherPoints,
        List<String> otherSettings,
        List<String> strandedHolds,
        List<String> unknownHolds,
        List<String> pendingParts,
        List<String> lostEvents,
        List<String> strandedOrders,
        List<String> disarmedRules,
        List<String> lostTuples) {
    static final ChangeImpact NONE = new ChangeImpact(
            List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(),
            List.of());

    private static final int OLDEST_LOCKS = 1_000;
    private static final int MOST_UNITS = 1_000;

    static SiteChangePreview preview(Site before, Site after, RouseClient client) throws IOException {
        Set<Long> given = before.devices().stream()
                .map(SiteDevice::hardwareId)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
        List<Unit> units = new ArrayList<>();
        // Only the cluster knows the id of a device that has been replaced.
        if (after.devices().stream()
                .anyMatch(device -> device.hardwareId() != null && !given.contains(device.hardwareId()))) {
            for (Device device : AllDevices.of(client)) {
                SiteDevice listed = before.device(device.name());
                if (listed != null && listed.hardwareId() == null && device.hardwareId() != null) {
                    IntStream.range(0, MOST_UNITS)
                            .filter(replaced -> HardwareId.text(HardwareId.of(device.name(), replaced + 1))
                                    .equals(device.hardwareId()))
                            .findFirst()
                            .ifPresent(replaced -> units.add(Unit.newBuilder()
                                    .setDevice(device.name())
                                    .setReplacements(replaced)
                                    .build()));
                }
            }
        }
        return new SiteChangePreview(before, after, units);
    }

    static ChangeImpact of(SiteChangePreview preview, Status status, RouseClient client) {
        StrandedWork strandedWork = preview.strandedWork();
        ActiveHolds active = strandedWork.buildings().isEmpty()
                ? new ActiveHolds(List.of(), new TreeSet<>())
                : ActiveHolds.madeOrOwed(client);
        List<LockRow> locks = strandedWork.buildingsWithParts().stream()
                .flatMap(building -> client.locks(building, OLDEST_LOCKS).rows().stream())
                .map(lock -> LockRow.newBuilder()
                        .setBag(lock.bag())
                        .setTxn(lock.txn())
                        .setState(lock.state())
                        .build())
                .toList();
        return new ChangeImpact(
                preview.renamed(),
                preview.otherPoints(),
                preview.otherSettings(),
                strandedWork.among(
                        active.holds().stream().map(ChangeImpact::row).toList()),
                active.missing().stream()
                        .filter(strandedWork.buildings()::contains)
                        .toList(),
                Stream.concat(
                                strandedWork.amongParts(locks).stream(),
                                strandedWork
                                        .amongDevices(devicesIn(strandedWork.buildingsWithEmigrants(), client))
                                        .stream())
                        .toList(),
                strandedWork.devicesWithEvents().stream()
                        .flatMap(device -> strandedWork.amongEvents(device, points(client.read(device, null))).stream())
                        .toList(),
                preview.strandedOrders(disabled(status)),
                disarmed(new DisarmedRules(preview.changes(), preview.ruleSuccessors(), EditWaivers.NONE), client),
                lost(new TupleLosses(preview.changes(), EditWaivers.NONE), client));
    }

    private static List<DeviceRow> devicesIn(Collection<String> buildings, RouseClient client) {
        return buildings.stream()
                .flatMap(building -> AllDevices.in(building, client).stream())
                .map(device -> DeviceRow.newBuilder()
                        .setName(device.name())
                        .setHealth(device.health())
                        .setNeverJoined(device.neverJoined())
                        .build())
                .toList();
    }

    private static List<String> disarmed(DisarmedRules disarming, RouseClient client) {
        return Stream.concat(
                        disarming.ended().stream(), disarming.among(devicesIn(disarming.buildings(), client)).stream())
                .toList();
    }

    private static List<String> lost(TupleLosses losses, RouseClient client) {
        return ParallelRequests.map(List.copyOf(losses.bags()), name -> {
                    Bag bag = client.read(name, null, losses.limit(name));
                    return losses.among(
                            name,
                            bag.entries().stream()
                                    .map(entry -> Tuple.ofPlain(entry.tuple()))
                                    .toList(),
                            bag.size());
                })
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** The rules and templates that are disabled, by building. */
    static Map<String, List<String>> disabled(Status status) {
        Map<String, List<String>> orders = new TreeMap<>();
        for (Status.Building building : status.buildings()) {
            orders.put(
                    building.name(),
                    building.alarms().stream()
                            .filter(alarm -> alarm.kind().equals("disabled"))
                            .map(Status.Alarm::subject)
                            .toList());
        }
        return orders;
    }

    private static List<String> points(Bag device) {
        return device.entries().stream()
                .map(entry -> String.valueOf(entry.tuple().get(0)))
                .toList();
    }

    private static HoldRow row(Hold hold) {
        return HoldRow.newBuilder()
                .setDevice(hold.device())
                .setPoint(hold.point())
                .setPriority(hold.priority())
                .setOwner(Objects.requireNonNullElse(hold.owner(), ""))
                .setSinceUs(Objects.requireNonNullElse(hold.sinceUs(), 0L))
                .setUntilUs(Objects.requireNonNullElse(hold.untilUs(), 0L))
                .build();
    }
}
