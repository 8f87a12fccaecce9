package org.rouse.coordinator.trends;

import static java.util.Objects.requireNonNull;
import static org.rouse.shard.recording.TrendSample.DAY_US;
import static org.rouse.shard.recording.TrendSample.TICK_US;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.BlockOutline;
import org.rouse.coordinator.volumes.Volume;
import org.rouse.coordinator.volumes.VolumeStore;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.TrendPage;
import org.rouse.messages.proto.TrendQuery;
import org.rouse.messages.proto.TrendRow;
import org.rouse.rules.Names;
import org.rouse.shard.recording.PointValues;
import org.rouse.shard.recording.TrendDates;
import org.rouse.shard.recording.TrendSample;
import org.rouse.shard.recording.TrendSample.Role;
import org.rouse.shard.state.Plan;
import org.rouse.tuples.Value;

/** Finds one page of a device's trends, or of one point's. It reads the disk. Its bounds are dates, and only the samples have ticks. */
public final class TrendSearch {
    private static final int MOST_ROWS = 10_000;
    private static final long CLOCKS_AGREE_TICKS = 60_000_000 / TICK_US;
    /** A page ends early rather than hold many more than these in memory. */
    private static final int MOST_SAMPLES = 1 << 19;

    /** Each way to read a name as that of a device which has left the site costs a search. */
    private static final int MOST_FORMER_DEVICES = 32;

    private final VolumeStore.Contents<TrendSample> trends;
    private final TrendDates dates;
    /** For each series, the last log entry of the volumes in which it has been found. */
    private final Map<String, Long> lastEntries = new HashMap<>();

    private final Subject subject;
    private final long since;
    private final long every;
    private final SortedMap<String, List<TrendSample>> found = new TreeMap<>();
    private long until;
    private boolean showsAMisdatedSample;

    /** The point is null for all of the device's. */
    private record Subject(String device, @Nullable String point) {
        boolean wants(String series) {
            return series.startsWith(device)
                    && series.startsWith(" ", device.length())
                    && (point == null
                            || Role.of(series) == Role.SIGHT
                            || Role.point(series).equals(point));
        }
    }

    private TrendSearch(
            VolumeStore.Contents<TrendSample> trends, TrendDates dates, Subject subject, TrendQuery query, long until) {
        this.trends = trends;
        this.dates = dates;
        this.subject = subject;
        this.until = until;
        since = query.getSinceUs() / TICK_US;
        every = query.getEveryMs() * 1000 / TICK_US;
    }

    /** A device that has left the site, or has been renamed, is found under the name that it had. */
    public static ShardReply answer(
            VolumeStore.Contents<TrendSample> trends, TrendDates dates, TrendQuery query, Plan plan, long wallUs) {
        long now = Math.max(wallUs / TICK_US, dates.latest());
        // If the present clock is the wrong one, what is asked for is shown under earlier dates.
        boolean isMisdated = query.getSinceUs() / TICK_US > now + CLOCKS_AGREE_TICKS
                && dates.wasReached(query.getSinceUs() / TICK_US);
        long until =
                Math.min(now + 1, query.getUntilUs() == 0 ? Long.MAX_VALUE : (query.getUntilUs() - 1) / TICK_US + 1);
        List<Subject> readings = readingsOf(query.getName());
        List<Subject> inSite = readings.stream()
                .filter(subject -> plan.devices().containsKey(subject.device))
                .toList();
        Stream<Subject> former =
                readings.stream().filter(subject -> !inSite.contains(subject)).limit(MOST_FORMER_DEVICES);
        for (Subject subject : Stream.concat(inSite.stream(), former).toList()) {
            TrendPage.Builder page = new TrendSearch(trends, dates, subject, query, until)
                    .page(plan.devices().get(subject.device));
            if (page.getSeriesCount() > 0) {
                return ShardReply.newBuilder()
                        .setTrend(page.setIncomplete(!trends.whole()
                                        || isMisdated
                                        || page.getIncomplete()
                                        || MisdatedSamples.mayBelongIn(
                                                trends, dates, query.getSinceUs() / TICK_US, until))
                                .setTimeZone(plan.source().getTimeZone()))
                        .build();
            }
        }
        for (Subject subject : inSite.isEmpty() ? readings : List.<Subject>of()) {
            if (plan.stores().contains(subject.device)) {
                return ShardReply.newBuilder()
                        .setNotFound(subject.device + " is a store bag, and only devices have trends; 'rouse history "
                                + subject.device + "' shows what changed it")
                        .build();
            }
        }
        String hint = inSite.isEmpty()
                ? readings.stream()
                        .map(subject -> plan.suggestion(subject.device))
                        .filter(text -> !text.isEmpty())
                        .findFirst()
                        .orElse("")
                : requireNonNull(plan.devices().get(inSite.get(0).device)).getPointsList().stream()
                        .filter(point -> Role.of(point) != null)
                        .map(PointSpec::getName)
                        .collect(Collectors.joining(", ", "; the device has ", " and health"));
        return ShardReply.newBuilder()
                .setNotFound("there is no trend of " + Names.quoted(query.getName()) + " in that time"
                        + (trends.whole() ? "" : ", but some of the building's trends are missing") + hint)
                .build();
    }

    /** A dot or a slash may be part of a device's name, or stand before a point's. */
    private static List<Subject> readingsOf(String name) {
        List<Subject> readings = new ArrayList<>(List.of(new Subject(name, null)));
        for (int at = name.length() - 2; at > 0; at--) {
            if (name.charAt(at) == '.' || name.charAt(at) == '/') {
                readings.add(new Subject(name.substring(0, at), name.substring(at + 1)));
            }
        }
        return readings;
    }

    private TrendPage.Builder page(@Nullable DeviceSpec spec) {
        long wanted = until;
        if (spec != null) {
            found.put(Role.HEALTH.series(subject.device, PointValues.HEALTH), new ArrayList<>());
            for (PointSpec point : spec.getPointsList()) {
                Role role = Role.of(point);
                if (role != null) {
                    found.put(role.series(subject.device, point.getName()), new ArrayList<>());
                }
            }
            found.keySet().removeIf(series -> !subject.wants(series));
        }
        gather();
        List<TrendSample> sights =
                Objects.requireNonNullElse(found.remove(Role.SIGHT.series(subject.device, "")), List.of());
        int share = Math.max(2, MOST_ROWS / Math.max(1, found.size()));
        if (every > 0) {
            until = Math.min(until, since + share * every);
        } else {
            found.values().forEach(samples -> samples.stream()
                    .filter(sample -> dates.of(sample.tick()) > since)
                    .skip(share)
                    .findFirst()
                    .ifPresent(beyond -> until = Math.min(until, dates.of(beyond.tick()))));
        }
        TrendPage.Builder page = TrendPage.newBuilder()
                .setIncomplete(showsAMisdatedSample)
                .setNextUs(until < wanted ? until * TICK_US : 0);
        found.forEach((series, samples) -> page.addSeriesBuilder()
                .setDevice(subject.device)
                .setPoint(Role.point(series))
                .setRole(Protos.word(Role.of(series)))
                .addAllRows(since >= until ? List.of() : rows(Role.of(series), samples, sights)));
        return page;
    }

    private List<TrendRow> rows(Role role, List<TrendSample> samples, List<TrendSample> sights) {
        if (every > 0) {
            IntervalRows intervals = new IntervalRows(since, every);
            play(role, samples, sights, intervals);
            return intervals.upTo(until);
        }
        List<TrendRow> rows = new ArrayList<>();
        Playback.Viewer changes = new Playback.Viewer() {
            @Override
            public void stands(long tick, @Nullable Value value, boolean carried) {
                TrendRow.Builder row =
                        TrendRow.newBuilder().setAtUs(tick * TICK_US).setCarried(carried);
                rows.add((value == null ? row : row.setValue(Protos.data(value))).build());
            }

            @Override
            public void instant(long tick, Value value) {
                rows.add(TrendRow.newBuilder()
                        .setAtUs(tick * TICK_US)
                        .setValue(Protos.data(value))
                        .setInstant(true)
                        .build());
            }
        };
        play(role, samples, sights, changes);
        return rows;
    }

    private void play(Role role, List<TrendSample> samples, List<TrendSample> sights, Playback.Viewer viewer) {
        new Playback(role, dates, since, until, viewer).play(samples, sights);
    }

    /** It starts with the day before, since that of the start may not have repeated its values yet. */
    private void gather() {
        long fromUs = (dates.firstTickAt(since) * TICK_US / DAY_US - 1) * DAY_US;
        List<Volume> volumes = trends.volumes().stream()
                .filter(volume ->
                        volume.outline().getBlockBytes() > 0 && volume.outline().getLatestUs() >= fromUs)
                .toList();
        long count = 0;
        for (Volume volume : volumes) {
            long first = dates.of(volume.outline().getEarliestUs() / TICK_US);
            if (count > MOST_SAMPLES && first > since + every) {
                until = Math.min(until, first - (first - since) % Math.max(1, every));
            }
            if (first < until) {
                count += read(volume);
            }
        }
        TrendFormat.bySeries(trends.unwritten().stream()
                        .filter(sample -> subject.wants(sample.series()))
                        .toList())
                .values()
                .forEach(samples -> add(samples, trends.unwrittenAfter(), Long.MAX_VALUE));
    }

    private long read(Volume volume) {
        String prefix = subject.device + " ";
        List<BlockOutline> index = volume.index();
        long soundTick = MisdatedSamples.latestSoundTick(volume, dates);
        long count = 0;
        for (int at = 0; at < index.size(); at++) {
            String first = index.get(at).getFirstKey();
            if (first.startsWith(prefix)
                    || (first.compareTo(prefix) < 0
                            && (at + 1 == index.size()
                                    || index.get(at + 1).getFirstKey().compareTo(prefix) > 0))) {
                for (TrendFormat.Stored stored : TrendFormat.read(volume, index.get(at))) {
                    if (subject.wants(stored.series())) {
                        List<TrendSample> samples = stored.samples();
                        add(samples, volume.afterEntry(), volume.lastEntry());
                        showsAMisdatedSample |= samples.stream()
                                .anyMatch(sample -> sample.tick() > soundTick && dates.of(sample.tick()) < until);
                        count += samples.size();
                    }
                }
            }
        }
        return count;
    }

    private void add(List<TrendSample> samples, long afterEntry, long lastEntry) {
        String series = samples.get(0).series();
        boolean sharesEntries = afterEntry < lastEntries.getOrDefault(series, 0L);
        TrendFormat.extend(found.computeIfAbsent(series, any -> new ArrayList<>()), samples, sharesEntries);
        lastEntries.merge(series, lastEntry, Math::max);
    }
}
