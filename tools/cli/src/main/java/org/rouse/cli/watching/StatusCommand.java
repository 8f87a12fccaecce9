package org.rouse.cli.watching;

import java.io.IOException;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.rouse.cli.asking.AllDevices;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Device;
import org.rouse.client.OpenAlarm;
import org.rouse.client.Status;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Show the coordinators, the buildings and their alarms.",
        footer =
                "%nIt exits with 1 if a building has no leader or is out of reach, or neither a site nor the catalog's leader is known.")
@SuppressWarnings("NullAway.Init")
public final class StatusCommand implements Callable<Integer> {
    private static final int ALARMS_SHOWN = 20;

    // Shows which unit and firmware each device has. It is off because a campus has 40,000 rows of it; turn it on when
    // commissioning or upgrading. It changes only the output, so no gain was measured. See
    // journal/mended-bugs/interfaces/small-false-answers.md.
    @Option(names = "--devices", description = "List each device instead, with its hardware id and radio protocol.")
    private boolean devices;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        if (devices) {
            List<Device> all = AllDevices.of(cluster.client());
            output.result(all, () -> Versions.ofEach(all));
            return Exit.FINE;
        }
        Status status = cluster.client().status();
        output.result(status, () -> text(status));
        return exitCode(status);
    }

    static int exitCode(Status status) {
        return !knowsNothing(status) && status.buildings().stream().allMatch(building -> building.leader() != null)
                ? Exit.FINE
                : Exit.FAILED;
    }

    private static boolean knowsNothing(Status status) {
        return status.siteVersion() == 0 && status.catalogLeader() == null;
    }

    private static String text(Status status) {
        Columns nodes = new Columns("coordinator", "state", "release", "replicas", "leads", "safe to restart");
        for (Status.Coordinator node : status.coordinators()) {
            nodes.add(
                    node.name(),
                    (node.up() ? "up" : "DOWN")
                            + (node.slowDisk() ? ", SLOW DISK" : "")
                            + (node.leaving() ? ", leaving" : ""),
                    Objects.requireNonNullElse(node.release(), ""),
                    node.replicas(),
                    node.leads(),
                    node.safeToRestart() ? "yes" : "NO");
        }
        String heading = "As " + status.node() + " sees it. The catalog's leader is "
                + Objects.requireNonNullElse(status.catalogLeader(), "UNKNOWN") + ".\nWith "
                + replicas(status) + " of each shard, the cluster can bear "
                + (status.failuresToSpare() == 0
                        ? "NO more failures"
                        : Terminal.count(status.failuresToSpare(), "more failure"))
                + ".\n\n" + nodes + "\n\n" + awaitedLeavers(status) + PlaceTables.of(status);
        if (knowsNothing(status)) {
            return heading
                    + "It knows of no site, and cannot tell whether there is one until it reaches the catalog's leader.";
        }
        return status.siteVersion() == 0
                ? heading + "There is no site yet; use 'rouse apply'."
                : heading + "Site version " + status.siteVersion() + "\n" + buildings(status) + "\n\n"
                        + Versions.of(status) + notes(status);
    }

    private static String awaitedLeavers(Status status) {
        return status.coordinators().stream()
                .filter(node -> node.leaving() && !node.up())
                .map(node -> node.name() + " stays listed while it may have the only copy of some records. Start it,"
                        + " or give those up with 'rouse member remove " + node.name() + "'.\n\n")
                .collect(Collectors.joining());
    }

    /** A building may have another number than the cluster's. One that is moving has members at both places. */
    static String replicas(Status status) {
        IntSummaryStatistics counts = IntStream.concat(
                        IntStream.of(status.replicas()),
                        status.buildings().stream()
                                .filter(building -> !building.moving()
                                        && !building.members().isEmpty())
                                .mapToInt(building -> building.members().size()))
                .summaryStatistics();
        return (counts.getMin() == counts.getMax() ? "" : counts.getMin() + " to ")
                + Terminal.count(counts.getMax(), "replica");
    }

    private static Columns buildings(Status status) {
        Columns rows = new Columns(
                "building", "leader", "devices", "cells", "rules", "undecided", "pending", "committed", "aborted");
        for (Status.Building building : status.buildings()) {
            String leader = building.leader();
            if (leader == null) {
                rows.add(building.name(), building.outOfReach() ? "OUT OF REACH" : "NONE");
            } else {
                rows.add(
                        building.name(),
                        leader,
                        building.joined() + "/" + building.devices() + unwell(building),
                        building.cellsServed() + "/" + building.cells(),
                        building.rules(),
                        building.undecided(),
                        building.pendingParts(),
                        building.committed(),
                        building.aborted());
            }
        }
        return rows;
    }

    /** Having joined says nothing of how a device is now. */
    private static String unwell(Status.Building building) {
        String counts = Objects.requireNonNullElse(building.health(), Map.<String, Integer>of()).entrySet().stream()
                .filter(state ->
                        state.getValue() > 0 && !List.of("ok", "unknown").contains(state.getKey()))
                .map(state -> state.getValue() + " " + state.getKey())
                .collect(Collectors.joining(", "));
        return counts.isEmpty() ? "" : " (" + counts + ")";
    }

    private static String notes(Status status) {
        StringBuilder notes = new StringBuilder();
        for (Status.Building building : status.buildings()) {
            if (building.leader() == null && !building.outOfReach() && building.waitingFor() != null) {
                notes.append("\n" + building.name() + ": " + building.waitingFor());
            }
        }
        List<OpenAlarm> alarms = OpenAlarm.of(status).values().stream()
                .filter(alarm -> !alarm.kind().equals(OpenAlarm.LEADERLESS))
                .sorted(OpenAlarm.MOST_URGENT_FIRST)
                .toList();
        alarms.stream()
                .limit(ALARMS_SHOWN)
                .forEach(alarm -> notes.append("\nALARM " + alarm.kind() + " " + alarm.subject() + ": " + alarm.story()
                        + (alarm.shelved() == null ? "" : " (shelved)")));
        if (alarms.size() > ALARMS_SHOWN) {
            notes.append("\n" + Terminal.count(alarms.size() - ALARMS_SHOWN, "more alarm") + "; --json lists them");
        }
        List<Status.BlockedRule> blocked = status.buildings().stream()
                .flatMap(building ->
                        Objects.requireNonNullElse(building.blockedRules(), List.<Status.BlockedRule>of()).stream())
                .toList();
        blocked.stream()
                .limit(ALARMS_SHOWN)
                .forEach(rule -> notes.append("\nBlocked: " + rule.rule() + " (" + rule.cause() + ")"));
        if (blocked.size() > ALARMS_SHOWN) {
            notes.append(
                    "\n" + Terminal.count(blocked.size() - ALARMS_SHOWN, "more blocked rule") + "; --json lists them");
        }
        return notes.isEmpty() ? "" : "\n" + notes;
    }
}
