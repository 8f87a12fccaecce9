package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.state.Lists;
import org.rouse.shard.state.Ops;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.wire.DevicePool;
import org.rouse.wire.ValueCodec;

/**
 * Keeps room on a device for what is promised to it after {@code then}. Its vote cannot: a part that will be applied has only the
 * first stage, and any other is released at the commit. So the shard counts what is owed as if it were there already.
 */
final class OwedRoom {
    /** The most bytes of an op beside its value: a verb and a point, and a hold's level, owner and time. */
    private static final int OP_BYTES = 12;

    /** The most bytes of an op that has a condition and no value. */
    private static final int TEST_BYTES = 64;

    private final LeaderContext context;
    private final BagClaims claims;

    OwedRoom(LeaderContext context, BagClaims claims) {
        this.context = context;
        this.claims = claims;
    }

    /** Whether these effects promise the device more than it has room for, or fill its slots with room that is owed. */
    boolean isOverdrawn(DeviceSpec device, List<Effect> effects) {
        String bag = device.getName();
        if (context.state().staged().on(bag).isEmpty() && !Lists.any(effects, Effect.Later.class::isInstance)) {
            return false;
        }
        List<Effect> own =
                effects.stream().filter(effect -> effect.bag().equals(bag)).toList();
        List<List<Effect>> parts = new ArrayList<>();
        context.state().staged().on(bag).stream()
                .filter(part -> part.getOpsCount() > 0)
                .forEach(part -> parts.add(part.getOpsList().stream()
                        .map(op -> Ops.effect(op, context.plan()))
                        .toList()));
        boolean reservations = own.stream().anyMatch(Effect.Later.class::isInstance);
        boolean fills = !parts.isEmpty() && own.stream().anyMatch(effect -> growth(own, slot(effect)) > 0);
        if (!reservations && !fills) {
            return false;
        }
        claims.on(bag).forEach(claim -> parts.add(claim.effects));
        parts.add(own);
        return overfillsASlot(bag, own, parts)
                || heldBytes(bag) + parts.stream().mapToInt(OwedRoom::lockBytes).sum()
                        > DevicePool.FOR_LOCKS_BYTES * DevicePool.boards(device.getPointsCount());
    }

    private boolean overfillsASlot(String bag, List<Effect> own, List<List<Effect>> parts) {
        List<Entry> held = context.state().shardBags().entries(bag);
        for (Effect effect : own) {
            Value slot = slot(effect);
            long tuples = held.stream()
                            .filter(entry -> entry.tuple().get(0).equals(slot))
                            .count()
                    + parts.stream().mapToInt(part -> growth(part, slot)).sum();
            if (tuples > DevicePool.TUPLES_A_POINT) {
                return true;
            }
        }
        return false;
    }

    /** The slot that it puts into or takes from, or null. */
    private @Nullable Value slot(Effect effect) {
        if (!(effect.eventual() instanceof Effect.Put || effect instanceof Effect.Take)) {
            return null;
        }
        Tuple tuple = DeviceLines.entry(effect).tuple();
        return context.plan().role(effect.bag(), tuple) == PointSpec.Role.SLOT ? tuple.get(0) : null;
    }

    private int growth(List<Effect> part, @Nullable Value slot) {
        return part.stream()
                .filter(effect -> slot != null && slot.equals(slot(effect)))
                .mapToInt(effect -> effect instanceof Effect.Take ? -1 : 1)
                .sum();
    }

    private int heldBytes(String bag) {
        int bytes = 0;
        for (Entry entry : context.state().shardBags().entries(bag)) {
            boolean isEvent = context.plan().role(bag, entry.tuple()) == PointSpec.Role.EVENT;
            bytes += DevicePool.tupleBytes(entry.tuple().get(1)) + (isEvent ? DevicePool.EVENT_TIME_BYTES : 0);
        }
        for (Holding hold : context.state().device(bag).holds()) {
            bytes += DevicePool.holdBytes(
                    Protos.value(hold.getOp().getEntry().getTuple().getFields(1)));
        }
        return bytes;
    }

    /** No less than the device counts. */
    private static int lockBytes(List<Effect> part) {
        int bytes = DevicePool.LOCK_BYTES;
        for (Effect effect : part) {
            Effect eventual = effect.eventual();
            if (!eventual.writes()) {
                bytes += TEST_BYTES;
            } else if (eventual instanceof Effect.Hold claim && claim.releases()) {
                bytes += OP_BYTES;
            } else {
                Value value = DeviceLines.entry(effect).tuple().get(1);
                int left = eventual instanceof Effect.Hold ? DevicePool.holdBytes(value) : DevicePool.tupleBytes(value);
                bytes += OP_BYTES + ValueCodec.sizeOf(value) + (eventual instanceof Effect.Take ? 0 : left);
            }
        }
        return bytes;
    }
}
