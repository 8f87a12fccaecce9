package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Stage;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.AbleLines;
import org.rouse.shard.proto.StagedPart;

/** The storage of {@link StagedParts}. A commit's parts are found without a look at the thousands that may wait on the same bags. */
final class PartIndex {
    /** With its place here, and what a leader knows of its commit. */
    static final int PART_BYTES = 512;

    /** Beside its tuple. */
    static final int OP_BYTES = 160;

    private final Map<String, Bag> byBag = new LinkedHashMap<>();
    private final Map<TxnId, List<Slot>> byTxn = new LinkedHashMap<>();
    private final Map<String, Integer> leftOutCounts = new LinkedHashMap<>();
    private final Map<TxnId, Integer> leftOutByTxn = new LinkedHashMap<>();
    private long heapBytes;

    /** One part's place, which stays while the part changes. */
    static final class Slot {
        private StagedPart part;

        private Slot(StagedPart part) {
            this.part = part;
        }

        StagedPart part() {
            return part;
        }
    }

    /** One bag's parts, in the order of their commits. */
    private static final class Bag extends AbstractList<StagedPart> {
        final List<Slot> slots = new ArrayList<>(2);
        final Set<Slot> withoutOps = new LinkedHashSet<>(2);

        @Override
        public StagedPart get(int index) {
            return slots.get(index).part;
        }

        @Override
        public int size() {
            return slots.size();
        }
    }

    long heapBytes() {
        return heapBytes;
    }

    Set<String> bags() {
        return Collections.unmodifiableSet(byBag.keySet());
    }

    Set<String> leftOutDevices() {
        return Collections.unmodifiableSet(leftOutCounts.keySet());
    }

    Set<TxnId> transactions() {
        return Collections.unmodifiableSet(byTxn.keySet());
    }

    boolean hasAnyOf(TxnId txn) {
        return byTxn.containsKey(txn) || leftOutByTxn.containsKey(txn);
    }

    List<StagedPart> partsOn(String bag) {
        Bag parts = byBag.get(bag);
        return parts == null ? List.of() : parts;
    }

    List<Slot> on(String bag) {
        Bag parts = byBag.get(bag);
        return parts == null ? List.of() : parts.slots;
    }

    /** Only these can be over. */
    List<Slot> withoutOps(String bag) {
        Bag parts = byBag.get(bag);
        return parts == null ? List.of() : List.copyOf(parts.withoutOps);
    }

    /** By the names of their bags, so that a snapshot gives the same order, and without those that are {@link LeftOut}. */
    List<Slot> of(TxnId txn) {
        return byTxn.getOrDefault(txn, List.of());
    }

    @Nullable
    Slot find(Stage stage, String bag) {
        for (Slot slot : near(stage, bag)) {
            if (slot.part.getStage().equals(stage) && slot.part.getBag().equals(bag)) {
                return slot;
            }
        }
        return null;
    }

    Slot slotOf(StagedPart part) {
        return near(part.getStage(), part.getBag()).stream()
                .filter(slot -> slot.part.equals(part))
                .findFirst()
                .orElseThrow();
    }

    private List<Slot> near(Stage stage, String bag) {
        return AbleLines.isOwed(stage.getNumber()) ? on(bag) : of(stage.getTxn());
    }

    /** Adds the part before that one of its bag, or else after all. */
    void add(StagedPart part, @Nullable Slot before) {
        Slot slot = new Slot(part);
        Bag bag = byBag.computeIfAbsent(part.getBag(), any -> new Bag());
        bag.slots.add(before == null ? bag.size() : bag.slots.indexOf(before), slot);
        count(slot, bag);
        if (LeftOut.is(part)) {
            leftOutCounts.merge(part.getBag(), 1, Integer::sum);
            leftOutByTxn.merge(part.getStage().getTxn(), 1, Integer::sum);
            return;
        }
        List<Slot> slots = byTxn.computeIfAbsent(part.getStage().getTxn(), any -> new ArrayList<>(2));
        int place = slots.size();
        while (place > 0 && slots.get(place - 1).part.getBag().compareTo(part.getBag()) > 0) {
            place--;
        }
        slots.add(place, slot);
    }

    /** The part must keep its stage and its bag. */
    void set(Slot slot, StagedPart part) {
        heapBytes -= weight(slot.part);
        slot.part = part;
        count(slot, requireNonNull(byBag.get(part.getBag())));
    }

    void remove(Slot slot) {
        StagedPart part = slot.part;
        Bag bag = requireNonNull(byBag.get(part.getBag()));
        bag.slots.remove(slot);
        bag.withoutOps.remove(slot);
        heapBytes -= weight(part);
        if (bag.isEmpty()) {
            byBag.remove(part.getBag());
        }
        if (LeftOut.is(part)) {
            leftOutCounts.computeIfPresent(part.getBag(), (any, count) -> count == 1 ? null : count - 1);
            leftOutByTxn.computeIfPresent(part.getStage().getTxn(), (any, count) -> count == 1 ? null : count - 1);
        } else {
            byTxn.computeIfPresent(part.getStage().getTxn(), (any, slots) -> {
                slots.remove(slot);
                return slots.isEmpty() ? null : slots;
            });
        }
    }

    void clear() {
        byBag.clear();
        byTxn.clear();
        leftOutCounts.clear();
        leftOutByTxn.clear();
        heapBytes = 0;
    }

    private void count(Slot slot, Bag bag) {
        heapBytes += weight(slot.part);
        if (slot.part.getOpsCount() == 0) {
            bag.withoutOps.add(slot);
        } else {
            bag.withoutOps.remove(slot);
        }
    }

    private static long weight(StagedPart part) {
        return PART_BYTES + weight(part.getOpsList()) + weight(part.getProofsList()) + weight(part.getWatchedList());
    }

    /** No less than their tuples will weigh in a bag. */
    private static long weight(List<Op> ops) {
        long bytes = 0;
        for (Op op : ops) {
            bytes += OP_BYTES + Protos.tuple(op.getEntry().getTuple()).heapBytes();
        }
        return bytes;
    }
}
