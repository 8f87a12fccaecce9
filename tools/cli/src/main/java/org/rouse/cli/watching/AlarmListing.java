package org.rouse.cli.watching;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.rouse.cli.terminal.Columns;
import org.rouse.client.OpenAlarm;
import org.rouse.client.Status;

/** The open alarms, the most urgent first, and every shelving. In the text a shelved alarm has only its shelving's line. */
record AlarmListing(List<OpenAlarm> alarms, List<Status.Shelving> shelvings) {
    private static final int MOST_OTHERS_NAMED = 5;

    static AlarmListing of(Collection<OpenAlarm> open, Status status) {
        return new AlarmListing(
                open.stream().sorted(OpenAlarm.MOST_URGENT_FIRST).toList(),
                status.buildings().stream()
                        .flatMap(building -> building.shelvings().stream()
                                .map(one -> new Status.Shelving(
                                        building.name() + ":" + one.id(),
                                        one.kind(),
                                        one.subject(),
                                        one.by(),
                                        one.why(),
                                        one.until())))
                        .toList());
    }

    String text() {
        Columns rows = new Columns("id", "kind", "subject", "severity", "state", "since", "");
        List<OpenAlarm> calling =
                alarms.stream().filter(alarm -> alarm.shelved() == null).toList();
        calling.stream()
                .collect(Collectors.groupingBy(AlarmListing::likeness, LinkedHashMap::new, Collectors.toList()))
                .values()
                .forEach(alike -> addRow(rows, alike));
        StringBuilder text = new StringBuilder(
                alarms.isEmpty()
                        ? "No alarm is open."
                        : calling.isEmpty() ? "Every open alarm is shelved." : rows.toString());
        shelvings.forEach(one -> text.append("\nShelved by " + one.by() + " until " + one.until() + ": " + one.id()
                + " " + one.kind() + " " + one.subject() + " (" + one.why() + ")"));
        return text.toString();
    }

    /** A disabled template, or a cell, has an alarm in each of its buildings. They share a row for as long as they read the same. */
    private static Object likeness(OpenAlarm alarm) {
        return alarm.clearsItself() ? List.of(alarm.kind(), alarm.subject(), alarm.severity(), alarm.story()) : alarm;
    }

    private static void addRow(Columns rows, List<OpenAlarm> alike) {
        OpenAlarm alarm = alike.get(0);
        String others = alike.stream()
                .skip(1)
                .limit(MOST_OTHERS_NAMED)
                .map(other -> Objects.requireNonNullElse(other.id(), other.building()))
                .collect(Collectors.joining(", "));
        int unnamed = alike.size() - 1 - MOST_OTHERS_NAMED;
        rows.add(
                Objects.requireNonNullElse(alarm.id(), ""),
                alarm.kind(),
                alarm.subject(),
                alarm.severity(),
                alarm.state(),
                Objects.requireNonNullElse(alarm.since(), ""),
                alarm.story()
                        + (others.isEmpty()
                                ? ""
                                : " (also " + others + (unnamed > 0 ? " and " + unnamed + " more" : "") + ")"));
    }
}
