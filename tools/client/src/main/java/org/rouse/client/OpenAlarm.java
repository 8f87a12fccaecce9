package org.rouse.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An alarm of the whole cluster. Only one that a rule or client raised has an {@code id}, which is BUILDING:NUMBER. */
public record OpenAlarm(
        @Nullable String id,
        String building,
        String kind,
        String subject,
        String text,
        @Nullable String since,
        long count) {
    /** By what makes an alarm the same one at a later look. A cell that spans buildings is one alarm. */
    public static Map<String, OpenAlarm> of(Status status) {
        Map<String, OpenAlarm> alarms = new LinkedHashMap<>();
        for (Status.Building building : status.buildings()) {
            List<OpenAlarm> own = new ArrayList<>();
            if (building.leader() == null) {
                own.add(new OpenAlarm(
                        null,
                        building.name(),
                        "leaderless",
                        building.name(),
                        String.valueOf(building.waitingFor()),
                        null,
                        1));
            }
            for (Status.Alarm alarm : building.alarms()) {
                String id = alarm.id() == null ? null : building.name() + ":" + alarm.id();
                own.add(new OpenAlarm(
                        id,
                        building.name(),
                        alarm.kind(),
                        alarm.subject(),
                        alarm.text(),
                        alarm.since(),
                        alarm.count()));
            }
            own.forEach(alarm -> alarms.putIfAbsent(alarm.key(), alarm));
        }
        return alarms;
    }

    /** A bag may wait for several transactions, and the text names each. */
    private String key() {
        return id != null ? id : kind + " " + subject + (kind.equals("waiting") ? " " + text : "");
    }
}
