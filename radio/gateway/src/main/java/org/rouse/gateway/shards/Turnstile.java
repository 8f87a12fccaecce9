package org.rouse.gateway.shards;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.ShardItem;
import org.rouse.platform.Loop;

/**
 * Lets devices' reports through to a leader that is short of processor time, no faster than it asks for. Reports are what
 * start new work, so all else stays prompt: votes, outcomes, and the devices of {@code safety} rules.
 *
 * <p>The newest report goes first, since its vote is fresh and its match still lasts. One that waits gathers its device's later
 * samples and swallows its repeats. To the shard that is only a slow radio: nothing is lost, and ages include the wait.
 */
final class Turnstile {
    /** It then goes on alone, so that the shard unlocks its device, which listens for as long as it is locked. */
    private static final long OFFER_WAITS_US = 500_000;

    /** A report goes out of turn after this long and a few gaps. The further behind the leader is, the fewer it can take. */
    private static final long LONGEST_WAIT_US = 9_000_000;

    private static final int LONGEST_WAIT_GAPS = 5;

    private static final long LOOK_EVERY_US = 100_000;

    private final Loop loop;
    private final Consumer<GatewayItem> shard;
    /** By device, the oldest first. */
    private final Map<Integer, Report> waiting = new LinkedHashMap<>();

    private Set<Integer> urgent = Set.of();
    private long gapUs;
    private long passedUs = Long.MIN_VALUE / 2;
    private boolean looking;

    private record Heard(GatewayItem item, long atUs) {}

    private static final class Report {
        final int device;
        final long sinceUs;
        /** A device has only so many that are not logged. */
        final TreeMap<Long, Heard> samples = new TreeMap<>();

        @Nullable
        Heard offer;

        long newestUs;
        long offeredUs;

        Report(int device, long sinceUs) {
            this.device = device;
            this.sinceUs = sinceUs;
        }
    }

    Turnstile(Loop loop, Consumer<GatewayItem> shard) {
        this.loop = loop;
        this.shard = shard;
    }

    /** For a new session, to which the cell tells again whatever the log lacks. */
    void reset(List<Integer> urgentDevices) {
        urgent = Set.copyOf(urgentDevices);
        waiting.clear();
        gapUs = 0;
    }

    /** Zero lets everything through. */
    void setGap(long us) {
        gapUs = us;
    }

    /** A repeat of what the log has by now must not use up a turn. */
    void note(ShardItem item) {
        Report report = item.hasLogged() ? waiting.get(item.getDevice()) : null;
        if (report != null) {
            report.samples.headMap(item.getLogged(), true).clear();
            if (report.samples.isEmpty()) {
                pass(report);
            }
        }
    }

    void take(GatewayItem item) {
        Report report = waiting.isEmpty() ? null : waiting.get(item.getDevice());
        if (item.hasSample() && (report != null || (gapUs > 0 && !urgent.contains(item.getDevice())))) {
            keep(item);
        } else if (report != null && mayWait(item.getOffer(), report)) {
            report.offeredUs = report.offer == null ? loop.nowUs() : report.offeredUs;
            report.offer = new Heard(item, loop.nowUs());
        } else {
            // A vote counts only once the log has the samples before it.
            if (report != null && (item.hasVote() || item.hasOffer() || item.hasJoin())) {
                pass(report);
            }
            shard.accept(item);
        }
    }

    /** The lapse of an offer that the shard has had withdraws a vote. */
    private static boolean mayWait(Offer offer, Report report) {
        return offer.getNumber() > 0
                && offer.getKind() == Offer.Kind.WITH_REPORT
                && (report.offer == null
                        ? offer.hasAgeMs() || report.samples.containsKey(offer.getSample())
                        : report.offer.item.getOffer().getNumber() == offer.getNumber());
    }

    private void keep(GatewayItem sample) {
        long nowUs = loop.nowUs();
        Report report = waiting.computeIfAbsent(sample.getDevice(), device -> new Report(device, nowUs));
        if (report.samples.putIfAbsent(sample.getSample().getNumber(), new Heard(sample, nowUs)) == null) {
            report.newestUs = nowUs;
        }
        lookLater();
    }

    private void lookLater() {
        if (!looking && !waiting.isEmpty()) {
            looking = true;
            loop.after(Math.max(0, Math.min(LOOK_EVERY_US, passedUs + gapUs - loop.nowUs())), this::look);
        }
    }

    private void look() {
        looking = false;
        long nowUs = loop.nowUs();
        for (Report report : List.copyOf(waiting.values())) {
            if (nowUs - report.sinceUs >= LONGEST_WAIT_US + LONGEST_WAIT_GAPS * gapUs) {
                passedUs = nowUs;
                pass(report);
            } else if (nowUs - report.offeredUs >= OFFER_WAITS_US) {
                passOffer(report);
            }
        }
        if (!waiting.isEmpty() && nowUs - passedUs >= gapUs) {
            passedUs = nowUs;
            pass(Collections.max(waiting.values(), Comparator.comparingLong(report -> report.newestUs)));
        }
        lookLater();
    }

    private void pass(Report report) {
        waiting.remove(report.device);
        report.samples.values().forEach(sample -> shard.accept(aged(sample)));
        passOffer(report);
    }

    private void passOffer(Report report) {
        if (report.offer != null) {
            shard.accept(aged(report.offer));
            report.offer = null;
        }
    }

    private GatewayItem aged(Heard heard) {
        long waitedMs = (loop.nowUs() - heard.atUs + 999) / 1_000;
        GatewayItem.Builder item = heard.item.toBuilder();
        if (item.getSample().hasAgeMs()) {
            item.getSampleBuilder().setAgeMs(item.getSample().getAgeMs() + waitedMs);
        } else if (item.getOffer().hasAgeMs()) {
            item.getOfferBuilder().setAgeMs(item.getOffer().getAgeMs() + waitedMs);
        }
        return item.build();
    }
}
