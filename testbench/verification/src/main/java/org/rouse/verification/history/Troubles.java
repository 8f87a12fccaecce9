package org.rouse.verification.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.rouse.record.FaultLine;
import org.rouse.record.RecordLine;

/** When a device really was out of reach or out of service, going by the faults, the air and the operators' orders. No shard has a say. */
public final class Troubles {
    /** How long an order may take to reach a leader, or a leader to notice that its time is up. */
    private static final long HEEDED_WITHIN_US = 2 * Times.SECOND_US;

    private final History history;
    private final Spans ofCoordinators;
    private final Spans ofNodes;
    private final List<RecordLine.Order> orders;
    private final List<RecordLine.Silence> silences;

    public Troubles(History history) {
        this.history = history;
        Outages outages = history.outages();
        ofCoordinators = outages.ofShards()
                .union(outages.disturbing(FaultLine.Target.COORDINATOR))
                .union(outages.disturbing(FaultLine.Target.LINE));
        ofNodes = ofCoordinators.union(outages.disturbing(FaultLine.Target.GATEWAY));
        orders = history.record().extras(RecordLine.Order.class);
        silences = history.record().extras(RecordLine.Silence.class);
    }

    public Spans ofCoordinators() {
        return ofCoordinators;
    }

    /** When word between the device and its shard may have been lost or held up. */
    public Spans unheard(DeviceHistory device) {
        return new Spans(silences.stream()
                        .filter(silence -> silence.device().equals(device.name()))
                        .map(silence -> new Spans.Span(silence.fromUs(), silence.untilUs()))
                        .toList())
                .union(history.outages().of(device))
                .union(ofNodes);
    }

    /** When this word for the device's health may have been true. */
    public Spans causeOf(DeviceHistory device, String health) {
        return switch (health) {
            case "silent", "unreachable" -> unheard(device);
            case "out-of-service" ->
                device.spec().outOfService() ? Spans.ALWAYS : perhapsOut(device.name(), order -> true);
            case "fault" -> history.outages().on(device, health).union(device.broken());
            default -> history.outages().on(device, health);
        };
    }

    /** When anything at all may have kept a transaction from the device. */
    public Spans of(DeviceHistory device) {
        return List.of("silent", "out-of-service", "fault", "override", "mismatch").stream()
                .map(health -> causeOf(device, health))
                .reduce(Spans.NONE, Spans::union);
    }

    /** When an operator's word may have let all commands go ahead without the device. */
    public Spans perhapsWaived(String device) {
        return perhapsOut(device, RecordLine.Order::leaveOut);
    }

    /** From each order's answer until its time can be up, or another order can have taken its place. */
    public Spans surelyOut(String device) {
        List<Spans.Span> spans = new ArrayList<>();
        for (RecordLine.Order order : ordersOf(device, true)) {
            long toUs = ordersOf(device, false).stream()
                    .filter(other -> other.sentUs() != order.sentUs() && heededUs(other) >= order.sentUs())
                    .mapToLong(RecordLine.Order::sentUs)
                    .reduce(order.sentUs() + order.forUs(), Math::min);
            if (order.atUs() < toUs) {
                spans.add(new Spans.Span(order.atUs(), toUs));
            }
        }
        return new Spans(spans);
    }

    private Spans perhapsOut(String device, Predicate<RecordLine.Order> test) {
        List<Spans.Span> spans = new ArrayList<>();
        for (RecordLine.Order order : ordersOf(device, false)) {
            if (order.forUs() > 0 && test.test(order)) {
                long heededUs = heededUs(order);
                long toUs = ordersOf(device, true).stream()
                        .filter(later -> later.sentUs() > heededUs)
                        .mapToLong(RecordLine.Order::atUs)
                        .reduce(afterCalmUs(heededUs, order.forUs() + HEEDED_WITHIN_US), Math::min);
                spans.add(new Spans.Span(order.sentUs(), toUs));
            }
        }
        return new Spans(spans);
    }

    /** The last moment at which the order can have taken effect. */
    private long heededUs(RecordLine.Order order) {
        return ordersOf(order.device(), true).stream()
                .filter(answer -> answer.sentUs() == order.sentUs())
                .mapToLong(RecordLine.Order::atUs)
                .findFirst()
                .orElseGet(() -> afterCalmUs(order.sentUs(), HEEDED_WITHIN_US));
    }

    private long afterCalmUs(long fromUs, long lengthUs) {
        return ofCoordinators.firstGapUs(fromUs, lengthUs) + lengthUs;
    }

    private List<RecordLine.Order> ordersOf(String device, boolean accepted) {
        return orders.stream()
                .filter(order -> order.device().equals(device) && order.accepted() == accepted)
                .toList();
    }
}
