package org.rouse.shard.cells;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.rouse.messages.Reports;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.shard.leading.Intake;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.ProofWaits;

/**
 * Keeps the reports of one session until the leader's {@link Intake} has time for them. Until then they are not logged, and no rule sees them, so
 * they cost next to nothing. All else passes at once: votes, outcomes, faults, and whatever feeds a {@code safety} rule, an alarm or an awaited proof.
 * So do the reports whose order across devices decides what a rule does with an event.
 *
 * <pre>
 * waiting --its turn, any other word of its device, too long a wait--> read      waiting --the session ends--> told again in the next
 * </pre>
 *
 * <p>The device keeps each sample until it is logged, so nothing is lost with this leader, and ages include the wait.
 */
final class ReportGate {
    /** An offer is then too old to count. It is read alone, so that the shard unlocks its device. */
    private static final long OFFER_WAITS_US = 900_000;
    /** A report is then overdue, so that each match is still tried well within 30 s. */
    private static final long LONGEST_WAIT_US = 20_000_000;
    /** The same for samples that were old when they came. A device tells of only a few at a time. */
    private static final long LONGEST_WAIT_OF_OLD_US = 3_000_000;

    private static final long LOOK_EVERY_US = 400_000;

    private final LeaderContext context;
    private final Supplier<ReportLanes> lanes;
    private final BiConsumer<DeviceSpec, GatewayItem> reader;
    /** By address, the oldest first. */
    private final Map<Integer, WaitingReport> waiting = new LinkedHashMap<>();

    private long lookedUs;

    ReportGate(LeaderContext context, Supplier<ReportLanes> lanes, BiConsumer<DeviceSpec, GatewayItem> reader) {
        this.context = context;
        this.lanes = lanes;
        this.reader = reader;
    }

    void take(DeviceSpec device, GatewayItem item) {
        WaitingReport report = waiting.isEmpty() ? null : waiting.get(device.getAddress());
        if (report != null
                && (report.isFull() || (item.hasSample() && item.getIncarnation() != report.incarnation()))) {
            read(report);
            report = null;
        }
        if (Reports.isRoutineSample(item) && (report != null || hasToWait(device, item))) {
            keep(device, item);
        } else if (report == null || !report.keepOffer(item, context.steadyUs())) {
            if (report != null && vouchesForEarlierSamples(item)) {
                read(report);
            }
            reader.accept(device, item);
        }
    }

    /** Deals with what can wait no longer. It is done as a batch comes, so that one answer serves both. */
    void look() {
        long nowUs = context.steadyUs();
        if (waiting.isEmpty() || nowUs - lookedUs < LOOK_EVERY_US) {
            return;
        }
        lookedUs = nowUs;
        for (WaitingReport report : List.copyOf(waiting.values())) {
            if (isAwaited(report.device)) {
                read(report);
                continue;
            }
            report.takeOffers(OFFER_WAITS_US, nowUs).forEach(offer -> reader.accept(report.device, offer));
            if (!report.isOverdue
                    && nowUs - report.sinceUs >= LONGEST_WAIT_OF_OLD_US
                    && report.oldestAgeUs(nowUs) >= LONGEST_WAIT_US) {
                report.isOverdue = true;
                report.moveTo(context.intake().addOverdue(() -> readInTurn(report)));
            }
        }
    }

    /** Has the device's report read next, if one waits. */
    void hurry(DeviceSpec device) {
        WaitingReport report = waiting.get(device.getAddress());
        if (report != null) {
            context.agenda().soon(() -> {
                if (report.equals(waiting.get(device.getAddress()))) {
                    readInTurn(report);
                }
            });
        }
    }

    void close() {
        waiting.values().forEach(report -> report.moveTo(null));
        waiting.clear();
    }

    /** A repeat of what the log has starts nothing. */
    private boolean hasToWait(DeviceSpec device, GatewayItem item) {
        if (lanes.get().neverWaits(device) || context.intake().takesAReport() || isAwaited(device)) {
            return false;
        }
        DeviceState state = context.state().device(device.getName());
        return item.getIncarnation() != state.incarnation() || item.getSample().getNumber() > state.loggedSample();
    }

    /** A proof's time runs meanwhile, and its sensor is not asked until the log has a reading that fits. */
    private boolean isAwaited(DeviceSpec device) {
        return ProofWaits.isAskedOf(context.state(), device.getName());
    }

    /** A vote counts only once the log has the samples before it, and the shard takes any other word for a sign that it has them all. */
    private static boolean vouchesForEarlierSamples(GatewayItem item) {
        return switch (item.getKindCase()) {
            case SAMPLE, VOTE, OFFER, JOIN, APPLIED, REACHABLE_MS -> true;
            default -> false;
        };
    }

    private void keep(DeviceSpec device, GatewayItem sample) {
        long nowUs = context.steadyUs();
        WaitingReport report = waiting.computeIfAbsent(device.getAddress(), any -> new WaitingReport(device, nowUs));
        if (report.keepSample(sample, nowUs) && !report.isOverdue) {
            report.moveTo(context.intake().addReport(lanes.get().urgency(device), () -> readInTurn(report)));
        }
    }

    private void readInTurn(WaitingReport report) {
        drop(report);
        context.duties().run(Cells.hearingOf(report.device.getCell()), () -> read(report));
    }

    /** A paused shard logs nothing, and judges its rules by each reading that it hears. A brief wait is no reason to skip any. */
    private void read(WaitingReport report) {
        long nowUs = context.steadyUs();
        drop(report);
        boolean merges = nowUs - report.sinceUs >= OFFER_WAITS_US
                && !context.isPaused()
                && lanes.get().isMergeable(report.device);
        report.samples(nowUs, merges).forEach(sample -> reader.accept(report.device, sample));
        report.takeOffers(0, nowUs).forEach(offer -> reader.accept(report.device, offer));
    }

    private void drop(WaitingReport report) {
        waiting.remove(report.device.getAddress(), report);
        report.moveTo(null);
    }
}
