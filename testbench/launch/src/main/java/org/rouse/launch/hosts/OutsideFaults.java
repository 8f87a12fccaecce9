package org.rouse.launch.hosts;

import java.io.IOException;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordFolder;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.site.Mistake;
import org.rouse.site.Row;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteGateway;
import org.rouse.site.SiteLoader;
import org.rouse.site.SiteMistakes;
import org.rouse.site.Table;

/** Turns a table of what was done to machines into a part of the record, by which the time bounds are judged. */
public final class OutsideFaults {
    private static final String PART = "outside.faults";
    private static final Set<String> ACTIONS = Set.of("kill", "wipe", "pause", "isolate", "cut", "slow", "slow-disk");
    private static final Set<String> COORDINATORS_ONLY = Set.of("cut", "slow", "slow-disk");

    private final Hosts hosts;
    private final Site site;
    private final Map<String, Machine> places;
    private final List<FaultLine> lines = new ArrayList<>();

    private OutsideFaults(Hosts hosts, Site site) {
        this.hosts = hosts;
        this.site = site;
        places = hosts.place(site);
    }

    /** Replaces the faults noted before, and returns how many lines it wrote. Throws {@link SiteMistakes}. */
    public static int note(Path table, Hosts hosts, Path recordFolder) throws IOException {
        if (RecordFolder.isMerged(recordFolder)) {
            throw new IllegalArgumentException(recordFolder + " is merged already; delete its run.json to merge again");
        }
        Path site = ScenarioFolder.inRecord(recordFolder).resolve(ScenarioFolder.SITE);
        OutsideFaults faults = new OutsideFaults(hosts, SiteLoader.load(SiteFiles.read(site)));
        List<Mistake> mistakes = new ArrayList<>();
        new Table(table.toString(), List.of("machine", "do", "from"), List.of("to"))
                .read(table, faults::add, mistakes::add);
        if (!mistakes.isEmpty()) {
            throw new SiteMistakes(mistakes);
        }
        RecordFolder.replacePart(recordFolder, PART, faults.lines);
        return faults.lines.size();
    }

    private void add(Row row) {
        String name = row.required("machine");
        Machine machine = hosts.machines().stream()
                .filter(listed -> listed.name().equals(name) && listed.role() != Machine.Role.RUNNER)
                .findFirst()
                .orElseThrow(() -> row.bad("machine", "runs no coordinator or cells in " + hosts.file()));
        String action = row.required("do");
        if (!ACTIONS.contains(action)) {
            throw row.bad("do", "must be kill, wipe, pause, isolate, cut, slow or slow-disk");
        }
        if (machine.role() != Machine.Role.COORDINATOR && COORDINATORS_ONLY.contains(action)) {
            throw row.bad("do", "can be done only to a coordinator");
        }
        long fromUs = timeUs(row, "from");
        hit(machine, action, fromUs, false);
        if (!row.text("to").isEmpty()) {
            if (timeUs(row, "to") < fromUs) {
                throw row.bad("to", "is before the fault began");
            }
            hit(machine, action, timeUs(row, "to"), true);
        }
    }

    private void hit(Machine machine, String action, long atUs, boolean healed) {
        if (machine.role() == Machine.Role.COORDINATOR) {
            lines.add(new FaultLine(atUs, healed, action, FaultLine.Target.COORDINATOR, machine.coordinatorName()));
            return;
        }
        for (SiteGateway gateway : site.gateways()) {
            if (machine.equals(places.get(gateway.name()))) {
                String own = action.equals("wipe") ? "kill" : action;
                lines.add(new FaultLine(atUs, healed, own, FaultLine.Target.GATEWAY, gateway.name()));
                // The cell's air is on that machine too, so no backup elsewhere can reach it.
                lines.add(new FaultLine(atUs, healed, "jam", FaultLine.Target.GATEWAY, gateway.name()));
            }
        }
    }

    private static long timeUs(Row row, String column) {
        try {
            return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.parse(row.required(column)));
        } catch (DateTimeException | ArithmeticException wrong) {
            throw row.bad(column, "must be a time such as 2026-01-05T09:00:30.25Z");
        }
    }
}
