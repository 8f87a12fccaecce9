package org.rouse.gateway.scheduler;

/** The scheduler's tuned constants. {@link Tuning} has their values. They decide speed and charge, and nothing else. */
public enum TuningParameter {
    /** A report goes in the fewest copies that are all lost with at most this chance. */
    REPORT_MISS,
    /** The same for a vote that answers a wake call. */
    VOTE_MISS,
    /** The same for a vote that answers a prepare. */
    ASK_MISS,
    /** Between a device's copies, for each hop after the first. */
    COPY_GAP_MS,
    /** How long a reporter waits for a call before it reports again. */
    RECEIPT_MS,
    /** How long after its sample a reporter begins to listen for its outcome. */
    MEET_MS,
    /** How long a locked device listens before it asks for its outcome. */
    LISTEN_A_HOP_MS,
    /** How often it asks before it goes quiet. */
    ASKS,
    /** Above a half, a locked device votes again at each call, so that repairs need no frame. */
    REPEATS_AT_CALLS,
    /** A call this soon after a device's frame draws no other. */
    GUARD_MS,
    /** Where frames collide, a room's answers are this many crossings of its path apart. */
    TURN_PATHS,
    /** A device is called while a call is this likely to be of use. */
    CALL_IF,
    /** And while the queue that its answer will meet is this short. */
    CALL_HORIZON_MS,
    /** A reporter is named in a call that goes anyway while it is this likely to have heard none. */
    RECEIPT_IF,
    /** A device is sent its prepare once it is this likely to be listening with no answer on its way. */
    ASK_IF,
    /** The same on a frame that goes anyway. */
    ASK_RIDE_IF,
    /** A prepare waits until the queue is this short. */
    ASK_HORIZON_MS,
    /** The most airtime that the answers to one frame may take. */
    ANSWERS_MS,
    /** How much longer than its airtime an answer is awaited. */
    MARGIN_MS,
    /** After a few unanswered tries, each one more puts the next off by this much. */
    BACKOFF_MS,
    /** A device counts as having waited this much longer for each hop. */
    HEAD_START_MS,
    /** A firing that has taken this long is late. */
    LATE_MS,
    /** While one is late, the devices of a firing that is younger than this are not called. */
    YIELD_UNTIL_MS,
    /** The chances at which a late firing's devices are called and asked are this many times the usual ones. */
    LATE_HASTE,
    /** Copies of an outcome go first while it is this likely to have been missed. */
    URGENT_MISS,
    URGENT_GAP_MS,
    /** Further copies of a commit stop at this chance of a miss. */
    SPARE_MISS,
    SPARE_GAP_MS,
    /** Those copies are this much further apart while a far room's votes are being gathered. */
    SPARE_YIELD_MS,
    /** And by this share of the airtime that all awaited votes need. */
    SPARE_YIELD_SHARE,
    /** The longest that a copy which an actuator may well need waits for a clear channel. Others wait five times as long. */
    SPARE_WAIT_MS,
    /** Where the copies of an outcome that moves nothing stop. */
    READER_MISS,
    /** Where the copies of a "logged" stop. */
    LOGGED_MISS,
    /** Where copies stop riding on frames that go anyway. */
    RIDE_MISS,
    /** The least time between two frames with nothing for {@code safety}, so that more share each. */
    FRAME_GAP_MS
}
