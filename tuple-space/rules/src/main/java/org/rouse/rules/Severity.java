package org.rouse.rules;

import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** How soon an alarm needs a person, the worst first. {@code toString} gives the word that people see. */
public enum Severity {
    CRITICAL(
            "blocked disk-full error expired halted interlock locked-reading missed paused radio unguarded unheard unserved"),
    HIGH(
            "apart dropped exempted in-doubt left-out limit out-of-order overdue raised safety slow-gateway stale-vote too-slow unproven unworkable withheld"),
    MEDIUM(
            "backup crowded discarded disk-slow fault handover hold-ended kept latched mismatch no-backup orphan outdated overflow override protocol range repeat returned silent skipped throttled waiting"),
    LOW("battery disabled disk-low expiring history-full low-battery mixed-releases out-of-service settings");

    private static final Set<String> WIDE_KINDS = Set.of("halted", "paused", "unserved", "radio", "unheard");
    private static final Map<String, Severity> USUAL = new TreeMap<>();

    static {
        for (Severity severity : values()) {
            Stream.of(severity.kinds.split(" ")).forEach(kind -> USUAL.put(kind, severity));
        }
    }

    private final String kinds;

    Severity(String kinds) {
        this.kinds = kinds;
    }

    /** Of a kind of alarm for which the site says nothing. */
    public static Severity usual(String kind) {
        return USUAL.getOrDefault(kind, MEDIUM);
    }

    /** Whether an alarm of this kind is about a whole building or cell, whose devices raise none of their own meanwhile. */
    public static boolean standsForOthers(String kind) {
        return WIDE_KINDS.contains(kind);
    }

    public static Set<String> kindsOfAlarm() {
        return Collections.unmodifiableSet(USUAL.keySet());
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
