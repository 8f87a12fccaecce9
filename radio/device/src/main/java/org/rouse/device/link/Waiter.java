package org.rouse.device.link;

import static org.rouse.device.Uptime.MS;
import static org.rouse.device.Uptime.NEVER;

import java.util.Map;
import java.util.TreeMap;
import org.rouse.device.Board;
import org.rouse.device.battery.Account;
import org.rouse.device.memory.Lock;
import org.rouse.device.memory.Memory;
import org.rouse.wire.Hints;
import org.rouse.wire.Pacing;
import org.rouse.wire.Uplink;

/**
 * Keeps a locked device within reach of its outcomes.
 *
 * <pre>
 * voted --> listening, as hinted --> a few quick repeats --> asking: a vote and 60 ms of listening a second
 * any --withdrawn--> a few quick repeats --> asking;   any --the lock ends--> gone
 * </pre>
 *
 * Asking never stops and never depends on the battery account, since a lock ends only by word from its shard.
 */
final class Waiter {
    private static final class Wait {
        final long sinceUs;
        long listenUntilUs;
        long repeatAtUs;
        int quickRepeats;

        Wait(long sinceUs) {
            this.sinceUs = sinceUs;
            this.repeatAtUs = sinceUs;
        }
    }

    private final Board board;
    private final Memory memory;
    private final Outbox outbox;
    private final Account account;
    private final Stamps stamps;
    private final Map<Long, Wait> waits = new TreeMap<>();
    private long askListenUntilUs;

    Waiter(Board board, Memory memory, Outbox outbox, Account account, Stamps stamps) {
        this.stamps = stamps;
        this.board = board;
        this.memory = memory;
        this.outbox = outbox;
        this.account = account;
        memory.locks().forEach(lock -> waitFor(lock.number()));
    }

    /** Answers a prepare for a part that is locked. */
    void vote(Lock lock, Hints hints) {
        Wait wait = waitFor(lock.number());
        if (!lock.withdrawn()) {
            wait.quickRepeats = Pacing.asksAfter(hints.listenMs() * MS)
                    ? memory.link().path().voteRetries()
                    : 0;
        }
        long saidUs = board.uptimeUs();
        say(lock, wait, hints.copies(), () -> {
            long nowUs = board.uptimeUs();
            long patienceUs =
                    lock.isUnasked() ? Timing.offerPatienceUs(memory.link().path(), nowUs - saidUs) : 0;
            // With an empty bucket it falls back on asking once a second, and keeps the overdraft for safety.
            boolean affords = hints.safety() || account.admits(false);
            wait.listenUntilUs = hints.listenMs() == 0 || !affords ? 0 : nowUs + hints.listenMs() * MS + patienceUs;
        });
    }

    /** Whether its vote for this part has yet to leave. */
    boolean isSaying(long number) {
        return waitFor(number).repeatAtUs == NEVER;
    }

    /** Repeats a vote in this turn. */
    void askNow(long number) {
        waitFor(number).repeatAtUs = 0;
    }

    void withdrawn(long number) {
        askNow(number);
        waitFor(number).quickRepeats = Timing.WITHDRAWAL_RETRIES;
    }

    void stopListening() {
        waits.values().forEach(wait -> wait.listenUntilUs = 0);
    }

    void tick() {
        waits.keySet().removeIf(number -> memory.lock(number) == null);
        long nowUs = board.uptimeUs();
        if (waits.values().stream().noneMatch(wait -> wait.repeatAtUs <= nowUs)) {
            return;
        }
        for (Lock lock : memory.locks()) {
            Wait wait = waitFor(lock.number());
            long waitedUs = nowUs - wait.sinceUs;
            // Locks that would ask soon join in, so that a device with many still wakes about once a second.
            if (wait.repeatAtUs <= nowUs + Timing.askEveryUs(waitedUs) / 2) {
                wait.quickRepeats = Math.max(0, wait.quickRepeats - 1);
                say(
                        lock,
                        wait,
                        Timing.askCopies(waitedUs),
                        () -> askListenUntilUs = board.uptimeUs()
                                + Timing.askListenUs(memory.link().path(), waitedUs, board.uptimeUs() - nowUs));
            }
        }
    }

    /** Whether it listens at the gateway's wish, which the battery account pays for. */
    boolean listensAsHinted() {
        long nowUs = board.uptimeUs();
        return account.mayListen() && waits.values().stream().anyMatch(wait -> nowUs < wait.listenUntilUs);
    }

    boolean listensAfterAsking() {
        return !waits.isEmpty() && board.uptimeUs() < askListenUntilUs;
    }

    long nextUs() {
        long nowUs = board.uptimeUs();
        long nextUs = listensAfterAsking() ? askListenUntilUs : NEVER;
        for (Wait wait : waits.values()) {
            nextUs = Math.min(nextUs, wait.repeatAtUs);
            if (nowUs < wait.listenUntilUs && account.mayListen()) {
                nextUs = Math.min(nextUs, wait.listenUntilUs);
            }
        }
        return nextUs;
    }

    private void say(Lock lock, Wait wait, int copies, Runnable listen) {
        wait.repeatAtUs = NEVER;
        outbox.say(voteFor(lock), copies);
        outbox.whenSent(() -> {
            listen.run();
            scheduleRepeat(wait, lock.withdrawn());
        });
    }

    private Uplink.Vote voteFor(Lock lock) {
        if (lock.basis() instanceof Lock.Asked asked) {
            Uplink.Answer answer = lock.withdrawn() ? Uplink.Answer.WITHDRAWN : Uplink.Answer.OK;
            return new Uplink.Vote(lock.number(), answer, asked.ask(), lock.sample());
        }
        return stamps.offer(lock, lock.basis() instanceof Lock.Ready ready ? ready.cover() : null);
    }

    private void scheduleRepeat(Wait wait, boolean withdrawn) {
        long nowUs = board.uptimeUs();
        long everyUs = Timing.askEveryUs(nowUs - wait.sinceUs);
        long quickUs = withdrawn
                ? nowUs + Timing.answerUs(memory.link().path())
                : Math.max(wait.listenUntilUs, nowUs + Timing.ASK_LISTEN_US);
        wait.repeatAtUs = wait.quickRepeats > 0
                ? quickUs
                : nowUs + everyUs - everyUs / 10 + Math.floorMod(board.random(), everyUs / 5);
    }

    private Wait waitFor(long number) {
        return waits.computeIfAbsent(number, absent -> new Wait(board.uptimeUs()));
    }
}
