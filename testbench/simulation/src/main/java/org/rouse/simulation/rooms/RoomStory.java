package org.rouse.simulation.rooms;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.rouse.record.Attempt;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.record.RunRecord;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.Stimulus;
import org.rouse.verification.history.History;
import org.rouse.verification.room.JudgedRoom;
import org.rouse.verification.room.Matches;
import org.rouse.verification.room.Stretch;

/** Tells a room's run in a few lines, with times in seconds, so that a failing seed can be read without its record. */
final class RoomStory {
    private RoomStory() {}

    static String of(Scenario scenario, RunRecord record) {
        History history = new History(scenario, record);
        JudgedRoom room = new JudgedRoom(history);
        List<String> lines = new ArrayList<>();
        lines.add(row(
                "room",
                scenario.stimuli().stream()
                        .map(row -> time(row.atUs()) + " " + row.device()
                                + (row.point().equals(RoomSite.POINT) ? "" : " " + row.point()) + "=" + row.value()
                                + late(history, room, row))));
        lines.add(row(
                "clients",
                record.transactions().stream()
                        .filter(attempt -> attempt.key() != null)
                        .flatMap(attempt -> attempt.ops().stream()
                                .filter(RecordedOp::writes)
                                .map(op -> time(attempt.decidedUs()) + " "
                                        + op.verb().name().toLowerCase(Locale.ROOT) + " " + op.bag()))));
        lines.add(row(
                "faults",
                record.faults().stream()
                        .map(fault -> time(fault.atUs()) + (fault.healed() ? " end " : " ") + fault.action() + " "
                                + fault.name())));
        lines.add(row(
                "devices",
                scenario.site().devices().stream()
                        .map(device -> device.name() + " on " + device.cell() + (device.onDemand() ? "" : " asleep")
                                + (scenario.link(device.name()).loss() > 0 ? " lossy" : ""))));
        for (Rule rule : scenario.site().rules()) {
            lines.addAll(scenario.siteFiles().files().values().stream()
                    .flatMap(String::lines)
                    .filter(line -> line.startsWith("rule " + rule.name() + ";"))
                    .toList());
            Matches matches = requireNonNull(room.matchesOf(rule, Set.of()));
            lines.add(row("  matches", matches.real(null).possible().stream().map(RoomStory::stretch)));
            lines.add(row(
                    "  record",
                    record.transactions().stream()
                            .filter(attempt -> rule.name().equals(attempt.rule()))
                            .map(RoomStory::attempt)));
        }
        lines.add(row("alarms", record.bags().stream().flatMap(RoomStory::alarms)));
        return lines.stream().filter(line -> !line.isEmpty()).collect(joining("\n    "));
    }

    private static String row(String label, Stream<String> items) {
        String text = items.collect(joining(", "));
        return text.isEmpty() ? "" : label + ": " + text;
    }

    /** When the shard showed the row, if that was not at once. */
    private static String late(History history, JudgedRoom room, Stimulus row) {
        return requireNonNull(history.device(row.device())).publishes(row.point()).stream()
                .filter(line -> line.row() == row.row())
                .findFirst()
                .map(line -> {
                    long shownUs = room.shownUs(line);
                    return shownUs > history.endUs()
                            ? " (never shown)"
                            : shownUs - history.takenUs(line) > 1_000_000 ? " (at " + time(shownUs) + ")" : "";
                })
                .orElse(" (unseen)");
    }

    private static String stretch(Stretch real) {
        return (real.begin().atUs() < 0 ? "start" : time(real.begin().atUs())) + " to "
                + (real.end() == null ? "end" : time(real.end().atUs()));
    }

    private static String attempt(Attempt attempt) {
        Attempt.Doubt doubt = attempt.doubt();
        return time(attempt.decidedUs()) + " " + (attempt.committed() ? "COMMIT" : attempt.reason())
                + (doubt.equals(Attempt.Doubt.NONE) ? "" : "? " + doubt.unheard());
    }

    private static Stream<String> alarms(RecordLine.Bag bag) {
        return bag.bag().equals(Names.alarms(Names.building(bag.bag())))
                ? bag.tuples().stream().map(alarm -> alarm.get(0) + " " + alarm.get(alarm.size() - 1))
                : Stream.empty();
    }

    private static String time(long us) {
        return String.format(Locale.ROOT, "%.1f", us / 1e6).replace(".0", "");
    }
}
