package org.rouse.gateway.cell;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.Start;
import org.rouse.tuples.Value;
import org.rouse.wire.Cover;
import org.rouse.wire.Downlink;
import org.rouse.wire.Fragments;
import org.rouse.wire.Frame;
import org.rouse.wire.Hints;
import org.rouse.wire.LoneCommand;
import org.rouse.wire.Op;
import org.rouse.wire.OpCodec;
import org.rouse.wire.Uplink;

/**
 * One numbered part of one device.
 *
 * <pre>
 * ASKING --a vote, or a "ready" that covers it--> VOTED --a higher ask--> ASKING
 * either --the shard's commit--> COMMITTING --the acknowledgement--> gone
 * either --the shard's release, or its floor--> RELEASING --told often enough--> gone
 * </pre>
 *
 * <p>Only the shard moves a part to an outcome. A release may be given up, since a device that is still locked asks.
 */
public final class Part {
    /** What the part waits for. */
    public enum Stage {
        ASKING,
        VOTED,
        COMMITTING,
        RELEASING
    }

    /** What the cell's policy keeps about a part, for as long as that lasts. */
    public interface Notes {}

    /** What the gateway knows of the device's lock, from least to most. */
    private enum Lock {
        NONE,
        POSSIBLE,
        /** The device has been heard to hold it. */
        HEARD,
        /** In a frame that shows that the device has heard a whole number from this gateway. */
        ANCHORED
    }

    /** Ops up to this size fit a frame beside any numbers and hints. */
    private static final int SURELY_FITS_BYTES = Frame.LEAST_PAYLOAD_LIMIT_BYTES - 36;

    private static final long UNSENT = Long.MIN_VALUE;

    private final int device;
    private final long number;
    private final long knownUs;
    private Stage stage;
    private long enteredUs;
    private long sinceUs;
    private long sentUs = UNSENT;
    private Effort effort = Effort.getDefaultInstance();
    private Prepare prepare = Prepare.getDefaultInstance();
    private List<Op> ops = List.of();
    private List<Downlink> pieces = List.of();
    private int piecesPacked;
    private Lock lock = Lock.POSSIBLE;
    private boolean ofCrowd;
    private boolean mayMove = true;
    private boolean wasTentative;
    private boolean coverable;

    /** Whether the device has shown that it has the part's ops. */
    private boolean opsKnown;

    private @Nullable Value value;
    private @Nullable Notes notes;

    /** When its stage started, if its commit has said so. */
    @Nullable
    Start start;

    /** The newest word of a device that took this number unasked. A prepare replaces an offer, but not a ready. */
    Uplink.@Nullable Vote unasked;

    /** It was undecided when its session ended. */
    boolean orphaned;

    Part(int device, long number, Stage stage, long nowUs) {
        this.device = device;
        this.number = number;
        this.stage = stage;
        knownUs = nowUs;
        enter(stage, nowUs);
    }

    public long number() {
        return number;
    }

    public @Nullable Notes notes() {
        return notes;
    }

    public void setNotes(Notes newNotes) {
        notes = newNotes;
    }

    public Stage stage() {
        return stage;
    }

    public Effort effort() {
        return effort;
    }

    public boolean isSafety() {
        return effort.getUrgency() == Effort.Lane.SAFETY;
    }

    public boolean isOutcome() {
        return stage == Stage.COMMITTING || stage == Stage.RELEASING;
    }

    /** When the gateway first knew of it. */
    public long knownUs() {
        return knownUs;
    }

    /** When it entered its stage. */
    public long enteredUs() {
        return enteredUs;
    }

    /** The same, or earlier if it has taken another part's place in the queue. */
    public long sinceUs() {
        return sinceUs;
    }

    /** The log does not have its number yet, so its prepare must not be sent. */
    public boolean isTentative() {
        return prepare.getTentative();
    }

    /** A shard sends a tentative prepare only once, so no other gateway has had this part before. */
    boolean isFirstAskedHere() {
        return wasTentative && !orphaned;
    }

    /** Its lock will be kept for other readers. */
    public boolean isKept() {
        return prepare.getKept();
    }

    /** Its device has voted before, and a round that is nearly done waits for it to do so again. */
    public boolean isRefresh() {
        return prepare.getAsk() > 0;
    }

    /** Its transaction has many devices in this cell. */
    public boolean isOfCrowd() {
        return ofCrowd;
    }

    public void setOfCrowd(boolean is) {
        ofCrowd = is;
    }

    public boolean wasOffered() {
        return unasked != null && unasked.answer() == Uplink.Answer.OFFERED;
    }

    /** Whether it ends an answer to a call that no prepare has followed. */
    public boolean isUnwantedReady() {
        return stage == Stage.RELEASING && unasked != null && !wasOffered() && ops.isEmpty();
    }

    /** Whether its device is known to have locked it, or the shard says so. */
    public boolean hasVoted() {
        return lock.compareTo(Lock.HEARD) >= 0 || stage == Stage.COMMITTING || ops.isEmpty();
    }

    /** Whether it is a commit that another gateway had before this one, and has most likely delivered. */
    public boolean isInherited() {
        return stage == Stage.COMMITTING && ops.isEmpty() && lock == Lock.POSSIBLE;
    }

    /** Whether it is a commit for which an actuator may be waiting. */
    public boolean moves() {
        return stage == Stage.COMMITTING && !wasOffered() && mayMove;
    }

    /** Whether a device that answers a wake call could make its prepare needless. */
    public boolean mayBeCovered() {
        return stage == Stage.ASKING && !isRefresh() && coverable;
    }

    /** The device has been called, and may have locked this number by itself. */
    public void mayHaveLocked() {
        lock = lock == Lock.NONE ? Lock.POSSIBLE : lock;
    }

    /** It has been packed. {@code surelyNew} says that the device can have heard no earlier copy of an outcome. */
    public void sent(boolean surelyNew, long nowUs) {
        sentUs = sentUs == UNSENT || (surelyNew && isOutcome()) ? nowUs : sentUs;
        mayHaveLocked();
    }

    /** From its entering its stage until the first frame that the device can have heard, or zero. */
    long sentAfterUs() {
        return sentUs == UNSENT ? 0 : sentUs - enteredUs;
    }

    int ask() {
        return prepare.getAsk();
    }

    boolean isLarge() {
        return stage == Stage.ASKING && !pieces.isEmpty();
    }

    boolean mayBeLocked() {
        return lock != Lock.NONE;
    }

    boolean mayGoBare() {
        return lock.compareTo(Lock.HEARD) >= 0 && start == null;
    }

    boolean isOfferOf(long sample) {
        return unasked != null && wasOffered() && unasked.sample() == sample;
    }

    boolean mayBeShortened() {
        return lock == Lock.ANCHORED && start == null;
    }

    /** Takes the prepare that follows a tentative one, if this is it. A vote that has come meanwhile stands. */
    boolean followsTentative(Prepare next) {
        boolean follows = isTentative()
                && !orphaned
                && next.getAsk() == ask()
                && next.getOpsList().equals(prepare.getOpsList());
        prepare = follows ? next : prepare;
        return follows;
    }

    /** The gateway is the first to ask for it. */
    void isNew() {
        lock = Lock.NONE;
    }

    void heardLocked(Uplink.Vote vote, boolean inShortFrame) {
        boolean asked = !vote.answer().isUnasked();
        lock = asked || inShortFrame || lock == Lock.ANCHORED ? Lock.ANCHORED : Lock.HEARD;
        opsKnown |= asked;
        unasked = asked ? unasked : vote;
    }

    void setValue(Value put) {
        value = Cover.isSmall(put) ? put : null;
    }

    boolean isCoveredBy(Cover cover) {
        return mayBeCovered() && cover.covers(ops);
    }

    void setEffort(Effort newEffort) {
        effort = newEffort;
    }

    /** Empty if this gateway never had its prepare. */
    List<Op> ops() {
        return ops;
    }

    /** False if no device has room for these ops. */
    boolean prepare(Prepare asked, List<Op> newOps, long floor) {
        unasked = wasOffered() ? null : unasked;
        prepare = asked;
        wasTentative = asked.getTentative();
        // A number that the log never had may come again for another part.
        ops = newOps;
        pieces = List.of();
        coverable = Cover.couldCover(ops);
        mayMove = ops.isEmpty();
        for (Op op : ops) {
            mayMove |= op.writes() && !(op instanceof Op.GetEvent);
        }
        if (OpCodec.sizeOf(ops) <= SURELY_FITS_BYTES) {
            return true;
        }
        // Pieces of two tries mix only if they are equal, so their hints never change.
        pieces = Fragments.split(new Downlink.Prepare(device, number, floor, ask(), ops, new Hints(isSafety(), 1, 0)));
        return !pieces.isEmpty();
    }

    boolean packPrepare(long floor, Hints hints, Predicate<Downlink> taker) {
        if (pieces.isEmpty()) {
            return taker.test(new Downlink.Prepare(device, number, floor, ask(), ops, hints));
        }
        while (piecesPacked < pieces.size() && taker.test(pieces.get(piecesPacked))) {
            piecesPacked++;
            mayHaveLocked();
        }
        boolean whole = piecesPacked == pieces.size();
        piecesPacked = whole ? 0 : piecesPacked;
        return whole;
    }

    Downlink outcome(Downlink.Ack ack, Downlink.@Nullable StageAge age) {
        return stage == Stage.COMMITTING
                ? new Downlink.Commit(device, number, ack, valueToTell(), age)
                : new Downlink.Release(device, number, ack == Downlink.Ack.NOW);
    }

    Downlink.ShortOutcome shortOutcome(long logged) {
        boolean commits = stage == Stage.COMMITTING;
        return Downlink.ShortOutcome.of(device, number, commits, commits ? valueToTell() : null, logged);
    }

    /** A gateway that never had the logged prepare cannot know that the value is still the one which the device has locked. */
    private @Nullable Value valueToTell() {
        return opsKnown && !isTentative() && !ops.isEmpty() && !LoneCommand.differs(ops, value) ? null : value;
    }

    /** Makes it count as that old in the queue for the radio. */
    void backdate(long toUs) {
        sinceUs = Math.min(sinceUs, toUs);
    }

    void enter(Stage next, long nowUs) {
        stage = next;
        enteredUs = nowUs;
        sinceUs = nowUs;
        sentUs = UNSENT;
        piecesPacked = 0;
    }
}
