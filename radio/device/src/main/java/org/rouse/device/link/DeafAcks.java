package org.rouse.device.link;

import static org.rouse.device.Uptime.MS;
import static org.rouse.device.Uptime.NEVER;

import java.util.TreeSet;
import org.rouse.device.Board;
import org.rouse.device.battery.Account;
import org.rouse.device.memory.Room;
import org.rouse.wire.Downlink;

/**
 * Repeats the acknowledgements of a device that has spent too much to hear calls. Its gateway cannot ask for one that was lost, so
 * the part would stay pending, and hold up later stages, for hours. The pauses double, so a day costs under twenty frames.
 */
final class DeafAcks {
    private static final long FIRST_PAUSE_US = 500 * MS;

    private final Board board;
    private final Account account;
    private final Outbox outbox;

    /** The newest applied parts that no floor has confirmed. */
    private final TreeSet<Long> numbers = new TreeSet<>();

    private long pauseUs = FIRST_PAUSE_US;
    private long dueUs = NEVER;

    DeafAcks(Board board, Account account, Outbox outbox) {
        this.board = board;
        this.account = account;
        this.outbox = outbox;
    }

    void applied(long number) {
        if (numbers.add(number)) {
            pauseUs = FIRST_PAUSE_US;
            dueUs = NEVER;
        }
        if (numbers.size() > Room.LOCKS) {
            numbers.pollFirst();
        }
    }

    void forgetBelow(long floor) {
        numbers.headSet(floor).clear();
    }

    /** For a new incarnation. */
    void reset() {
        numbers.clear();
        dueUs = NEVER;
    }

    void tick() {
        if (numbers.isEmpty() || account.mayListen() || !board.provisioning().onDemand()) {
            dueUs = NEVER;
        } else if (dueUs == NEVER) {
            dueUs = board.uptimeUs() + pauseUs;
        } else if (dueUs <= board.uptimeUs()) {
            numbers.forEach(number -> outbox.acknowledge(number, Downlink.Ack.NOW));
            pauseUs *= 2;
            dueUs = board.uptimeUs() + pauseUs;
        }
    }

    long nextUs() {
        return dueUs;
    }
}
