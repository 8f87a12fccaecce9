package org.rouse.verification.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.record.DeviceLine;
import org.rouse.record.RecordLine;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.verification.checks.Votes;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.CommittedPart;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;
import org.rouse.verification.room.Expected;

/** The figures about how long transactions, locks, samples and timers took. */
final class DelayFigures {
    private DelayFigures() {}

    static void write(History history, ObjectNode json) {
        Distribution halfApplied =
                new Distribution(history.commits().stream().flatMapToLong(DelayFigures::halfAppliedUs));
        halfApplied.writeTo(json.putObject("half_applied_ms"));
        halfApplied.writeHistogramTo(json.putArray("half_applied_ms_histogram"));
        new Distribution(history.devices().stream().flatMapToLong(device -> boundLocksUs(history, device)))
                .writeTo(json.putObject("lock_ms"));
        new Distribution(Votes.contradictions(history).stream().mapToLong(Votes.Contradiction::staleUs))
                .writeTo(json.putObject("stale_ms"));
        writeHardwareLag(history.record().extras(RecordLine.TimerLag.class), json.putObject("hardware_lag_ms"));
        writeAppliedLag(history, json);
        writeSampleLag(history, json);
    }

    private static LongStream halfAppliedUs(Commit commit) {
        if (commit.attempt().follows() != null) {
            return LongStream.empty();
        }
        LongSummaryStatistics acts = commit.partsOfAllStages().stream()
                .flatMap(part -> part.changes().stream())
                .filter(change -> change.event() == DeviceLine.Event.ACT)
                .mapToLong(DeviceLine::atUs)
                .summaryStatistics();
        return acts.getCount() < 2 ? LongStream.empty() : LongStream.of(acts.getMax() - acts.getMin());
    }

    private static LongStream boundLocksUs(History history, DeviceHistory device) {
        Spans outages = history.outages().of(device);
        return device.locks().stream()
                .filter(lock -> !outages.touches(lock.taken().atUs(), lock.endUs(history.endUs())))
                .mapToLong(lock -> lock.endUs(history.endUs()) - lock.taken().atUs());
    }

    private static void writeHardwareLag(List<RecordLine.TimerLag> histogram, ObjectNode json) {
        long count = histogram.stream().mapToLong(RecordLine.TimerLag::count).sum();
        long below = 0;
        long p99Us = 0;
        long maxUs = 0;
        for (RecordLine.TimerLag bucket : histogram) {
            p99Us = below < Distribution.rank(count, 990) ? bucket.lateUs() : p99Us;
            maxUs = bucket.count() > 0 ? bucket.lateUs() : maxUs;
            below += bucket.count();
        }
        json.put("count", count).put("p99", Times.millis(p99Us)).put("max", Times.millis(maxUs));
    }

    /** Null if the run did not note it. A part that acted and never showed counts as endless. */
    private static void writeAppliedLag(History history, ObjectNode json) {
        Map<CommittedPart, Long> shownUs = new HashMap<>();
        history.record()
                .extras(RecordLine.ShownApplied.class)
                .forEach(line -> shownUs.put(history.part(line.txn(), line.device()), line.atUs()));
        writeIfNoted(json, "applied_lag_ms", shownUs, appliedLagsUs(history.commits().stream(), shownUs));
        Set<String> safetyRules = history.scenario().site().rules().stream()
                .filter(rule -> rule.priority() == Priority.SAFETY)
                .map(Rule::name)
                .collect(Collectors.toSet());
        Stream<Commit> awaited = history.commits().stream().filter(commit -> isAwaited(commit, safetyRules));
        writeIfNoted(json, "awaited_applied_lag_ms", shownUs, appliedLagsUs(awaited, shownUs));
    }

    /** A client, a person or a later stage waits to see its parts applied. */
    private static boolean isAwaited(Commit commit, Set<String> safetyRules) {
        return commit.attempt().key() != null
                || commit.promisedOps() > 0
                || safetyRules.contains(commit.attempt().rule());
    }

    private static LongStream appliedLagsUs(Stream<Commit> commits, Map<CommittedPart, Long> shownUs) {
        return commits.flatMap(commit -> commit.parts().stream())
                .filter(part -> !part.changes().isEmpty() && part.applied())
                .mapToLong(part -> lagUs(part.appliedUs(), shownUs.get(part)));
    }

    /** From each published row after the warm-up, and before the run began to close, until it could be read. */
    private static void writeSampleLag(History history, ObjectNode json) {
        Map<RecordLine.ShownSample, Long> shownUs = new HashMap<>();
        history.record()
                .extras(RecordLine.ShownSample.class)
                .forEach(line -> shownUs.put(new RecordLine.ShownSample(0, line.device(), line.id()), line.atUs()));
        long warmupUs = Times.micros(history.scenario().settings().warmup());
        LongStream lags = history.record().devices().stream()
                .filter(line -> line.event() == DeviceLine.Event.PUBLISH && line.row() > 0)
                .filter(line -> history.takenUs(line) >= warmupUs && line.atUs() < history.closingUs())
                .mapToLong(line -> lagUs(
                        history.takenUs(line), shownUs.get(new RecordLine.ShownSample(0, line.device(), line.id()))));
        writeIfNoted(json, "sample_lag_ms", shownUs, lags);
    }

    private static void writeIfNoted(ObjectNode json, String field, Map<?, Long> shownUs, LongStream lags) {
        if (shownUs.isEmpty()) {
            json.putNull(field);
        } else {
            new Distribution(lags).writeTo(json.putObject(field));
        }
    }

    private static long lagUs(long fromUs, @Nullable Long shownUs) {
        return shownUs == null ? Expected.ENDLESS_US : Math.max(0, shownUs - fromUs);
    }
}
