package org.rouse.scenario;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.rouse.site.Place;

/**
 * What scenario.yaml says.
 *
 * @param duration includes the warm-up; the run then goes on until all is settled, for at most {@link #SETTLING}
 * @param start the date and time at time 0
 */
public record Settings(
        long seed,
        Duration warmup,
        Duration duration,
        int coordinators,
        int replicas,
        Instant start,
        Radio radio,
        Wire wire,
        Geography geography,
        List<Fault> faults) {
    public static final Duration SETTLING = Duration.ofSeconds(60);

    /** A Monday morning. */
    public static final Instant DEFAULT_START = Instant.parse("2026-01-05T09:00:00Z");

    public Settings {
        faults = List.copyOf(faults);
    }

    /** How radios get their turn on the data channel. */
    public enum Access {
        /** In one queue, so that nothing collides. */
        QUEUE,
        // Gains a channel on which frames collide, as on a real radio: under 0.1.0 the campus had 96.7 to 97.9% of its
        // firings
        // within 1 s, where the queue had 99.99% or more. It is off because the targets are stated for the queue. Turn
        // it on to judge a change to the radio, or a real site. See journal/decisions/radio/contended-radio.md.
        /** By IEEE 802.15.4's unslotted CSMA-CA. */
        CSMA
    }

    /**
     * The adjustable parts of the radio model. {@code duplicate} and {@code reorder} are shares of frames.
     *
     * @param hidden under CSMA, the share of pairs of devices and relays that cannot sense each other
     */
    public record Radio(
            Duration burst, Duration wakeCall, double duplicate, double reorder, Access access, double hidden) {
        public static final Radio DEFAULT = new Radio(Duration.ZERO, Duration.ofMillis(12), 0, 0);

        public Radio(Duration burst, Duration wakeCall, double duplicate, double reorder) {
            this(burst, wakeCall, duplicate, reorder, Access.QUEUE, 0);
        }

        public Radio contended(double hiddenShare) {
            return new Radio(burst, wakeCall, duplicate, reorder, Access.CSMA, hiddenShare);
        }
    }

    /** The network between two coordinators that have no site, and do not share a room: a delay each way, and the share of packets that are lost. */
    public record Wire(Duration delay, double loss) {
        public static final Wire PERFECT = new Wire(Duration.ZERO, 0);
    }

    /**
     * Where the nodes stand.
     *
     * @param places of the coordinators in order, or empty if none has one
     * @param lineDelay each way, between the data centres and a site, or a gateway of a building that they keep
     */
    public record Geography(List<Place> places, Duration lineDelay) {
        public static final Geography FLAT = new Geography(List.of(), Duration.ZERO);
    }

    /** Three coordinators, the default radio and no faults. */
    public static Settings of(long seed, Duration warmup, Duration duration) {
        return new Settings(
                seed, warmup, duration, 3, 3, DEFAULT_START, Radio.DEFAULT, Wire.PERFECT, Geography.FLAT, List.of());
    }

    public Settings withSeed(long newSeed) {
        return new Settings(newSeed, warmup, duration, coordinators, replicas, start, radio, wire, geography, faults);
    }

    public Settings withDuration(Duration newDuration) {
        return new Settings(seed, warmup, newDuration, coordinators, replicas, start, radio, wire, geography, faults);
    }

    public Settings withCluster(int newCoordinators, int newReplicas) {
        return new Settings(
                seed, warmup, duration, newCoordinators, newReplicas, start, radio, wire, geography, faults);
    }

    public Settings withRadio(Radio newRadio) {
        return new Settings(seed, warmup, duration, coordinators, replicas, start, newRadio, wire, geography, faults);
    }

    public Settings withWire(Wire newWire) {
        return new Settings(seed, warmup, duration, coordinators, replicas, start, radio, newWire, geography, faults);
    }

    public Settings withGeography(Geography newer) {
        int count = newer.places().isEmpty() ? coordinators : newer.places().size();
        return new Settings(seed, warmup, duration, count, replicas, start, radio, wire, newer, faults);
    }

    public Settings withFaults(List<Fault> newFaults) {
        return new Settings(seed, warmup, duration, coordinators, replicas, start, radio, wire, geography, newFaults);
    }
}
