package org.rouse.cli.site;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.rouse.cli.terminal.Exit;
import org.rouse.client.RouseClient;
import org.rouse.client.Status;
import org.rouse.client.Waivers;
import org.rouse.coordinator.EditWaivers;
import org.rouse.coordinator.plans.CompiledSite;
import org.rouse.coordinator.plans.DisarmedRules;
import org.rouse.coordinator.plans.PlanChange;
import org.rouse.coordinator.plans.PlanCompiler;
import org.rouse.coordinator.plans.RuleSuccessors;
import org.rouse.coordinator.plans.SiteChangePreview;
import org.rouse.coordinator.plans.TupleLosses;
import org.rouse.coordinator.plans.UnitReplacement;
import org.rouse.messages.proto.Unit;
import org.rouse.site.ModbusLink;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

/** Refuses an edit that disarms a safety rule or loses tuples, while the catalog may be led by an earlier release, which lets some through. */
public final class HarmScreen {
    /** The cluster version from which every coordinator refuses them itself. */
    private static final int CATALOG_REFUSES = 5;

    private HarmScreen() {}

    /** Gives the base to apply the site on: the version that it was judged against, unless the author has named one. */
    static long pass(Supplier<Site> edited, long base, Waivers waivers, RouseClient client) throws IOException {
        Status status = client.status();
        if (status.clusterVersion() >= CATALOG_REFUSES) {
            return base;
        }
        Site site = edited.get();
        refuseWhatNeedsTheUpgrade(site, status);
        if (status.siteVersion() == 0) {
            return base;
        }
        long judged = base == 0 ? status.siteVersion() : base;
        Site inForce = SiteLoader.loadStored(SiteFiles.of(client.source(judged)));
        SiteChangePreview preview = ChangeImpact.preview(inForce, site, client);
        List<PlanChange> changes = preview.changes();
        EditWaivers editWaivers = new EditWaivers(waivers.abandonsHolds(), waivers.disarm(), waivers.dropTuples());
        List<String> harms = Stream.concat(
                        ChangeImpact.disarmed(new DisarmedRules(changes, preview.ruleSuccessors(), editWaivers), client)
                                .stream(),
                        ChangeImpact.lost(new TupleLosses(changes, editWaivers, status.clusterVersion()), client)
                                .stream())
                .toList();
        if (!harms.isEmpty()) {
            throw Exit.badInput(String.join("\n", harms));
        }
        return judged;
    }

    /** Judges a new unit for the device. One with a {@code hardware_id} is left to the catalog, which refuses it. */
    public static void passReplacement(String device, int unit, List<String> disarm, RouseClient client) {
        Status status = client.status();
        if (status.clusterVersion() >= CATALOG_REFUSES
                || unit <= client.maintenance().unit(device)) {
            return;
        }
        Site site = SiteLoader.loadStored(SiteFiles.of(client.source(status.siteVersion())));
        SiteDevice listed = site.device(device);
        if (listed == null || listed.hardwareId() != null) {
            return;
        }
        CompiledSite compiled = PlanCompiler.compile(site, 1, List.of(), List.of(), List.of());
        List<Unit> next = List.of(
                Unit.newBuilder().setDevice(device).setReplacements(unit - 1).build());
        List<PlanChange> changes = PlanChange.between(
                compiled.changedPlans(),
                UnitReplacement.of(2, compiled.changedPlans(), compiled.book(), next)
                        .changedPlans());
        List<String> harms = ChangeImpact.disarmed(
                new DisarmedRules(changes, new RuleSuccessors(changes), new EditWaivers(false, disarm, List.of())),
                client);
        if (!harms.isEmpty()) {
            throw Exit.badInput(String.join("\n", harms));
        }
    }

    /** Release 0.3.0 takes a controller for a radio device, and would ask for its wake period. */
    private static void refuseWhatNeedsTheUpgrade(Site site, Status status) {
        boolean mayBeMisread = status.coordinators().stream()
                .anyMatch(node -> node.release() != null && node.release().startsWith("0.3."));
        for (SiteDevice device : site.devices()) {
            if (mayBeMisread && device.wiring() != null && !(device.wiring() instanceof ModbusLink)) {
                throw Exit.badInput(device.name()
                        + " is reached by a protocol that not every coordinator knows yet; finish the upgrade first");
            }
        }
    }
}
