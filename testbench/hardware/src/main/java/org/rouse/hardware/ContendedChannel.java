package org.rouse.hardware;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A data channel on which each radio runs IEEE 802.15.4's unslotted CSMA-CA with its default settings. Transmissions that
 * overlap are all lost, wherever they are.
 *
 * <pre>
 * idle --a frame--> backing off --> checking --clear--> turning round --> sending --> the next frame, or idle
 *                   checking --busy--> backing off for up to twice as long, or after the fifth time the next frame
 * </pre>
 */
final class ContendedChannel implements DataChannel {
    private static final long BACKOFF_PERIOD_US = 320;
    private static final int LEAST_EXPONENT = 3;
    private static final int GREATEST_EXPONENT = 5;
    private static final int MOST_CHECKS = 5;
    private static final long CHECK_US = 128;
    private static final long TURNAROUND_US = 192;

    private final Agenda agenda;
    private final RandomGenerator random;
    private final CarrierSense carrierSense;
    /** Those that are about to begin, are on the air, or ended during a check that is still running. */
    private final List<Transmission> recent = new ArrayList<>();

    private long busyUntilUs = Long.MIN_VALUE;
    private long busyUs;

    ContendedChannel(Agenda agenda, RandomGenerator random, CarrierSense carrierSense) {
        this.agenda = agenda;
        this.random = random;
        this.carrierSense = carrierSense;
    }

    @Override
    public Transmitter gateway() {
        return new Contender(new CarrierSense.AtGateway());
    }

    @Override
    public Transmitter onPath(long hardwareId, int place) {
        return new Contender(new CarrierSense.OnPath(hardwareId, place));
    }

    @Override
    public long busyUs() {
        return busyUs;
    }

    /** Whether a check that ends now has sensed anything. */
    private boolean seemsBusyAt(CarrierSense.Position position) {
        long nowUs = agenda.nowUs();
        recent.removeIf(transmission -> transmission.endUs <= nowUs - CHECK_US);
        for (Transmission transmission : recent) {
            if (transmission.startUs < nowUs && carrierSense.sense(position, transmission.from)) {
                return true;
            }
        }
        return false;
    }

    /** Transmissions begin in the order in which they come here. */
    private Transmission begin(CarrierSense.Position from, long startUs, long endUs) {
        Transmission next = new Transmission(from, startUs, endUs);
        for (Transmission earlier : recent) {
            if (earlier.endUs > startUs) {
                earlier.collided = true;
                next.collided = true;
            }
        }
        recent.add(next);
        busyUs += Math.max(0, endUs - Math.max(startUs, busyUntilUs));
        busyUntilUs = Math.max(busyUntilUs, endUs);
        return next;
    }

    private static final class Transmission {
        final CarrierSense.Position from;
        final long startUs;
        final long endUs;
        boolean collided;

        Transmission(CarrierSense.Position from, long startUs, long endUs) {
            this.from = from;
            this.startUs = startUs;
            this.endUs = endUs;
        }
    }

    private record Queued(long sinceUs, long startByUs, long airtimeUs, Hop hop) {}

    private final class Contender implements Transmitter {
        private final CarrierSense.Position position;
        private final ArrayDeque<Queued> queue = new ArrayDeque<>(1);

        Contender(CarrierSense.Position position) {
            this.position = position;
        }

        @Override
        public void transmit(long airtimeUs, long patienceUs, Hop hop) {
            queue.add(new Queued(agenda.nowUs(), agenda.nowUs() + patienceUs, airtimeUs, hop));
            if (queue.size() == 1) {
                backOff(0);
            }
        }

        private void backOff(int busyChecks) {
            int exponent = Math.min(LEAST_EXPONENT + busyChecks, GREATEST_EXPONENT);
            long checkedUs = agenda.nowUs() + random.nextInt(1 << exponent) * BACKOFF_PERIOD_US + CHECK_US;
            long startByUs = queue.element().startByUs;
            if (checkedUs + TURNAROUND_US > startByUs) {
                agenda.at(startByUs, () -> moveOn().dropped());
            } else {
                agenda.at(checkedUs, () -> checked(busyChecks));
            }
        }

        private void checked(int busyChecks) {
            if (!seemsBusyAt(position)) {
                send(queue.element(), agenda.nowUs() + TURNAROUND_US);
            } else if (busyChecks + 1 < MOST_CHECKS) {
                backOff(busyChecks + 1);
            } else {
                moveOn().dropped();
            }
        }

        private void send(Queued frame, long startUs) {
            Transmission transmission = begin(position, startUs, startUs + frame.airtimeUs);
            agenda.at(transmission.endUs, () -> moveOn().over(startUs - frame.sinceUs, transmission.collided));
        }

        /** Starts on the next frame, and returns the hop that is done with. */
        private Hop moveOn() {
            Hop done = queue.remove().hop;
            if (!queue.isEmpty()) {
                backOff(0);
            }
            return done;
        }
    }
}
