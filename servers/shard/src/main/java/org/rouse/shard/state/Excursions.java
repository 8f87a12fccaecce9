package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.LimitSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.shard.proto.Excursion;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Sampled;
import org.rouse.shard.proto.StateImage;
import org.rouse.tuples.Age;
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
 * <p>Each {@link LimitSide} goes through this by itself. A sensor that has no reading stays as it was. So does one that has not reported
 * since it last joined, since its bag may have a backup's reading.
 */
public final class Excursions {
    public static final String ALARM_KIND = "limit";

    /** Before any reading, and so the due time of an excursion that may have lasted for any time. */
    private static final long UNTIMED_US = Long.MIN_VALUE / 4;

    private static final String MAYBE_BRIEF = ", maybe for less than its delay";

    private final Map<AlarmKey, Excursion> open = new LinkedHashMap<>();
    private final ArrayDeque<Excursion> over = new ArrayDeque<>();

    /** @param isDated false if it may be much newer than {@code takenUs}, so that it starts no delay */
    private record Reading(Value value, long takenUs, long earlierUs, int unsureMs, boolean isDated) {
        boolean mayPrecede(long atUs) {
            return unsureMs > 0 && takenUs - unsureMs * 1_000L < atUs;
        }
    }

    /** Those that are over come first, and must be raised in this order. */
    public List<Excursion> all() {
        return open.isEmpty() && over.isEmpty()
                ? List.of()
                : Stream.concat(over.stream(), open.values().stream()).toList();
    }

    /** When the excursion is due on the present leader's clock, as far as that can be told. */
    public static long dueUs(Excursion excursion, long nowUs) {
        if (excursion.getDueSteadyUs() < UNTIMED_US / 2) {
            return nowUs;
        }
        long dueUs =
                excursion.getDueSteadyUs() - (excursion.getMissedUs() == Age.UNBOUNDED ? 0 : excursion.getMissedUs());
        return excursion.getOver() ? Math.min(nowUs, dueUs) : dueUs;
    }

    /** The fact has just been applied. */
    void follow(ShardState state, Fact fact, ShardState.Listener listener) {
        switch (fact.getKindCase()) {
            case SAMPLED -> {
                countOutages(state, fact.getSampled());
                review(state, fact.getSampled().getDevice(), fact.getSampled(), listener);
            }
            case HEARD_IN_PAUSE ->
                fact.getHeardInPause().getForLimitsList().forEach(heard -> hear(state, heard, listener));
            case RECALLED -> review(state, fact.getRecalled(), Sampled.getDefaultInstance(), listener);
            case INSTALLED, MENDING -> reviewAll(state, listener);
            case RAISED -> raised(fact.getRaised());
            default -> {}
        }
    }

    /** A delay goes by the most that an outage may have lasted. */
    void noteOutage(Age missed) {
        open.replaceAll((key, excursion) -> excursion.toBuilder()
                .setMissedUs(Age.atMost(excursion.getMissedUs()).plus(missed).mostUs())
                .build());
    }

    void rename(AlarmRenames renames) {
        List<Excursion> running = open.values().stream()
                .map(excursion -> excursion.toBuilder()
                        .setLimit(renames.subject(ALARM_KIND, excursion.getLimit()))
                        .build())
                .toList();
        open.clear();
        running.forEach(excursion -> open.put(keyOf(excursion), excursion));
    }

    void readFrom(StateImage image) {
        for (Excursion excursion : image.getExcursionsList()) {
            if (excursion.getOver()) {
                over.add(excursion);
            } else {
                open.put(keyOf(excursion), excursion);
            }
        }
    }

    private void raised(Alarm alarm) {
        if (alarm.getKind().equals(ALARM_KIND) && alarm.getCauseEnded()) {
            over.poll();
        } else if (alarm.getKind().equals(ALARM_KIND)) {
            open.remove(AlarmKey.ofRaised(alarm));
        }
    }

    /** Not in a pause, where a restore may have brought back only some of the site and its state. */
    private void reviewAll(ShardState state, ShardState.Listener listener) {
        if (state.epoch.pause() == null) {
            List<LimitSpec> limits = state.plan.source().getLimitsList();
            Set<String> names = limits.stream().map(LimitSpec::getName).collect(Collectors.toSet());
            open.keySet().removeIf(key -> !names.contains(key.subject()));
            state.alarms.end(
                    alarm -> alarm.getKind().equals(ALARM_KIND) && !names.contains(alarm.getSubject()), listener);
            limits.forEach(limit -> review(state, limit, Sampled.getDefaultInstance(), listener));
        }
    }

    /** A report from a bridge's backlog may have been made before its date. */
    private static long earlierUs(Sampled sampled) {
        return 1_000 * Integer.toUnsignedLong(sampled.getSample().getMadeEarlierMs());
    }

    private void review(ShardState state, String device, Sampled newest, ShardState.Listener listener) {
        if (state.plan.source().getLimitsCount() > 0) {
            state.plan.limitsOn(device).forEach(limit -> review(state, limit, newest, listener));
        }
    }

    private void review(ShardState state, LimitSpec limit, Sampled newest, ShardState.Listener listener) {
        Entry entry = state.shardBags.pointEntry(limit.getDevice(), limit.getPoint());
        if (entry == null) {
            return;
        }
        DeviceState device = state.device(limit.getDevice());
        boolean isDated = DeviceTupleIds.incarnation(entry.id()) == device.incarnation;
        if (isDated || wasHeardInThePause(device, entry)) {
            judge(
                    state,
                    limit,
                    new Reading(
                            entry.tuple().get(1),
                            device.sampledUs - earlierUs(newest),
                            earlierUs(newest),
                            newest.getSample().getUnsureMs(),
                            isDated),
                    listener);
        }
    }

    private void hear(ShardState state, Sampled heard, ShardState.Listener listener) {
        countOutages(state, heard);
        Sample sample = heard.getSample();
        DeviceSpec device = requireNonNull(state.plan.devices().get(heard.getDevice()));
        Reading reading = new Reading(
                Protos.value(sample.getValue()),
                heard.getTakenSteadyUs() - earlierUs(heard),
                earlierUs(heard),
                sample.getUnsureMs(),
                true);
        state.plan.limitsOn(heard.getDevice()).stream()
                .filter(limit -> sample.getPoint() < device.getPointsCount()
                        && limit.getPoint()
                                .equals(device.getPoints(sample.getPoint()).getName()))
                .forEach(limit -> judge(state, limit, reading, listener));
    }

    /** A sample with an age is dated from the present, so the delays that began before an outage are moved to the same scale. */
    private void countOutages(ShardState state, Sampled sampled) {
        if (!open.isEmpty() && !sampled.getSample().hasAfterPreviousMs()) {
            for (LimitSpec limit : state.plan.limitsOn(sampled.getDevice())) {
                for (LimitSide side : LimitSide.values()) {
                    open.computeIfPresent(side.keyOf(limit.getName()), (key, known) -> withOutages(known));
                }
            }
        }
    }

    private static Excursion withOutages(Excursion known) {
        if (known.getMissedUs() == 0) {
            return known;
        }
        Excursion.Builder moved = known.toBuilder().clearMissedUs();
        return known.getMissedUs() == Age.UNBOUNDED
                ? moved.setDueSteadyUs(UNTIMED_US)
                        .setText(known.getText() + ", before an outage of unknown length")
                        .build()
                : moved.setDueSteadyUs(known.getDueSteadyUs() - known.getMissedUs())
                        .build();
    }

    private void judge(ShardState state, LimitSpec limit, Reading reading, ShardState.Listener listener) {
        if (state.factVersion >= AlarmKey.DETAILS_VERSION) {
            giveSides(state, limit);
        }
        for (LimitSide side : LimitSide.allAt(state.factVersion)) {
            judge(state, limit, side, reading, listener);
        }
    }

    private void judge(
            ShardState state, LimitSpec limit, LimitSide side, Reading reading, ShardState.Listener listener) {
        AlarmKey key = side.keyOf(limit.getName());
        String breach = side.breach(limit, reading.value);
        Alarm alarm = state.alarms.find(key);
        Excursion known = open.computeIfPresent(
                key,
                (same, timed) ->
                        breach == null ? endedBy(reading, withDelayOf(limit, timed)) : withDelayOf(limit, timed));
        if (alarm != null && !alarm.getCauseEnded()) {
            open.remove(key);
            if (side.isNormal(limit, reading.value)) {
                state.alarms.end(Set.of(alarm.getId()), listener);
            } else if (alarm.getUnconfirmed()) {
                state.alarms.confirm(alarm);
            }
        } else if (known != null && (reading.takenUs >= known.getDueSteadyUs() || limit.getDelayMs() == 0)) {
            if (side.isNormal(limit, reading.value)) {
                open.remove(key);
                boolean mayBeBrief = limit.getDelayMs() > 0
                        && reading.mayPrecede(known.getDueSteadyUs())
                        && !known.getText().contains(MAYBE_BRIEF);
                over.add(known.toBuilder()
                        .setOver(true)
                        .setText(known.getText()
                                + (mayBeBrief ? MAYBE_BRIEF + ", since the next reading was held up" : ""))
                        .build());
            }
        } else if (breach == null) {
            open.remove(key);
        } else if (reading.isDated || limit.getDelayMs() == 0) {
            Excursion.Builder next = known != null
                    ? known.toBuilder()
                    : Excursion.newBuilder()
                            .setLimit(limit.getName())
                            .setSide(side.detail)
                            .setDelayMs(side == LimitSide.EITHER ? 0 : limit.getDelayMs())
                            .setMayBeDueEarlierUs(reading.unsureMs * 1_000L)
                            .setDueSteadyUs(Long.MAX_VALUE);
            open.put(
                    key,
                    next.setDueSteadyUs(Math.min(next.getDueSteadyUs(), reading.takenUs + limit.getDelayMs() * 1000))
                            .setMadeEarlierUs(reading.earlierUs)
                            .setText((limit.getText().isEmpty() ? "" : limit.getText() + ": ") + limit.getPoint()
                                    + " read " + reading.value + breach)
                            .build());
        }
    }

    /** One whose first reading was held up began before its date, and so may have lasted for its delay after all. */
    private static Excursion endedBy(Reading reading, Excursion known) {
        long shortUs = known.getDueSteadyUs() - reading.takenUs;
        return shortUs > 0 && shortUs <= known.getMayBeDueEarlierUs()
                ? known.toBuilder()
                        .setDueSteadyUs(reading.takenUs)
                        .setText(known.getText() + MAYBE_BRIEF + ", since its first reading was held up")
                        .build()
                : known;
    }

    /** An edit of the delay applies to one that is running. */
    private static Excursion withDelayOf(LimitSpec limit, Excursion known) {
        return known.getSide().isEmpty() || known.getDelayMs() == limit.getDelayMs()
                ? known
                : known.toBuilder()
                        .setDelayMs(limit.getDelayMs())
                        .setDueSteadyUs(known.getDueSteadyUs() + (limit.getDelayMs() - known.getDelayMs()) * 1000)
                        .build();
    }

    /** The excursion or alarm that the limit has from before an upgrade goes on under the side that its text names. */
    private void giveSides(ShardState state, LimitSpec limit) {
        AlarmKey sideless = LimitSide.EITHER.keyOf(limit.getName());
        Excursion older = open.remove(sideless);
        if (older != null) {
            Excursion sided = older.toBuilder()
                    .setSide(LimitSide.toldBy(older.getText()).detail)
                    .setDelayMs(limit.getDelayMs())
                    .build();
            open.put(keyOf(sided), sided);
        }
        state.alarms.giveSide(sideless);
    }

    public static AlarmKey keyOf(Excursion excursion) {
        return new AlarmKey(ALARM_KIND, excursion.getLimit(), excursion.getSide());
    }

    private static boolean wasHeardInThePause(DeviceState device, Entry reading) {
        return device.beforeResume != null
                && device.beforeResume.getSensorsList().stream()
                        .anyMatch(sensor ->
                                Protos.tuple(sensor.getReading().getTuple()).equals(reading.tuple()));
    }
}
