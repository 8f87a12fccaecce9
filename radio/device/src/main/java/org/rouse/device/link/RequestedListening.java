package org.rouse.device.link;

import static org.rouse.device.Board.WAKING_US;
import static org.rouse.device.Uptime.MS;
import static org.rouse.device.Uptime.NEVER;

import org.rouse.device.Board;
import org.rouse.device.battery.EnergyAccount;
import org.rouse.wire.Downlink;

/** The listening that a gateway asks of a device beside its votes. The battery account pays for all of it. */
final class RequestedListening {
    private static final long LONGEST_ATTEND_US = 60_000 * MS;

    /** With much of its account spent, a device stays attentive only as long as one transaction needs. */
    private static final long THRIFTY_ATTEND_US = 12_000 * MS;

    private static final int THRIFTY_SLOTS = 12;
    private static final long SHORTEST_ATTEND_PERIOD_US = 20 * MS;

    private final Board board;
    private final EnergyAccount energyAccount;

    private long expectUntilUs;
    private long attendUntilUs;
    private long periodUs = 1;
    private long listenUs;
    private boolean forSafety;

    RequestedListening(Board board, EnergyAccount energyAccount) {
        this.board = board;
        this.energyAccount = energyAccount;
    }

    /** Listens until {@link #served}, or for this long. */
    void expect(long us) {
        expectUntilUs = Math.max(expectUntilUs, board.uptimeUs() + us);
    }

    /** What the device was woken for has come. */
    void served() {
        expectUntilUs = 0;
    }

    void attend(Downlink.Attend attend) {
        if (forSafety && !attend.safety() && board.uptimeUs() < attendUntilUs && !energyAccount.admits(false)) {
            return;
        }
        forSafety = attend.safety();
        periodUs = Math.max(attend.periodMs() * MS, SHORTEST_ATTEND_PERIOD_US);
        long thriftyUs = Math.max(THRIFTY_ATTEND_US, THRIFTY_SLOTS * periodUs);
        long longestUs = energyAccount.isHalfFull() ? LONGEST_ATTEND_US : Math.min(thriftyUs, LONGEST_ATTEND_US);
        attendUntilUs = board.uptimeUs() + Math.min(attend.forMs() * MS, longestUs);
        listenUs = attend.listenMs() * MS;
        tick();
    }

    void tick() {
        if (!energyAccount.admits(forSafety)) {
            attendUntilUs = 0;
        }
    }

    int attentiveMs() {
        return energyAccount.mayListen() ? (int) (Math.max(0, attendUntilUs - board.uptimeUs()) / MS) : 0;
    }

    boolean listens() {
        long nowUs = board.uptimeUs();
        return energyAccount.mayListen()
                && (nowUs < expectUntilUs || (nowUs < attendUntilUs && nowUs < slotUs(nowUs) + listenUs));
    }

    long nextUs() {
        long nowUs = board.uptimeUs();
        if (!energyAccount.mayListen()) {
            return NEVER;
        }
        if (nowUs < expectUntilUs) {
            return expectUntilUs;
        }
        if (nowUs >= attendUntilUs) {
            return NEVER;
        }
        long slotUs = slotUs(nowUs);
        if (nowUs < slotUs + listenUs) {
            return Math.min(slotUs + listenUs, attendUntilUs);
        }
        long nextSlotUs = Math.min(
                slotUs + periodUs, windowUs(nowUs) + board.provisioning().wakePeriodUs());
        return nextSlotUs < attendUntilUs ? nextSlotUs - WAKING_US : NEVER;
    }

    /** The start of the newest listening slot that the device should be awake, or waking, for. */
    private long slotUs(long nowUs) {
        long windowUs = windowUs(nowUs);
        return windowUs + (nowUs + WAKING_US - windowUs) / periodUs * periodUs;
    }

    /** Slots count from the newest window's opening, so a gateway need not know which of its frames was heard. */
    private long windowUs(long nowUs) {
        long awakeUs = nowUs + WAKING_US;
        return awakeUs
                - Math.floorMod(
                        awakeUs - board.nextWindowUs(), board.provisioning().wakePeriodUs());
    }
}
