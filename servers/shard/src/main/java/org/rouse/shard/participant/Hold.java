package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Vote;
import org.rouse.rules.matching.Effect;
import org.rouse.tuples.Entry;

/** What one branch has bound in one bag. In a device's bag it is that device's part. */
final class Hold {
    private static final int NOT_YET = -1;

    final Branch branch;
    final String bag;
    final @Nullable DeviceSpec device;
    /** The number of the device's part, or zero in a store bag. */
    final long number;

    final List<Effect> effects = new ArrayList<>();
    /** Readings that came after binding and still fit. The vote says which of them the device read. */
    final List<Entry> laterReadings = new ArrayList<>();
    /** Until it is sealed the branch may add effects, so nobody else may bind in this bag. */
    boolean sealed;

    /** Later parts may have left its device no room for it, so nobody else may bind in this bag until it votes. */
    boolean crowdedOut;

    boolean writes;
    /** Whether it promises its device something after {@code then}. Nobody chains on that. */
    boolean defers;
    /** Whether its vote vouches for the room, and so grows stale. */
    boolean senses;

    int asked = NOT_YET;
    long askedUs;
    long boundWallUs;
    /** The offer that the device made under this number, while the device's lock is still that offer. */
    @Nullable
    Offer offer;

    int answered = NOT_YET;
    /** An {@code ok} that counts once the log has the samples that came before it. */
    @Nullable
    Vote earlyVote;

    Hold(Branch branch, String bag, @Nullable DeviceSpec device, long number) {
        this.branch = branch;
        this.bag = bag;
        this.device = device;
        this.number = number;
    }

    void add(Effect effect) {
        effects.add(effect);
        writes |= effect.writes();
        defers |= device != null && effect instanceof Effect.Later;
        if (device != null && !effect.eventual().writes()) {
            PointSpec.Role role =
                    device.getPoints(DeviceLines.point(device, effect)).getRole();
            senses |=
                    role == PointSpec.Role.SENSOR || (role == PointSpec.Role.EVENT && effect instanceof Effect.Absent);
        }
    }

    /** A commit applies all of a part. So what stands after {@code then} is put to the vote only in a part that will be released. */
    List<Effect> toVoteOn() {
        return !defers
                ? effects
                : effects.stream()
                        .filter(effect -> !writes || !(effect instanceof Effect.Later))
                        .map(Effect::eventual)
                        .toList();
    }

    boolean wasAsked() {
        return asked != NOT_YET;
    }

    boolean hasVoted() {
        return answered != NOT_YET;
    }

    boolean awaitsVote() {
        return answered < asked;
    }

    /**
     * Whether a later effect in this bag must be decided after this hold. A device applies its parts in the order of
     * their numbers, so there anything but two readers is ordered.
     */
    boolean precedes(Effect later) {
        if (device != null) {
            return writes || defers || later.eventual().writes();
        }
        if (later instanceof Effect.Later) {
            return false;
        }
        for (Effect earlier : effects) {
            if (conflict(earlier, later)) {
                return true;
            }
        }
        return false;
    }

    private static boolean conflict(Effect earlier, Effect later) {
        if (later instanceof Effect.Absent absent) {
            return earlier instanceof Effect.Take take
                    && absent.pattern().fits(take.entry().tuple());
        }
        if (later instanceof Effect.Put put) {
            return earlier instanceof Effect.Absent absent
                    && absent.pattern().fits(put.entry().tuple());
        }
        long id = later instanceof Effect.Take take
                ? take.entry().id()
                : ((Effect.Read) later).entry().id();
        return (earlier instanceof Effect.Put put && put.entry().id() == id)
                || (earlier instanceof Effect.Read read && read.entry().id() == id && later.writes());
    }
}
