package org.rouse.shard.recording;

import static java.util.Objects.requireNonNull;
import static org.rouse.shard.recording.TrendSample.DAY_US;
import static org.rouse.shard.recording.TrendSample.TICK_US;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.Skipped;
import org.rouse.messages.proto.TupleData;
import org.rouse.messages.proto.ValueData;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Fitness;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Prepared;
import org.rouse.shard.proto.Sampled;
import org.rouse.shard.proto.TrendTimes;
import org.rouse.shard.recording.TrendSample.Kind;
import org.rouse.shard.recording.TrendSample.Role;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.Hashes;
import org.rouse.shard.state.HealthFacts;
import org.rouse.shard.state.OperatorNotes;
import org.rouse.shard.state.Ops;
import org.rouse.shard.state.SensorTrust;
import org.rouse.shard.state.ShardState;

/** Turns committed facts into the samples of each reading, output in force and change of health, and of the times when nobody could see them. */
final class TrendRecorder {

    /** So that a node's buildings do not all go through their points in the same moment. */
    private static final long DAYS_START_WITHIN_US = 3_600_000_000L;

    /** Before this cluster version, members must give the samples that release 0.4.1 gives. */
    private static final int FIRST_VERSION_WITH_COMMANDS_IN_GAPS = 6;

    private final Consumer<TrendSample> trends;
    private final long dayStartsUs;
    private final TrendClock clock = new TrendClock();
    private Map<String, Watched> devices = new HashMap<>();
    private final Map<String, Latest> latest = new TreeMap<>();
    private long steadyUs;
    private long nowTick;
    private long previousTick;
    private int clusterVersion;
    /** What the fact that is being applied is about to wipe from the state. */
    private long heardUs;

    private long commandedTick;
    private boolean wasDisbelieved;
    private List<Op> resolvedOps = List.of();
    private Map<String, Optional<ValueData>> formerValues = Map.of();

    /** The ticks of a device's last sample, and of the last commit that commanded it. */
    private static final class Latest {
        long sampledTick;
        long commandedTick;
    }

    /** A device, with the names of its series by its points' indexes. */
    private static final class Watched {
        final DeviceSpec spec;
        final String[] series;
        final Latest latest;

        Watched(DeviceSpec spec, Latest latest) {
            this.latest = latest;
            this.spec = spec;
            series = spec.getPointsList().stream()
                    .map(point -> Objects.requireNonNullElse(Role.of(point), Role.EVENT)
                            .series(spec.getName(), point.getName()))
                    .toArray(String[]::new);
        }
    }

    TrendRecorder(String building, Consumer<TrendSample> trends) {
        dayStartsUs = Math.floorMod(Hashes.of(building), DAYS_START_WITHIN_US);
        this.trends = trends;
    }

    void startAt(long lastSteadyUs, long lastWallUs, TrendTimes times) {
        devices = new HashMap<>();
        latest.clear();
        for (TrendTimes.Device device : times.getDevicesList()) {
            latestOf(device.getName()).sampledTick = device.getSampledTick();
            latestOf(device.getName()).commandedTick = device.getCommandedTick();
        }
        steadyUs = lastSteadyUs;
        clock.startAt(lastSteadyUs, lastWallUs, times);
        nowTick = clock.nowTick();
    }

    TrendTimes times() {
        TrendTimes.Builder times = TrendTimes.newBuilder().addAllStretches(clock.stretches());
        latest.forEach((name, ticks) -> {
            if (ticks.sampledTick != 0 || ticks.commandedTick != 0) {
                times.addDevicesBuilder()
                        .setName(name)
                        .setSampledTick(ticks.sampledTick)
                        .setCommandedTick(ticks.commandedTick);
            }
        });
        return times.build();
    }

    TrendClock clock() {
        return clock;
    }

    void beginEntry(long newSteadyUs, long newWallUs, int version, ShardState state) {
        long day = (clock.nowUs() - dayStartsUs) / DAY_US;
        clock.beginEntry(newSteadyUs, newWallUs, version);
        steadyUs = newSteadyUs;
        clusterVersion = version;
        previousTick = nowTick;
        nowTick = clock.nowTick();
        if ((clock.nowUs() - dayStartsUs) / DAY_US != day) {
            repeatAll(state);
        }
    }

    void before(Fact fact, ShardState state) {
        switch (fact.getKindCase()) {
            case SAMPLED -> {
                Sample sample = fact.getSampled().getSample();
                wasDisbelieved = clusterVersion >= SensorTrust.CLUSTER_VERSION
                        && SensorTrust.isImpaired(state.device(fact.getSampled().getDevice()));
                if (sample.getKind() == Sample.Kind.BOOT || sample.getFollowsGap()) {
                    String device = fact.getSampled().getDevice();
                    boolean wentOnObserving =
                            sample.getNumber() == 1 && !state.device(device).joinedBlind();
                    heardUs = wentOnObserving ? 0 : heardUs(state, device);
                    if (clock.isOrdered()
                            && sample.getFollowsGap()
                            && heardUs > fact.getSampled().getTakenSteadyUs()) {
                        // The sample is from a bridge's backlog, so the polls since the one before it saw nothing.
                        heardUs = state.device(device).sampledUs();
                    }
                    commandedTick = commandedTick(state, device);
                }
            }
            case RESOLVED -> {
                Prepared prepared = state.prepared(fact.getResolved().getTxn());
                resolvedOps = prepared != null && fact.getResolved().getCommit() ? prepared.getOpsList() : List.of();
            }
            case INSTALLED, MENDING -> {
                if (!fact.getMending().getOrder().hasLoadPage()) {
                    formerValues = values(state);
                }
            }
            default -> {}
        }
    }

    void after(Fact fact, ShardState state) {
        switch (fact.getKindCase()) {
            case SAMPLED -> sampled(fact.getSampled(), state);
            case RESOLVED -> committed(resolvedOps, state);
            case JOINED -> outputs(fact.getJoined().getDevice(), state);
            case HOLD_DATED -> outputs(fact.getHoldDated().getDevice(), state);
            case DROPPED -> outputs(fact.getDropped().getDevice(), state);
            case DIAGNOSED -> diagnosed(fact.getDiagnosed().getEntry().getTuple(), state);
            case INSTALLED, MENDING -> {
                if (!fact.getMending().getOrder().hasLoadPage()) {
                    changedWhole(state);
                }
            }
            case TOOK_OVER -> {
                if (fact.getTookOver().getAfterOutage()) {
                    for (String device : state.plan().devices().keySet()) {
                        unseen(device, previousTick + 1, nowTick);
                        see(device, DeviceVisibility.of(state, device), nowTick);
                    }
                }
            }
            default -> {}
        }
        if (fact.getMending().getOrder().hasPause()) {
            state.plan().devices().keySet().forEach(device -> see(device, DeviceVisibility.NOTHING, nowTick + 1));
        }
    }

    void committed(List<Op> ops, ShardState state) {
        for (int at = 0; at < ops.size(); at++) {
            Op op = ops.get(at);
            Watched device =
                    op.getNumber() > 0 && op.getStage() == 0 && Ops.writes(op) ? watched(op.getBag(), state) : null;
            if (device == null) {
                continue;
            }
            device.latest.commandedTick = nowTick;
            TupleData tuple = op.getEntry().getTuple();
            String name = tuple.getFields(0).getText();
            for (int index = 0; index < device.series.length; index++) {
                PointSpec point = device.spec.getPoints(index);
                if (point.getRole() != PointSpec.Role.ACTUATOR
                        || !point.getName().equals(name)) {
                    continue;
                }
                boolean isPlain = op.getVerb() == Verb.PUT
                        && state.device(op.getBag()).holds().isEmpty();
                if (isInAGap(op.getBag(), state)) {
                    ValueData value = isPlain
                            ? tuple.getFields(1)
                            : PointValues.inForce(state, op.getBag(), name, steadyUs)
                                    .get(0)
                                    .value();
                    if (value != null) {
                        add(device.series[index], nowTick, Kind.INSTANT, value);
                    }
                }
                if (isPlain) {
                    add(device.series[index], nowTick, Kind.VALUE, tuple.getFields(1));
                } else {
                    output(device, index, state);
                }
            }
        }
    }

    /** A gap hides every value of an output, and only an instant tells a command from what an edit or a restore has brought. */
    private boolean isInAGap(String device, ShardState state) {
        return clusterVersion >= FIRST_VERSION_WITH_COMMANDS_IN_GAPS
                && !DeviceVisibility.of(state, device).shows(Role.OUTPUT);
    }

    void repeatAll(ShardState state) {
        values(state).forEach((series, value) -> {
            if (Role.of(series) != Role.OUTPUT) {
                value.ifPresent(known -> add(series, nowTick, Kind.REMINDER, known));
            }
        });
        for (String device : state.plan().devices().keySet()) {
            outputs(device, state);
            see(device, DeviceVisibility.of(state, device), nowTick);
        }
    }

    private void sampled(Sampled sampled, ShardState state) {
        String name = sampled.getDevice();
        Watched device = watched(name, state);
        if (device == null) {
            return;
        }
        Sample sample = sampled.getSample();
        long earlierTick = device.latest.sampledTick;
        long tick = clock.inOrder(tick(sampled.getTakenSteadyUs()), earlierTick);
        device.latest.sampledTick = tick;
        if (sample.getKind() == Sample.Kind.BOOT || sample.getFollowsGap()) {
            if (heardUs != 0) {
                // A commit may come after the boot, on a vote from before it. The power cut still shows.
                long lastTick = Math.max(tick(heardUs), Math.min(commandedTick, tick - 2));
                unseen(name, Math.max(lastTick, earlierTick) + 1, tick);
            }
            DeviceVisibility sight = DeviceVisibility.of(state, name) == DeviceVisibility.ALL
                    ? DeviceVisibility.ALL
                    : DeviceVisibility.READINGS;
            boolean isCommandedSince = clock.isOrdered() && device.latest.commandedTick >= tick;
            see(name, isCommandedSince ? sight : DeviceVisibility.READINGS, tick);
            see(name, sight, nowTick);
            outputs(name, state);
        }
        if (DeviceVisibility.isDisbelieved(state, name)) {
            see(name, DeviceVisibility.NOTHING, tick);
            see(name, DeviceVisibility.NOTHING, nowTick);
            unseen(name, tick, nowTick);
        } else if (wasDisbelieved
                && sample.getKind() != Sample.Kind.BOOT
                && HealthFacts.shown(state, name) != Fitness.OUT_OF_SERVICE) {
            see(name, DeviceVisibility.READINGS, tick);
        }
        int index = sample.getPoint();
        if (index < 0 || index >= device.series.length) {
            return;
        }
        String series = device.series[index];
        PointSpec.Role role = device.spec.getPoints(index).getRole();
        boolean isReading = sample.getKind() == Sample.Kind.READING && sample.hasValue();
        if (role == PointSpec.Role.SENSOR && isReading) {
            if (sample.hasSkipped()) {
                skipped(series, sample.getSkipped(), tick, earlierTick);
            }
            add(series, tick, Kind.VALUE, sample.getValue());
        } else if (role == PointSpec.Role.SENSOR && sample.getKind() == Sample.Kind.NO_READING) {
            add(series, tick, Kind.VALUE, null);
        } else if (role == PointSpec.Role.SENSOR && sample.getKind() == Sample.Kind.OVERFLOW) {
            add(series, tick, Kind.REMINDER, null);
        } else if (role == PointSpec.Role.EVENT && isReading) {
            add(series, tick, Kind.INSTANT, sample.getValue());
        } else if (role == PointSpec.Role.ACTUATOR && isReading) {
            output(device, index, state);
        }
    }

    /** Of readings that were replaced on their way, only the extremes are known, and not when they were taken. */
    private void skipped(String series, Skipped summary, long tick, long earlierTick) {
        long fromTick = Math.min(tick, clock.inOrder(tick - summary.getSpanMs() * 1000L / TICK_US, earlierTick));
        add(series, fromTick, Kind.VALUE, null);
        Stream.of(summary.getLeast(), summary.getGreatest())
                .distinct()
                .forEach(value -> add(series, fromTick, Kind.INSTANT, value));
    }

    /** Silence is noticed late, so its gap begins where the device was last heard. */
    private void diagnosed(TupleData tuple, ShardState state) {
        String device = tuple.getFields(0).getText();
        Fitness health = HealthFacts.shown(state, device);
        add(Role.HEALTH.series(device, PointValues.HEALTH), nowTick, Kind.VALUE, tuple.getFields(1));
        if ((health == Fitness.SILENT || health == Fitness.UNREACHABLE) && heardUs(state, device) != 0) {
            unseen(device, Math.max(tick(heardUs(state, device)), commandedTick(state, device)) + 1, nowTick);
        }
        see(device, DeviceVisibility.of(state, device), nowTick);
    }

    /** After a new site or a restore, which may add, remove, rename or reset any point. */
    private void changedWhole(ShardState state) {
        Map<String, Watched> former = devices;
        latest.keySet().retainAll(state.plan().devices().keySet());
        devices = new HashMap<>();
        values(state).forEach((series, value) -> {
            Optional<ValueData> before = formerValues.getOrDefault(series, Optional.empty());
            formerValues.remove(series);
            if (Role.of(series) == Role.SENSOR && !value.equals(before)) {
                // A pause's gap begins with the next tick, and a backup may be loaded in this one.
                long tick = state.epoch().pause() == null ? nowTick : nowTick + 1;
                add(series, tick, Kind.REMINDER, null);
                value.ifPresent(known -> add(series, tick, Kind.REMINDER, known));
            } else if (!value.equals(before)) {
                add(series, nowTick, Kind.VALUE, value.orElse(null));
            }
        });
        formerValues.keySet().forEach(series -> add(series, nowTick, Kind.REMINDER, null));
        formerValues = Map.of();
        for (String name : state.plan().devices().keySet()) {
            if (!former.containsKey(name)) {
                see(name, DeviceVisibility.of(state, name), nowTick);
            }
            if (!state.device(name).holds().isEmpty()) {
                outputs(name, state);
            }
        }
    }

    /** Of every series that can have a lasting value. */
    private Map<String, Optional<ValueData>> values(ShardState state) {
        Map<String, Optional<ValueData>> values = new LinkedHashMap<>();
        for (String name : state.plan().devices().keySet()) {
            Watched device = requireNonNull(watched(name, state));
            for (int index = 0; index < device.series.length; index++) {
                PointSpec point = device.spec.getPoints(index);
                if (point.getRole() == PointSpec.Role.SENSOR) {
                    values.put(
                            device.series[index], Optional.ofNullable(PointValues.inBag(state, name, point.getName())));
                } else if (point.getRole() == PointSpec.Role.ACTUATOR) {
                    values.put(
                            device.series[index],
                            Optional.ofNullable(PointValues.inForce(state, name, point.getName(), steadyUs)
                                    .get(0)
                                    .value()));
                }
            }
            values.put(
                    Role.HEALTH.series(name, PointValues.HEALTH),
                    Optional.ofNullable(HealthFacts.shown(state, name)).map(health -> text(health.toString())));
        }
        return values;
    }

    private void outputs(String name, ShardState state) {
        Watched device = watched(name, state);
        for (int index = 0; device != null && index < device.series.length; index++) {
            if (device.spec.getPoints(index).getRole() == PointSpec.Role.ACTUATOR) {
                output(device, index, state);
            }
        }
    }

    private void output(Watched device, int index, ShardState state) {
        for (PointValues.Stand stand : PointValues.inForce(
                state, device.spec.getName(), device.spec.getPoints(index).getName(), steadyUs)) {
            trends.accept(TrendSample.of(
                    device.series[index],
                    nowTick,
                    stand.fromUs() == steadyUs ? Kind.VALUE : Kind.THEN,
                    stand.value(),
                    (stand.fromUs() - steadyUs + TICK_US / 2) / TICK_US));
        }
    }

    /** Hindsight overrules whatever was recorded of the device's sight in that time. */
    private void unseen(String device, long fromTick, long untilTick) {
        if (fromTick < untilTick) {
            trends.accept(TrendSample.of(
                    Role.SIGHT.series(device, ""),
                    fromTick,
                    Kind.THEN,
                    text(DeviceVisibility.NOTHING.name()),
                    untilTick - fromTick));
        }
    }

    private void see(String device, DeviceVisibility sight, long tick) {
        add(Role.SIGHT.series(device, ""), tick, Kind.VALUE, text(sight.name()));
    }

    private void add(String series, long tick, Kind kind, @Nullable ValueData value) {
        trends.accept(TrendSample.of(series, tick, kind, value, 0));
    }

    private @Nullable Watched watched(String name, ShardState state) {
        Watched device = devices.get(name);
        DeviceSpec spec = device == null ? state.plan().devices().get(name) : null;
        if (spec != null) {
            device = new Watched(spec, latestOf(name));
            devices.put(spec.getName(), device);
        }
        return device;
    }

    private Latest latestOf(String device) {
        return latest.computeIfAbsent(device, any -> new Latest());
    }

    private long tick(long atSteadyUs) {
        return clock.tick(atSteadyUs);
    }

    /**
     * Of the last commit that changed the device and so had its vote, or zero. Other word of an actuator may be minutes old. The commit's row has its
     * entry's time, which a busy leader makes much later.
     */
    private long commandedTick(ShardState state, String device) {
        OperatorNotes.Change change = state.notes().lastChange(device);
        long decidedTick = change == null || change.txn() == null ? 0 : tick(change.steadyUs()) + 1;
        return clock.isOrdered() ? Math.max(decidedTick, latestOf(device).commandedTick) : decidedTick;
    }

    private static long heardUs(ShardState state, String device) {
        DeviceState known = state.device(device);
        return known.quietSinceUs() != 0 ? known.quietSinceUs() : known.sampledUs();
    }

    private static ValueData text(String text) {
        return ValueData.newBuilder().setText(text).build();
    }
}
