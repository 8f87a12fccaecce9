package org.rouse.device.link;

import static org.rouse.device.Board.WAKING_US;
import static org.rouse.device.Uptime.MINUTE;
import static org.rouse.device.Uptime.MS;
import static org.rouse.device.Uptime.SECOND;

import org.rouse.wire.Downlink;
import org.rouse.wire.Pacing;

/** The times and retry counts of the firmware's radio. They decide speed and charge; no safety rests on any. */
final class Timing {
    static final long AFTER_CALL_US = Pacing.AFTER_CALL_US;
    static final long AFTER_FRAGMENT_US = 150 * MS;
    static final long LONGEST_LINGER_US = 2 * SECOND;
    static final long LONGEST_ATTEND_US = MINUTE;
    /** With under half of its account left, a device stays attentive only as long as one transaction needs. */
    static final long THRIFTY_ATTEND_US = 12 * SECOND;

    static final long SHORTEST_ATTEND_PERIOD_US = 20 * MS;

    static final long LAZY_ACK_US = Pacing.LAZY_ACK_FROM_US;
    static final long LAZY_ACK_JITTER_US = Pacing.LAZY_ACK_UNTIL_US - LAZY_ACK_US;

    static final long ASK_LISTEN_US = Pacing.AFTER_ASKING_US;
    static final int WITHDRAWAL_RETRIES = 6;

    /** New samples are reported no oftener than this: normally, when nobody answers, and when they cost too much. */
    static final long REPORT_GAP_US = 10 * MS;

    static final long UNANSWERED_REPORT_GAP_US = SECOND;
    static final long COSTLY_REPORT_GAP_US = 2 * SECOND;

    /** A sensor answers a wake call only if it has had nothing to report for this long. */
    static final long STEADY_SENSOR_MS = 1_000;

    static final int MOST_PONG_COPIES = 3;
    static final int JOIN_TRIES_WHEN_SOUGHT = 5;
    static final long FIRST_JOIN_JITTER_US = 2 * SECOND;
    static final long LONGEST_JOIN_WAIT_US = MINUTE;

    /** A wake call just after a report is a sign that the gateway has it, and that its answer is on the way. */
    static final long REPORT_AFTER_CALL_US = 100 * MS;

    private static final long ANSWER_US = 19 * MS;
    private static final long ANSWER_A_HOP_US = 4 * MS;
    /** A firing waits for a report with an offer, so that is repeated about when its wake call should have come. */
    private static final long OFFER_ANSWER_US = 13 * MS;

    private static final long OFFER_ANSWER_A_HOP_US = 2 * MS;
    private static final long REPORT_BACKOFF_US = 3 * MS;
    private static final double QUEUES_A_HOP = 2.1;
    private static final double OFFER_QUEUES_A_HOP = 5;
    private static final long HOP_US = 3 * MS;
    private static final long SHORTEST_HOP_US = 2_300;

    private Timing() {}

    /** From a frame's leaving until its answer is overdue: both ways over the path, a log write and some queueing. */
    static long answerUs(Downlink.Path path) {
        return ANSWER_US + ANSWER_A_HOP_US * path.hops();
    }

    /** How long to sleep after a frame has left: it has its other hops to go, and the answer all but its last. */
    static long napUs(Downlink.Path path) {
        return Math.max(0, 2L * (path.hops() - 1) * SHORTEST_HOP_US - WAKING_US);
    }

    /** A copy costs far less than a wait in vain, but after a few tries loss is no longer the likely cause. */
    static int reportCopies(Downlink.Path path, int tries) {
        return tries == 0 ? path.reportCopies() : tries < 4 ? Math.max(1, path.reportCopies() - 1) : 1;
    }

    /** How many reports go out one on the heels of the other before the gateway counts as silent. */
    static int quickReports(Downlink.Path path) {
        return 8 + path.lossPercent() / 10;
    }

    /**
     * How long to listen after the {@code tries}th unanswered report. It grows with the tries, and with the time that the
     * report took to leave, so that a busy channel can drain.
     */
    static long reportListenUs(Downlink.Path path, boolean offers, int tries, long tookUs) {
        long queuedUs = Math.max(0, tookUs - HOP_US);
        return (offers ? OFFER_ANSWER_US + OFFER_ANSWER_A_HOP_US * path.hops() : answerUs(path))
                + (long) (QUEUES_A_HOP * path.hops() * queuedUs)
                + REPORT_BACKOFF_US * Math.min(Math.max(0, tries - 2), 8);
    }

    /** How much longer to listen after an unasked vote that took this long to leave. No hint has allowed for the queue. */
    static long offerPatienceUs(Downlink.Path path, long tookUs) {
        return Math.min((long) (OFFER_QUEUES_A_HOP * path.hops() * queuedUs(tookUs)), SECOND);
    }

    /** How long to sleep after that. */
    static long reportPauseUs(Downlink.Path path, int tries) {
        int slow = tries - quickReports(path);
        return slow < 0 ? 0 : Math.min((20 * MS) << Math.min(slow / 3, 10), 20 * SECOND);
    }

    /** The report that follows a join often finds a shard that has only just started, with every other device's. */
    static long firstReportPauseUs(int tries) {
        return Math.min(25 * MS * (tries - 1) * (tries - 1), SECOND);
    }

    /** Nobody waits for a heartbeat, and during an outage every device has one, so it is repeated more slowly. */
    static long heartbeatPauseUs(int tries) {
        return tries < 3 ? 0 : tries < 12 ? 10 * SECOND : 150 * SECOND;
    }

    /** Two minutes of lost tries make a device silent, and a bad path loses half of its frames. */
    static int heartbeatCopies(int tries) {
        return tries < 3 ? 1 : 3;
    }

    /** How often a device asks for an outcome that it has waited this long for. */
    static long askEveryUs(long waitedUs) {
        return waitedUs < MINUTE ? SECOND : waitedUs < 10 * MINUTE ? 3 * SECOND : 6 * SECOND;
    }

    /** How long to listen after an ask that took this long to leave. On a full channel the answer is as slow. */
    static long askListenUs(Downlink.Path path, long waitedUs, long tookUs) {
        long answerUs = waitedUs < MINUTE ? Math.min(2 * tookUs * path.hops(), 500 * MS) : 0;
        return Math.max(ASK_LISTEN_US, answerUs);
    }

    /** Rare asks go twice, since one round trip over a bad path mostly fails. */
    static int askCopies(long waitedUs) {
        return waitedUs < MINUTE ? 1 : 2;
    }

    /** How much of the time that a frame took to leave shows a queue. */
    static long queuedUs(long tookUs) {
        return Math.max(0, tookUs - 2 * HOP_US);
    }

    /** A request to join, or the report after it, that has gone unanswered is likely to have a bad path. */
    static int joinCopies(int tries) {
        return tries == 0 ? 1 : 2;
    }

    /** How long to listen after a request to join that took this long to leave. */
    static long joinListenUs(long tookUs) {
        return Math.min(30 * MS + 4 * tookUs, 300 * MS);
    }

    /**
     * How long to sleep after the {@code tries}th unanswered request to join, when they have queued this long in all. On
     * an empty channel a loss is chance, and the next try comes soon. Queue after queue means that the whole cell is
     * joining, and waiting lets it drain.
     */
    static long joinPauseUs(int tries, long queuedUs) {
        long leastUs = tries > 100 ? 15 * SECOND : tries > 40 ? 500 * MS : 40 * MS;
        return leastUs + Math.min(30 * queuedUs, 2 * SECOND);
    }
}
