package org.rouse.exporter;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.bacnet.codec.BacnetError;
import org.rouse.bacnet.codec.PropertyResult;
import org.rouse.bacnet.codec.Tag;
import org.rouse.bacnet.codec.WriteProperty;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.client.Transaction;
import org.rouse.platform.Loop;
import org.rouse.rules.BacnetSlots;
import org.rouse.rules.Limits;
import org.rouse.tuples.Value;

/**
 * Turns BACnet writes into holds and releases. A device's writes run one at a time, in the order in which they came, and none while an
 * earlier one may still commit. Only the server's loop uses it.
 *
 * <p>A client repeats a request under the same invoke id, and may use that id for the same write again once it is answered. So a request
 * is a repeat only while the first waits or runs. After that it runs anew, as at any BACnet device.
 */
final class FrontEndWrites {
    private static final long LONGEST_WAIT_US = 5_000_000;
    private static final int MOST_WAITING = 256;

    private final Loop loop;
    private final Set<String> writers;
    private final SiteView view;
    private final Submitter submitter;
    private final UnsettledWrites unsettled;
    private final SlotOrder slots;
    private final Map<Invocation, Order> awaited = new HashMap<>();
    private final Map<String, Queue<Order>> queues = new HashMap<>();
    private int waiting;
    private boolean knowsTheSite;

    /** The way to the cluster. It answers on the loop. */
    interface Submitter {
        /** Runs a transaction on a device. It starts none after {@code untilUs}. */
        void submit(Transaction transaction, String why, long untilUs, Consumer<Fate> then);

        /** Makes sure that a transaction of unknown outcome has ended or never starts, however long that takes. */
        void settle(Transaction transaction, Runnable then);
    }

    /** How a write has ended. */
    enum Fate {
        COMMITTED,
        NOT_COMMITTED,
        /** Not committed, since a {@code safety} put has latched the output. A front end cannot name that. */
        LATCHED,
        UNKNOWN
    }

    private record Invocation(BacnetAddress client, int invoke) {}

    private static final class Order {
        final Invocation invocation;
        final WriteProperty write;
        final Consumer<Optional<BacnetError>> answer;
        final ServedPoint point;
        /** It is given up if it cannot start by then. */
        final long untilUs;

        /** The site has changed since the write was admitted. */
        boolean crossesAnEdit;

        Order(
                Invocation invocation,
                WriteProperty write,
                Consumer<Optional<BacnetError>> answer,
                ServedPoint point,
                long untilUs) {
            this.invocation = invocation;
            this.write = write;
            this.answer = answer;
            this.point = point;
            this.untilUs = untilUs;
        }
    }

    FrontEndWrites(Loop loop, Set<String> writers, SiteView view, Submitter submitter, UnsettledWrites unsettled) {
        this.loop = loop;
        this.writers = writers;
        this.view = view;
        this.submitter = submitter;
        this.unsettled = unsettled;
        slots = new SlotOrder(loop, view);
        loop.execute(() -> {
            unsettled.load();
            unsettled.all().forEach(this::settle);
        });
    }

    /** Of a transaction that a write has become. */
    static String deviceOf(Transaction transaction) {
        return transaction.lines().split(" ", 3)[1];
    }

    /** While a newer site is in force than the one shown, any point may have been closed. */
    void setKnowsTheSite(boolean knows) {
        knowsTheSite = knows;
        queues.values().forEach(queue -> queue.forEach(order -> order.crossesAnEdit = true));
    }

    /** A client that uses an invoke id for something else is done with the write that had it. */
    void reused(BacnetAddress client, int invoke) {
        awaited.remove(new Invocation(client, invoke));
    }

    void write(
            BacnetAddress from,
            int invoke,
            ServedPoint point,
            WriteProperty write,
            Consumer<Optional<BacnetError>> answer) {
        Invocation invocation = new Invocation(from, invoke);
        Order order = awaited.get(invocation);
        if (order != null && order.write.equals(write)) {
            return;
        }
        awaited.remove(invocation);
        Optional<BacnetError> objection = objection(from, point, write);
        if (objection.isPresent()) {
            refuse(write, objection.get(), answer);
        } else {
            enqueue(new Order(invocation, write, answer, point, loop.nowUs() + LONGEST_WAIT_US), point.subject());
        }
    }

    /** While the same write may still commit nothing is said, since an error would mean that nothing changes. */
    private void refuse(WriteProperty write, BacnetError error, Consumer<Optional<BacnetError>> answer) {
        if (!unsettled.has(write)) {
            answer.accept(Optional.of(error));
        }
    }

    private Optional<BacnetError> objection(BacnetAddress from, ServedPoint point, WriteProperty write) {
        if (!writers.contains(from.host().ip()) || point.listed().openFor().isZero() || SlotOrder.isClosedTo(write)) {
            return Optional.of(BacnetError.WRITE_ACCESS_DENIED);
        }
        if (!write.value().equals(List.of(Tag.NULL))) {
            Optional<BigDecimal> number = new PropertyResult.Contents(write.value())
                    .single()
                    .filter(point.type().isBinary() ? Tag::isEnumerated : Tag::isReal)
                    .flatMap(Tag::decimal);
            if (number.isEmpty()) {
                return Optional.of(BacnetError.INVALID_DATA_TYPE);
            }
            boolean fits = point.type().isBinary()
                    ? number.get().signum() == 0 || number.get().compareTo(BigDecimal.ONE) == 0
                    : Limits.allows(number.get()) && point.listed().point().objectionTo(Value.of(number.get())) == null;
            if (!fits) {
                return Optional.of(BacnetError.VALUE_OUT_OF_RANGE);
            }
        }
        boolean isBusy = !knowsTheSite
                || view.isStale(point.subject())
                || view.standsStill(point.subject())
                || waiting >= MOST_WAITING;
        return isBusy ? Optional.of(BacnetError.DEVICE_BUSY) : Optional.empty();
    }

    /** NULL empties a slot whoever filled it, so it also ends the holds of other writers there. */
    private Transaction transaction(BacnetAddress from, ServedPoint point, WriteProperty write) {
        String owner = BacnetSlots.owner(from.host().ip(), write.slot());
        String target = point.subject() + " (" + Value.of(point.listed().point().name());
        String lines = write.value()
                .get(0)
                .decimal()
                .map(number -> point.type().isBinary() ? Value.of(number.signum() != 0) : Value.of(number))
                .map(value -> "hold " + target + ", " + value + ") for "
                        + point.listed().openFor().toMillis() + "ms as " + owner)
                .orElseGet(() -> Stream.concat(
                                Stream.of(owner),
                                point.holds(view).stream()
                                        .filter(hold -> ServedPoint.isWrittenTo(write.slot(), hold))
                                        .map(hold -> String.valueOf(hold.owner())))
                        .distinct()
                        .map(each -> "release " + target + ") as " + each)
                        .collect(Collectors.joining("\n")));
        Transaction usual = Transaction.of(lines);
        return new Transaction(
                "bacnet-" + usual.key(),
                lines,
                usual.deadline(),
                BacnetSlots.priorityOf(write.slot()).word());
    }

    private void enqueue(Order order, String device) {
        awaited.put(order.invocation, order);
        waiting++;
        Queue<Order> queue = queues.computeIfAbsent(device, first -> new ArrayDeque<>());
        queue.add(order);
        if (queue.size() == 1) {
            runFirst(queue, device);
        }
    }

    private void runFirst(Queue<Order> queue, String device) {
        Order order = queue.peek();
        if (order == null) {
            queues.remove(device);
            return;
        }
        Optional<BacnetError> objection = order.crossesAnEdit
                        || unsettled.all().stream()
                                .anyMatch(other -> deviceOf(other).equals(device))
                ? Optional.of(BacnetError.DEVICE_BUSY)
                : slots.objection(order.point, order.write);
        if (objection.isPresent()) {
            endFirst(queue, device, () -> refuse(order.write, objection.get(), order.answer));
            return;
        }
        Transaction transaction = transaction(order.invocation.client, order.point, order.write);
        unsettled.add(order.write, transaction);
        String why = "a BACnet write from " + order.invocation.client;
        submitter.submit(transaction, why, order.untilUs, fate -> {
            if (fate == Fate.UNKNOWN) {
                settle(transaction);
                endFirst(queue, device, () -> {});
                return;
            }
            unsettled.settled(transaction);
            if (fate == Fate.COMMITTED) {
                slots.committed(order.point, order.write);
            }
            Optional<BacnetError> error = fate == Fate.COMMITTED
                    ? Optional.empty()
                    : Optional.of(
                            fate == Fate.LATCHED ? BacnetError.WRITE_ACCESS_DENIED : BacnetError.OPERATIONAL_PROBLEM);
            endFirst(queue, device, () -> order.answer.accept(error));
        });
    }

    private void settle(Transaction transaction) {
        submitter.settle(transaction, () -> unsettled.settled(transaction));
    }

    /** An answer under an invoke id that has been used again would pass for that of the later request. */
    private void endFirst(Queue<Order> queue, String device, Runnable answer) {
        Order order = queue.remove();
        if (awaited.remove(order.invocation, order)) {
            answer.run();
        }
        waiting--;
        runFirst(queue, device);
    }
}
