package org.rouse.shard.state;

import java.time.Duration;
import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Expression;
import org.rouse.rules.Fitness;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.matching.Effect;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Value;

/** Turns effects into the ops that the log stores, and back. */
public final class Ops {
    private Ops() {}

    public static Op op(Effect effect, long number, Urgency urgency) {
        if (effect instanceof Effect.Later later) {
            return op(later.write(), number, urgency).toBuilder()
                    .setStage(later.stage())
                    .setLeftOut(later.leftOut() == null ? "" : later.leftOut().toString())
                    .build();
        }
        Op.Builder op = Op.newBuilder().setBag(effect.bag()).setNumber(number).setIfAble(effect.ifAble());
        if (effect instanceof Effect.Read read) {
            op.setVerb(Verb.RD).setEntry(Protos.data(read.entry())).addAllPattern(Protos.data(read.pattern()));
        } else if (effect instanceof Effect.Take take) {
            op.setVerb(Verb.GET).setEntry(Protos.data(take.entry()));
        } else if (effect instanceof Effect.Put put) {
            op.setVerb(Verb.PUT).setEntry(Protos.data(put.entry())).setUnderHolds(put.underHolds());
        } else if (effect instanceof Effect.Hold hold) {
            op.setVerb(hold.releases() ? Verb.RELEASE : Verb.HOLD)
                    .setEntry(Protos.data(hold.entry()))
                    .setPriority(priorityOf(hold, urgency))
                    .setPreempts(hold.preempts() != null)
                    .setUnderHolds(hold.underHolds())
                    .setOwner(hold.owner())
                    .setLastsMs(hold.lasts().toMillis());
        } else {
            op.setVerb(Verb.NONE).addAllPattern(Protos.data(((Effect.Absent) effect).pattern()));
        }
        return op.build();
    }

    /** The priority whose hold it makes or ends, in a transaction of this urgency. */
    public static Urgency priorityOf(Effect.Hold hold, Urgency urgency) {
        return hold.preempts() == null
                ? urgency
                : Urgency.valueOf(hold.preempts().name());
    }

    /** Whether two writes to one actuator's bag are to the same place: a point's base value, or its hold of one priority and owner. A hold without an owner is everybody's to release. */
    public static boolean replaces(Op later, Op earlier) {
        return (later.getVerb() == Verb.PUT) == (earlier.getVerb() == Verb.PUT)
                && later.getPriority() == earlier.getPriority()
                && ((earlier.getOwner().isEmpty() && later.getVerb() == Verb.RELEASE)
                        || earlier.getOwner().equals(later.getOwner()))
                && later.getEntry()
                        .getTuple()
                        .getFields(0)
                        .equals(earlier.getEntry().getTuple().getFields(0));
    }

    /** The tuple of an effect other than {@code none}. */
    public static Entry entry(Effect effect) {
        Effect eventual = effect.eventual();
        if (eventual instanceof Effect.Put put) {
            return put.entry();
        }
        return eventual instanceof Effect.Read read
                ? read.entry()
                : eventual instanceof Effect.Take take ? take.entry() : ((Effect.Hold) eventual).entry();
    }

    /** The point that an effect on a device names. */
    public static String point(Effect effect) {
        Value name = effect instanceof Effect.Absent absent
                ? ((Condition.Compare) absent.pattern().conditions().get(0)).operand()
                : entry(effect).tuple().get(0);
        return ((Value.Text) name).text();
    }

    /** The same for a write. */
    public static String point(Op op) {
        return op.getEntry().getTuple().getFields(0).getText();
    }

    /** A device that was not asked has given its ops no number. */
    public static boolean isOnADevice(Op op) {
        return op.getNumber() > 0 || op.getIfAble() || !op.getLeftOut().isEmpty();
    }

    public static boolean writes(Op op) {
        return op.getVerb() != Verb.RD && op.getVerb() != Verb.NONE;
    }

    /** The line that does now what a put, a hold or a release says. */
    public static Line line(Op op) {
        List<Expression> fields = Protos.tuple(op.getEntry().getTuple()).fields().stream()
                .<Expression>map(Expression.Literal::new)
                .toList();
        return new Line.Put(
                Line.Write.valueOf(op.getVerb().name()),
                op.getBag(),
                fields,
                Duration.ofMillis(op.getLastsMs()),
                0,
                op.getOwner(),
                op.getUnderHolds(),
                op.getIfAble());
    }

    public static Effect effect(Op op, Plan plan) {
        if (op.getStage() > 0) {
            return new Effect.Later(
                    op.getStage(),
                    effect(op.toBuilder().clearStage().build(), plan),
                    Fitness.of(Value.of(op.getLeftOut())));
        }
        if (op.getVerb() == Verb.NONE) {
            return new Effect.Absent(op.getBag(), Protos.pattern(op.getPatternList()));
        }
        Entry entry = Protos.entry(op.getEntry());
        return switch (op.getVerb()) {
            case RD -> new Effect.Read(op.getBag(), entry, Protos.pattern(op.getPatternList()));
            case HOLD, RELEASE ->
                new Effect.Hold(
                        op.getBag(),
                        entry,
                        Duration.ofMillis(op.getLastsMs()),
                        op.getOwner(),
                        op.getUnderHolds(),
                        op.getIfAble(),
                        op.getPreempts() ? Priority.valueOf(op.getPriority().name()) : null);
            case GET -> new Effect.Take(op.getBag(), entry);
            default ->
                new Effect.Put(
                        op.getBag(),
                        entry,
                        plan.role(op.getBag(), entry.tuple()) == PointSpec.Role.ACTUATOR,
                        op.getUnderHolds(),
                        op.getIfAble());
        };
    }
}
