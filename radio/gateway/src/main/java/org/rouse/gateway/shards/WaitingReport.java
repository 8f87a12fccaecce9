package org.rouse.gateway.shards;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Sample;
import org.rouse.tuples.Extremes;
import org.rouse.tuples.Value;

/** What one device has reported and its shard has yet to be given. It gathers the device's later samples, and swallows its repeats. */
final class WaitingReport {
    final int device;
    final long sinceUs;

    /** A device has only so many that are not logged. */
    private final TreeMap<Long, Heard> samples = new TreeMap<>();

    /** By number. Each event has its own. */
    private final TreeMap<Long, Heard> offers = new TreeMap<>();

    private long newestUs;

    private record Heard(GatewayItem item, long atUs) {
        /** An offer's age is rounded up and a sample's down, so that no vote seems fresher, and no timer further on, than it is. */
        GatewayItem aged(long nowUs) {
            GatewayItem.Builder aged = item.toBuilder();
            if (item.getSample().hasAgeMs()) {
                aged.getSampleBuilder().setAgeMs(item.getSample().getAgeMs() + (nowUs - atUs) / 1_000);
            } else if (item.getOffer().hasAgeMs()) {
                aged.getOfferBuilder().setAgeMs(item.getOffer().getAgeMs() + (nowUs - atUs + 999) / 1_000);
            }
            return aged.build();
        }
    }

    WaitingReport(int device, long sinceUs) {
        this.device = device;
        this.sinceUs = sinceUs;
    }

    void keepSample(GatewayItem sample, long nowUs) {
        if (samples.putIfAbsent(sample.getSample().getNumber(), new Heard(sample, nowUs)) == null) {
            newestUs = nowUs;
        }
    }

    /** False if it cannot wait. The lapse of an offer that the shard has had withdraws a vote. */
    boolean keepOffer(GatewayItem item, long nowUs) {
        Offer heard = item.getOffer();
        boolean mayWait = heard.getNumber() > 0
                && heard.getKind() == Offer.Kind.WITH_REPORT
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

    /** When its newest sample came. */
    long newestUs() {
        return newestUs;
    }

    long oldestAgeUs(long nowUs) {
        Heard oldest = samples.firstEntry().getValue();
        return oldest.item.getSample().getAgeMs() * 1_000 + nowUs - oldest.atUs;
    }

    /** Drops what the log has, and tells whether that was all. */
    boolean isLoggedBy(long number) {
        samples.headMap(number, true).clear();
        return samples.isEmpty();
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
