package org.rouse.platform;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** Tasks that wait for their time. Those due at the same time come out in the order they were given. */
public final class Schedule {
    public static final long NEVER = Long.MAX_VALUE;

    private final PriorityQueue<Task> tasks = new PriorityQueue<>();
    private long given;

    public Loop.Timer add(long dueUs, Runnable action) {
        Task task = new Task(dueUs, given++, action);
        tasks.add(task);
        return task;
    }

    /** When the first task that is not cancelled falls due, or {@link #NEVER}. */
    public long nextDueUs() {
        while (!tasks.isEmpty() && tasks.element().action == null) {
            tasks.remove();
        }
        return tasks.isEmpty() ? NEVER : tasks.element().dueUs;
    }

    /** Runs the task that {@link #nextDueUs} has just named. */
    public void runNext() {
        Runnable action = tasks.remove().action;
        if (action != null) {
            action.run();
        }
    }

    public void clear() {
        tasks.clear();
    }

    private static final class Task implements Loop.Timer, Comparable<Task> {
        private final long dueUs;
        private final long order;
        private @Nullable Runnable action;

        Task(long dueUs, long order, Runnable action) {
            this.dueUs = dueUs;
            this.order = order;
            this.action = action;
        }

        @Override
        public void cancel() {
            action = null;
        }

        @Override
        public int compareTo(Task other) {
            return dueUs != other.dueUs ? Long.compare(dueUs, other.dueUs) : Long.compare(order, other.order);
        }
    }
}
