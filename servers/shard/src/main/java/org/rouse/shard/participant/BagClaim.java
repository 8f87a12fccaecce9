package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.Fitness;
import org.rouse.rules.Names;
import org.rouse.rules.matching.DeadEnd;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.state.BagRef;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** What one branch has bound in one bag. */
final class BagClaim {
    /** Only numbers have an order. */
    private static final Condition NEVER = new Condition.Compare(Relation.LESS, Value.of(true));

    final Branch branch;
    final String bag;
    final BagRef ref;
    final @Nullable DeviceSpec device;

    final List<Effect> effects = new ArrayList<>();

    /** Where searches of this store bag had to turn back. A claim may have these and no effects. */
    final List<DeadEnd> deadEnds = new ArrayList<>(0);

    /** Readings that came after binding and still fit. The vote says which of them the device read. */
    final List<Entry> laterReadings = new ArrayList<>();

    /** The device's part that serves this claim. Null in a store bag, and for a reader until it is sealed. */
    @Nullable
    NumberedPart part;

    /** Whether the branch will add no more effects. Until then nobody else may bind in this bag, unless this claim is a reader. */
    boolean sealed;

    /** Later parts may have left its device no room for it, so nobody else may bind in this bag until it votes. */
    boolean crowdedOut;

    boolean writes;

    /** Whether the claim makes or ends a hold. Later commands to its device are judged by the holds that it leaves. */
    boolean movesHolds;

    /** Whether the claim promises its device something after {@code then}. Nobody chains on that. */
    boolean defers;

    /** The health for which its device is left out, and has no part. */
    @Nullable
    Fitness leftOut;

    /** Whether the claim's vote vouches for the room, and so grows stale. */
    boolean senses;

    /** A reader only looks at sensors. No transaction changes those, so it conflicts with nobody, and can share a vote. */
    boolean reader;

    /** Whether the device took a lock for this claim, and not only for another that it joined. */
    boolean paid;

    /** What the parts that it has paid for, and has moved on from, have cost the device. That is waste too, if the round fails. */
    double earlierPartsUc;

    boolean movedOnANewReading;

    long boundWallUs;
    long madeRoomUs = Long.MIN_VALUE;

    BagClaim(Branch branch, BagRef ref, @Nullable DeviceSpec device) {
        this.branch = branch;
        this.ref = ref;
        this.bag = ref.name();
        this.device = device;
    }

    static boolean looksAtASensor(@Nullable DeviceSpec device, Effect effect) {
        return device != null && !effect.eventual().writes() && role(device, effect) == PointSpec.Role.SENSOR;
    }

    void add(Effect effect) {
        boolean atSensor = looksAtASensor(device, effect);
        reader = atSensor && (reader || effects.isEmpty());
        effects.add(effect);
        writes |= effect.writes();
        leftOut = effect.leftOut();
        branch.leavesOut |= leftOut != null;
        movesHolds |= effect.eventual() instanceof Effect.Hold;
        defers |= device != null && effect instanceof Effect.Later;
        senses |= atSensor
                || (device != null && effect instanceof Effect.Absent && role(device, effect) == PointSpec.Role.EVENT);
    }

    /** Whether the claim's device has to vote. It need not for {@link StandingCommands} alone, which count as reads of it. */
    boolean needsAVote() {
        return device != null && !effects.isEmpty() && leftOut == null;
    }

    /** Whether the device is to keep the very readings that it votes on, since their values go to actuators. */
    boolean pins() {
        for (Effect.Read read : branch.pins.values()) {
            if (read.bag().equals(bag)) {
                return true;
            }
        }
        return false;
    }

    /** Takes a newer reading in place of what it has read of that point. */
    void reads(Entry reading) {
        effects.replaceAll(effect -> effect instanceof Effect.Read read && isOfPoint(read, reading)
                ? new Effect.Read(read.bag(), reading, read.pattern())
                : effect);
    }

    /** The claim's newest reading of the point that this read was bound to. */
    Entry readingFor(Effect.Read bound) {
        return effects.stream()
                .filter(effect -> effect instanceof Effect.Read read && isOfPoint(read, bound.entry()))
                .map(Ops::entry)
                .findFirst()
                .orElseThrow();
    }

    boolean readsPointOf(Entry reading) {
        return effects.stream().anyMatch(effect -> effect instanceof Effect.Read read && isOfPoint(read, reading));
    }

    static boolean isOfPoint(Effect.Read read, Entry reading) {
        return read.entry().tuple().get(0).equals(reading.tuple().get(0));
    }

    /** The number of its device's part, or zero. */
    long number() {
        return part == null ? 0 : part.number;
    }

    /**
     * A commit applies all of a part. So what stands after {@code then} is put to the vote only in a part that will be released,
     * and {@link OwedRoom} sees to it that there is room for it.
     * This is a copy, since a command may later take a newer value, and a prepare must never change under its number.
     */
    List<Effect> toVoteOn() {
        if (leavesCommandsOut()) {
            return withoutCommands();
        }
        return !defers
                ? List.copyOf(effects)
                : effects.stream()
                        .filter(effect -> !writes || !(effect instanceof Effect.Later))
                        .map(Effect::eventual)
                        .toList();
    }

    /**
     * Whether the claim's commands are left to a follow-up. A device applies or releases a part whole, and a part that an exempt rule may
     * have to stop must not give back a tuple that its commit has taken.
     */
    boolean leavesCommandsOut() {
        return branch.exposed && branch.follows == null && mixesTuplesAndCommands();
    }

    /** Whether its first stage writes both an actuator and an event or a slot. */
    boolean mixesTuplesAndCommands() {
        return Lists.any(effects, effect -> effect.writes() && isOnAnActuator(effect))
                && Lists.any(effects, effect -> effect.writes() && !isOnAnActuator(effect));
    }

    private boolean isOnAnActuator(Effect effect) {
        return device != null && role(device, effect) == PointSpec.Role.ACTUATOR;
    }

    /** A slot's new tuple has its place in the part for an id, so a {@code none} that always holds stands in for what is left out before it. */
    private List<Effect> withoutCommands() {
        List<Effect> rest = new ArrayList<>();
        for (int place = 0; place < effects.size(); place++) {
            Effect effect = effects.get(place);
            if (effect instanceof Effect.Later || isOnAnActuator(effect)) {
                continue;
            }
            while (effect instanceof Effect.Put put && rest.size() < place) {
                Condition slot = Condition.equalTo(put.entry().tuple().get(0));
                rest.add(new Effect.Absent(bag, new Pattern(List.of(slot, NEVER))));
            }
            rest.add(effect);
        }
        return rest;
    }

    boolean wasAsked() {
        return part != null && part.wasAsked();
    }

    /** Whether a reading that it pinned has changed during its round. */
    boolean wasOutrun() {
        return movedOnANewReading || (part != null && (part.laterSample > 0 || part.drifted));
    }

    boolean hasVoted() {
        return part != null && part.hasVote();
    }

    boolean awaitsVote() {
        return part != null && part.awaitsAnswer();
    }

    /**
     * Whether a later effect in this bag must be decided after this claim. A device applies its parts in the order of
     * their numbers, so there anything but two that only read is ordered.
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
        return !deadEnds.isEmpty() && deadEnds.stream().anyMatch(end -> end.isOpenedBy(later));
    }

    /** Whether the claim puts the tuple that a later effect finds, or removes one that a later {@code none} would find. */
    boolean makesPossible(Effect later) {
        for (Effect earlier : effects) {
            boolean replaces = earlier instanceof Effect.Put put && put.replaces();
            if (later instanceof Effect.Absent
                    ? replaces || conflict(earlier, later)
                    : (later instanceof Effect.Read || later instanceof Effect.Take)
                            && earlier instanceof Effect.Put
                            && conflict(earlier, later)) {
                return true;
            }
        }
        return false;
    }

    private static PointSpec.Role role(DeviceSpec device, Effect effect) {
        return device.getPoints(DeviceLines.point(device, effect)).getRole();
    }

    /** Whether some line could find out which of the two is older. */
    private static boolean canBeToldApart(Tuple one, Tuple other) {
        return one.size() == other.size() && !one.equals(other);
    }

    private static boolean conflict(Effect earlier, Effect later) {
        if (later instanceof Effect.Absent absent) {
            return earlier instanceof Effect.Take take
                    && absent.pattern().fits(take.entry().tuple());
        }
        if (later instanceof Effect.Put put) {
            Tuple tuple = put.entry().tuple();
            return earlier instanceof Effect.Absent absent
                    ? absent.pattern().fits(tuple)
                    : earlier instanceof Effect.Put other
                            && !put.bag().equals(Names.ALARMS)
                            && canBeToldApart(other.entry().tuple(), tuple);
        }
        long id = later instanceof Effect.Take take
                ? take.entry().id()
                : ((Effect.Read) later).entry().id();
        return (earlier instanceof Effect.Put put && put.entry().id() == id)
                || (earlier instanceof Effect.Read read && read.entry().id() == id && later.writes());
    }
}
