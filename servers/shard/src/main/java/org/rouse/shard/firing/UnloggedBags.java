package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Sample;
import org.rouse.rules.matching.Bags;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.EventCheck;
import org.rouse.shard.proto.EventDate;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.HeardInPause;
import org.rouse.shard.proto.Sampled;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.LastingEvents;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * A paused shard's bags as they would be if it took in what its devices say. An event that expires shows for an instant, as the new epoch drops it. One that never does goes into its bag.
 * The newest readings are noted in the log for the next leader, since a device does not repeat what has been acknowledged, and
 * for the buildings that follow its bag.
 */
final class UnloggedBags implements Bags {
    /** More than twice what a device can keep. */
    private static final int MOST_SAMPLES = 512;

    /** A device repeats from its oldest sample, so one that has come so often with none before it is that. */
    private static final int HEARINGS_OF_THE_OLDEST = 3;

    private final LeaderContext context;
    private final BiConsumer<String, @Nullable Long> onChange;
    private final BiConsumer<String, Sample> onGap;

    /** Hears, before each sample's changes, whether its date is a guess. */
    private final BiConsumer<String, Boolean> onDated;

    private final Map<String, Said> devices = new HashMap<>();

    /** {@code entry} is null for a sensor without a reading. */
    private record Shown(long number, @Nullable Entry entry) {}

    private record Early(Sample sample, long heardUs) {
        Sample at(long nowUs) {
            return sample.hasAgeMs()
                    ? sample.toBuilder()
                            .setAgeMs(sample.getAgeMs() + (nowUs - heardUs) / 1000)
                            .build()
                    : sample;
        }
    }

    private static final class Said {
        /** The samples that have come and are not shown yet, by their numbers. */
        final TreeMap<Long, Early> early = new TreeMap<>();

        /** The numbers above {@link #heardUpTo} that have come. */
        final TreeSet<Long> numbers = new TreeSet<>();

        int incarnation;
        long heardUpTo;
        /** Whether the device is known to have had the sample after {@link #heardUpTo}. It may be ahead of the log. */
        boolean isInStep;

        int hearingsOfTheLowest;

        /** The newest sample that has a date, and that date. */
        long datedNumber;

        long datedUs;
        final Map<String, Shown> sensors = new LinkedHashMap<>();

        /** The readings that its limits have yet to be told of, by their numbers. */
        final TreeMap<Long, Sampled> forLimits = new TreeMap<>();

        @Nullable
        Entry event;

        /** An event that the next note is to put into its bag. */
        @Nullable
        Entry lasting;

        @Nullable
        EventDate lastingDate;
    }

    UnloggedBags(
            LeaderContext context,
            BiConsumer<String, @Nullable Long> onChange,
            BiConsumer<String, Sample> onGap,
            BiConsumer<String, Boolean> onDated) {
        this.onDated = onDated;
        this.onGap = onGap;
        this.context = context;
        this.onChange = onChange;
    }

    /** After a pause, the bags with what it heard of the devices that have yet to join again. Good until the next fact. */
    static Bags asLastHeard(LeaderContext context) {
        return new UnloggedBags(context, (bag, changedUs) -> {}, (bag, sample) -> {}, (bag, isGuess) -> {});
    }

    /** Gives the number up to which it has had all the device's samples. */
    long heard(DeviceSpec device, int incarnation, Sample sample) {
        Said said = said(device.getName());
        long number = sample.getNumber();
        if (said == null || said.incarnation != incarnation) {
            DeviceState state = context.state().device(device.getName());
            said = new Said();
            said.incarnation = incarnation;
            said.heardUpTo = incarnation == state.incarnation() ? state.loggedSample() : 0;
            devices.put(device.getName(), said);
        }
        long before = said.heardUpTo;
        if (!said.isInStep) {
            skipWhatTheDeviceHasDropped(said, number);
        }
        boolean isNew = number > said.heardUpTo && number - said.heardUpTo <= MOST_SAMPLES && said.numbers.add(number);
        while (said.numbers.remove(said.heardUpTo + 1)) {
            said.heardUpTo++;
            said.isInStep = true;
        }
        if (isNew) {
            said.early.put(number, new Early(sample, context.steadyUs()));
        }
        boolean isNoted = said.heardUpTo == before;
        // One that has overtaken others waits for them, since they may tell of a change or a gap before it.
        while (!said.early.isEmpty() && (!said.isInStep || said.early.firstKey() <= said.heardUpTo)) {
            take(device, said, said.early.pollFirstEntry().getValue().at(context.steadyUs()));
            isNoted = true;
        }
        if (!isNoted) {
            note(device.getName(), said, takenUs(device, said, sample));
        }
        return said.heardUpTo;
    }

    private void take(DeviceSpec device, Said said, Sample sample) {
        Long takenUs = takenUs(device, said, sample);
        onDated.accept(device.getName(), sample.hasAfterPreviousMs());
        if (Watermarks.followsGap(sample)
                || DeviceState.tellsOfSkippedReadings(device, sample, context.clusterVersion())) {
            onGap.accept(device.getName(), sample);
        }
        show(device, said, sample, takenUs);
        if (sample.getKind() == Sample.Kind.BOOT) {
            onChange.accept(device.getName(), takenUs);
        }
        if (sample.getKind() == Sample.Kind.OVERFLOW) {
            raiseOverflow(device.getName());
        }
        note(device.getName(), said, takenUs);
    }

    /** After a restore, the samples that follow the log's last will never come. But the first to come may just have overtaken them. */
    private static void skipWhatTheDeviceHasDropped(Said said, long number) {
        if (said.numbers.isEmpty()) {
            said.heardUpTo = Math.max(said.heardUpTo, number - MOST_SAMPLES / 2);
        }
        if (said.numbers.isEmpty() || number < said.numbers.first()) {
            said.hearingsOfTheLowest = 1;
        } else if (number == said.numbers.first() && ++said.hearingsOfTheLowest == HEARINGS_OF_THE_OLDEST) {
            said.heardUpTo = number - 1;
        }
    }

    /** The device will not repeat an event that the pause drops, nor its own news of those that it had no room for. */
    private void raiseOverflow(String device) {
        context.log()
                .record(Fact.newBuilder()
                        .setRaised(Alarm.newBuilder()
                                .setKind("overflow")
                                .setSubject(device)
                                .setText("events that it sensed in a pause are lost")
                                .setSinceUs(context.loop().wallUs())));
    }

    private @Nullable Said said(String name) {
        if (!devices.containsKey(name) && context.plan().devices().containsKey(name)) {
            DeviceState device = context.state().device(name);
            HeardInPause noted = context.isPaused() ? device.heardInPause() : device.beforeResume();
            if (noted != null) {
                devices.put(name, recalled(noted));
            }
        }
        return devices.get(name);
    }

    private static Said recalled(HeardInPause noted) {
        Said said = new Said();
        said.incarnation = noted.getIncarnation();
        said.heardUpTo = noted.getUpTo();
        for (HeardInPause.Sensor sensor : noted.getSensorsList()) {
            Entry entry = sensor.hasReading() ? Protos.entry(sensor.getReading()) : null;
            said.sensors.put(sensor.getPoint(), new Shown(sensor.getSample(), entry));
        }
        return said;
    }

    private void note(String name, Said said, @Nullable Long takenUs) {
        HeardInPause.Builder noted = HeardInPause.newBuilder()
                .setDevice(name)
                .setIncarnation(said.incarnation)
                .setUpTo(said.heardUpTo)
                .setIsFed(true);
        if (takenUs != null) {
            noted.setTakenSteadyUs(takenUs);
        }
        if (said.lasting != null) {
            noted.setLastingEvent(Protos.data(said.lasting));
            said.lasting = null;
            if (said.lastingDate != null) {
                noted.setEventDate(said.lastingDate);
            }
        }
        Map<Long, Sampled> inOrder = said.forLimits.headMap(said.heardUpTo, true);
        noted.addAllForLimits(inOrder.values());
        inOrder.clear();
        said.sensors.forEach((point, shown) -> {
            HeardInPause.Sensor.Builder sensor =
                    noted.addSensorsBuilder().setPoint(point).setSample(shown.number);
            if (shown.entry != null) {
                sensor.setReading(Protos.data(shown.entry));
            }
        });
        context.log().record(Fact.newBuilder().setHeardInPause(noted));
    }

    private void show(DeviceSpec device, Said said, Sample sample, @Nullable Long takenUs) {
        boolean isReading = sample.getKind() == Sample.Kind.READING;
        if (!(isReading || sample.getKind() == Sample.Kind.NO_READING)
                || sample.getPoint() < 0
                || sample.getPoint() >= device.getPointsCount()) {
            return;
        }
        DeviceState state = context.state().device(device.getName());
        PointSpec point = device.getPoints(sample.getPoint());
        Entry entry = isReading
                ? new Entry(
                        DeviceTupleIds.sampled(state.incarnation(), state.loggedSample() + sample.getNumber()),
                        Tuple.point(point.getName(), Protos.value(sample.getValue())))
                : null;
        if (entry != null && LastingEvents.areOf(point) && keep(device, said, sample, entry.tuple(), takenUs)) {
            return;
        }
        if (point.getRole() == PointSpec.Role.EVENT) {
            if (entry != null) {
                raiseOverflow(device.getName());
            }
            said.event = entry;
            onChange.accept(device.getName(), takenUs);
            said.event = null;
            onChange.accept(device.getName(), takenUs);
        } else if (point.getRole() == PointSpec.Role.SENSOR) {
            if (isReading && sample.hasValue()) {
                keepForLimits(device.getName(), said, sample);
            }
            Shown before = said.sensors.put(point.getName(), new Shown(sample.getNumber(), entry));
            onChange.accept(device.getName(), takenUs);
            if (before != null && before.number > sample.getNumber()) {
                said.sensors.put(point.getName(), before);
                onChange.accept(device.getName(), takenUs);
            }
        }
    }

    /** False if the device could not be given the event back. One that a power cut has followed has no sure date. */
    private boolean keep(DeviceSpec device, Said said, Sample sample, Tuple tuple, @Nullable Long takenUs) {
        EventCheck check = context.state().device(device.getName()).eventCheck();
        if (check == null || check.getIncarnation() != said.incarnation) {
            return false;
        }
        Entry event = new Entry(DeviceTupleIds.sampled(said.incarnation, sample.getNumber()), tuple);
        if (LastingEvents.of(context.state(), device).stream().anyMatch(kept -> kept.id() == event.id())) {
            return true;
        }
        if (!LastingEvents.canBeGivenBack(context.state(), device, List.of(event))) {
            return false;
        }
        said.lasting = event;
        said.lastingDate = takenUs == null || !sample.hasAgeMs()
                ? null
                : EventDate.newBuilder()
                        .setLikelySteadyUs(takenUs - Integer.toUnsignedLong(sample.getMadeEarlierMs()) * 1_000)
                        .setDoubtUs(Math.max(sample.getMayBeOlderMs(), sample.getUnsureMs()) * 1_000L)
                        .build();
        return true;
    }

    /** A reading whose age a power cut has lost counts from now. */
    private void keepForLimits(String device, Said said, Sample sample) {
        if (!context.plan().limitsOn(device).isEmpty()) {
            said.forLimits.put(
                    sample.getNumber(),
                    Sampled.newBuilder()
                            .setDevice(device)
                            .setSample(sample.toBuilder().setAgeMs(sample.getAgeMs()))
                            .setTakenSteadyUs(context.steadyUs() - sample.getAgeMs() * 1000)
                            .build());
        }
    }

    /** A sample from before a power cut is dated from the one before it, as the log would date it. */
    private @Nullable Long takenUs(DeviceSpec device, Said said, Sample sample) {
        if (!sample.hasAgeMs() && !sample.hasAfterPreviousMs()) {
            return null;
        }
        long previousUs = said.datedNumber > 0 && said.datedNumber < sample.getNumber()
                ? said.datedUs
                : context.state().device(device.getName()).sampledUs();
        long takenUs = sample.hasAgeMs()
                ? context.steadyUs() - sample.getAgeMs() * 1000
                : Math.min(context.steadyUs(), previousUs + sample.getAfterPreviousMs() * 1000);
        if (sample.getNumber() > said.datedNumber) {
            said.datedNumber = sample.getNumber();
            said.datedUs = takenUs;
        }
        return takenUs;
    }

    @Override
    public Iterator<Entry> find(String bag, Pattern pattern) {
        Iterator<Entry> logged = context.state().shardBags().find(bag, pattern);
        Said said = said(bag);
        if (said == null) {
            return logged;
        }
        List<Entry> entries = new ArrayList<>();
        if (said.event != null) {
            entries.add(said.event);
        }
        for (Shown shown : said.sensors.values()) {
            if (shown.entry != null) {
                entries.add(shown.entry);
            }
        }
        entries.removeIf(entry -> !pattern.fits(entry.tuple()));
        logged.forEachRemaining(entry -> {
            if (said.sensors.keySet().stream()
                    .map(Value::of)
                    .noneMatch(entry.tuple().get(0)::equals)) {
                entries.add(entry);
            }
        });
        return entries.iterator();
    }
}
