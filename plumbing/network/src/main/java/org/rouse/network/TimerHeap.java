package org.rouse.network;

import java.util.ArrayList;
import java.util.List;

/**
 * Timers by due time, then by the order they were given. Each knows its place, so cancelling one takes it out in
 * logarithmic time: most timers are deadlines that are cancelled, and would otherwise pile up until they fall due.
 */
final class TimerHeap {
    private static final int ABSENT = -1;

    private final List<Slot> heap = new ArrayList<>();
    private long given;

    void add(Slot slot) {
        if (slot.removed) {
            return;
        }
        slot.order = given++;
        heap.add(slot);
        rise(slot, heap.size() - 1);
    }

    void remove(Slot slot) {
        slot.removed = true;
        int index = slot.index;
        if (index == ABSENT) {
            return;
        }
        slot.index = ABSENT;
        Slot last = heap.remove(heap.size() - 1);
        if (index < heap.size()) {
            sink(last, index);
            rise(last, last.index);
        }
    }

    long nextDueUs() {
        return heap.isEmpty() ? Long.MAX_VALUE : heap.get(0).dueUs;
    }

    Runnable takeNext() {
        Slot next = heap.get(0);
        remove(next);
        return next.task;
    }

    private void rise(Slot slot, int from) {
        int index = from;
        while (index > 0 && slot.isBefore(heap.get((index - 1) / 2))) {
            place(heap.get((index - 1) / 2), index);
            index = (index - 1) / 2;
        }
        place(slot, index);
    }

    private void sink(Slot slot, int from) {
        int index = from;
        for (int child = 2 * index + 1; child < heap.size(); child = 2 * index + 1) {
            if (child + 1 < heap.size() && heap.get(child + 1).isBefore(heap.get(child))) {
                child++;
            }
            if (!heap.get(child).isBefore(slot)) {
                break;
            }
            place(heap.get(child), index);
            index = child;
        }
        place(slot, index);
    }

    private void place(Slot slot, int index) {
        heap.set(index, slot);
        slot.index = index;
    }

    static final class Slot {
        private final long dueUs;
        private final Runnable task;
        private long order;
        private int index = ABSENT;
        private boolean removed;

        Slot(long dueUs, Runnable task) {
            this.dueUs = dueUs;
            this.task = task;
        }

        private boolean isBefore(Slot other) {
            return dueUs != other.dueUs ? dueUs < other.dueUs : order < other.order;
        }
    }
}
