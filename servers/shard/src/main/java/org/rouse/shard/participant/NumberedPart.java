package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Vote;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.battery.AwakeTime;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;

/**
 * One number of one device: what the device locks under it, and what it has said.
 *
 * <pre>
 * reserved --> asked --ok--> voted --grown old--> asked again, and its vote stands meanwhile --ok--> voted
 * reserved --an offer--> voted --grown old--> asked, with no vote, since a prepare ends an offer
 * reserved --a ready--> voted --grown old--> asked again, and its vote stands meanwhile
 * </pre>
 *
 * <p>A part that only reads sensors can serve many claims. Any other serves one.
 */
final class NumberedPart {
    private static final int NOT_YET = -1;

    final DeviceSpec device;
    final long number;
    final List<BagClaim> served = new ArrayList<>(1);

    /** What the device is asked to lock, and for whom it was last asked. */
    List<Effect> effects = List.of();

    Effort effort = Effort.getDefaultInstance();
    Urgency urgency = Urgency.NORMAL;

    /** Whether the device holds back every new reading, and not only those that break the lock. */
    boolean pins;

    /** The newest sample that the log has of a pinned point since the part was asked for, or zero. */
    long laterSample;

    /** The device holds back a reading that is newer than the one it voted on, so its vote can no longer be renewed. */
    boolean drifted;

    /** The device has said that its bag does not fit, though the log has all its samples. */
    boolean foundNoFit;

    /** Whether further readers may use its vote, or the follow-up that it is held for. */
    boolean open;

    /** Set from the commit that has left it locked for a later stage. */
    HeldParts.@Nullable HeldFor heldFor;

    /** Whether its vote was counted without asking the device. */
    boolean waived;

    /** Whether the part outlasts its readers, because more are likely to come. */
    boolean kept;

    /** Whether a prepare need not wait for the log. One that ends an offer must: a decision may rest on that offer. */
    boolean logged;

    /** Whether the vote is a lock that the device took unasked. */
    boolean offered;

    /** Whether the device has been heard to hold this number, which a round has reserved and may never ask for. */
    boolean taken;

    /** Whether the offered lock was taken at a call. The part's own prepare leaves such a lock standing. */
    boolean ready;

    /** An {@code ok} that counts once the log has the samples that came before it. */
    @Nullable
    Vote earlyVote;

    long firstAskedUs;
    long askedUs;
    long endsUs;

    /** Whether two gateway sessions have had this ask. The second may repeat an answer from before its own wait. */
    boolean resent;

    private int ask = NOT_YET;
    private boolean awaitsAnswer;
    private boolean voted;
    private boolean answered;
    private long vouchedUs;
    private long firstSkipped = Long.MAX_VALUE;
    private long lastSkipped;

    NumberedPart(DeviceSpec device, long number) {
        this.device = device;
        this.number = number;
    }

    /** A kept or pinning part starts with a second ask, which the gateway cannot answer from a lock that was taken unasked. */
    void asked(long nowUs) {
        ask = wasAsked() ? ask + 1 : kept || pins ? 1 : 0;
        askedUs = nowUs;
        awaitsAnswer = true;
        voted &= !offered || ready;
        logged &= !offered;
        offered = false;
        resent = false;
    }

    /** The device held the lock at that time or later. */
    void vouched(long atUs) {
        ask = Math.max(ask, 0);
        awaitsAnswer = false;
        voted = true;
        answered = true;
        vouchedUs = drifted ? vouchedUs : atUs;
    }

    /** The log has only a summary of the device's samples from {@code first} to {@code last}. */
    void skipped(long first, long last) {
        firstSkipped = Math.min(firstSkipped, first);
        lastSkipped = last;
    }

    /** Whether the log may have only a summary of this sample. It is also true of a logged sample between two summaries. */
    boolean mayHaveSkipped(long sample) {
        return firstSkipped <= sample && sample <= lastSkipped;
    }

    int ask() {
        return ask;
    }

    boolean wasAsked() {
        return ask != NOT_YET;
    }

    boolean awaitsAnswer() {
        return awaitsAnswer;
    }

    boolean hasVote() {
        return voted;
    }

    /** Whether the device has ever voted on this part. It stays true while an offer is asked for again. */
    boolean hasAnswered() {
        return answered;
    }

    AwakeTime awakeTime(Branch branch) {
        if (branch.claims.size() >= WideRounds.FEWEST_DEVICES) {
            return AwakeTime.IN_A_CROWD;
        }
        if (pins) {
            return drifted || laterSample > 0 ? AwakeTime.RESTLESS : AwakeTime.PINNED;
        }
        return AwakeTime.USUAL;
    }

    long vouchedUs() {
        return vouchedUs;
    }

    /** The vote's age, by whichever of the steady clock and the wall clock makes it older. */
    long voteAgeUs(LeaderContext context) {
        return context.steadyUs() - vouchedUs + context.suspendDetector().lostSinceUs(vouchedUs);
    }

    /** Whether the lock is on exact values. Any new reading then breaks it, and it is as good as a pin. */
    boolean locksTheVeryReadings() {
        return effects.stream().allMatch(effect -> effect.equals(exact(effect)));
    }

    /** Whether a device that keeps this lock thereby meets all of a reader's lines. */
    boolean serves(BagClaim reader) {
        if (reader.pins() != pins && !locksTheVeryReadings()) {
            return false;
        }
        for (Effect wanted : reader.effects) {
            if (effects.stream().noneMatch(locked -> implies(locked, wanted))) {
                return false;
            }
        }
        return true;
    }

    private static boolean implies(Effect locked, Effect wanted) {
        if (locked instanceof Effect.Read read && read.pattern().equals(exactly(read.entry()))) {
            Tuple reading = read.entry().tuple();
            return wanted instanceof Effect.Absent absent
                    ? absent.pattern().conditions().get(0).accepts(reading.get(0))
                            && !absent.pattern().fits(reading)
                    : ((Effect.Read) wanted).pattern().fits(reading);
        }
        return locked instanceof Effect.Read read
                ? wanted instanceof Effect.Read other && read.pattern().equals(other.pattern())
                : locked.equals(wanted);
    }

    /** A read as one of the very reading, and any other effect as it is. */
    static Effect exact(Effect effect) {
        return effect instanceof Effect.Read read ? pin(read.bag(), read.entry()) : effect;
    }

    /** A lock on the very reading. */
    static Effect.Read pin(String device, Entry reading) {
        return new Effect.Read(device, reading, exactly(reading));
    }

    private static Pattern exactly(Entry reading) {
        Condition[] conditions = new Condition[reading.tuple().size()];
        Arrays.setAll(conditions, position -> Condition.equalTo(reading.tuple().get(position)));
        return new Pattern(List.of(conditions));
    }
}
