package org.rouse.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An alarm of the whole cluster, as {@link Status.Alarm} has it. Its {@code id} starts with its building, as in {@code b01:3}. */
public record OpenAlarm(
        @Nullable String id,
        String building,
        String kind,
        String subject,
        String text,
        @Nullable String since,
        long count,
        boolean clearsItself,
        boolean active,
        boolean unconfirmed,
        boolean acknowledged,
        @Nullable String acknowledgedBy,
        @Nullable String acknowledgedAt,
        String severity,
        @Nullable String route,
        @Nullable String escalatedTo,
        @Nullable String latestText,
        @Nullable String raisedAt,
        Status.@Nullable Shelving shelved,
        List<String> alsoRoutes) {
    public static final String LEADERLESS = "leaderless";
    public static final String OUT_OF_REACH = "out-of-reach";

    /** Each of these stands for all the alarms of a building or cell. */
    private static final Set<String> WIDE_KINDS =
            Set.of(LEADERLESS, OUT_OF_REACH, "halted", "paused", "unserved", "radio", "unheard");

    private static final List<String> SEVERITIES = List.of("critical", "high", "medium", "low");

    /** The order for a list that may be cut short: the widest, then those that nobody has acknowledged, the worst and the newest first. Shelved ones come last. */
    public static final Comparator<OpenAlarm> MOST_URGENT_FIRST = Comparator.comparing(
                    (OpenAlarm alarm) -> alarm.shelved != null)
            .thenComparing(alarm -> !WIDE_KINDS.contains(alarm.kind))
            .thenComparing(OpenAlarm::acknowledged)
            .thenComparing(alarm -> SEVERITIES.indexOf(alarm.severity))
            .thenComparing(OpenAlarm::since, Comparator.nullsFirst(Comparator.<String>reverseOrder()));

    /** A critical one for every route, whose cause lasts, and that nobody has acknowledged. */
    public OpenAlarm(
            @Nullable String id,
            String building,
            String kind,
            String subject,
            String text,
            @Nullable String since,
            long count) {
        this(
                id,
                building,
                kind,
                subject,
                text,
                since,
                count,
                id == null,
                true,
                false,
                false,
                null,
                null,
                SEVERITIES.get(0),
                null,
                null,
                null,
                null,
                null,
                List.of());
    }

    /** By what makes an alarm the same one at a later look. A cell that spans buildings has one in each, with that building's route. */
    public static Map<String, OpenAlarm> of(Status status) {
        Map<String, OpenAlarm> alarms = new LinkedHashMap<>();
        status.buildings().stream().flatMap(OpenAlarm::of).forEach(alarm -> alarms.putIfAbsent(alarm.key(), alarm));
        status.buildings().stream()
                .filter(Status.Building::outOfReach)
                .map(building ->
                        outOfReach(building, " from " + status.node() + ", though this client can see its buildings"))
                .forEach(alarm -> alarms.putIfAbsent(alarm.key(), alarm));
        return alarms;
    }

    private static OpenAlarm outOfReach(Status.Building building, String ending) {
        String site = Objects.requireNonNullElse(building.site(), "data-centres");
        return new OpenAlarm(
                null, building.name(), OUT_OF_REACH, site, "none of its coordinators can be reached" + ending, null, 1);
    }

    private static Stream<OpenAlarm> of(Status.Building building) {
        String name = building.name();
        if (building.isUnseen()) {
            return Stream.of(outOfReach(building, ", so its buildings and their alarms cannot be seen from here"));
        }
        if (building.leader() == null) {
            return Stream.of(
                    new OpenAlarm(null, name, LEADERLESS, name, String.valueOf(building.waitingFor()), null, 1));
        }
        return building.alarms().stream()
                .map(alarm -> new OpenAlarm(
                        alarm.id() == null ? null : name + ":" + alarm.id(),
                        name,
                        alarm.kind(),
                        alarm.subject(),
                        alarm.text(),
                        alarm.since(),
                        alarm.count(),
                        alarm.clearsItself() || alarm.id() == null,
                        !Boolean.FALSE.equals(alarm.active()),
                        alarm.unconfirmed(),
                        alarm.acknowledged(),
                        alarm.acknowledgedBy(),
                        alarm.acknowledgedAt(),
                        Objects.requireNonNullElse(alarm.severity(), "high"),
                        alarm.route(),
                        alarm.escalatedTo(),
                        alarm.latestText(),
                        alarm.raisedAt(),
                        alarm.shelved(),
                        alarm.alsoRoutes()));
    }

    /** For a receiver that tells alarms apart by id. One that no shard has logged is given this one. */
    public OpenAlarm withIdOr(String standIn) {
        return id != null
                ? this
                : new OpenAlarm(
                        standIn,
                        building,
                        kind,
                        subject,
                        text,
                        since,
                        count,
                        clearsItself,
                        active,
                        unconfirmed,
                        acknowledged,
                        acknowledgedBy,
                        acknowledgedAt,
                        severity,
                        route,
                        escalatedTo,
                        latestText,
                        raisedAt,
                        shelved,
                        alsoRoutes);
    }

    /** {@code active}, {@code acknowledged}, {@code returned} or {@code shelved}. */
    @JsonProperty
    public String state() {
        return shelved != null ? "shelved" : acknowledged ? "acknowledged" : active ? "active" : "returned";
    }

    /** One that has no route stands for alarms that cannot be seen, and so takes them all. */
    public boolean takes(String wanted) {
        return route == null
                || route.equalsIgnoreCase(wanted)
                || wanted.equalsIgnoreCase(escalatedTo)
                || alsoRoutes.stream().anyMatch(wanted::equalsIgnoreCase);
    }

    /** The text, and what has become of the alarm, for a person to read. */
    public String story() {
        return text
                + (latestText == null ? "" : " (latest: " + latestText + ")")
                + (count > 1 ? " (raised " + count + " times)" : "")
                + (escalatedTo == null ? "" : " (escalated to " + escalatedTo + ")")
                + (unconfirmed ? " (unconfirmed: its cause cannot be seen now)" : "")
                + (acknowledged
                        ? " (acknowledged by " + acknowledgedBy + " at " + acknowledgedAt + "; its cause lasts)"
                        : "");
    }

    /** The shard's id stands for the alarm's cause. One that no shard has logged goes by its words, and a site is out of reach only once. */
    private String key() {
        if (id != null) {
            return id;
        }
        return kind.equals(LEADERLESS) || kind.equals(OUT_OF_REACH)
                ? kind + " " + subject
                : String.join(" ", building, kind, subject, kind.equals("waiting") ? text : "");
    }
}
