package org.rouse.coordinator.peers;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.platform.Delays;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Judges whether this node is too slow to lead, by its link or by its processor. It is slow only beside others that are not:
 * when all are far or starved, a change of leader would cost work and gain nothing. It runs on the heartbeats' loop.
 */
final class LeaderEligibility {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderEligibility.class);

    /** Below this, a change of leader would cost more than it saves. */
    private static final long TOLERATED_TRIP_US = 15_000;

    private static final int TIMES_THE_BEST = 3;
    /** A follower has less to do, so on a machine that is just as starved its tasks still wait a few times less. */
    private static final int TIMES_PROMPTER = 12;

    /** By then a leader that has too much to do has cut its own queue, and what is left of its wait can be compared. */
    private static final long QUEUE_IS_CUT_US = 3_000_000;

    private static final long FAR_FOR_US = 1_500_000;

    /** A starved node may keep up as a follower and not as a leader, so it rests, for twice as long after each relapse. */
    private static final long FIRST_REST_US = 60_000_000;

    private static final long LONGEST_REST_US = 16 * FIRST_REST_US;
    /** While most nodes rest, the few that are left would lead everything. */
    private static final long SHORTEST_REST_US = 5_000_000;

    /** A node that lags while it has this much of its machine is behind with its own work, as after a take-over or a start. */
    private static final double OWN_WORK_SHARE = 0.4;

    /** A node that starts with data replays its logs and works off their backlog on code that is not yet compiled, as would its heir. */
    private static final long COLD_FOR_US = 20_000_000;

    private static final long SHARE_OVER_US = 250_000;
    private static final int SHARES_AVERAGED = 8;

    /** A take-over is the dearest thing that a node does, so one that is this much busier than most leaves it to them. */
    private static final double BUSIER_BY = 1.2;

    private static final double NEARLY_IDLE = 0.1;

    private final Transport transport;
    private final LongSupplier machineUs;
    private final List<LoopWatch> loops;
    private final FailedHandovers handovers = new FailedHandovers();
    private volatile boolean reluctant;
    private double busy;
    private long nearUs;
    private long warmFromUs;
    private long allStarvedUs = Long.MIN_VALUE / 2;
    private long measuredUs;
    private long measuredMachineUs;
    private long ownWorkUs = Long.MIN_VALUE / 2;
    private long starvedUs = Long.MIN_VALUE / 2;
    private long fedUs;
    private long unfitUs = Long.MIN_VALUE / 2;
    private long restUs = FIRST_REST_US;
    private long restEndsUs = Long.MIN_VALUE / 2;

    /** From best to worst. */
    enum Processor {
        PROMPT,
        /** Seen sooner than starvation, so that the first of several nodes to starve does not take the rest for fit. */
        LAGGING,
        /** Of processor time, but neither badly nor for long. */
        SHORT,
        STARVED
    }

    LeaderEligibility(Transport transport, List<Loop> loops, LongSupplier machineUs, Runnable starvedNow) {
        this.machineUs = machineUs;
        this.transport = transport;
        this.loops = loops.stream()
                .distinct()
                .map(loop -> new LoopWatch(loop, starvedNow))
                .toList();
    }

    void start(long nowUs, boolean hasData) {
        warmFromUs = nowUs + (hasData ? COLD_FOR_US : 0);
        handovers.start(nowUs);
        nearUs = nowUs;
        measuredUs = nowUs;
        measuredMachineUs = machineUs.getAsLong();
        loops.forEach(LoopWatch::start);
    }

    /** Fills in this node's heartbeat, which has its leads, given those of the others that are up. */
    void describe(Heartbeat.Builder own, Map<String, Heartbeat> others, long nowUs) {
        // Only the shortest counts, since a far peer cannot lengthen that.
        long tripUs = others.keySet().stream()
                .mapToLong(node -> transport.delays(node).roundTripUs())
                .filter(us -> us > 0)
                .min()
                .orElse(0);
        Processor processor = loops.stream()
                .map(LoopWatch::state)
                .max(Comparator.naturalOrder())
                .orElseThrow();
        if ((processor.compareTo(Processor.SHORT) >= 0 || loops.stream().anyMatch(LoopWatch::isStalling))
                && 2 * others.values().stream().filter(Heartbeat::getLagging).count() > others.size()) {
            allStarvedUs = nowUs;
        }
        boolean far = isFar(tripUs, processor, others, nowUs);
        boolean starved = !hadOwnWork(nowUs) && processor == Processor.STARVED && nowUs >= warmFromUs;
        handovers.note(own.getLeadsCount(), starved ? starvedWaitUs() : 0, nowUs);
        boolean resting = isResting(starved, own.getLeadsCount() > 0, others.values(), nowUs);
        own.setRoundTripUs(tripUs)
                .setLagging(processor != Processor.PROMPT)
                .setSlow(far || resting)
                .setMeanWaitMs((int)
                        (loops.stream().mapToLong(LoopWatch::meanWaitUs).max().orElse(0) / 1_000))
                .setWaitAsHeirUs(handovers.waitAsHeirUs())
                .setBusy(busy);
        long idler = others.values().stream()
                .filter(beat -> !beat.getSlow() && busy > BUSIER_BY * beat.getBusy())
                .count();
        reluctant = own.getSlow() || (busy > NEARLY_IDLE && 2 * idler > others.size());
    }

    /** Any thread may ask. */
    boolean isReluctant() {
        return reluctant;
    }

    /** Whether this node and most others were short of processor time within the longest stall that is waited for. */
    boolean areAllStarved(long nowUs) {
        return nowUs - allStarvedUs < Delays.MOST_JITTER_US;
    }

    /** A round trip also counts the waits of a lagging node, and what comes over a link that stalls may be out of date. */
    private boolean isFar(long tripUs, Processor processor, Map<String, Heartbeat> others, long nowUs) {
        long nearer = others.entrySet().stream()
                .filter(other -> transport.delays(other.getKey()).isSteady())
                .mapToLong(other -> other.getValue().getRoundTripUs())
                .filter(theirsUs -> theirsUs > 0 && tripUs > TIMES_THE_BEST * theirsUs)
                .count();
        if (tripUs <= TOLERATED_TRIP_US || processor != Processor.PROMPT || nearer == 0 || 2 * nearer < others.size()) {
            nearUs = nowUs;
        }
        return nowUs - nearUs >= FAR_FOR_US;
    }

    private long starvedWaitUs() {
        return loops.stream()
                .filter(loop -> loop.state() == Processor.STARVED)
                .mapToLong(LoopWatch::usualWaitUs)
                .max()
                .orElse(0);
    }

    /** For as long as the loops' samples may still show it. */
    private boolean hadOwnWork(long nowUs) {
        if (nowUs - measuredUs >= SHARE_OVER_US) {
            long usedUs = machineUs.getAsLong() - measuredMachineUs;
            ownWorkUs = usedUs > OWN_WORK_SHARE * (nowUs - measuredUs) ? nowUs : ownWorkUs;
            busy += ((double) usedUs / (nowUs - measuredUs) - busy) / SHARES_AVERAGED;
            measuredUs = nowUs;
            measuredMachineUs += usedUs;
        }
        return nowUs - ownWorkUs < LoopWatch.SPAN_US;
    }

    /** Half of the others must keep up. One that only rests does, and its rest ends early once most nodes are resting. */
    private boolean isResting(boolean starved, boolean leads, Collection<Heartbeat> others, long nowUs) {
        fedUs = starved ? fedUs : nowUs;
        long waitUs =
                Math.min(starvedWaitUs(), nowUs - fedUs < QUEUE_IS_CUT_US ? LoopWatch.STARVED_US : Long.MAX_VALUE);
        long fit = others.stream()
                .filter(beat -> !beat.getLagging() && beat.getMeanWaitMs() * 1_000L * TIMES_PROMPTER <= waitUs)
                .filter(beat -> !handovers.isNoBetter(beat, nowUs))
                .count();
        // When a shortage of all ends, those that have the least to catch up on seem fit first.
        if (starved && !areAllStarved(nowUs) && fit > 0 && 2 * fit >= others.size()) {
            if (nowUs >= restEndsUs && leads) {
                handovers.beginsRest(nowUs);
                restUs = nowUs - restEndsUs < restUs ? Math.min(2 * restUs, LONGEST_REST_US) : FIRST_REST_US;
                LOG.warn(
                        "{} is short of processor time, and leads nothing for at least {} s.",
                        transport.self(),
                        restUs / 1_000_000);
            }
            restEndsUs = leads || nowUs < restEndsUs ? nowUs + restUs : restEndsUs;
            unfitUs = nowUs;
        }
        starvedUs = starved ? nowUs : starvedUs;
        long slow = 1 + others.stream().filter(Heartbeat::getSlow).count();
        if (2 * slow > others.size() + 1 && nowUs - starvedUs >= SHORTEST_REST_US) {
            restEndsUs = Math.min(restEndsUs, nowUs);
        }
        // A node that starved with nothing to lead shows by itself when that is over.
        return nowUs < restEndsUs || nowUs - unfitUs < SHORTEST_REST_US;
    }
}
