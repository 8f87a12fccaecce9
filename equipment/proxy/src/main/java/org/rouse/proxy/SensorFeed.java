package org.rouse.proxy;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rouse.device.Reading;
import org.rouse.device.Uptime;
import org.rouse.device.memory.Backlog;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.RamBudget;
import org.rouse.device.sensing.Sampler;
import org.rouse.platform.Loop;
import org.rouse.tuples.Value;

/**
 * Gives the {@link Sampler} what the sensors show: first each waiting report, at its own time, and then the present readings.
 *
 * <p>Sample times never go back. So where reports bear times, no reading or heartbeat is dated after the last of them, and a backlog
 * still fits in however late it comes. A report from before a sample that could not wait, such as that of a start, says by how much.
 *
 * <p>A report whose lesser readings must wait for the {@linkplain SampleLanes pace} holds up those after it, so that none is lost. If
 * {@code safety} needs a later one, or they are a flood, they are hurried through, and of the lesser readings only the newest are owed.
 */
final class SensorFeed {
    private final Equipment equipment;
    private final Loop loop;
    private final ReportQueue reports;
    private final WiredBoard board;
    private final Memory memory;
    private final Sampler sampler;
    private final ShardTalk talk;
    private final SampleLanes lanes;
    private final Map<Integer, Value> sensed = new HashMap<>();
    /** The oldest report, if it has been sensed and some of its readings wait for the pace. */
    private ReportQueue.@Nullable Report begun;

    private boolean safetyAsks;

    SensorFeed(
            Equipment equipment,
            Loop loop,
            ReportQueue reports,
            WiredBoard board,
            Memory memory,
            Sampler sampler,
            ShardTalk talk,
            SampleLanes lanes) {
        this.equipment = equipment;
        this.loop = loop;
        this.reports = reports;
        this.board = board;
        this.memory = memory;
        this.sampler = sampler;
        this.talk = talk;
        this.lanes = lanes;
    }

    void surveyed(Driver.Round round, boolean answers) {
        // A gap ends with the first report after it, or else now.
        board.earlierBy(isBehind() ? ageOfTheReportsUs() : 0, () -> talk.surveyed(round.endsBlindTime()));
        if (answers) {
            catchUp();
        }
        if (!isBehind()) {
            asOfTheReports(() -> sense(round.readings()));
            sampler.fitnessChanged();
        }
    }

    /** The reports that have waited for the join go before the present readings. */
    void joined() {
        if (isBehind()) {
            sensed.clear();
        }
        begun = null;
        sampler.start();
    }

    /** What the sampler is to find at a sensor. That is nothing from a report that has yet to be taken. */
    Optional<Value> shown(int point, Optional<Value> present, boolean isOwed) {
        Optional<Value> given = Optional.ofNullable(sensed.get(point));
        return isBehind() ? given : isOwed ? given.or(() -> present) : present;
    }

    /** In each turn while the equipment answers. Says whether the last waiting report has now been taken. */
    boolean tick() {
        boolean wasBehind = isBehind();
        catchUp();
        asOfTheReports(sampler::tick);
        return wasBehind && !isBehind();
    }

    /** Whether the bag lacks the sensor's present reading, or a change on the way to it. */
    boolean isBehindAt(int point, @Nullable Value present) {
        Value inBag = sensed.get(point);
        return isBehind() && (inBag == null || !inBag.equals(present) || reports.mayChange(point, inBag));
    }

    void skipAFlood() {
        safetyAsks = true;
        ReportQueue.Report oldest = reports.oldest();
        if (!lanes.pacesReadings() || (oldest != null && !hasRoomFor(oldest))) {
            reports.mergeIfFlooded(loop.nowUs());
        }
    }

    /** Whether the bag lacks something that the sensors have reported. */
    private boolean isBehind() {
        return reports.oldest() != null;
    }

    private void catchUp() {
        if (lanes.logIsAway()) {
            reports.logIsAway();
        }
        while (!memory.isBlank()) {
            ReportQueue.Report report = reports.oldest();
            safetyAsks &= report != null;
            if (report == null || !(report.equals(begun) || hasRoomFor(report))) {
                return;
            }
            long refusals = lanes.refusals();
            long earlierUs = loop.nowUs() - ageOfTheReportsUs() - reports.oldestMadeUs(loop.nowUs());
            long before = memory.backlog().newest();
            asOfTheReports(() -> {
                if (!report.equals(begun)) {
                    take(report);
                }
                if (lanes.pacesReadings()) {
                    sampler.tick();
                }
            });
            talk.madeEarlier(before, earlierUs / Uptime.MS);
            boolean isPaced = lanes.refusals() > refusals;
            if (isPaced && !(lanes.isAtItsPace() && mustHurry())) {
                begun = report;
                return;
            }
            reports.removeOldest(loop.nowUs(), isPaced || begun != null);
            begun = null;
        }
    }

    private void take(ReportQueue.Report report) {
        if (report.followsGap()) {
            talk.surveyed(true);
        }
        report.passedOver().stream()
                .filter(point -> !equipment.point(point).isActuator())
                .findFirst()
                .ifPresent(sampler::passedOver);
        sense(report.readings());
    }

    private boolean mustHurry() {
        return safetyAsks
                || reports.isFlooded(loop.nowUs())
                || lanes.forSafety().stream().anyMatch(point -> reports.changes(point, sensed.get(point)));
    }

    /** A full backlog would merge the readings. A gap and a change of condition may go with them. */
    private boolean hasRoomFor(ReportQueue.Report report) {
        int usedBytes = memory.backlog().samples().stream()
                .mapToInt(sample -> Backlog.bytesFor(sample.value()))
                .sum();
        // Lesser readings that are paced wait by themselves, and leave the room to safety.
        int neededBytes = report.readings().entrySet().stream()
                        .filter(each ->
                                !lanes.pacesReadings() || lanes.forSafety().contains(each.getKey()))
                        .mapToInt(each -> Backlog.bytesFor(each.getValue()))
                        .sum()
                + 3 * Backlog.bytesFor(null);
        return usedBytes == 0 || usedBytes + neededBytes <= RamBudget.BACKLOG_BYTES;
    }

    private void sense(Map<Integer, Value> readings) {
        readings.forEach((point, value) -> {
            if (!equipment.point(point).isActuator() && !value.equals(sensed.put(point, value))) {
                sampler.sampled(new Reading(point, value, 0));
            }
        });
    }

    private void asOfTheReports(Runnable work) {
        board.earlierBy(ageOfTheReportsUs(), work);
    }

    private long ageOfTheReportsUs() {
        long sinceLastSampleUs = Math.max(0, sampler.nowMs() - memory.clockMs()) * Uptime.MS;
        return Math.min(loop.nowUs() - reports.knownUntilUs(loop.nowUs()), sinceLastSampleUs);
    }
}
