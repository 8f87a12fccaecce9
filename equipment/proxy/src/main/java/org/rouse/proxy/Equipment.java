package org.rouse.proxy;

import com.google.protobuf.Message;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.device.DevicePoint;
import org.rouse.device.Provisioning;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.ValueData;
import org.rouse.tuples.Value;
import org.rouse.wire.CellSecret;
import org.rouse.wire.DeviceKeys;
import org.rouse.wire.Op;

/**
 * What an installer would burn into a device. For wired equipment it comes from the site, so the two never differ.
 *
 * @param settings the protocol's own, so that an edit of them makes this unequal
 * @param mapping a digest of where all the points are and how they are read
 */
public record Equipment(Provisioning provisioning, List<Point> points, Message settings, int mapping) {
    /** The reading of a point whose bits are no number. */
    public static final Value NOT_A_NUMBER = Value.of("NaN");

    /** Nothing of this device travels by radio. */
    private static final DeviceKeys UNUSED_KEYS = new CellSecret(new byte[16]).keysOf(0);

    /** One point. Its {@code place} changes when what is known of it would be about another, and is never zero. */
    public record Point(
            DevicePoint rating,
            long place,
            Reading reading,
            Signal signal,
            ReadbackCheck readbackCheck,
            Recovery recovery) {
        public Point(DevicePoint rating, long place, Reading reading, Signal signal, ReadbackCheck readbackCheck) {
            this(rating, place, reading, signal, readbackCheck, new Recovery(false, null));
        }

        /** Whether a restart of the equipment leaves this reading. */
        boolean isAsRestarted(Value shown) {
            return recovery.restartValue == null
                    ? Actuator.Command.of(shown).isStop()
                    : readbackCheck.shows(shown, recovery.restartValue);
        }

        boolean isActuator() {
            return rating.role() == DevicePoint.Role.ACTUATOR;
        }

        boolean isVacant(Value state) {
            return readbackCheck.vacancy().filter(state::equals).isPresent();
        }

        boolean isReadable() {
            return reading != Reading.NONE;
        }
    }

    /**
     * What the site declares of an actuator, for the times when its register cannot tell what has happened.
     *
     * @param writesInDoubt whether a start that may have been sent already is sent again
     * @param restartValue null for zero or false
     */
    public record Recovery(boolean writesInDoubt, @Nullable Value restartValue) {}

    /** What a reading of a point shows. */
    public enum Reading {
        /** The sensor, or the very value that the actuator was written. */
        DIRECT,
        /** What the equipment has made of the command, which may follow slowly. */
        FEEDBACK,
        /** What the device has said of its own accord. Nothing tells whether a write arrived, so it is owed until it shows. */
        REPORTED,
        /** The actuator is write-only. */
        NONE
    }

    /** What a sensor tells of the equipment itself. */
    public enum Signal {
        NONE,
        /** True under local control. */
        LOCAL,
        /** False under local control. */
        REMOTE,
        /** Falls at a restart. */
        UPTIME,
        /** Changes at a restart. */
        RESTARTS
    }

    public static Equipment of(DeviceSpec spec, List<Point> points, Message settings, int mapping) {
        return new Equipment(
                new Provisioning(
                        spec.getName(),
                        spec.getAddress(),
                        points.stream().map(Point::rating).toList(),
                        spec.getWakePeriodMs() * 1_000L,
                        spec.getOnDemand(),
                        spec.getAllowanceUa(),
                        UNUSED_KEYS),
                points,
                settings,
                mapping);
    }

    public static DevicePoint rating(PointSpec point, @Nullable ValueData deadband) {
        return rating(point, deadband, false);
    }

    public static DevicePoint rating(PointSpec point, @Nullable ValueData deadband, boolean relinquishes) {
        return new DevicePoint(
                point.getName(),
                DevicePoint.Role.valueOf(point.getRole().name()),
                DevicePoint.Type.valueOf(point.getType().name()),
                number(point.hasMin() ? point.getMin() : null),
                number(point.hasMax() ? point.getMax() : null),
                point.hasInitial() ? Protos.value(point.getInitial()) : null,
                0,
                number(deadband),
                relinquishes,
                false);
    }

    /** Changes when the stored state would mean something else, or belong to other equipment. */
    public long layout() {
        return (long) mapping << Integer.SIZE | Integer.toUnsignedLong(provisioning.flashDigest());
    }

    Point point(int index) {
        return points.get(index);
    }

    /** That of the part's weakest command. A part that only reads counts as one of the highest level. */
    int rankOf(List<Op> ops) {
        return ops.stream().filter(Op::writes).mapToInt(this::rankOf).max().orElseGet(() -> points.stream()
                .mapToInt(point -> point.readbackCheck().rankOfLevel(Op.HIGHEST_LEVEL))
                .min()
                .orElse(ReadbackCheck.UNRANKED));
    }

    int rankOf(Op op) {
        int level = op instanceof Op.Hold hold ? hold.level() : op instanceof Op.Release release ? release.level() : 0;
        return point(op.point()).readbackCheck().rankOfLevel(level);
    }

    String nameOf(int index) {
        return point(index).rating().name();
    }

    List<Integer> where(Predicate<Point> test) {
        return IntStream.range(0, points.size())
                .filter(index -> test.test(point(index)))
                .boxed()
                .toList();
    }

    private static @Nullable BigDecimal number(@Nullable ValueData data) {
        return data == null ? null : ((Value.Decimal) Protos.value(data)).number();
    }
}
