package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Parcel;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.Receipt;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.Limits;
import org.rouse.rules.Names;
import org.rouse.shard.proto.Decided;

/**
 * What this shard's commits have yet to put at other sites, and how far it has carried out what other sites have put here.
 *
 * <pre>
 * held, after then --the stages before it are applied--> queued, with a number --its building's receipt--> forgotten
 * </pre>
 *
 * <p>Numbers rise along each queue, over all leaders and epochs, and a queue is always sent from its head. So a
 * {@link ParcelReceipts receipt} tells a shard which parcels are new. It moves on in the fact that carries a parcel out, so each is carried out once.
 */
public final class Parcels {
    private static final int HEAP_BYTES_EACH = 512;
    private static final int HEAP_BYTES_A_BYTE = 3;

    private final Map<Stage, List<Parcel>> held = new LinkedHashMap<>();
    private final Map<String, Map<Stage, Parcel>> queues = new TreeMap<>();
    private final ParcelReceipts receipts = new ParcelReceipts();
    private final Map<String, Long> safetyNumbers = new TreeMap<>();
    private long heapBytes;

    public boolean isEmpty() {
        return heapBytes == 0;
    }

    public long heapBytes() {
        return heapBytes;
    }

    public int count() {
        return held.values().stream().mapToInt(List::size).sum()
                + queues.values().stream().mapToInt(Map::size).sum();
    }

    public boolean holds(Stage stage) {
        return held.containsKey(stage);
    }

    public List<Stage> heldStages() {
        return List.copyOf(held.keySet());
    }

    /** Those for which a parcel is queued. */
    public Set<String> buildings() {
        return Collections.unmodifiableSet(queues.keySet());
    }

    /** Oldest first. */
    public Collection<Parcel> queuedFor(String building) {
        return Collections.unmodifiableCollection(
                queues.getOrDefault(building, Map.of()).values());
    }

    /** The number of the newest {@code safety} parcel that is queued for the building, or zero. */
    public long newestSafetyFor(String building) {
        return safetyNumbers.getOrDefault(building, 0L);
    }

    /** Whether the building has yet to give its receipt for any of the commit. */
    public boolean owes(TxnId txn, String building) {
        return IntStream.rangeClosed(0, Limits.STAGES)
                .mapToObj(number ->
                        Stage.newBuilder().setTxn(txn).setNumber(number).build())
                .anyMatch(stage -> queues.getOrDefault(building, Map.of()).containsKey(stage)
                        || held.getOrDefault(stage, List.of()).stream()
                                .anyMatch(parcel -> buildingOf(parcel).equals(building)));
    }

    /** The commit's first stage with a parcel that has no receipt, or {@link StagedParts#NO_STAGE}. */
    public int firstUnfinished(TxnId txn) {
        for (int number = 0; !isEmpty() && number <= Limits.STAGES; number++) {
            Stage stage = Stage.newBuilder().setTxn(txn).setNumber(number).build();
            if (held.containsKey(stage) || queues.values().stream().anyMatch(queue -> queue.containsKey(stage))) {
                return number;
            }
        }
        return StagedParts.NO_STAGE;
    }

    /** Whether this parcel from that building has been carried out here. */
    public boolean hasReceived(String building, Parcel parcel) {
        return receipts.covers(building, parcel);
    }

    void decided(Decided decided) {
        Decision decision = decided.getDecision();
        boolean committed = decision.getOutcome() == Outcome.COMMITTED;
        if (decided.hasReceipt() && (committed || decision.getReason() == Reason.SUPERSEDED)) {
            receipts.add(decided.getReceipt());
        }
        if (committed && decided.hasParcel()) {
            Map<List<?>, Parcel.Builder> packed = new LinkedHashMap<>();
            decision.getOpsList().stream().filter(Op::getToOtherSite).forEach(op -> packed.computeIfAbsent(
                            List.of(Names.building(op.getBag()), op.getStage()), any -> decided.getParcel().toBuilder()
                                    .setStage(Stage.newBuilder()
                                            .setTxn(decision.getTxn())
                                            .setNumber(op.getStage()))
                                    .setNumber(
                                            op.getStage() == 0
                                                    ? decided.getParcel().getNumber()
                                                    : 0))
                    .addOps(op));
            packed.values().forEach(parcel -> add(parcel.build()));
        }
    }

    void release(Parcel numbered) {
        for (Parcel parcel : Objects.requireNonNullElse(held.remove(numbered.getStage()), List.<Parcel>of())) {
            heapBytes -= weight(parcel);
            add(parcel.toBuilder()
                    .setNumber(numbered.getNumber())
                    .setOrigin(numbered.getOrigin())
                    .build());
        }
    }

    /** Removes and returns those that wait for earlier stages. */
    List<Parcel> takeHeld() {
        List<Parcel> taken = held.values().stream().flatMap(List::stream).toList();
        taken.forEach(parcel -> heapBytes -= weight(parcel));
        held.clear();
        return taken;
    }

    void delivered(Receipt receipt, Consumer<TxnId> onEach) {
        safetyNumbers.computeIfPresent(
                receipt.getBuilding(), (any, number) -> number > receipt.getNumber() ? number : null);
        Iterator<Parcel> oldest =
                queues.getOrDefault(receipt.getBuilding(), Map.of()).values().iterator();
        while (oldest.hasNext()) {
            Parcel parcel = oldest.next();
            if (parcel.getNumber() > receipt.getNumber()) {
                return;
            }
            heapBytes -= weight(parcel);
            oldest.remove();
            onEach.accept(parcel.getStage().getTxn());
        }
        queues.remove(receipt.getBuilding());
    }

    void add(Parcel parcel) {
        heapBytes += weight(parcel);
        if (parcel.getNumber() == 0) {
            held.computeIfAbsent(parcel.getStage(), any -> new ArrayList<>(1)).add(parcel);
        } else {
            queues.computeIfAbsent(buildingOf(parcel), any -> new LinkedHashMap<>())
                    .put(parcel.getStage(), parcel);
            if (parcel.getUrgency() == Urgency.SAFETY) {
                safetyNumbers.put(buildingOf(parcel), parcel.getNumber());
            }
        }
    }

    List<Parcel> all() {
        return Stream.concat(
                        queues.values().stream().flatMap(queue -> queue.values().stream()),
                        held.values().stream().flatMap(List::stream))
                .toList();
    }

    void forgetAll() {
        held.clear();
        queues.clear();
        safetyNumbers.clear();
        heapBytes = 0;
    }

    Collection<Receipt> receipts() {
        return receipts.all();
    }

    void setReceipts(List<Receipt> all) {
        receipts.setAll(all);
    }

    private static String buildingOf(Parcel parcel) {
        return Names.building(parcel.getOps(0).getBag());
    }

    private static long weight(Parcel parcel) {
        return HEAP_BYTES_EACH + (long) HEAP_BYTES_A_BYTE * parcel.getSerializedSize();
    }
}
