package org.rouse.shard.state;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.LimitSpec;
import org.rouse.messages.proto.ValueData;
import org.rouse.shard.proto.Excursion;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.StateImage;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Value;

/**
 * Follows the sensors that have limit alarms. Time is the room's, so readings that an outage held up still raise the alarms that they should have.
 *
 * <pre>
 * normal --a reading beyond the limit--> timing --the delay passes--> due --the leader raises its alarm--> alarmed
 * timing --a reading within the limit--> normal
 * due --a reading within the deadband too--> over --the leader raises its alarm, as returned--> normal
 * alarmed --the same--> normal
 * </pre>
 *
 * <p>A sensor that has no reading stays as it was. So does one that has not reported since it last joined, since its bag may have a
 * backup's reading. A reading from a pause has no date, so it starts no delay.
 */
public final class Excursions {
    public static final String ALARM_KIND = "limit";

    private final Map<String, Excursion> open = new LinkedHashMap<>();
    private final ArrayDeque<Excursion> over = new ArrayDeque<>();

    /** Those that are over come first, and must be raised in this order. */
    public List<Excursion> all() {
        return open.isEmpty() && over.isEmpty()
                ? List.of()
                : Stream.concat(over.stream(), open.values().stream()).toList();
    }

    /** The fact has just been applied. */
    void follow(ShardState state, Fact fact, ShardState.Listener listener) {
        switch (fact.getKindCase()) {
            case SAMPLED -> review(state, fact.getSampled().getDevice(), listener);
            case RECALLED -> review(state, fact.getRecalled(), listener);
            case INSTALLED, MENDING -> reviewAll(state, listener);
            case RAISED -> raised(fact.getRaised());
            default -> {}
        }
    }

    void readFrom(StateImage image) {
        for (Excursion excursion : image.getExcursionsList()) {
            if (excursion.getOver()) {
                over.add(excursion);
            } else {
                open.put(excursion.getLimit(), excursion);
            }
        }
    }

    private void raised(Alarm alarm) {
        if (alarm.getKind().equals(ALARM_KIND) && alarm.getCauseEnded()) {
            over.poll();
        } else if (alarm.getKind().equals(ALARM_KIND)) {
            open.remove(alarm.getSubject());
        }
    }

    /** Not in a pause, where a restore may have brought back only some of the site and its state. */
    private void reviewAll(ShardState state, ShardState.Listener listener) {
        if (state.epoch.pause() == null) {
            List<LimitSpec> limits = state.plan.source().getLimitsList();
            Set<String> names = limits.stream().map(LimitSpec::getName).collect(Collectors.toSet());
            open.keySet().retainAll(names);
            state.alarms.end(
                    alarm -> alarm.getKind().equals(ALARM_KIND) && !names.contains(alarm.getSubject()), listener);
            limits.forEach(limit -> review(state, limit, listener));
        }
    }

    private void review(ShardState state, String device, ShardState.Listener listener) {
        if (state.plan.source().getLimitsCount() > 0) {
            state.plan.limitsOn(device).forEach(limit -> review(state, limit, listener));
        }
    }

    private void review(ShardState state, LimitSpec limit, ShardState.Listener listener) {
        Entry entry = state.shardBags.pointEntry(limit.getDevice(), limit.getPoint());
        if (entry == null) {
            return;
        }
        DeviceState device = state.device(limit.getDevice());
        boolean isDated = DeviceTupleIds.incarnation(entry.id()) == device.incarnation;
        if (!isDated && !wasHeardInThePause(device, entry)) {
            return;
        }
        Value reading = entry.tuple().get(1);
        long takenUs = device.sampledUs;
        boolean isNormal = breach(limit, reading, number(limit.getDeadband())) == null;
        String breach = breach(limit, reading, BigDecimal.ZERO);
        Alarm alarm = state.alarms.ofLimit(limit.getName());
        Excursion known = open.get(limit.getName());
        if (alarm != null && !alarm.getCauseEnded()) {
            open.remove(limit.getName());
            if (isNormal) {
                state.alarms.end(Set.of(alarm.getId()), listener);
            }
        } else if (known != null && (takenUs >= known.getDueSteadyUs() || limit.getDelayMs() == 0)) {
            if (isNormal) {
                open.remove(limit.getName());
                over.add(known.toBuilder().setOver(true).build());
            }
        } else if (breach == null) {
            open.remove(limit.getName());
        } else if (isDated || limit.getDelayMs() == 0) {
            open.put(
                    limit.getName(),
                    Excursion.newBuilder()
                            .setLimit(limit.getName())
                            .setDueSteadyUs(Math.min(
                                    known == null ? Long.MAX_VALUE : known.getDueSteadyUs(),
                                    takenUs + limit.getDelayMs() * 1000))
                            .setText((limit.getText().isEmpty() ? "" : limit.getText() + ": ") + limit.getPoint()
                                    + " read " + reading + breach)
                            .build());
        }
    }

    private static boolean wasHeardInThePause(DeviceState device, Entry reading) {
        return device.beforeResume != null
                && device.beforeResume.getSensorsList().stream()
                        .anyMatch(sensor ->
                                Protos.tuple(sensor.getReading().getTuple()).equals(reading.tuple()));
    }

    /** How the reading passes the limits, drawn in by the margin, as the end of a sentence; or null if it does not. */
    private static @Nullable String breach(LimitSpec limit, Value reading, BigDecimal margin) {
        if (limit.hasEqualTo()) {
            return reading.equals(Protos.value(limit.getEqualTo())) ? "" : null;
        }
        if (!(reading instanceof Value.Decimal decimal)) {
            return null;
        }
        if (limit.hasAbove() && decimal.number().add(margin).compareTo(number(limit.getAbove())) > 0) {
            return ", above " + Protos.value(limit.getAbove());
        }
        return limit.hasBelow() && decimal.number().subtract(margin).compareTo(number(limit.getBelow())) < 0
                ? ", below " + Protos.value(limit.getBelow())
                : null;
    }

    private static BigDecimal number(ValueData value) {
        return ((Value.Decimal) Protos.value(value)).number();
    }
}
