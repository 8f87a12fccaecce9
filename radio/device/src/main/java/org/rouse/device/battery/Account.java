package org.rouse.device.battery;

import static org.rouse.device.Uptime.MS;

import org.rouse.device.Board;
import org.rouse.device.Uptime;
import org.rouse.device.flash.Journal;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Memory;

/**
 * The battery account: a bucket of awake time that fills at the allowance and holds one day's worth.
 *
 * <pre>
 * above zero           every part is taken
 * down to -1.9 days    only safety parts; others are answered "budget"
 * down to -1.98 days   deaf to wake calls, and listens only in its windows; every part is answered "budget"
 * below that           answers nothing but outcomes
 * </pre>
 *
 * What the device cannot avoid drains a second bucket, which only slows its reports. Flash is never more than {@link
 * #UNRECORDED_US} behind, and each boot takes that off, so power cuts cannot refill the account.
 */
public final class Account {
    /** The firmware takes a turn at least this often while it spends from the account. */
    public static final long SETTLE_EVERY_US = 200 * MS;

    private static final long OFFERS_RESERVE_US = 2_000 * MS;
    private static final long RECORD_EVERY_US = 200 * MS;
    private static final long UNRECORDED_US = SETTLE_EVERY_US + RECORD_EVERY_US;
    /** An overdrawn device takes a part only if it can afford to wait for the outcome. */
    private static final long PART_US = 100 * MS;

    private static final double AWAKE_UA = 6_000;
    private static final double DAY_US = 86_400e6;
    private static final double DEAF_DAYS = -1.9;
    private static final double MUTE_DAYS = -1.98;

    private final Board board;
    private final Memory memory;
    private final Journal journal;
    private final double refillRate;
    private final double fullUs;

    private double balanceUs;
    private double unavoidableBalanceUs;
    private long settledAtUs;
    private long settledAwakeUs;

    public Account(Board board, Memory memory, Journal journal) {
        this.board = board;
        this.memory = memory;
        this.journal = journal;
        refillRate = board.provisioning().allowanceUa() / AWAKE_UA;
        fullUs = refillRate * DAY_US;
        unavoidableBalanceUs = fullUs;
        balanceUs = Math.max(-2 * fullUs, fullUs - memory.spentMs() * MS - (memory.isBlank() ? 0 : UNRECORDED_US));
    }

    /** Books the awake time since the last call. */
    public void settle(boolean onTransactions) {
        long nowUs = board.uptimeUs();
        long spentUs = board.extraAwakeUs() - settledAwakeUs;
        double refillUs = refillUs(nowUs - settledAtUs);
        settledAtUs = nowUs;
        settledAwakeUs += spentUs;
        balanceUs = Math.min(fullUs, balanceUs + refillUs);
        unavoidableBalanceUs = Math.min(fullUs, unavoidableBalanceUs + refillUs);
        if (onTransactions) {
            balanceUs -= spentUs;
        } else if (spentUs > 0) {
            unavoidableBalanceUs = Math.max(-fullUs / 100, unavoidableBalanceUs - spentUs);
            board.log().unavoidable(spentUs);
        }
    }

    /** What the allowance pays for over this long. */
    public double refillUs(long elapsedUs) {
        return elapsedUs * refillRate;
    }

    /** Mostly this rides with a record that is being written anyway. */
    public void record() {
        long spentMs = (long) Math.ceil((fullUs - balanceUs) / MS);
        long unrecordedUs = (spentMs - memory.spentMs()) * MS;
        if (unrecordedUs > RECORD_EVERY_US
                || (journal.isAboutToWrite() && Math.abs(unrecordedUs) > RECORD_EVERY_US / 4)) {
            journal.write(new Change.Spent(spentMs));
        }
    }

    public boolean admits(boolean safety) {
        return balanceUs > 0 || (safety && listenableUs() > PART_US);
    }

    /** An offer costs less than being asked, so a device makes them for as long as it could not run into the overdraft. */
    public boolean affordsOffers() {
        return balanceUs > Math.min(fullUs / 2, OFFERS_RESERVE_US);
    }

    public boolean isHalfFull() {
        return balanceUs > fullUs / 2;
    }

    public boolean mayListen() {
        return listenableUs() > 0;
    }

    /** How much longer the device may listen at the gateway's wish. */
    public long listenableUs() {
        return (long) (balanceUs - DEAF_DAYS * fullUs);
    }

    /** When a deaf device will have saved enough to be worth a call. */
    public long hearsAgainAtUs(long callUs) {
        double missingUs = callUs - (double) listenableUs();
        return refillRate <= 0 ? Uptime.NEVER : settledAtUs + (long) Math.min(DAY_US, missingUs / refillRate);
    }

    public boolean mayAnswer() {
        return balanceUs > MUTE_DAYS * fullUs;
    }

    public boolean samplesCostTooMuch() {
        return unavoidableBalanceUs <= 0;
    }
}
