package org.rouse.gateway.cell;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Effort;
import org.rouse.tuples.Value;
import org.rouse.wire.Cover;
import org.rouse.wire.Downlink;
import org.rouse.wire.Fragments;
import org.rouse.wire.Frame;
import org.rouse.wire.Hints;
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

    /** Ops up to this size fit a frame beside any numbers and hints. */
    private static final int SURELY_FITS_BYTES = Frame.LEAST_PAYLOAD_LIMIT_BYTES - 36;

    private final int device;
    private final long number;
    private Stage stage;
    private Effort effort = Effort.getDefaultInstance();
    private List<Op> ops = List.of();
    private List<Downlink> pieces = List.of();
    private int ask;
    private long sinceUs;
    private long dueUs;
    private long sentUs;
    /** When it entered its stage, whatever its place in the queue. */
    private long enteredUs;
    /** When the first frame left since the device was last known to lack this stage. */
    private long likelyHeardUs;

    private int tries;
    private int packed;
    private double missedChance;
    private boolean mayBeLocked = true;
    /** Whether the device has shown that it has the part's ops. */
    private boolean known;

    private boolean confirmed;
    private @Nullable Value value;
    /** The newest word of a device that has answered a call under this number. */
    Uplink.@Nullable Vote ready;

    /** The newest word of a device that has offered this number with a report, until a prepare replaces that. */
    Uplink.@Nullable Vote offer;

    /** When the gateway first knew of it. */
    final long knownUs;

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

    /** When it entered its stage. */
    public long sinceUs() {
        return sinceUs;
    }

    /** When it is next to be sent. */
    public long dueUs() {
        return stage == Stage.VOTED ? Long.MAX_VALUE : dueUs;
    }

    /** How often it has been sent in this stage. */
    public int tries() {
        return tries;
    }

    public void setDueUs(long atUs) {
        dueUs = atUs;
    }

    /** When it was last sent. */
    public long sentUs() {
        return sentUs;
    }

    /** The chance that the device has heard none of this stage's tries. */
    public double missedChance() {
        return missedChance;
    }

    /** The device has shown that it heard none. */
    public void missed() {
        missedChance = 1;
    }

    /** Offers the items in turn, from the one that was refused last time. True once the last has been taken. */
    public boolean pack(List<Downlink> items, Predicate<Downlink> taker) {
        while (packed < items.size() && taker.test(items.get(packed))) {
            packed++;
        }
        if (packed < items.size()) {
            return false;
        }
        packed = 0;
        return true;
    }

    public void sent(long nowUs, double chanceOfHearing) {
        likelyHeardUs = missedChance == 1 ? nowUs : likelyHeardUs;
        tries++;
        sentUs = nowUs;
        missedChance *= 1 - chanceOfHearing;
        mayBeLocked = true;
    }

    /** Its prepare is so long that it goes in pieces, with hints that cannot change. */
    public boolean isLarge() {
        return stage == Stage.ASKING && !pieces.isEmpty();
    }

    /** What to send in this stage. */
    public List<Downlink> items(long floor, Hints hints, boolean lazyAck) {
        return switch (stage) {
            case ASKING -> isLarge() ? pieces : List.of(new Downlink.Prepare(device, number, floor, ask, ops, hints));
            case VOTED -> List.of();
            case COMMITTING ->
                List.of(new Downlink.Commit(device, number, lazyAck && !effort.getAwaited(), known ? null : value));
            case RELEASING -> List.of(new Downlink.Release(device, number, confirmed));
        };
    }

    /** From the shard's word until the frame that the device most likely heard had made its first hop. */
    long deliveredAfterUs() {
        return Math.max(0, likelyHeardUs - enteredUs);
    }

    int ask() {
        return ask;
    }

    boolean mayBeLocked() {
        return mayBeLocked;
    }

    public void setMayBeLocked(boolean locked) {
        mayBeLocked = locked;
    }

    /** Whether it ends a device's answer to a call, which no prepare has followed. */
    public boolean releasesUnwantedVote() {
        return stage == Stage.RELEASING && ready != null && ops.isEmpty();
    }

    /** Its device may be asleep, and each call for one more blind copy of its release would wake it. */
    public void wantConfirmation() {
        confirmed = true;
    }

    void setKnown() {
        known = true;
    }

    void setValue(Value put) {
        value = Cover.isSmall(put) ? put : null;
    }

    boolean isCoveredBy(Cover cover) {
        return mayBeCovered() && cover.covers(ops);
    }

    /** Whether a device that answers a wake call could make its prepare needless. */
    public boolean mayBeCovered() {
        return stage == Stage.ASKING && ask == 0 && Cover.couldCover(ops);
    }

    void setEffort(Effort newEffort) {
        effort = newEffort;
    }

    /** False if no device has room for these ops. */
    boolean prepare(List<Op> newOps, int newAsk, long floor) {
        offer = null;
        ops = newOps;
        ask = newAsk;
        if (OpCodec.sizeOf(ops) <= SURELY_FITS_BYTES) {
            return true;
        }
        Hints hints = new Hints(isSafety(), 1, Hints.PLAIN.listenMs());
        pieces = Fragments.split(new Downlink.Prepare(device, number, floor, ask, ops, hints));
        return !pieces.isEmpty();
    }

    /** Makes it count as that old in the queue for the radio. */
    void backdate(long toUs) {
        sinceUs = Math.min(sinceUs, toUs);
    }

    void enter(Stage next, long nowUs) {
        stage = next;
        sinceUs = nowUs;
        enteredUs = nowUs;
        dueUs = nowUs;
        tries = 0;
        packed = 0;
        missedChance = 1;
    }
}
