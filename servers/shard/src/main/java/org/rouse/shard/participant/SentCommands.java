package org.rouse.shard.participant;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.rules.Line;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.ConfigurationCheck;
import org.rouse.shard.state.Ops;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Nameplate;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.wire.Cover;

/**
 * A branch's commands that carry a sensor's value. If the sensor has to vouch for a newer one while the actuators vote, their
 * votes stand, and the commit brings the new value.
 *
 * <p>That is safe for a part that is one command to an actuator: the device would have said ok to any value in its range.
 * The part's prepare never changes, so a gateway can always tell that the commit's value is news. Older firmware
 * would drop that news, and so its device is asked afresh.
 */
final class SentCommands {
    private final List<Line.Put> lines = new ArrayList<>(0);
    private Map<String, Value> bindings = Map.of();

    static boolean takesNewerValues(DeviceSpec device, LeaderContext context) {
        return ConfigurationCheck.hasRevision(context.state(), device, Nameplate.TAKES_NEWER_VALUES);
    }

    /** Notes which of a step's lines send a sensor's value on, and the values that they were bound with. */
    void bound(List<Line> step, List<String> sent, Map<String, Value> boundWith) {
        for (Line line : sent.isEmpty() ? List.<Line>of() : step) {
            if (line instanceof Line.Put put && !Collections.disjoint(put.variables(), sent)) {
                lines.add(put);
                bindings = boundWith;
            }
        }
    }

    boolean isEmpty() {
        return lines.isEmpty();
    }

    /** Whether all the commands are of a kind that can take newer values. */
    boolean canFollow(Branch branch, Predicate<DeviceSpec> able) {
        return lines.stream().allMatch(line -> {
            BagClaim claim = requireNonNull(branch.claims.get(line.bag()));
            return withValue(claim, requireNonNull(tuple(line, bindings)), able) != null;
        });
    }

    /** Gives the commands the values that follow from these. If one cannot take its own, none changes, and this is its bag. */
    @Nullable
    String revalue(Branch branch, Map<String, Value> newer, BagClaims claims, Predicate<DeviceSpec> able) {
        Map<BagClaim, Effect> changes = new LinkedHashMap<>();
        for (Line.Put line : lines) {
            Tuple tuple = tuple(line, newer);
            if (tuple == null || !tuple.equals(tuple(line, bindings))) {
                BagClaim claim = requireNonNull(branch.claims.get(line.bag()));
                Effect changed = tuple == null || isSeenByOthers(claim, claims) ? null : withValue(claim, tuple, able);
                if (changed == null) {
                    return claim.bag;
                }
                changes.put(claim, changed);
            }
        }
        changes.forEach((claim, changed) -> claim.effects.set(0, changed));
        branch.state = changes.isEmpty() ? branch.state : branch.state.changed();
        bindings = newer;
        return null;
    }

    private static @Nullable Effect withValue(BagClaim claim, Tuple tuple, Predicate<DeviceSpec> able) {
        DeviceSpec device = requireNonNull(claim.device);
        Effect command = claim.effects.get(0);
        if (claim.effects.size() > 1
                || (claim.needsAVote() && !able.test(device))
                || !tuple.get(0).equals(Ops.entry(command).tuple().get(0))
                || !Cover.isSmall(tuple.get(1))
                || DeviceLines.refusal(device, tuple) != null) {
            return null;
        }
        Entry entry = new Entry(Ops.entry(command).id(), tuple);
        if (command instanceof Effect.Later later && later.leftOut() != null) {
            Effect write = with(later.write(), entry);
            return write == null ? null : later.with(write);
        }
        return with(command, entry);
    }

    private static @Nullable Effect with(Effect command, Entry entry) {
        if (command instanceof Effect.Hold hold) {
            return new Effect.Hold(
                    hold.bag(), entry, hold.lasts(), hold.owner(), hold.underHolds(), hold.ifAble(), null);
        }
        return command instanceof Effect.Put put && put.replaces()
                ? new Effect.Put(put.bag(), entry, true, put.underHolds(), put.ifAble())
                : null;
    }

    /** A later part on the device may have read the old value, or have found that a hold of that value does not mask it. */
    private static boolean isSeenByOthers(BagClaim claim, BagClaims claims) {
        return claims.on(claim.bag).stream()
                .dropWhile(other -> other != claim)
                .anyMatch(later -> (claim.movesHolds && later != claim && later.branch.tied)
                        || later.effects.stream()
                                .anyMatch(effect -> !effect.eventual().writes()));
    }

    /** The line's tuple, or null if it cannot be worked out. */
    private static @Nullable Tuple tuple(Line.Put line, Map<String, Value> values) {
        try {
            return new Tuple(
                    line.fields().stream().map(field -> field.evaluate(values)).toList());
        } catch (ArithmeticException e) {
            return null;
        }
    }
}
