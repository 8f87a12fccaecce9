package org.rouse.scenario;

import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.rouse.site.Place;

/** One planned fault. It strikes once, and is undone after {@code lasts}, or never if that is null. */
public record Fault(
        Trigger trigger,
        Action action,
        Target target,
        @Nullable Duration lasts) {

    /** When it strikes. */
    public sealed interface Trigger {}

    /** At a fixed time. */
    public record At(Duration time) implements Trigger {}

    /** When nine tenths of a rule's devices hold its locks, or at its decision if that comes first. */
    public record Locked(String rule, Duration after) implements Trigger {}

    /** Right after a commit of the rule is recorded. */
    public record Decided(String rule, Duration after) implements Trigger {}

    /** What it does. {@code toString} gives the word in scenario.yaml. */
    public enum Action {
        KILL,
        STOP,
        PAUSE,
        ISOLATE,
        CUT,
        SLOW,
        SLOW_DISK,
        WIPE,
        ROLLBACK,
        JAM,
        OVERRIDE,
        FAULT,
        LOW_BATTERY;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    /** Whom it hits. */
    public sealed interface Target {}

    /** One coordinator, numbered from 1. */
    public record Coordinator(int number) implements Target {}

    /** The coordinator that leads a building's shard at that moment. */
    public record Leader(String building) implements Target {}

    /** A coordinator that follows in a building's shard at that moment. */
    public record Follower(String building) implements Target {}

    /** Every coordinator at once. */
    public record AllCoordinators() implements Target {}

    /** The coordinators in one machine room. */
    public record Room(Place place) implements Target {}

    /** The coordinators of one site. */
    public record WholeSite(String name) implements Target {}

    /** The line of a site, or of a building that the data centres keep. */
    public record SiteLine(String name) implements Target {}

    /** One gateway, or for a jam its cell. */
    public record Gateway(String name) implements Target {}

    /** The devices that a name or glob matches; see {@link Scenario#devices}. */
    public record Devices(String glob) implements Target {}
}
