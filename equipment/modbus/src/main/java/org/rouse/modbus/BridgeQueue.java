package org.rouse.modbus;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.ModbusSpec;
import org.rouse.modbus.ModbusRequest.Answer;
import org.rouse.platform.Loop;
import org.rouse.proxy.Port.Urgency;

/**
 * One host and port, with one queue for all the units behind it. Each unit has at most one request in it.
 *
 * <p>{@code safety} goes first. The rest go by age, and a poll counts as younger than it is, so nothing starves. A unit that has missed
 * several answers in a row is dead, and while any other is not, it gets an eighth of the time. Two or three share a quarter, and more share three eighths.
 */
final class BridgeQueue {
    private static final int MISSES_OF_THE_DEAD = 3;
    private static final int SHARES_OF_THE_LINE = 8;
    private static final int MOST_SHARES_OF_THE_DEAD = 3;
    private static final long POLL_HANDICAP_US = 2_000_000;
    /** A unit that has just gone is likelier to answer than one that has long been away. */
    private static final long MISS_HANDICAP_US = 8_000_000;

    private static final int MOST_MISSES = 8;
    private static final int TRANSACTION_MASK = 0xFFFF;

    private final ModbusNetwork network;
    private final Loop loop;
    private final Runnable onUnused;
    private final List<Unit> units = new ArrayList<>();
    private final List<BridgeConnection> connections = new ArrayList<>();
    /** Those with a request, oldest first. On a serial line each waits for those before it, which is no fault of its unit's. */
    private final List<BridgeConnection> inUse = new ArrayList<>();

    private int mostConnections;
    /** One count for all the connections, since some bridges send each answer to all of them. */
    private int transaction;

    private long deadFromUs = Long.MIN_VALUE;
    /** Until then the bridge may still be waiting for a unit that the gateway has given up on. */
    private long cloggedUntilUs = Long.MIN_VALUE;

    private @Nullable Unit cloggedBy;
    private Loop.@Nullable Timer timer;

    private record Waiting(ModbusRequest request, Urgency urgency, long sinceUs, long untilUs, Consumer<Answer> then) {}

    /** One piece of equipment's place in the queue. */
    final class Unit {
        private final ModbusSpec spec;
        private final long timeoutUs;
        private @Nullable Waiting waiting;
        private int misses;
        private boolean hasAnswered;

        private Unit(ModbusSpec spec, long timeoutUs) {
            this.spec = spec;
            this.timeoutUs = timeoutUs;
        }

        /** The request is not sent after {@code untilUs}. */
        void ask(ModbusRequest request, Urgency urgency, long untilUs, Consumer<Answer> then) {
            if (waiting != null) {
                throw new IllegalStateException(
                        "unit " + spec.getUnit() + " of " + spec.getHost() + " has two requests");
            }
            if (units.contains(this)) {
                waiting = new Waiting(request, urgency, loop.nowUs(), untilUs, then);
                dispatchAfter(0);
            }
        }

        void hurry(Urgency urgency) {
            if (waiting != null && urgency.compareTo(waiting.urgency) < 0) {
                waiting = new Waiting(waiting.request, urgency, waiting.sinceUs, waiting.untilUs, waiting.then);
            }
        }

        /** Nothing more is sent, and no answer is passed on. */
        void leave() {
            if (units.remove(this) && units.isEmpty()) {
                connections.forEach(BridgeConnection::close);
                onUnused.run();
            } else {
                dispatchAfter(0);
            }
        }

        private void answer(Waiting request, Answer answer) {
            if (!(answer instanceof ModbusRequest.Unsent)) {
                misses = isMiss(answer) ? Math.min(MOST_MISSES, misses + 1) : 0;
                hasAnswered |= misses == 0;
                if (isDead() && !hasAnswered) {
                    // It was dead before the gateway began to count.
                    misses = MOST_MISSES;
                }
            }
            if (units.contains(this)) {
                request.then.accept(answer);
            }
        }

        private boolean isDead() {
            return misses >= MISSES_OF_THE_DEAD;
        }

        private long turnUs() {
            if (waiting == null || (waiting.urgency == Urgency.SAFETY && !isDead())) {
                return Long.MIN_VALUE;
            }
            return waiting.sinceUs
                    + (waiting.urgency == Urgency.POLL ? POLL_HANDICAP_US + misses * MISS_HANDICAP_US : 0);
        }

        private long sinceUs() {
            return waiting == null ? 0 : waiting.sinceUs;
        }
    }

    BridgeQueue(ModbusNetwork network, Loop loop, Runnable onUnused) {
        this.network = network;
        this.loop = loop;
        this.onUnused = onUnused;
        // A bridge may still have an answer for the process before this one.
        transaction = (int) (loop.nowUs() / 1_000);
    }

    /** The site gives all the units of a host the same number of connections, so the newest has the one in force. */
    Unit join(ModbusSpec spec, long timeoutUs) {
        mostConnections = Math.max(1, spec.getConnections());
        Unit unit = new Unit(spec, timeoutUs);
        units.add(unit);
        return unit;
    }

    /** Never at once, so that a unit which has just been answered can put in its next request first. */
    private void dispatchAfter(long delayUs) {
        if (timer != null) {
            timer.cancel();
        }
        timer = loop.after(delayUs, this::dispatch);
    }

    private void dispatch() {
        while (connections.size() > mostConnections
                && connections.get(connections.size() - 1).isFree()) {
            connections.remove(connections.size() - 1).close();
        }
        while (inUse.size() < mostConnections) {
            boolean deadMay = loop.nowUs() >= deadFromUs || units.stream().allMatch(Unit::isDead);
            Optional<Unit> next = units.stream()
                    .filter(unit -> unit.waiting != null && (deadMay || !unit.isDead()))
                    .min(Comparator.comparingLong(Unit::turnUs).thenComparingLong(Unit::sinceUs));
            if (next.isEmpty()) {
                if (!deadMay && deadFromUs != Long.MAX_VALUE) {
                    dispatchAfter(deadFromUs - loop.nowUs());
                }
                return;
            }
            send(next.get());
        }
    }

    private void send(Unit unit) {
        Waiting waiting = requireNonNull(unit.waiting);
        unit.waiting = null;
        long sentUs = loop.nowUs();
        boolean isRationed = unit.isDead() && !units.stream().allMatch(Unit::isDead);
        if (isRationed) {
            deadFromUs = Long.MAX_VALUE;
        }
        BridgeConnection connection = freeConnection(unit.spec);
        long fromUs = unit == cloggedBy ? sentUs : Math.max(sentUs, cloggedUntilUs);
        inUse.add(connection);
        connection.ask(waiting.request, unit.spec.getUnit(), unit.timeoutUs, fromUs, waiting.untilUs, answer -> {
            long tookUs = loop.nowUs() - sentUs;
            if (isRationed) {
                // A gateway that hung meanwhile has not wasted the line.
                long wastedUs = isMiss(answer) ? Math.min(tookUs, 2 * unit.timeoutUs) : 0;
                long shares = Math.min(
                        MOST_SHARES_OF_THE_DEAD,
                        1 + units.stream().filter(Unit::isDead).count() / 2);
                deadFromUs = loop.nowUs() + wastedUs * (SHARES_OF_THE_LINE - shares) / shares;
            }
            free(connection, unit, answer instanceof ModbusRequest.Lost && tookUs >= unit.timeoutUs);
            if (answer instanceof ModbusRequest.Lost lost && lost.unreached() && inUse.isEmpty()) {
                failAllThatWait(lost);
            }
            unit.answer(waiting, answer);
            dispatchAfter(0);
        });
    }

    private void free(BridgeConnection connection, Unit unit, boolean timedOut) {
        if (timedOut) {
            cloggedBy = unit;
            cloggedUntilUs = loop.nowUs() + unit.timeoutUs;
        }
        int place = inUse.indexOf(connection);
        inUse.remove(place);
        inUse.listIterator(place).forEachRemaining(later -> later.waitAfresh(timedOut ? unit.timeoutUs : 0));
    }

    /** Each would take a time-out to learn the same, and be shown as sound until its turn. */
    private void failAllThatWait(Answer answer) {
        for (Unit unit : List.copyOf(units)) {
            Waiting waiting = unit.waiting;
            unit.waiting = null;
            if (waiting != null) {
                unit.answer(waiting, answer);
            }
        }
    }

    private static boolean isMiss(Answer answer) {
        return answer instanceof ModbusRequest.Lost
                || (answer instanceof ModbusRequest.Declined declined && declined.isFromBridge());
    }

    private BridgeConnection freeConnection(ModbusSpec spec) {
        return connections.stream().filter(BridgeConnection::isFree).findFirst().orElseGet(() -> {
            connections.add(new BridgeConnection(
                    network, loop, spec.getHost(), spec.getPort(), () -> ++transaction & TRANSACTION_MASK));
            return connections.get(connections.size() - 1);
        });
    }
}
