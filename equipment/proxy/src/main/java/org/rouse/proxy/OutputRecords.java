package org.rouse.proxy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.KnownOutput;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.proxy.Actuator.Changed;
import org.rouse.proxy.Actuator.Command;
import org.rouse.proxy.Actuator.Stood;
import org.rouse.proxy.Equipment.Point;
import org.rouse.tuples.Value;

/** An {@link Actuator} as the gateway's disk and the shard's log have it, in this release and the earlier ones. */
public final class OutputRecords {
    /** The newest format of {@link WrittenOutputs}. */
    public static final int FORMAT = 3;
    /** It serves while all is at rest, so that an earlier release can still take the equipment over. */
    private static final int FIRST_FORMAT = 1;

    private OutputRecords() {}

    /** Empty if nothing is known. */
    static Optional<WrittenOutputs.Output> stored(
            Point point, Actuator output, List<Value> covered, boolean isOverridden) {
        Command wanted = output.wanted();
        Stream<Value> mayShow = wanted == null
                ? output.inDoubt().stream()
                : output.state() instanceof Actuator.Standing
                        ? Stream.of()
                        : Stream.concat(
                                output.inDoubt().stream(),
                                Stream.of(wanted.value()).filter(value -> output.state() instanceof Actuator.Owed));
        WrittenOutputs.Output.Builder record = WrittenOutputs.Output.newBuilder()
                .setPlace(point.place())
                .setOverridden(isOverridden)
                .addAllCovered(covered.stream().map(Protos::data).toList())
                .setPresumed(output.isPresumed())
                .addAllMayShow(mayShow.distinct().map(Protos::data).toList());
        if (wanted != null
                && output.state() instanceof Actuator.Taken
                && point.readbackCheck().vacancy().isEmpty()) {
            record.setAccepted(Protos.data(wanted.value()));
        }
        output.refusal().ifPresent(record::setRefusal);
        Stood stood = output.lastLeft();
        if (stood != null) {
            record.setValue(Protos.data(stood.command().value()))
                    .setTuple(stood.command().tuple())
                    .setConfirmed(true);
            if (!point.readbackCheck().shows(stood.shown(), stood.command().value())) {
                record.setShown(Protos.data(stood.shown()));
            }
        }
        return stood == null && record.getMayShowCount() == 0 ? Optional.empty() : Optional.of(record.build());
    }

    static WrittenOutputs file(
            Equipment equipment,
            Map<String, WrittenOutputs.Output> outputs,
            Map<Integer, Signals.Dated> signals,
            boolean adopting) {
        boolean isAtRest = outputs.values().stream().allMatch(each -> each.getMayShowCount() == 0 && !each.hasShown());
        WrittenOutputs.Builder file = WrittenOutputs.newBuilder()
                .setFormat(isAtRest ? FIRST_FORMAT : FORMAT)
                .putAllByPoint(outputs)
                .setAdopting(adopting);
        equipment.where(point -> point.signal() != Equipment.Signal.NONE).forEach(point -> Optional.ofNullable(
                        signals.get(point))
                .ifPresent(
                        reading -> file.putSignals(equipment.nameOf(point), stored(equipment.point(point), reading))));
        return file.build();
    }

    private static WrittenOutputs.Signal stored(Point point, Signals.Dated reading) {
        WrittenOutputs.Signal.Builder signal =
                WrittenOutputs.Signal.newBuilder().setPlace(point.place()).setValue(Protos.data(reading.value()));
        UptimeReading uptime = reading.uptime();
        if (uptime != null) {
            signal.setReadWallUs(uptime.wallUs()).setMostCountsASecond(uptime.mostPerSecond());
        }
        return signal.build();
    }

    /** The file's outputs, with the writes that format 2 listed as owed among the values that they may show. */
    static Map<String, WrittenOutputs.Output> migrated(WrittenOutputs file) {
        WrittenOutputs.Builder migrated = file.toBuilder();
        for (WrittenOutputs.Owed owed : file.getOwedList()) {
            WrittenOutputs.Output output = migrated.getByPointMap().get(owed.getPoint());
            if (output != null && owed.getBegun()) {
                migrated.putByPoint(
                        owed.getPoint(),
                        output.toBuilder()
                                .addAllMayShow(owed.getEarlierList())
                                .addMayShow(owed.getValue())
                                .build());
            }
        }
        return migrated.getByPointMap();
    }

    static Actuator restored(WrittenOutputs.Output record) {
        Actuator output = asItLastStood(record);
        return record.hasAccepted() ? output.awaiting(Protos.value(record.getAccepted())) : output;
    }

    private static Actuator asItLastStood(WrittenOutputs.Output record) {
        List<Value> inDoubt =
                record.getMayShowList().stream().map(Protos::value).distinct().toList();
        if (!record.hasValue()) {
            return Actuator.UNKNOWN.withDoubts(inDoubt);
        }
        Command command = new Command(record.getTuple(), Protos.value(record.getValue()), false);
        Stood stood = new Stood(command, record.hasShown() ? Protos.value(record.getShown()) : command.value());
        if (record.getOverridden()) {
            return overridden(stood, record.getPresumed()).withDoubts(inDoubt);
        }
        // Before format 3, what stood in place of a value was kept in words. The next reading tells it again.
        return record.getInsteadCount() > 0
                ? new Actuator(command, stood, inDoubt, new Actuator.Taken(Long.MIN_VALUE, true, false))
                : new Actuator(null, stood, inDoubt, new Actuator.Standing());
    }

    /** Whether the file has the output stopped, and the log a later start. So it is when a hold has ended while the disk hung. */
    static boolean lacksAStart(WrittenOutputs.Output filed, WrittenOutputs.@Nullable Output logged) {
        return logged != null
                && logged.getPlace() == filed.getPlace()
                && filed.hasValue()
                && Command.of(Protos.value(filed.getValue())).isStop()
                && !Command.of(Protos.value(logged.getValue())).isStop();
    }

    static SlotOwners owners(WrittenOutputs.Output record) {
        return new SlotOwners(
                record.getCoveredList().stream().map(Protos::value).toList(), List.of());
    }

    /** An override that a record tells of, until a reading says what the register shows. */
    static Actuator overridden(Stood stood, boolean isPresumed) {
        Actuator.Cause cause = isPresumed ? Actuator.Cause.PRESUMED : Actuator.Cause.OTHER_WRITER;
        return new Actuator(null, stood, List.of(), new Changed(cause, Equipment.NOT_A_NUMBER, 0));
    }

    static WrittenOutputs.Output recalled(KnownOutput logged) {
        WrittenOutputs.Output.Builder record = WrittenOutputs.Output.newBuilder()
                .setPlace(logged.getPlace())
                .setValue(logged.getValue())
                .setOverridden(logged.getOverridden())
                .addAllCovered(logged.getCoveredList())
                .addAllInstead(logged.getInsteadList())
                .setConfirmed(true);
        return (logged.hasSeen() && !logged.getOverridden() ? record.setShown(logged.getSeen()) : record).build();
    }

    /** {@code reading} is the last one, which is told unless a write accounts for what the register shows, or the equipment says where it is {@code standing}. */
    static Optional<KnownOutput> logged(
            Point point,
            Actuator output,
            List<Value> covered,
            boolean isOverridden,
            @Nullable Value reading,
            @Nullable Value standing) {
        Stood stood = output.stood();
        KnownOutput.Builder known = KnownOutput.newBuilder()
                .setPoint(point.rating().name())
                .setPlace(point.place())
                .addAllCovered(covered.stream().map(Protos::data).toList())
                .setOverridden(isOverridden);
        if (stood != null && !point.isVacant(stood.command().value())) {
            known.setValue(Protos.data(stood.command().value()));
        }
        Value seen = standing != null ? standing : stood == null || isOverridden ? reading : stood.shown();
        if (point.isReadable() && seen != null && !seen.equals(Equipment.NOT_A_NUMBER)) {
            known.setSeen(Protos.data(seen));
        }
        return known.hasValue() || known.hasSeen() ? Optional.of(known.build()) : Optional.empty();
    }
}
