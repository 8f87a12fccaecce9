package org.rouse.shard.participant;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.WrittenValues;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Spelling;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.Plan;
import org.rouse.shard.state.Ranges;
import org.rouse.tuples.Condition;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.HoldTerms;
import org.rouse.tuples.Relation;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** What a line may ask of a device, and the op that asks it. */
final class DeviceLines {
    private DeviceLines() {}

    /** What is wrong with the line whatever the bag holds, or null. */
    static @Nullable String flaw(DeviceSpec device, Line.Seek seek) {
        if (seek.fields().size() != 2) {
            return "a device's tuples are (point, value)";
        }
        if (!(seek.fields().get(0).condition() instanceof Condition.Compare name
                && name.relation() == Relation.EQUAL)) {
            return "a line on a device must name its point";
        }
        int point = Plan.pointIndex(device, name.operand());
        if (point < 0) {
            return noSuchPoint(device, name.operand());
        }
        PointSpec.Role role = device.getPoints(point).getRole();
        if (seek.verb() == Line.Verb.DROP && role != PointSpec.Role.SLOT) {
            return "on a device only a slot allows set and drop; a put already replaces an actuator's value";
        }
        boolean takeable = role == PointSpec.Role.EVENT || role == PointSpec.Role.SLOT;
        return seek.verb() == Line.Verb.GET && !takeable ? "only an event or a slot allows get" : null;
    }

    /** For a line that has no flaw. One that writes is taken to, since its point may be a variable. */
    static boolean namesAnActuator(DeviceSpec device, Line line) {
        return !(line instanceof Line.Seek seek)
                || device.getPoints(Plan.pointIndex(
                                        device,
                                        ((Condition.Compare)
                                                        seek.fields().get(0).condition())
                                                .operand()))
                                .getRole()
                        == PointSpec.Role.ACTUATOR;
    }

    /** Why the tuple cannot be put on any such device, or null. */
    static @Nullable String flaw(DeviceSpec device, Tuple tuple) {
        if (tuple.size() != 2) {
            return "a device's tuples are (point, value)";
        }
        int point = Plan.pointIndex(device, tuple.get(0));
        if (point < 0) {
            return noSuchPoint(device, tuple.get(0));
        }
        PointSpec.Role role = device.getPoints(point).getRole();
        return role == PointSpec.Role.ACTUATOR || role == PointSpec.Role.SLOT
                ? null
                : "only an actuator or a slot allows put";
    }

    /** Why no such device takes the hold or release, or null. */
    static @Nullable String flaw(DeviceSpec device, Effect.Hold hold) {
        int point = point(device, hold);
        if (point < 0) {
            return noSuchPoint(device, hold.entry().tuple().get(0));
        }
        PointSpec spec = device.getPoints(point);
        return spec.getRole() == PointSpec.Role.ACTUATOR
                        && (spec.hasInitial() || hold.releases() || WiredSpecs.relinquishes(device, spec.getName()))
                ? null
                : "hold and release need an actuator with an initial value to fall back to";
    }

    /** Why the device would say nok to a tuple that has no flaw, or null. It checks again for itself. */
    static @Nullable String refusal(DeviceSpec device, Tuple tuple) {
        PointSpec point = device.getPoints(Plan.pointIndex(device, tuple.get(0)));
        Value value = tuple.get(1);
        if (!Ranges.takes(point, value)) {
            return Names.quoted(value.toString()) + " is outside the range of " + point.getName();
        }
        return WrittenValues.isBetweenStates(device, point, value)
                ? Names.quoted(value.toString()) + " is none of the states of " + point.getName()
                        + "; give a whole number"
                : null;
    }

    static int point(DeviceSpec device, Effect effect) {
        if (effect instanceof Effect.Absent absent) {
            return Plan.pointIndex(
                    device, ((Condition.Compare) absent.pattern().conditions().get(0)).operand());
        }
        return Plan.pointIndex(device, Ops.entry(effect).tuple().get(0));
    }

    static int level(Urgency urgency) {
        return switch (urgency) {
            case SAFETY -> 4;
            case MANUAL -> 3;
            case COMFORT -> 1;
            default -> 2;
        };
    }

    static DeviceOp op(DeviceSpec device, Effect effect, Urgency urgency) {
        int point = point(device, effect);
        DeviceOp.Builder op = DeviceOp.newBuilder().setPoint(point);
        if (effect instanceof Effect.Absent absent) {
            return op.setVerb(Verb.NONE)
                    .setCondition(Protos.data(absent.pattern().conditions().get(1)))
                    .build();
        }
        Entry entry = Ops.entry(effect);
        if (effect instanceof Effect.Hold hold) {
            op.setLevel(level(Ops.priorityOf(hold, urgency)))
                    .setOwner(HoldTerms.digest(hold.owner()))
                    .setLastsMs(hold.lasts().toMillis());
            return (hold.releases()
                            ? op.setVerb(Verb.RELEASE)
                            : op.setVerb(Verb.HOLD)
                                    .setValue(Protos.data(entry.tuple().get(1))))
                    .build();
        }
        op.setVerb(effect instanceof Effect.Read ? Verb.RD : effect instanceof Effect.Take ? Verb.GET : Verb.PUT);
        if (device.getPoints(point).getRole() == PointSpec.Role.EVENT) {
            op.setEvent(DeviceTupleIds.sampleNumber(entry.id()));
        } else if (effect instanceof Effect.Read read) {
            op.setCondition(Protos.data(read.pattern().conditions().get(1)));
        } else {
            op.setValue(Protos.data(entry.tuple().get(1)));
        }
        return op.build();
    }

    private static String noSuchPoint(DeviceSpec device, Value name) {
        String text = name instanceof Value.Text string ? string.text() : name.toString();
        List<String> points =
                device.getPointsList().stream().map(PointSpec::getName).toList();
        return "there is no point " + Names.quoted(text)
                + (points.contains(Spelling.composed(text))
                        ? " in this Unicode form; a string is compared exactly, so send it composed (NFC)"
                        : Names.suggestion(text, points));
    }
}
