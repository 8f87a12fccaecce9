package org.rouse.shard.recording;

import static org.rouse.shard.recording.TrendSample.TICK_US;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.rouse.shard.proto.TrendTimes;
import org.rouse.shard.proto.TrendTimes.Stretch;

/**
 * The ticks by which samples are stored. They follow the date but never run back, so a series is in the order of the log whatever is done to
 * the leaders' clocks. Each step of the date begins a <em>stretch</em>, and after a step back the ticks stay ahead of the date by that much.
 * {@link TrendDates} turns them into dates again.
 */
final class TrendClock {
    /** Before this cluster version a snapshot has no room for the stretches, and members must date samples as release 0.4.0 does. */
    static final int FIRST_VERSION = 5;

    /** Leaders' clocks differ by less than this. */
    static final long LEAST_STEP_US = 1_000_000;

    private static final long OLD_SLIP_TICKS = 300_000_000 / TICK_US;

    /** Leaves room for the gap of an outage over which the date went back. */
    private static final long LEAST_TICKS_OF_A_STEP = 2;

    private static final int MOST_STRETCHES = 1_024;

    /** The last has yet to end. */
    private final List<Stretch> stretches = new ArrayList<>();

    private long steadyUs;
    private long wallUs;
    private long aheadTicks;
    private long nowTick;

    void startAt(long lastSteadyUs, long lastWallUs, TrendTimes times) {
        steadyUs = lastSteadyUs;
        wallUs = lastWallUs;
        stretches.clear();
        stretches.addAll(times.getStretchesList());
        aheadTicks = isOrdered() ? stretches.get(stretches.size() - 1).getAheadTicks() : 0;
        nowTick = isOrdered() ? stretches.get(stretches.size() - 1).getUntilTick() - 1 : wallUs / TICK_US;
    }

    void beginEntry(long newSteadyUs, long newWallUs, int version) {
        long passedUs = Math.max(0, newSteadyUs - steadyUs);
        long stepUs = newWallUs - wallUs - passedUs;
        steadyUs = newSteadyUs;
        wallUs = newWallUs;
        if (isOrdered() && Math.abs(stepUs) >= LEAST_STEP_US) {
            stretches.set(stretches.size() - 1, present());
            aheadTicks += stepUs < 0 ? LEAST_TICKS_OF_A_STEP - Math.floorDiv(stepUs, TICK_US) : 0;
            nowTick = Math.max(nowTick + LEAST_TICKS_OF_A_STEP, tick(steadyUs - passedUs));
            begin(nowTick);
        }
        nowTick = inOrder(tick(steadyUs), nowTick);
        if (!isOrdered() && version >= FIRST_VERSION) {
            begin(tick(0));
        }
    }

    boolean isOrdered() {
        return !stretches.isEmpty();
    }

    /** Of the last entry. */
    long nowTick() {
        return nowTick;
    }

    long aheadUs() {
        return aheadTicks * TICK_US;
    }

    /** The last entry's time on the scale of the ticks. */
    long nowUs() {
        return wallUs + aheadUs();
    }

    long tick(long atSteadyUs) {
        return (nowUs() - (steadyUs - atSteadyUs)) / TICK_US;
    }

    /** Ages are rounded and frames are delayed, so a time may seem to run back. */
    long inOrder(long tick, long earlierTick) {
        return isOrdered() || tick > earlierTick - OLD_SLIP_TICKS ? Math.max(tick, earlierTick) : tick;
    }

    /** Oldest first, and up to the last entry. */
    List<Stretch> stretches() {
        List<Stretch> all = new ArrayList<>(stretches);
        if (isOrdered()) {
            all.set(all.size() - 1, present());
        }
        return all;
    }

    private Stretch present() {
        return stretches.get(stretches.size() - 1).toBuilder()
                .setUntilTick(nowTick + 1)
                .build();
    }

    private void begin(long fromTick) {
        if (stretches.size() == MOST_STRETCHES) {
            forgetTheShortest();
        }
        stretches.add(Stretch.newBuilder()
                .setFromTick(fromTick)
                .setAheadTicks(aheadTicks)
                .setOriginWallUs(wallUs - steadyUs)
                .build());
    }

    /** Its samples keep their order, and are dated between its neighbours. */
    private void forgetTheShortest() {
        List<Stretch> inner = stretches.subList(1, stretches.size());
        inner.remove(Collections.min(inner, Comparator.comparingLong(TrendDates::length)));
    }
}
