package org.rouse.gateway.shards;

import static java.util.Objects.requireNonNullElse;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Roster;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardBatch;
import org.rouse.messages.proto.ShardItem;
import org.rouse.platform.Loop;

/**
 * Keeps devices' reports from a leader that is short of processor time, until it grants credits for them. Reports are what start new work, so
 * all else stays prompt: votes, outcomes, faults, and whatever feeds a {@code safety} rule or an alarm.
 *
 * <pre>
 * waiting --a credit, a vote of its device, too long a wait, the end of the shortage--> passed
 * </pre>
 *
 * <p>The newest report gets the next credit, since its vote is fresh and its match still lasts. Those that only {@code comfort} rules read come
 * after all others. The device keeps each sample until it is logged, so nothing is lost with this gateway, and ages include the wait.
 */
final class CreditGate {
    /** An offer is then too old to count. It goes on alone with the next batch, so that the shard unlocks its device. */
    private static final long OFFER_WAITS_US = 900_000;
    /** A report then goes without a credit, so that each match is still tried well within 30 s. */
    private static final long LONGEST_WAIT_US = 20_000_000;
    /** The same for samples that were old when they came. A device tells of only a few at a time. */
    private static final long LONGEST_WAIT_OF_OLD_US = 3_000_000;

    private static final long LOOK_EVERY_US = 100_000;

    private final Loop loop;
    private final Shard shard;
    /** By device, the oldest first. */
    private final Map<Integer, WaitingReport> waiting = new LinkedHashMap<>();

    /** When the reports began to wait that the last session left, so that changes of leader do not keep one for ever. */
    private final Map<Integer, Long> keptSinceUs = new HashMap<>();

    private final Set<Integer> vital = new HashSet<>();
    private Set<Integer> yielding = Set.of();
    private Set<Integer> mergeable = Set.of();
    private final RepeatFilter repeats = new RepeatFilter();
    private boolean needsCredits;
    /** Whether the leader or this gateway is short of processor time. */
    private boolean economises;

    private boolean takesSummaries;
    /** Whether the leader has been told that reports wait, and that some of them do not yield. */
    private boolean toldOfAny;

    private boolean toldOfUnyielding;

    private boolean looking;

    /** The way to the leader. */
    interface Shard {
        void send(GatewayItem item);

        /** Sends a batch in this turn of the loop, even an empty one. */
        void spendCredits();
    }

    CreditGate(Loop loop, Shard shard) {
        this.loop = loop;
        this.shard = shard;
    }

    /** For a new session, to which the cell tells again whatever the log lacks. If the last leader was short of time, the next is until it says otherwise. */
    void reset(Roster roster) {
        vital.clear();
        vital.addAll(roster.getUrgentList());
        vital.addAll(roster.getVitalList());
        yielding = Set.copyOf(roster.getYieldingList());
        mergeable = Set.copyOf(roster.getMergeableList());
        keptSinceUs.clear();
        waiting.forEach((device, report) -> keptSinceUs.put(device, report.sinceUs));
        waiting.clear();
        repeats.clear();
        toldOfAny = false;
        toldOfUnyielding = false;
    }

    void hear(ShardBatch batch) {
        needsCredits = batch.hasCredits();
        economises = needsCredits || batch.getBeatMs() > 0;
        takesSummaries = batch.getTakesSummaries();

        if (!waiting.isEmpty()) {
            batch.getItemsList().forEach(this::dropLogged);
        }
        for (int left = needsCredits ? batch.getCredits() : waiting.size(); left > 0 && !waiting.isEmpty(); left--) {
            passNext();
        }
        if (batch.getCredits() > 0) {
            shard.spendCredits();
        }
    }

    /** Whether the leader is short of processor time. */
    boolean needsCredits() {
        return needsCredits;
    }

    /** Whether no transaction is likely to wait for the item, and time is too short to send a message for it alone. */
    boolean isIncidental(GatewayItem item) {
        return economises
                && switch (item.getKindCase()) {
                    case PATH, RADIO_VERSION, SPENDING -> true;
                    case OFFER ->
                        item.getOffer().getKind() == Offer.Kind.READY
                                && item.getOffer().hasAgeMs();
                    case REACHABLE_MS -> item.getReachableMs() == 0 && !vital.contains(item.getDevice());
                    default -> false;
                };
    }

    /** Whether reports wait of which the leader does not know. */
    boolean hasNews() {
        return !waiting.isEmpty() && (!toldOfAny || (!toldOfUnyielding && !yielding.containsAll(waiting.keySet())));
    }

    /** Adds to a batch how many reports wait, and the offers that have waited in vain. */
    void describe(FromGateway.Builder message) {
        int yields = 0;
        for (WaitingReport report : waiting.values()) {
            yields += yielding.contains(report.device) ? 1 : 0;
            message.addAllItems(report.takeOffers(OFFER_WAITS_US, loop.nowUs()));
        }
        toldOfAny = !waiting.isEmpty();
        toldOfUnyielding = waiting.size() > yields;
        message.setReportsWaiting(waiting.size() - yields).setYieldingReportsWaiting(yields);
    }

    void take(GatewayItem item) {
        if (economises && repeats.isRepeat(item, loop.nowUs())) {
            return;
        }
        WaitingReport report = waiting.isEmpty() ? null : waiting.get(item.getDevice());
        if (item.hasSample() && mayWait(item.getSample()) && needsCredits && !vital.contains(item.getDevice())) {
            keep(item);
        } else if (report == null || !report.keepOffer(item, loop.nowUs())) {
            if (report != null && vouchesForEarlierSamples(item)) {
                pass(report);
            }
            shard.send(item);
        }
    }

    /** The other kinds tell of faults, and raise alarms. */
    private static boolean mayWait(Sample sample) {
        return sample.getKind() == Sample.Kind.READING
                || sample.getKind() == Sample.Kind.BOOT
                || sample.getKind() == Sample.Kind.FIT;
    }

    /** A vote counts only once the log has the samples before it, and the shard takes any other word for a sign that it has them all. */
    private static boolean vouchesForEarlierSamples(GatewayItem item) {
        return switch (item.getKindCase()) {
            case SAMPLE, VOTE, OFFER, JOIN, APPLIED, REACHABLE_MS -> true;
            default -> false;
        };
    }

    /** A repeat of what the log has by now must not use up a credit. */
    private void dropLogged(ShardItem item) {
        WaitingReport report = item.hasLogged() ? waiting.get(item.getDevice()) : null;
        if (report != null && report.isLoggedBy(item.getLogged())) {
            pass(report);
        }
    }

    private void keep(GatewayItem sample) {
        long nowUs = loop.nowUs();
        waiting.computeIfAbsent(
                        sample.getDevice(),
                        device -> new WaitingReport(device, requireNonNullElse(keptSinceUs.remove(device), nowUs)))
                .keepSample(sample, nowUs);
        lookLater();
    }

    private void lookLater() {
        if (!looking && !waiting.isEmpty()) {
            looking = true;
            loop.after(LOOK_EVERY_US, this::look);
        }
    }

    private void look() {
        looking = false;
        long nowUs = loop.nowUs();
        for (WaitingReport report : List.copyOf(waiting.values())) {
            if (nowUs - report.sinceUs >= LONGEST_WAIT_OF_OLD_US && report.oldestAgeUs(nowUs) >= LONGEST_WAIT_US) {
                pass(report);
            }
        }

        lookLater();
    }

    private void passNext() {
        pass(Collections.max(
                waiting.values(),
                Comparator.comparing((WaitingReport report) -> !yielding.contains(report.device))
                        .thenComparingLong(WaitingReport::newestUs)));
    }

    private void pass(WaitingReport report) {
        waiting.remove(report.device);
        report.samples(loop.nowUs(), takesSummaries && mergeable.contains(report.device))
                .forEach(shard::send);
        report.takeOffers(0, loop.nowUs()).forEach(shard::send);
    }
}
