package org.rouse.cli.site;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.ParallelRequests;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Hold;
import org.rouse.client.RouseClient;
import org.rouse.client.Status;
import org.rouse.coordinator.plans.IdleEdits;
import org.rouse.coordinator.plans.SiteChangePreview;
import org.rouse.site.Site;
import org.rouse.site.SiteDifference;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "plan", description = "Show what applying a site folder would change, and what would fire at once.")
@SuppressWarnings("NullAway.Init")
public final class PlanCommand implements Callable<Integer> {
    private static final int NAMES_SHOWN = 10;

    @Parameters(paramLabel = "SITE", description = "The folder that holds devices.csv.")
    private Path folder;

    @Mixin
    private OneBuildingOption reach;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    private record InForce(
            RouseClient client, Status status, @Nullable SiteInForce site) {}

    private record Plan(
            long base,
            SiteDifference difference,
            ChangeImpact changeImpact,
            List<String> carriedOn,
            Commissioning needSecrets,
            Forecast forecast,
            RadioOutlook radio,
            HeartbeatCost heartbeats,
            List<LoopCost> loops,
            HoldOutlook holds,
            LatchOutlook latches,
            UnvotedOutlook noVote) {}

    @Override
    public Integer call() throws IOException {
        Supplier<InForce> fetching = ParallelRequests.meanwhile(this::inForce);
        SiteFiles written = SiteFiles.read(folder);
        Site whole = SiteLoader.load(written, ForkJoinPool.commonPool());
        whole.warnings().forEach(warning -> output.progress("warning: " + warning));
        RouseClient client = fetching.get().client;
        Status status = fetching.get().status;
        long base = status.siteVersion();
        SiteFiles files = reach.edit(written, base, client).files();
        Site site = files.equals(written) ? whole : SiteLoader.load(files);
        SiteInForce running = fetching.get().site;
        Site inForce = running == null ? null : running.site();
        Supplier<RadioOutlook> radio = ParallelRequests.meanwhile(() -> RadioOutlook.of(site, status, client));
        Supplier<HeartbeatCost> heartbeats = ParallelRequests.meanwhile(() -> HeartbeatCost.of(inForce, site));
        Supplier<HoldOutlook> holds = ParallelRequests.meanwhile(() -> HoldOutlook.of(site));
        SiteChangePreview preview = running == null ? null : running.preview(site, client);
        SiteDifference difference =
                SiteDifference.of(inForce, site, preview == null ? List.of() : IdleEdits.of(preview.changes()));
        ChangeImpact changeImpact = preview == null ? ChangeImpact.NONE : ChangeImpact.of(preview, status, client);
        Forecast.Before before = inForce == null || preview == null
                ? Forecast.Before.NOTHING
                : Forecast.Before.of(inForce, preview, ChangeImpact.disabled(status))
                        .asking(rule -> FreedRules.hasYetToFire(client, rule));
        Map<String, List<Hold>> held = new ConcurrentHashMap<>();
        Plan plan = new Plan(
                base,
                difference,
                changeImpact,
                List.copyOf(before.forebears().keySet()),
                Commissioning.of(inForce, site, client),
                Forecast.of(site, difference, before, Instant.now(), held, bag -> Forecast.read(client, bag, held)),
                radio.get(),
                heartbeats.get(),
                LoopCost.of(site, difference),
                holds.get(),
                preview == null
                        ? LatchOutlook.NONE
                        : LatchOutlook.of(site, before.renames(), preview.strandedWork(), client),
                UnvotedOutlook.of(site));
        plan.radio.warnings().forEach(warning -> output.progress("warning: " + warning));
        output.result(plan, () -> text(plan));
        if (!plan.radio.impossibleRules().isEmpty()
                || !plan.radio.unreliableRules().isEmpty()) {
            plan.radio.requirePossible(RadioOutlook.widened(inForce, site, difference.rules(), before.renames()));
        }
        return Exit.FINE;
    }

    private InForce inForce() throws IOException {
        RouseClient client = cluster.client();
        Status status = client.status();
        long version = status.siteVersion();
        return new InForce(client, status, version == 0 ? null : SiteInForce.fetch(version, client));
    }

    private String text(Plan plan) {
        List<String> lines = new ArrayList<>();
        describe(lines, "gateway", plan.difference.gateways());
        describe(lines, "device", plan.difference.devices());
        describe(lines, "bag", plan.difference.bags());
        describe(lines, "setting", plan.difference.settings());
        describe(lines, "rule", plan.difference.rules());
        describe(lines, "interlock", plan.difference.interlocks());
        describe(lines, "limit alarm", plan.difference.limitAlarms());
        describe(lines, "alarm routing", plan.difference.alarmPolicies());
        list(lines, "Moves", "building", plan.difference.moves());
        if (plan.difference.timeZone() != null) {
            lines.add("Moves the clock that rules read to the time zone " + plan.difference.timeZone() + ".");
        }
        if (plan.difference.retention() != null) {
            lines.add("Keeps " + plan.difference.retention().describe() + ". Older records will be deleted.");
        }
        list(lines, "Has no effect now", "edit", plan.difference.withoutEffect());
        if (lines.isEmpty()) {
            lines.add("Nothing differs from version " + plan.base + ".");
            describe(lines, plan.holds);
            describe(lines, plan.latches);
            describe(lines, plan.noVote);
            return String.join("\n", lines);
        }
        list(lines, "Renames", "device", plan.changeImpact.renamed());
        list(lines, "Keeps its match and timers under new names", "rule", plan.carriedOn);
        list(
                lines,
                "Takes no part until it is installed with its new points",
                "device",
                plan.changeImpact.otherPoints());
        list(lines, "Keeps its old settings until it is installed again", "device", plan.changeImpact.otherSettings());
        list(lines, "Cannot join until it is given keys ('rouse keys')", "device", plan.needSecrets.devices());
        list(lines, "Needs new credentials ('rouse init --site')", "gateway", plan.needSecrets.gateways());
        list(lines, "Cannot be applied until these have ended", "hold", plan.changeImpact.strandedHolds());
        list(lines, "Cannot be applied while these stay pending", "part", plan.changeImpact.pendingParts());
        list(lines, "Cannot be applied until their events are taken", "point", plan.changeImpact.lostEvents());
        list(lines, "Cannot be applied while these are disabled", "rule", plan.changeImpact.strandedOrders());
        list(lines, "Cannot be applied without --disarm", "reason", plan.changeImpact.disarmedRules());
        list(lines, "Cannot be applied without --drop-tuples", "bag", plan.changeImpact.lostTuples());
        list(lines, "May strand holds where no leader answered", "building", plan.changeImpact.unknownHolds());
        List<Forecast.Prospect> rules = plan.forecast.rules();
        list(
                lines,
                "Fires at once",
                "rule",
                rules.stream()
                        .filter(Forecast.Prospect::firesAtOnce)
                        .map(Forecast.Prospect::rule)
                        .toList());
        list(
                lines,
                "Commands anew",
                "output",
                plan.forecast.moves().stream().map(OutputMove::sentence).toList());
        if (plan.forecast.chargeUc() > 0) {
            lines.add(String.format(
                    Locale.ROOT, "That is likely to cost %,d µC over all devices.", plan.forecast.chargeUc()));
        }
        rules.stream()
                .filter(rule -> rule.affordableADay() != null)
                .min(Comparator.comparing(rule -> requireNonNull(rule.affordableADay())))
                .ifPresent(rule -> lines.add("The tightest battery allowance pays for about " + rule.affordableADay()
                        + " firings a day, of " + rule.rule() + "."));
        list(
                lines,
                "Costs at most, if its outputs change at every turn",
                "loop",
                plan.loops.stream().map(LoopCost::sentence).toList());
        lines.addAll(plan.heartbeats.lines());
        describe(lines, plan.holds);
        describe(lines, plan.latches);
        describe(lines, plan.noVote);
        lines.add("To apply just this: rouse apply " + folder + reach.typed()
                + (plan.base == 0 ? "" : " --base " + plan.base));
        return String.join("\n", lines);
    }

    private static void describe(List<String> lines, String noun, SiteDifference.Changes changes) {
        list(lines, "Adds", noun, changes.added());
        list(lines, "Changes", noun, changes.changed());
        list(lines, "Removes", noun, changes.removed());
    }

    private static void describe(List<String> lines, HoldOutlook holds) {
        list(
                lines,
                "Waits while an output is held at another value, unless its line says 'under holds'",
                "rule",
                holds.waiting());
        list(lines, "Ends the lower holds on what it puts", "rule", holds.ending());
        list(lines, "Goes ahead without an absent device, where its line says 'if able'", "rule", holds.leavingOut());
    }

    private static void describe(List<String> lines, LatchOutlook latches) {
        list(lines, "Commands nothing until a latch that stands now is reset", "rule", latches.waiting());
        list(lines, "Cannot be applied until these are reset", "output", latches.stranded());
        list(lines, "May reset a latch that stands now", "rule", latches.resetting());
        list(lines, "May have latches, but no leader answered", "building", latches.unknown());
    }

    private static void describe(List<String> lines, UnvotedOutlook noVote) {
        list(lines, "Cannot vote, being reached over MQTT", "device", noVote.devices());
        list(lines, "Commits with no vote of such a device, on its last report", "rule", noVote.rules());
    }

    private static void list(List<String> lines, String verb, String noun, List<String> names) {
        if (!names.isEmpty()) {
            lines.add(verb + ": " + Terminal.count(names.size(), noun));
            names.stream().limit(NAMES_SHOWN).forEach(name -> lines.add("  " + name));
            if (names.size() > NAMES_SHOWN) {
                lines.add("  and more; --json lists them all");
            }
        }
    }
}
