package org.rouse.scenario.generation;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;

/**
 * Sites and moments that real buildings have and the reference campus lacks. {@code toString} gives the name that the
 * command line takes.
 */
public enum RoughWorkload {
    /** A safety rule on dampers that all share one cell, set off once a minute. */
    CROWDED_ALARM(1, 200, 600),
    /** A cell's labs all change in one second, and then about once a minute. */
    ALL_AT_ONCE(1, 26, 300),
    /** All devices lose power for a minute and boot at once. A smoke alarm follows a second later. */
    POWER_BACK(3, 78, 200),
    /** All coordinators are away for three fifths of the run, while labs and buttons go on. */
    OUTAGE(3, 78, 980),
    /** A fan follows the highest of many readings, each new every 10 s, at most once a minute. */
    HIGHEST_ZONE(4, 100, 600),
    /** Many blinds follow a light sensor that reports every second, at most twice a minute. */
    DAYLIGHT(1, 100, 300),
    /** A button sets off {@code rd all} over many steady sensors. */
    READ_ALL(1, 200, 180),
    /** One sensor sets off a safety rule for each room, in buildings of three cells. */
    FIRE_MODE(42, 3_000, 60),
    /** Each room fires about once a minute, and all also read one fire sensor that never changes. */
    SHARED_SENSOR(20, 500, 580),
    /** Rooms each command their damper and one air handler's fan, all at the same moment. */
    SHARED_FAN(1, 100, 180),
    /** Ordinary labs, but every path has six hops at 5% loss. */
    DEEP(4, 100, 120),
    /** A valve follows a thermometer every 30 s, for a week. */
    HEATING_LOOP(1, 1, 7 * 86_400 - 20);

    private final int cells;
    private final int rooms;
    private final int seconds;

    RoughWorkload(int cells, int rooms, int seconds) {
        this.cells = cells;
        this.rooms = rooms;
        this.seconds = seconds;
    }

    public static Optional<RoughWorkload> named(String name) {
        return Arrays.stream(values())
                .filter(workload -> workload.toString().equals(name))
                .findFirst();
    }

    /** At its usual size and length. */
    public RoughRecipe usual(long seed) {
        return new RoughRecipe(this, cells, rooms, seconds, 0, seed);
    }

    /** After the warm-up, enough for its cause to begin and end. */
    public int leastSeconds() {
        return switch (this) {
            case POWER_BACK -> 90;
            case OUTAGE -> 150;
            default -> 30;
        };
    }

    int cellsABuilding() {
        return switch (this) {
            case FIRE_MODE -> 3;
            case SHARED_SENSOR -> 10;
            default -> Integer.MAX_VALUE;
        };
    }

    void fill(RoughSite site) {
        switch (this) {
            case CROWDED_ALARM -> WideRules.crowdedAlarm(site);
            case HIGHEST_ZONE -> WideRules.highestZone(site);
            case DAYLIGHT -> WideRules.daylight(site);
            case READ_ALL -> WideRules.readAll(site);
            case FIRE_MODE -> SharedDevices.fireMode(site);
            case SHARED_SENSOR -> SharedDevices.sharedSensor(site);
            case SHARED_FAN -> SharedDevices.sharedFan(site);
            case ALL_AT_ONCE -> OrdinaryRooms.allAtOnce(site);
            case POWER_BACK -> OrdinaryRooms.powerBack(site);
            case OUTAGE -> OrdinaryRooms.outage(site);
            case DEEP -> OrdinaryRooms.deep(site);
            case HEATING_LOOP -> OrdinaryRooms.heatingLoop(site);
        }
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
