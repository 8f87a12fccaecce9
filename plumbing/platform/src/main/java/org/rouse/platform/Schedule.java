package org.rouse.platform;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that wait for their time. Those due at the same time come out in the order they were given. It is a binary heap whose times
 * have an array of their own, so that keeping it in order seldom touches a task.
 */
public final class Schedule {
    public static final long NEVER = Long.MAX_VALUE;

    private static final Task VACANT = new Task(0, null);

    private long[] duesUs = new long[16];
    private Task[] tasks = new Task[duesUs.length];
    private int size;
    private long given;

    public Loop.Timer add(long dueUs, Runnable action) {
        if (size == tasks.length) {
            duesUs = Arrays.copyOf(duesUs, 2 * size);
            tasks = Arrays.copyOf(tasks, 2 * size);
        }
        Task task = new Task(given++, action);
        int place = size++;
        for (int parent = (place - 1) / 2; place > 0 && duesUs[parent] > dueUs; parent = (place - 1) / 2) {
            put(place, duesUs[parent], tasks[parent]);
            place = parent;
        }
        put(place, dueUs, task);
        return task;
    }

    /** When the first task that is not cancelled falls due, or {@link #NEVER}. */
    public long nextDueUs() {
        while (size > 0 && tasks[0].action == null) {
            removeFirst();
        }
        return size == 0 ? NEVER : duesUs[0];
    }

    /** Runs the task that {@link #nextDueUs} has just named. */
    public void runNext() {
        if (size == 0) {
            throw new IllegalStateException("no task waits");
        }
        Runnable action = tasks[0].action;
        removeFirst();
        if (action != null) {
            action.run();
        }
    }

    public void clear() {
        Arrays.fill(tasks, 0, size, VACANT);
        size = 0;
    }

    private void removeFirst() {
        int last = --size;
        int place = 0;
        for (int child = 1; child < last; child = 2 * place + 1) {
            if (child + 1 < last && isBefore(child + 1, child)) {
                child++;
            }
            if (!isBefore(child, last)) {
                break;
            }
            put(place, duesUs[child], tasks[child]);
            place = child;
        }
        put(place, duesUs[last], tasks[last]);
        tasks[last] = VACANT;
    }

    private boolean isBefore(int one, int other) {
        return duesUs[one] != duesUs[other] ? duesUs[one] < duesUs[other] : tasks[one].order < tasks[other].order;
    }

    private void put(int place, long dueUs, Task task) {
        duesUs[place] = dueUs;
        tasks[place] = task;
    }

    private static final class Task implements Loop.Timer {
        private final long order;
        private @Nullable Runnable action;

        Task(long order, @Nullable Runnable action) {
            this.order = order;
            this.action = action;
        }

        @Override
        public void cancel() {
            action = null;
        }
    }
}
