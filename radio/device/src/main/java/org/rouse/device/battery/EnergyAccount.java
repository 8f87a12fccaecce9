package org.rouse.device.battery;

import static org.rouse.device.Uptime.MINUTE;
import static org.rouse.device.Uptime.MS;

import java.util.Optional;
import org.rouse.device.Board;
import org.rouse.device.Uptime;
import org.rouse.device.flash.Journal;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Memory;
import org.rouse.tuples.BatteryBudget;
import org.rouse.wire.Uplink;

/**
 * Measures the device's awake time against its allowance. The shard does the rationing, by what {@link #news} tells it.
 *
 * <p>Time spent on transactions raises the level of the {@link BatteryBudget}. What the device cannot avoid, which is its
 * own samples, joining and asking for outcomes, is counted apart and only slows its reports. So no outage and no run of
 * boots can keep it from working. The level is in flash, so a power cut forgives at most {@link #RECORD_EVERY_US}.
 */
public final class EnergyAccount {
    /** The firmware takes a turn at least this often while it spends on transactions. */
    public static final long SETTLE_EVERY_US = 200 * MS;

    private static final long RECORD_EVERY_US = 200 * MS;
    /** A part is taken only if the device can afford to wait for its outcome. */
    private static final long PART_US = 100 * MS;

    /** A round may keep the device awake for this long, however small its allowance. */
    private static final long ROOM_US = 4_000 * MS;

    private static final double AWAKE_UA = 6_000;
    private static final double HOUR_US = 60.0 * MINUTE;
    private static final double DAY_US = 24 * HOUR_US;
    /** In days of the allowance, as is the next. A quarter of a day of thrift then ends the news. */
    private static final double MOST_EXCESS = 1.25;

    private static final double TOLD_EVERY = 0.005;

    private final Board board;
    private final Memory memory;
    private final Journal journal;
    private final double refillRate;
    /** The awake time that a day's allowance pays for. */
    private final double dayUs;

    /** The level by which it guards itself, and the whole of it, which its shard is told. */
    private double levelUs;

    private double wholeLevelUs;
    private double unavoidableUs;
    /** How far all its spending is ahead of the allowance. */
    private double excessUs;
    /** All its spending, fading with a time constant of an hour. */
    private double latelyUs;

    /** Kept, since a turn asks many times, and a chip has no hardware for doubles. */
    private long listenableUs;

    private long settledAtUs;
    private long settledAwakeUs;
    private long toldAwakeUs;

    public EnergyAccount(Board board, Memory memory, Journal journal) {
        this.board = board;
        this.memory = memory;
        this.journal = journal;
        refillRate = board.provisioning().allowanceUa() / AWAKE_UA;
        dayUs = refillRate * DAY_US;
        levelUs = Math.min(BatteryBudget.MUTE * dayUs, (double) memory.spentMs() * MS);
        wholeLevelUs = levelUs;
        excessUs = levelUs;
        latelyUs = levelUs;
        noteListenable();
    }

    /** Books the awake time since the last call. */
    public void settle(boolean onTransactions) {
        long elapsedUs = board.uptimeUs() - settledAtUs;
        long spentUs = board.extraAwakeUs() - settledAwakeUs;
        double refillUs = refillUs(elapsedUs);
        settledAtUs += elapsedUs;
        settledAwakeUs += spentUs;
        levelUs = Math.max(0, levelUs - BatteryBudget.FALL * refillUs);
        wholeLevelUs = Math.max(0, wholeLevelUs - BatteryBudget.FALL * refillUs);
        unavoidableUs = Math.max(0, unavoidableUs - refillUs);
        excessUs = Math.min(MOST_EXCESS * dayUs, Math.max(0, excessUs - refillUs) + spentUs);
        latelyUs = latelyUs * StrictMath.exp(-elapsedUs / HOUR_US) + spentUs;
        if (onTransactions) {
            levelUs += spentUs;
            wholeLevelUs += spentUs;
        } else if (spentUs > 0) {
            unavoidableUs = Math.min(1.01 * dayUs, unavoidableUs + spentUs);
            board.log().unavoidable(spentUs);
        }
        noteListenable();
    }

    private void noteListenable() {
        listenableUs = (long) (BatteryBudget.DEAF * dayUs - levelUs);
    }

    /** What the allowance pays for over this long. */
    public double refillUs(long elapsedUs) {
        return elapsedUs * refillRate;
    }

    /** The awake time that a day's allowance pays for. */
    public double dayUs() {
        return dayUs;
    }

    /** Mostly this rides with a record that is being written anyway. */
    public void record() {
        // Most turns are far from either bound, and so are spared a division.
        if (Math.abs((long) levelUs - memory.spentMs() * MS) < RECORD_EVERY_US / 4 - MS) {
            return;
        }
        long spentMs = (long) Math.ceil(levelUs / MS);
        long unrecordedUs = (spentMs - memory.spentMs()) * MS;
        if (unrecordedUs > RECORD_EVERY_US
                || (journal.isAboutToWrite() && Math.abs(unrecordedUs) > RECORD_EVERY_US / 4)) {
            journal.write(new Change.Spent(spentMs));
        }
    }

    /** What to add to a frame that is about to go. It is told so often that a few losses do not matter. */
    public Optional<Uplink.Spending> news() {
        if (excessUs <= dayUs || settledAwakeUs - toldAwakeUs < TOLD_EVERY * dayUs) {
            return Optional.empty();
        }
        toldAwakeUs = settledAwakeUs;
        return Optional.of(new Uplink.Spending(
                (int) (1000 * wholeLevelUs / dayUs), (int) (100 * latelyUs / (refillRate * HOUR_US))));
    }

    /** Whether it takes a new part. A safety part may take the last of what it has. */
    public boolean admits(boolean safety) {
        return listenableUs() > (safety ? 0 : PART_US);
    }

    /**
     * A part has been taken or has ended, which only its shard brings about. That shard decides what the device may spend, so the device
     * keeps room for the next. What makes it deaf is a gateway that keeps it awake with no part.
     */
    public void servedAPart() {
        if (mayListen()) {
            double mostUs = Math.min(BatteryBudget.RESERVE_SPENT * dayUs, BatteryBudget.DEAF * dayUs - ROOM_US);
            levelUs = Math.max(0, Math.min(levelUs, mostUs));
        }
    }

    /** An event has been taken, so its report was no chatter. */
    public void eventTaken() {
        unavoidableUs = Math.max(0, unavoidableUs - PART_US);
    }

    public boolean isHalfFull() {
        return levelUs < dayUs / 2;
    }

    public boolean mayListen() {
        return listenableUs() > 0;
    }

    /** How much longer the device may listen at the gateway's wish. */
    public long listenableUs() {
        return listenableUs;
    }

    /** When a deaf device will have saved enough to be worth a call. */
    public long hearsAgainAtUs(long callUs) {
        double missingUs = callUs - (double) listenableUs();
        return refillRate <= 0
                ? Uptime.NEVER
                : settledAtUs + (long) Math.min(DAY_US, missingUs / (BatteryBudget.FALL * refillRate));
    }

    public boolean mayAnswer() {
        return levelUs < BatteryBudget.MUTE * dayUs;
    }

    public boolean samplesCostTooMuch() {
        return unavoidableUs >= dayUs;
    }
}
