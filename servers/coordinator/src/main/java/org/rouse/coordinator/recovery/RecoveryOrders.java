package org.rouse.coordinator.recovery;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.EditWaivers;
import org.rouse.coordinator.InstalledSite;
import org.rouse.coordinator.MistakeException;
import org.rouse.coordinator.plans.UnitReplacement;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Mended;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.Unit;
import org.rouse.rules.Names;

/** Pauses, compares and resumes buildings, and replaces devices. Futures fail as a {@link Coordinator}'s do. */
public final class RecoveryOrders {
    private final Coordinator coordinator;

    public RecoveryOrders(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    /** Starts a new epoch in each building, and leaves it paused. */
    public CompletableFuture<Map<String, Mended>> pause(List<String> buildings, String who, String why) {
        return pause(buildings, Pause.newBuilder().setBy(who).setWhy(why).build());
    }

    CompletableFuture<Map<String, Mended>> pause(List<String> buildings, Pause order) {
        return new ShardBroadcast(coordinator, buildings)
                .order(building -> Mend.newBuilder().setPause(order));
    }

    /** How each building's comparison stands. One that has none starts it, if it is paused. */
    public CompletableFuture<Map<String, Mended>> compare(List<String> buildings, boolean afresh) {
        return new ShardBroadcast(coordinator, buildings)
                .order(building -> Mend.newBuilder().setCompare(afresh));
    }

    /** The same of the site's buildings, and of each former one that answers: a forced recovery pauses those too. */
    public CompletableFuture<Map<String, Mended>> compareAll(List<String> buildings, boolean afresh) {
        CompletableFuture<Map<String, Map<String, Mended>>> former =
                ShardBroadcast.all(coordinator.formerBuildings(), building -> compare(List.of(building), afresh)
                        .exceptionally(failure -> Map.of()));
        return compare(buildings, afresh).thenCombine(former, (present, others) -> {
            Map<String, Mended> all = new LinkedHashMap<>(present);
            others.values().forEach(all::putAll);
            return all;
        });
    }

    /** Naming the epoch keeps a late order from ending a later pause. */
    public CompletableFuture<Map<String, Mended>> resume(String building, int epoch, String who) {
        return new ShardBroadcast(coordinator, List.of(building))
                .order(any -> Mend.newBuilder().setResume(true).setBy(who).setEpoch(epoch));
    }

    /** Which unit is the device now, from 1. */
    public CompletableFuture<Integer> unit(String device) {
        return fitted(device).thenApply(fitted -> fitted.getReplacements() + 1);
    }

    public CompletableFuture<InstalledSite> replace(String device, int unit, String who) {
        return replace(device, unit, who, List.of());
    }

    /** Makes this unit the device, in a new version of the site with the same files. It is safe to repeat. */
    public CompletableFuture<InstalledSite> replace(String device, int unit, String who, List<String> disarm) {
        List<Unit> units = List.of(
                Unit.newBuilder().setDevice(device).setReplacements(unit - 1).build());
        return fitted(device)
                .thenCompose(fitted -> {
                    if (fitted.getListedHardware()) {
                        throw new MistakeException(device
                                + " has a hardware_id in devices.csv; write the new unit's there, and apply the site");
                    }
                    int present = fitted.getReplacements() + 1;
                    if (unit < present) {
                        throw new MistakeException(
                                device + " is unit " + present + " now, and an earlier unit never comes back");
                    }
                    if (unit - present > UnitReplacement.MOST_SKIPPED) {
                        throw new MistakeException(device + " is unit " + present + " now, and the next can be at most "
                                + UnitReplacement.MOST_SKIPPED + " above that");
                    }
                    return coordinator.versions();
                })
                .thenCompose(versions -> {
                    long version = versions.get(versions.size() - 1).version();
                    return coordinator
                            .source(version)
                            .thenCompose(files -> coordinator.apply(
                                    files,
                                    who,
                                    device + " is now unit " + unit,
                                    version,
                                    units,
                                    new EditWaivers(false, disarm, List.of())));
                });
    }

    private CompletableFuture<Mended> fitted(String device) {
        return ShardBroadcast.order(
                coordinator, Names.building(device), Mend.newBuilder().setReplacementsOf(device));
    }
}
