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
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.codec.BacnetError;
import org.rouse.bacnet.codec.PropertyResult;
import org.rouse.bacnet.codec.Tag;
import org.rouse.bacnet.codec.WriteProperty;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.client.Transaction;
import org.rouse.platform.Loop;
import org.rouse.rules.Limits;
import org.rouse.tuples.Value;

/**
 * Turns BACnet writes into holds and releases. A client repeats a request under the same invoke id, and every repeat has the first one's key and answer. A device's writes
 * run one at a time, in the order in which they came, and none while an earlier one may still commit. Only the server's loop uses it.
 *
 * <pre>
 * waiting --its turn--> running --an outcome--> answered;   running --no outcome--> unknown --a repeat--> waiting
 * </pre>
 */
final class FrontEndWrites {
    /** A client gives up after some four tries, 3 to 6 s apart. */
    static final long REPEATS_WITHIN_US = 30_000_000;

    private static final long LONGEST_WAIT_US = 5_000_000;
    private static final int MOST_WAITING = 256;
    private static final int MOST_REMEMBERED = 65_536;
    /** Life safety must not run out, as a hold does, and slot 6 is a controller's own. */
    private static final Set<Integer> CLOSED_SLOTS = Set.of(1, 2, 6);

    private final Loop loop;
    private final Set<String> writers;
    private final SiteView view;
    private final Submitter submitter;
    private final RecentWrites recent;
    private final SlotOrder slots;
    private final Map<Invocation, Order> remembered = new HashMap<>();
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

    /** How far a write has got. */
    enum Fate {
        WAITING,
        COMMITTED,
        NOT_COMMITTED,
        /** Not committed, since a {@code safety} put has latched the output. A front end cannot name that. */
        LATCHED,
        UNKNOWN
    }

    private record Invocation(BacnetAddress client, int invoke) {
        String fileName() {
            return (client + " " + invoke).replaceAll("[ :]", "-");
        }
    }

    private static final class Order {
        final Invocation invocation;
        final WriteProperty write;
        final Consumer<Optional<BacnetError>> answer;
        final ServedPoint point;

        @Nullable
        Transaction transaction;

        Fate fate = Fate.UNKNOWN;
        BacnetError refusal = BacnetError.OPERATIONAL_PROBLEM;
        /** A first try that cannot start by then is given up. */
        long untilUs;

        /** The site has changed since the write was admitted. */
        boolean crossesAnEdit;

        Loop.Timer forgetting = () -> {};

        Order(Invocation invocation, WriteProperty write, Consumer<Optional<BacnetError>> answer, ServedPoint point) {
            this.invocation = invocation;
            this.write = write;
            this.answer = answer;
            this.point = point;
        }

        /** While the outcome is unknown nothing is said, since an error would mean that nothing changed. */
        void answerIfKnown() {
            if (fate == Fate.LATCHED) {
                answer.accept(Optional.of(BacnetError.WRITE_ACCESS_DENIED));
            } else if (fate == Fate.COMMITTED || fate == Fate.NOT_COMMITTED) {
                answer.accept(fate == Fate.COMMITTED ? Optional.empty() : Optional.of(refusal));
            }
        }
    }

    FrontEndWrites(Loop loop, Set<String> writers, SiteView view, Submitter submitter, RecentWrites recent) {
        this.loop = loop;
        this.writers = writers;
        this.view = view;
        this.submitter = submitter;
        this.recent = recent;
        slots = new SlotOrder(loop, view);
        loop.execute(() -> {
            recent.load();
            recent.unsettled().forEach(this::settle);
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
        forget(new Invocation(client, invoke));
    }

    void write(
            BacnetAddress from,
            int invoke,
            ServedPoint point,
            WriteProperty write,
            Consumer<Optional<BacnetError>> answer) {
        Invocation invocation = new Invocation(from, invoke);
        Order order = remembered.get(invocation);
        Optional<BacnetError> objection = objection(from, point, write);
        if (order == null || !order.write.equals(write)) {
            Transaction beforeRestart = recent.recall(invocation.fileName(), write);
            if (beforeRestart == null) {
                forget(invocation);
                if (objection.isPresent()) {
                    answer.accept(objection);
                    return;
                }
            }
            order = new Order(invocation, write, answer, point);
            order.transaction = beforeRestart;
            remembered.put(invocation, order);
            forgetLater(order);
        }
        if (order.fate == Fate.UNKNOWN && objection.isEmpty()) {
            enqueue(order, point.subject());
        } else {
            order.answerIfKnown();
        }
    }

    private boolean isRemembered(Order order) {
        return order.equals(remembered.get(order.invocation));
    }

    private void forgetLater(Order order) {
        order.forgetting = loop.after(REPEATS_WITHIN_US, () -> {
            if (isRemembered(order)) {
                forget(order.invocation);
            }
        });
    }

    private void forget(Invocation invocation) {
        remembered.remove(invocation);
        recent.forget(invocation.fileName());
    }

    private Optional<BacnetError> objection(BacnetAddress from, ServedPoint point, WriteProperty write) {
        if (!writers.contains(from.host().ip())
                || point.listed().openFor().isZero()
                || CLOSED_SLOTS.contains(write.slot())) {
            return Optional.of(BacnetError.WRITE_ACCESS_DENIED);
        }
        if (!write.value().equals(List.of(Tag.NULL))) {
            Optional<BigDecimal> number = new PropertyResult.Contents(write.value()).decimal();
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
                || waiting >= MOST_WAITING
                || remembered.size() >= MOST_REMEMBERED;
        return isBusy ? Optional.of(BacnetError.DEVICE_BUSY) : Optional.empty();
    }

    /** NULL empties a slot whoever filled it, so it also ends the holds of other writers there. */
    private Transaction transaction(BacnetAddress from, ServedPoint point, WriteProperty write) {
        String owner = ServedPoint.owner(from.host(), write.slot());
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
                                        .filter(hold ->
                                                ServedPoint.writtenSlot(hold).equals(Optional.of(write.slot())))
                                        .map(hold -> String.valueOf(hold.owner())))
                        .distinct()
                        .map(each -> "release " + target + ") as " + each)
                        .collect(Collectors.joining("\n")));
        Transaction usual = Transaction.of(lines);
        return new Transaction("bacnet-" + usual.key(), lines, usual.deadline(), SlotOrder.priorityOf(write.slot()));
    }

    private void enqueue(Order order, String device) {
        order.fate = Fate.WAITING;
        order.crossesAnEdit = false;
        order.forgetting.cancel();
        order.untilUs = order.transaction == null ? loop.nowUs() + LONGEST_WAIT_US : Long.MAX_VALUE;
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
        Transaction transaction = order.transaction != null
                ? order.transaction
                : transaction(order.invocation.client, order.point, order.write);
        Optional<BacnetError> objection = order.crossesAnEdit
                        || recent.unsettled().stream()
                                .anyMatch(other -> !other.equals(transaction)
                                        && deviceOf(other).equals(device))
                ? Optional.of(BacnetError.DEVICE_BUSY)
                : slots.objection(order.point, order.write);
        if (objection.isPresent()) {
            order.refusal = objection.get();
            endFirst(queue, device, order.transaction == null ? Fate.NOT_COMMITTED : Fate.UNKNOWN);
            return;
        }
        order.transaction = transaction;
        recent.save(isRemembered(order) ? order.invocation.fileName() : null, order.write, transaction);
        submitter.submit(transaction, "a BACnet write from " + order.invocation.client, order.untilUs, fate -> {
            if (fate == Fate.UNKNOWN) {
                settle(transaction);
            } else {
                recent.settled(transaction);
            }
            if (fate == Fate.COMMITTED) {
                slots.committed(order.point, order.write);
            }
            endFirst(queue, device, fate);
        });
    }

    private void settle(Transaction transaction) {
        submitter.settle(transaction, () -> recent.settled(transaction));
    }

    private void endFirst(Queue<Order> queue, String device, Fate fate) {
        Order order = queue.remove();
        order.fate = fate;
        order.answerIfKnown();
        forgetLater(order);
        waiting--;
        runFirst(queue, device);
    }
}
