package org.rouse.wire;

/**
 * How a gateway wants a device to use its radio. The gateway works it out from the device's path and the cell's load, and
 * so knows when the device listens without sharing any timer with it. No safety rests on any of it. Times are in ms, and
 * are cut to what their fields hold.
 *
 * @param hops scales the waits that the device adds when its own frames have to queue
 * @param offers lock each new reading, and send that vote with its report
 * @param answersCalls when it holds no lock, take a wake call for a prepare
 * @param repeatsAtCalls when it holds one, vote again at a wake call
 * @param asks how often to repeat a vote and go on listening, before it sleeps on its lock
 * @param turnMs how long to wait before answering a wake call, so that a room's answers do not collide
 * @param gapMs between the copies of a frame
 * @param napMs how long to sleep after a frame, while no answer can come
 * @param receiptMs how long to wait for a sign that a report was heard
 * @param callMs a wake call that ends this soon after a lock did is for that lock, and one this soon after a report is
 *     not for the report
 * @param guardMs a wake call this soon after its own vote draws no other
 * @param meetMs how long after an offered sample to begin listening for its outcome
 * @param listenMs how long to listen for an outcome before asking for it
 * @param calledMs how long to listen after a wake call, if it holds a lock
 * @param spacingMs the least time between two reports of new samples
 * @param ackMs the longest that a lazy acknowledgement waits for a frame to ride on
 * @param urgent a {@code safety} rule reads it, so it reports promptly whatever that costs.
 */
public record Brief(
        int hops,
        boolean offers,
        boolean answersCalls,
        boolean repeatsAtCalls,
        int reportCopies,
        int voteCopies,
        int asks,
        int turnMs,
        int gapMs,
        int napMs,
        int receiptMs,
        int callMs,
        int guardMs,
        int meetMs,
        int listenMs,
        int calledMs,
        int spacingMs,
        int ackMs,
        boolean urgent) {
    public static final int MOST_COPIES = 4;

    /** How long a device listens after a wake call that draws no vote, unless what it was woken for comes sooner. */
    public static final int AFTER_CALL_MS = 60;

    /** What a device goes by until it is told otherwise. It says so in each frame. */
    public static final Brief NONE =
            new Brief(2, false, false, false, 1, 1, 3, 0, 0, 0, 45, 15, 0, 0, 150, 150, 10, 1_500, false);

    private static final int SHORT_TIMES = 7;
    private static final int MOST_HOPS = 16;
    private static final int MOST_ASKS = 7;
    private static final int URGENT = 0x40;
    private static final int MOST_SHORT_MS = 255;
    private static final int MOST_LONG_MS = 4_000;

    public Brief {
        hops = within(hops, 1, MOST_HOPS);
        reportCopies = within(reportCopies, 1, MOST_COPIES);
        voteCopies = within(voteCopies, 1, MOST_COPIES);
        asks = within(asks, 0, MOST_ASKS);
        turnMs = within(turnMs, 0, MOST_SHORT_MS);
        gapMs = within(gapMs, 0, MOST_SHORT_MS);
        napMs = within(napMs, 0, MOST_SHORT_MS);
        receiptMs = within(receiptMs, 1, MOST_SHORT_MS);
        callMs = within(callMs, 0, MOST_SHORT_MS);
        guardMs = within(guardMs, 0, MOST_SHORT_MS);
        meetMs = within(meetMs, 0, MOST_SHORT_MS);
        listenMs = within(listenMs, 1, MOST_LONG_MS);
        calledMs = within(calledMs, 1, MOST_LONG_MS);
        spacingMs = within(spacingMs, 0, MOST_LONG_MS);
        ackMs = within(ackMs, 1, MOST_LONG_MS);
    }

    void write(ByteWriter out) {
        out.u8((hops - 1) << 4 | (reportCopies - 1) << 2 | (voteCopies - 1));
        out.u8((urgent ? URGENT : 0)
                | asks << 3
                | (repeatsAtCalls ? 4 : 0)
                | (answersCalls ? 2 : 0)
                | (offers ? 1 : 0));
        out.u8(turnMs).u8(gapMs).u8(napMs).u8(receiptMs).u8(callMs).u8(guardMs).u8(meetMs);
        out.varint(listenMs)
                .varint(calledMs == listenMs ? 0 : calledMs)
                .varint(spacingMs)
                .varint(ackMs);
    }

    static Brief read(ByteReader in) {
        int counts = in.u8();
        int flags = in.u8();
        ByteReader times = new ByteReader(in.bytes(SHORT_TIMES));
        int listenMs = in.natural();
        int calledMs = in.natural();
        return new Brief(
                (counts >> 4) + 1,
                (flags & 1) != 0,
                (flags & 2) != 0,
                (flags & 4) != 0,
                (counts >> 2 & 3) + 1,
                (counts & 3) + 1,
                flags >> 3 & MOST_ASKS,
                times.u8(),
                times.u8(),
                times.u8(),
                times.u8(),
                times.u8(),
                times.u8(),
                times.u8(),
                listenMs,
                calledMs == 0 ? listenMs : calledMs,
                in.natural(),
                in.natural(),
                (flags & URGENT) != 0);
    }

    private static int within(int value, int least, int most) {
        return Math.max(least, Math.min(value, most));
    }
}
