package org.rouse.shard.cells;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.Reports;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Sample;
import org.rouse.shard.leading.Lane;
import org.rouse.tuples.Extremes;
import org.rouse.tuples.Value;

/** What one device has reported and its leader has had no time for. It gathers the device's later samples, and swallows its repeats. */
final class WaitingReport {
    private static final int MOST_ITEMS = 256;

    final DeviceSpec device;
    final long sinceUs;

    boolean isOverdue;

    private Lane.@Nullable Place place;

    /** A device has only so many that are not logged. */
    private final TreeMap<Long, Heard> samples = new TreeMap<>();

    /** By number. Each event has its own. */
    private final TreeMap<Long, Heard> offers = new TreeMap<>();

    private record Heard(GatewayItem item, long atUs) {
        GatewayItem aged(long nowUs) {
            return Reports.afterWaiting(item, nowUs - atUs);
        }
    }

    WaitingReport(DeviceSpec device, long sinceUs) {
        this.device = device;
        this.sinceUs = sinceUs;
    }

    /** Gives up its place in the leader's lanes, for another or for none. */
    void moveTo(Lane.@Nullable Place next) {
        if (place != null) {
            place.leave();
        }
        place = next;
    }

    /** False for a repeat. */
    boolean keepSample(GatewayItem sample, long nowUs) {
        return samples.putIfAbsent(sample.getSample().getNumber(), new Heard(sample, nowUs)) == null;
    }

    /** No device has more unlogged, so a gateway that sends more makes them up. */
    boolean isFull() {
        return samples.size() + offers.size() >= MOST_ITEMS;
    }

    /** That of its samples. */
    int incarnation() {
        return samples.firstEntry().getValue().item.getIncarnation();
    }

    /** False if it cannot wait. The lapse of an offer that the shard has read withdraws a vote. */
    boolean keepOffer(GatewayItem item, long nowUs) {
        Offer heard = item.getOffer();
        boolean mayWait = Reports.isOffer(item)
                && (heard.hasAgeMs()
                        || samples.containsKey(heard.getSample())
                        || offers.containsKey(heard.getNumber()));
        if (mayWait) {
            Heard first = offers.get(heard.getNumber());
            if (first == null || !heard.hasAgeMs()) {
                offers.put(heard.getNumber(), new Heard(item, first == null ? nowUs : first.atUs));
            }
        }
        return mayWait;
    }

    long oldestAgeUs(long nowUs) {
        Heard oldest = samples.firstEntry().getValue();
        return oldest.item.getSample().getAgeMs() * 1_000 + nowUs - oldest.atUs;
    }

    /** Those that have waited at least this long. */
    List<GatewayItem> takeOffers(long waitedUs, long nowUs) {
        List<GatewayItem> taken = new ArrayList<>(0);
        offers.values().removeIf(offer -> nowUs - offer.atUs >= waitedUs && taken.add(offer.aged(nowUs)));
        return taken;
    }

    /** In order. With {@code merges}, each run of one sensor's readings is only its newest, with a summary of the rest. */
    List<GatewayItem> samples(long nowUs, boolean merges) {
        List<GatewayItem> items = new ArrayList<>();
        List<GatewayItem> run = new ArrayList<>();
        for (Heard heard : samples.values()) {
            if (!run.isEmpty() && !(merges && replaces(heard.item, run.get(run.size() - 1)))) {
                items.add(newestOf(run));
                run.clear();
            }
            run.add(heard.aged(nowUs));
        }
        if (!run.isEmpty()) {
            items.add(newestOf(run));
        }
        return items;
    }

    private static boolean replaces(GatewayItem newer, GatewayItem older) {
        return isPlainReading(newer.getSample())
                && isPlainReading(older.getSample())
                && newer.getIncarnation() == older.getIncarnation()
                && newer.getSample().getNumber() == older.getSample().getNumber() + 1
                && newer.getSample().getPoint() == older.getSample().getPoint()
                && Extremes.of(valueOf(newer), valueOf(older)) != null;
    }

    private static boolean isPlainReading(Sample sample) {
        return sample.getKind() == Sample.Kind.READING
                && sample.hasValue()
                && sample.hasAgeMs()
                && !sample.getFollowsGap();
    }

    private static GatewayItem newestOf(List<GatewayItem> run) {
        GatewayItem first = run.get(0);
        if (run.size() == 1) {
            return first;
        }
        Extremes extremes = new Extremes(valueOf(first), valueOf(first));
        for (GatewayItem skipped : run.subList(1, run.size() - 1)) {
            extremes = extremes.with(valueOf(skipped));
        }
        GatewayItem.Builder newest = run.get(run.size() - 1).toBuilder();
        long spanMs = first.getSample().getAgeMs() - newest.getSample().getAgeMs();
        newest.getSampleBuilder()
                .getSkippedBuilder()
                .setCount(run.size() - 1)
                .setLeast(Protos.data(extremes.least()))
                .setGreatest(Protos.data(extremes.greatest()))
                .setSpanMs((int) Math.max(0, Math.min(spanMs, Integer.MAX_VALUE)));
        return newest.build();
    }

    private static Value valueOf(GatewayItem reading) {
        return Protos.value(reading.getSample().getValue());
    }
}
