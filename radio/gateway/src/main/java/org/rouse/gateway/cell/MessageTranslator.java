package org.rouse.gateway.cell;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Began;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.Spending;
import org.rouse.messages.proto.ValueData;
import org.rouse.messages.proto.Vote;
import org.rouse.messages.proto.Welcome;
import org.rouse.tuples.Value;
import org.rouse.wire.Cover;
import org.rouse.wire.Downlink;
import org.rouse.wire.GatewayLink;
import org.rouse.wire.OfferClock;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink;

/** Turns a shard's messages into radio items, and back. */
public final class MessageTranslator {
    private MessageTranslator() {}

    public static List<Op> ops(List<DeviceOp> ops) {
        if (ops.isEmpty() || ops.size() > Downlink.Prepare.MAX_OPS) {
            throw new IllegalArgumentException("a part cannot have " + ops.size() + " ops");
        }
        Op[] translated = new Op[ops.size()];
        for (int place = 0; place < translated.length; place++) {
            translated[place] = op(ops.get(place));
        }
        return List.of(translated);
    }

    public static List<Sample> samples(List<Uplink.Sample> report) {
        return report.stream().map(MessageTranslator::sample).toList();
    }

    public static List<Downlink.Held> tuples(Welcome welcome) {
        return welcome.getTuplesList().stream()
                .map(held -> new Downlink.Held(
                        held.getPoint(),
                        held.getId(),
                        Protos.value(held.getValue()),
                        held.getLevel(),
                        held.getOwner(),
                        held.getLastsMs()))
                .toList();
    }

    static Downlink.Welcome welcome(Peer peer, Welcome welcome, long floor) {
        List<Downlink.Held> tuples = tuples(welcome);
        return new Downlink.Welcome(
                peer.address(),
                welcome.getNonce(),
                welcome.getIncarnation(),
                floor,
                peer.spec().getGroupsList(),
                tuples);
    }

    /** What a device that is built as the site says would be ready for at this point, if it is an actuator. */
    static @Nullable Cover cover(int index, PointSpec point) {
        if (point.getRole() != PointSpec.Role.ACTUATOR) {
            return null;
        }
        return point.getType() == PointSpec.Type.BOOLEAN
                ? new Cover.Switch(index)
                : new Cover.Range(
                        index, number(point.hasMin(), point.getMin()), number(point.hasMax(), point.getMax()));
    }

    private static @Nullable BigDecimal number(boolean present, ValueData data) {
        return present && Protos.value(data) instanceof Value.Decimal decimal ? decimal.number() : null;
    }

    static Sample sample(Uplink.Sample sample) {
        Sample.Builder data = Sample.newBuilder()
                .setNumber(sample.number())
                .setKind(Sample.Kind.valueOf(sample.kind().name()))
                .setPoint(sample.point());
        Value value = sample.value();
        if (value != null) {
            data.setValue(Protos.data(value));
        }
        return (sample.beforeCut() ? data.setAfterPreviousMs(sample.ms()) : data.setAgeMs(sample.ms())).build();
    }

    static Began began(Uplink.Began began) {
        return Began.newBuilder()
                .setHoldsMs(began.afterMs())
                .setCommandsMs(began.afterMs())
                .setDropped(began.dropped())
                .setInexact(!began.exact())
                .build();
    }

    static Spending spending(Uplink.Spending spending, int radioVersion) {
        return Spending.newBuilder()
                .setLevel(spending.level())
                .setPercent(spending.percent())
                .setGoesBeyond(radioVersion > GatewayLink.PREVIOUS_VERSION)
                .build();
    }

    static Vote vote(Uplink.Vote vote) {
        return Vote.newBuilder()
                .setNumber(vote.number())
                .setAnswer(Vote.Answer.valueOf(vote.answer().name()))
                .setAsk(vote.ask())
                .setSample(vote.sample())
                .build();
    }

    static Offer offer(Uplink.Vote vote, Offer.Kind kind, long offerTimeUs) {
        Offer.Builder offer = Offer.newBuilder()
                .setNumber(vote.number())
                .setSample(vote.sample())
                .setKind(kind);
        return (vote.ask() == 0 ? offer : offer.setAgeMs(OfferClock.oldestMs(vote.ask() - 1, offerTimeUs))).build();
    }

    private static int level(DeviceOp op) {
        if (op.getLevel() < 1 || op.getLevel() > Op.HIGHEST_LEVEL) {
            throw new IllegalArgumentException("a hold cannot have level " + op.getLevel());
        }
        return op.getLevel();
    }

    private static Op op(DeviceOp op) {
        int point = op.getPoint();
        boolean onEvent = op.getEvent() != 0;
        return switch (op.getVerb()) {
            case RD ->
                onEvent
                        ? new Op.RdEvent(point, op.getEvent())
                        : new Op.Rd(point, Protos.condition(op.getCondition()), op.getPins());
            case GET ->
                onEvent ? new Op.GetEvent(point, op.getEvent()) : new Op.Get(point, Protos.value(op.getValue()));
            case NONE -> new Op.None(point, Protos.condition(op.getCondition()));
            case PUT -> new Op.Put(point, Protos.value(op.getValue()));
            case HOLD ->
                new Op.Hold(point, level(op), op.getOwner(), Protos.value(op.getValue()), (int)
                        Math.min(op.getLastsMs(), Integer.MAX_VALUE));
            case RELEASE -> new Op.Release(point, level(op), op.getOwner());
            case UNRECOGNIZED -> throw new IllegalArgumentException("verb " + op.getVerbValue() + " is unknown");
        };
    }
}
