package org.rouse.device.link;

import static org.rouse.device.Uptime.NEVER;

import java.util.List;
import org.rouse.device.Board;
import org.rouse.device.battery.Account;
import org.rouse.device.memory.Memory;
import org.rouse.wire.Uplink;

/**
 * Decides when unlogged samples go out.
 *
 * <pre>
 * idle --a sample--> due --> sending --> asleep while no answer can come --> listening
 * listening --no answer--> (asleep, once the quick tries are used) --> due
 * listening --a wake call--> listening for longer;   any --logged--> idle
 * </pre>
 *
 * Only "logged" drops a sample, so a gateway that loses everything costs time alone.
 */
final class Reporter {
    private final Board board;
    private final Memory memory;
    private final Outbox outbox;
    private final Account account;

    /** The newest sample from before this boot. */
    private long cut;

    private long reported;
    private int tries;
    private int copies = 1;
    private boolean sending;
    private long lastReportUs = Long.MIN_VALUE / 2;
    private long listenFromUs;
    private long listenUntilUs;
    private long retryAtUs;

    Reporter(Board board, Memory memory, Outbox outbox, Account account) {
        this.board = board;
        this.memory = memory;
        this.outbox = outbox;
        this.account = account;
        cut = memory.backlog().newest();
    }

    void reset() {
        cut = 0;
        reported = 0;
        sending = false;
        startOver();
    }

    /** Another gateway speaks, or one asks after the device: whatever is unlogged goes out afresh. */
    void startOver() {
        tries = 0;
        retryAtUs = 0;
    }

    void called() {
        if (!sending
                && awaitsAnswer()
                && tries < Timing.quickReports(memory.link().path())) {
            listenUntilUs = Math.max(listenUntilUs, board.uptimeUs() + Timing.REPORT_AFTER_CALL_US);
            retryAtUs = Math.max(retryAtUs, listenUntilUs);
        }
    }

    /** The backlog has shrunk. */
    void logged() {
        tries = 0;
        retryAtUs = Math.min(retryAtUs, listenUntilUs);
    }

    void tick() {
        if (dueUs() <= board.uptimeUs()) {
            copies = account.samplesCostTooMuch() ? 1 : wantedCopies();
            outbox.speak(copies);
        }
    }

    /** The samples to ride on this turn's frame. */
    List<Uplink.Sample> ride(long nowMs) {
        List<Uplink.Sample> samples = memory.backlog().report(answered(), cut, nowMs);
        // A heartbeat rides for free, and is not worth listening for out of turn.
        if (!samples.isEmpty() && (!hasOnlyAHeartbeat() || dueUs() <= board.uptimeUs())) {
            reported = samples.get(samples.size() - 1).number();
            lastReportUs = board.uptimeUs();
            sending = true;
            tries++;
            outbox.whenSent(this::sent);
        }
        return samples.stream().map(this::withNameplate).toList();
    }

    /** A boot tells the shard what the device is installed with. Flash need not keep that. */
    private Uplink.Sample withNameplate(Uplink.Sample sample) {
        return sample.kind() != Uplink.Sample.Kind.BOOT
                ? sample
                : new Uplink.Sample(
                        sample.number(),
                        sample.kind(),
                        0,
                        board.provisioning().nameplate().toValue(),
                        sample.beforeCut(),
                        sample.ms());
    }

    boolean hasOnlyAHeartbeat() {
        return memory.backlog().hasOnlyAHeartbeat();
    }
    /** Whether a new sample would be reported promptly, to a gateway that answers. */
    boolean isPrompt() {
        return gapUs() == Timing.REPORT_GAP_US;
    }

    boolean listens() {
        return awaitsAnswer() && (sending || board.uptimeUs() >= listenFromUs);
    }

    long nextUs() {
        if (sending || !awaitsAnswer()) {
            return dueUs();
        }
        return Math.min(dueUs(), listens() ? listenUntilUs : listenFromUs);
    }

    private boolean awaitsAnswer() {
        return reported > answered() && (sending || board.uptimeUs() < listenUntilUs);
    }

    private void sent() {
        sending = false;
        long tookUs = (board.uptimeUs() - lastReportUs) / copies;
        // If the path is shorter than it was told, a nap after every try would miss every answer.
        listenFromUs =
                board.uptimeUs() + (tries == 1 ? Timing.napUs(memory.link().path()) : 0);
        listenUntilUs = board.uptimeUs()
                + Timing.reportListenUs(
                        memory.link().path(), memory.hasOffer(), hasOnlyAHeartbeat() ? 1 : tries, tookUs);
        long pauseUs = pauseUs();
        retryAtUs = listenUntilUs + pauseUs - Math.floorMod(board.random(), pauseUs / 4 + 1);
        long periodUs = board.provisioning().wakePeriodUs();
        if (hasOnlyAHeartbeat() && pauseUs >= 2 * periodUs) {
            // Back to the window before, in which the try is free.
            retryAtUs -= Math.floorMod(retryAtUs - board.nextWindowUs(), periodUs);
        }
    }

    private int wantedCopies() {
        if (hasOnlyAHeartbeat()) {
            return Timing.heartbeatCopies(tries);
        }
        // Until its first answer a device has not been told its path.
        return answered() == 0
                ? Timing.joinCopies(tries)
                : Timing.reportCopies(memory.link().path(), tries);
    }

    private long pauseUs() {
        if (hasOnlyAHeartbeat()) {
            return Timing.heartbeatPauseUs(tries);
        }
        return Math.max(
                Timing.reportPauseUs(memory.link().path(), tries),
                answered() == 0 ? Timing.firstReportPauseUs(tries) : 0);
    }

    private long dueUs() {
        if (sending || answered() == memory.backlog().newest()) {
            return NEVER;
        }
        long pacedUs = lastReportUs + gapUs();
        List<Uplink.Sample> next = memory.backlog().report(answered(), cut, 0);
        boolean hasNews = next.get(next.size() - 1).number() > reported;
        return hasNews ? pacedUs : Math.max(pacedUs, retryAtUs);
    }

    private long gapUs() {
        if (account.samplesCostTooMuch()) {
            return Timing.COSTLY_REPORT_GAP_US;
        }
        long pauseUs = Timing.reportPauseUs(memory.link().path(), tries) / 2;
        return Math.max(Timing.REPORT_GAP_US, Math.min(pauseUs, Timing.UNANSWERED_REPORT_GAP_US));
    }

    private long answered() {
        return memory.backlog().logged();
    }
}
