package org.rouse.device.link;

import static org.rouse.device.Uptime.MS;
import static org.rouse.device.Uptime.NEVER;

import java.util.TreeSet;
import org.rouse.device.Board;
import org.rouse.device.battery.EnergyAccount;
import org.rouse.device.memory.RamBudget;

/**
 * Repeats the acknowledgements of a device that hears no calls, until its gateway has noted them. The gateway cannot ask for one that
 * was lost, so the part would stay pending, and hold up later stages.
 *
 * <p>A device with no wake-up receiver listens after each of its first tries. Later pauses double, as do all those of a device that has
 * spent too much to listen, so a day costs under forty frames.
 */
final class RepeatedAcks {
    /** Over three hops that each lose a fifth, so many are all lost once in 100,000 times. */
    private static final int QUICK_TRIES = 16;

    private static final long QUICK_PAUSE_US = 140 * MS;
    private static final long FIRST_SLOW_PAUSE_US = 1_200 * MS;
    private static final long LISTEN_A_HOP_US = 9 * MS;

    private final Board board;
    private final EnergyAccount energyAccount;
    private final Outbox outbox;
    private final Briefing briefing;

    /** The newest applied parts that the gateway has not confirmed. */
    private final TreeSet<Long> numbers = new TreeSet<>();

    private int tries;
    private long slowPauseUs = FIRST_SLOW_PAUSE_US;
    private long dueUs = NEVER;
    private boolean awaitsItsFrame;
    private long listenUntilUs;

    RepeatedAcks(Board board, EnergyAccount energyAccount, Outbox outbox, Briefing briefing) {
        this.board = board;
        this.energyAccount = energyAccount;
        this.outbox = outbox;
        this.briefing = briefing;
    }

    void applied(long number) {
        if (numbers.add(number)) {
            tries = 0;
            slowPauseUs = FIRST_SLOW_PAUSE_US;
            dueUs = Math.min(dueUs, board.uptimeUs() + slowPauseUs);
        }
        if (numbers.size() > RamBudget.LOCKS) {
            numbers.pollFirst();
        }
    }

    void forgetBelow(long number) {
        numbers.headSet(number).clear();
    }

    /** For a new incarnation. */
    void reset() {
        numbers.clear();
        dueUs = NEVER;
    }

    void tick() {
        long nowUs = board.uptimeUs();
        if (numbers.isEmpty()
                || (energyAccount.mayListen() && board.provisioning().onDemand())) {
            dueUs = NEVER;
            awaitsItsFrame = false;
            listenUntilUs = 0;
        } else if (awaitsItsFrame && !outbox.isBusy()) {
            awaitsItsFrame = false;
            listenUntilUs = nowUs + LISTEN_A_HOP_US * briefing.brief().hops();
        } else if (dueUs == NEVER) {
            dueUs = nowUs + slowPauseUs;
        } else if (dueUs <= nowUs) {
            numbers.forEach(outbox::repeatAck);
            awaitsItsFrame = energyAccount.mayListen();
            if (awaitsItsFrame && ++tries < QUICK_TRIES) {
                dueUs = nowUs + QUICK_PAUSE_US + Math.floorMod(board.random(), QUICK_PAUSE_US);
            } else {
                slowPauseUs *= 2;
                dueUs = nowUs + slowPauseUs;
            }
        }
    }

    boolean listens() {
        return board.uptimeUs() < listenUntilUs;
    }

    long nextUs() {
        return listens() ? Math.min(listenUntilUs, dueUs) : dueUs;
    }
}
