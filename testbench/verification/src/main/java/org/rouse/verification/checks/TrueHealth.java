package org.rouse.verification.checks;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.record.Attempt;
import org.rouse.record.RecordLine;
import org.rouse.record.RecordedOp;
import org.rouse.rules.Fitness;
import org.rouse.rules.Names;
import org.rouse.tuples.Tuple;
import org.rouse.verification.history.Commit;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Outages;
import org.rouse.verification.history.Spans;
import org.rouse.verification.history.Times;

/**
 * What commits read in the bag {@code health}, and what it holds at the end, agrees with the faults that struck. Any
 * device can seem silent for a while through loss alone, so those words are never held against it.
 */
final class TrueHealth {
    private static final long NOTICED_WITHIN_US = 13 * 60 * Times.SECOND_US;
    private static final long TOLD_WITHIN_US = 120 * Times.SECOND_US;

    /** An order may be sent again for so long. */
    private static final long ORDERED_WITHIN_US = 10 * Times.SECOND_US;

    private TrueHealth() {}

    static void check(History history, Findings findings) {
        List<RecordLine.Order> orders = history.record().extras(RecordLine.Order.class);
        history.devices().forEach(device -> judgeOrders(history, device, orders, findings));
        for (Commit commit : history.commits()) {
            for (RecordedOp op : commit.ops()) {
                if (op.verb() == RecordedOp.Verb.RD && Names.isHealth(op.bag())) {
                    judge(
                            history,
                            requireNonNull(op.tuple()),
                            commit.begunUs(),
                            commit.decidedUs(),
                            commit.attempt(),
                            findings);
                }
            }
        }
        for (RecordLine.Bag bag : history.record().bags()) {
            if (Names.isHealth(bag.bag())) {
                bag.tuples()
                        .forEach(tuple -> judge(history, tuple, history.closingUs(), history.endUs(), null, findings));
            }
        }
    }

    /** The other checks excuse much while the log has a device out of service, so that must rest on an order whose time is not long up. */
    private static void judgeOrders(
            History history, DeviceHistory device, List<RecordLine.Order> all, Findings findings) {
        Spans waived = history.absences().waived(device.name());
        Spans out = device.spec().outOfService()
                ? waived
                : history.outages().on(device, "out-of-service").union(waived);
        List<RecordLine.Order> orders = all.stream()
                .filter(order -> !order.accepted() && order.device().equals(device.name()) && order.forUs() > 0)
                .toList();
        for (Spans.Span span : out.spans()) {
            long toUs = Math.min(span.toUs(), history.endUs());
            boolean isWaived = waived.touches(span.fromUs(), toUs - 1);
            if (orders.stream().noneMatch(order -> order.atUs() <= span.fromUs() + Times.SECOND_US)
                    || (isWaived && orders.stream().noneMatch(RecordLine.Order::leaveOut))) {
                findings.add(
                        device.name() + " was out of service at " + Times.text(span.fromUs())
                                + " without such an order",
                        orders);
            } else if (orders.stream()
                    .noneMatch(order -> order.atUs() <= toUs
                            && history.outages().ofShards().longestGapUs(Math.max(order.atUs(), span.fromUs()), toUs)
                                    <= order.forUs() + ORDERED_WITHIN_US)) {
                findings.add(device.name() + " stayed out of service until " + Times.text(toUs), orders);
            }
        }
    }

    /** The tuple was shown at some moment between the two times. */
    private static void judge(
            History history, Tuple tuple, long fromUs, long toUs, @Nullable Attempt reader, Findings findings) {
        DeviceHistory device = history.device(DeviceHistory.point(tuple));
        Fitness fitness = tuple.size() == 2 ? Fitness.of(tuple.get(1)) : null;
        if (device == null || fitness == null || !mayShow(history.outages(), device, fitness, fromUs, toUs)) {
            findings.add("health showed " + tuple + " at " + Times.text(toUs) + ", and that was not so", reader);
        }
    }

    static boolean mayShow(Outages outages, DeviceHistory device, Fitness fitness, long fromUs, long toUs) {
        if (device.spec().outOfService() || fitness == Fitness.OUT_OF_SERVICE) {
            return fitness == Fitness.OUT_OF_SERVICE
                    && (device.spec().outOfService()
                            || outages.on(device, "out-of-service").touches(fromUs - Times.SECOND_US, toUs));
        }
        if (fitness == Fitness.SILENT || fitness == Fitness.UNREACHABLE) {
            return true;
        }
        if (fitness == Fitness.MISMATCH) {
            return outages.on(device, "mismatch").touches(-Spans.FOREVER_US, toUs);
        }
        Spans cutOff = outages.of(device);
        if (cutOff.longestGapUs(
                        fromUs - NOTICED_WITHIN_US - Times.micros(device.spec().wakePeriod()), toUs)
                <= 0) {
            return false;
        }
        // A device that was cut off had no way to tell of a change, so the word may be from any earlier time.
        long oldestUs = cutOff.touches(fromUs - TOLD_WITHIN_US, toUs) ? -Spans.FOREVER_US : fromUs - TOLD_WITHIN_US;
        return fitness == Fitness.OK
                ? outages.on(device, "fault", "override", "low-battery")
                                .union(device.broken())
                                .longestGapUs(oldestUs, toUs)
                        > 0
                : outages.on(device, fitness.toString()).touches(oldestUs, toUs)
                        || (fitness == Fitness.FAULT && device.broken().touches(oldestUs, toUs));
    }
}
