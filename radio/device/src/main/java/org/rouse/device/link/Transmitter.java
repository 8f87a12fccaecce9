package org.rouse.device.link;

import java.util.List;
import java.util.function.LongConsumer;
import org.rouse.device.Board;
import org.rouse.device.Uptime;
import org.rouse.device.flash.Journal;
import org.rouse.wire.Frame;

/** Hands frames to the radio once flash backs them, one batch at a time, and sees how long they queue for the channel. */
final class Transmitter {
    /** At IEEE 802.15.4's 250 kbit/s. */
    private static final long BYTE_US = 32;

    /** A radio that backs off may give a frame up after a few busy checks, which is no reason to lose it. */
    private static final long GAVE_UP_EARLY_US = 100 * Uptime.MS;

    private final Board board;
    private final Journal journal;
    private LongConsumer whenSent = queuedUs -> {};
    private int inRadio;
    private boolean triedAgain;
    private long handedUs;
    private long quickestUs = 3 * Uptime.MS;
    private long queuedUs;

    Transmitter(Board board, Journal journal) {
        this.board = board;
        this.journal = journal;
    }

    boolean isSending() {
        return inRadio > 0;
    }

    /** {@code afterLast} is given the longest that one of them queued. */
    void send(List<Frame> frames, LongConsumer afterLast) {
        inRadio = frames.size();
        whenSent = afterLast;
        queuedUs = 0;
        triedAgain = false;
        journal.afterWrites(() -> {
            handedUs = board.uptimeUs();
            frames.forEach(board::send);
            journal.radioSends();
        });
    }

    /** The board is done with the oldest frame. */
    void sent(Frame frame, boolean left) {
        if (!left && inRadio == 1 && !triedAgain && board.uptimeUs() - handedUs < GAVE_UP_EARLY_US) {
            triedAgain = true;
            board.send(frame);
            return;
        }
        long tookUs = Math.max(0, board.uptimeUs() - handedUs - BYTE_US * frame.payloadBytes());
        handedUs = board.uptimeUs();
        quickestUs = left && tookUs > Uptime.MS ? Math.min(quickestUs, tookUs) : quickestUs;
        queuedUs = Math.max(queuedUs, tookUs - quickestUs);
        if (--inRadio == 0) {
            whenSent.accept(queuedUs);
        }
    }
}
