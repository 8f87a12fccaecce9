package org.rouse.shard.state;

import java.math.BigDecimal;
import java.util.function.IntFunction;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DerivationSpec;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Derivation;
import org.rouse.rules.Setpoint;
import org.rouse.rules.WeeklySchedule;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Writes what derived bags stand for into a plan, and reads it back. */
public final class Derivations {
    private Derivations() {}

    public static DerivationSpec spec(Derivation derivation) {
        DerivationSpec.Builder spec = DerivationSpec.newBuilder();
        if (derivation instanceof Aggregate aggregate) {
            spec.getAggregateBuilder()
                    .setKind(aggregate.kind().name())
                    .addAllDevices(aggregate.devices())
                    .setPoint(aggregate.point())
                    .setCondition(Protos.data(aggregate.condition()))
                    .setQuorum(aggregate.quorum());
            if (aggregate.fallback() != null) {
                spec.getAggregateBuilder().setFallback(Protos.data(aggregate.fallback()));
            }
        } else if (derivation instanceof Setpoint setpoint) {
            spec.setSetpoint(Protos.data(Tuple.of(
                    Value.of(setpoint.declared()),
                    Value.of(setpoint.min()),
                    Value.of(setpoint.max()),
                    Value.of(setpoint.unit()))));
        } else if (derivation instanceof WeeklySchedule schedule) {
            spec.getScheduleBuilder()
                    .setHours(schedule.hours())
                    .addAllExceptions(
                            schedule.exceptions().stream().map(Protos::data).toList());
        } else {
            spec.setLoop(((Derivation.LoopState) derivation).rule());
        }
        return spec.build();
    }

    public static Derivation read(DerivationSpec spec) {
        return switch (spec.getKindCase()) {
            case AGGREGATE -> {
                DerivationSpec.OfAggregate aggregate = spec.getAggregate();
                yield new Aggregate(
                        Aggregate.Kind.valueOf(aggregate.getKind()),
                        aggregate.getDevicesList().stream().map(String::intern).toList(),
                        aggregate.getPoint(),
                        Protos.condition(aggregate.getCondition()),
                        aggregate.getQuorum(),
                        aggregate.hasFallback() ? Protos.value(aggregate.getFallback()) : null);
            }
            case SETPOINT -> {
                Tuple fields = Protos.tuple(spec.getSetpoint());
                IntFunction<BigDecimal> number = index -> ((Value.Decimal) fields.get(index)).number();
                yield new Setpoint(
                        number.apply(0), number.apply(1), number.apply(2), ((Value.Text) fields.get(3)).text());
            }
            case SCHEDULE ->
                new WeeklySchedule(
                        spec.getSchedule().getHours(),
                        spec.getSchedule().getExceptionsList().stream()
                                .map(Protos::tuple)
                                .toList());
            case LOOP -> new Derivation.LoopState(spec.getLoop());
            case KIND_NOT_SET ->
                throw new IllegalStateException("the plan has a bag of a later release; upgrade this node");
        };
    }
}
