package org.rouse.cli.watching;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.rouse.cli.terminal.Columns;
import org.rouse.client.OpenAlarm;
import org.rouse.client.Status;

/** The open alarms, the most urgent first, and every shelving. In the text a shelved alarm has only its shelving's line. */
record AlarmListing(List<OpenAlarm> alarms, List<Status.Shelving> shelvings) {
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
        calling.forEach(alarm -> rows.add(
                Objects.requireNonNullElse(alarm.id(), ""),
                alarm.kind(),
                alarm.subject(),
                alarm.severity(),
                alarm.state(),
                Objects.requireNonNullElse(alarm.since(), ""),
                alarm.story()));
        StringBuilder text = new StringBuilder(
                alarms.isEmpty()
                        ? "No alarm is open."
                        : calling.isEmpty() ? "Every open alarm is shelved." : rows.toString());
        shelvings.forEach(one -> text.append("\nShelved by " + one.by() + " until " + one.until() + ": " + one.id()
                + " " + one.kind() + " " + one.subject() + " (" + one.why() + ")"));
        return text.toString();
    }
}
