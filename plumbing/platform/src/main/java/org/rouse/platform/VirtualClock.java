package org.rouse.platform;

/** A loop whose time moves only when it is run. Tasks due at the same time run in the order they were given. */
public final class VirtualClock implements Loop {
    private final Schedule tasks = new Schedule();
    private final long wallAtZeroUs;
    private long nowUs;

    public VirtualClock(long wallAtZeroUs) {
        this.wallAtZeroUs = wallAtZeroUs;
    }

    @Override
    public long nowUs() {
        return nowUs;
    }

    @Override
    public long wallUs() {
        return wallAtZeroUs + nowUs;
    }

    @Override
    public void execute(Runnable task) {
        after(0, task);
    }

    @Override
    public Timer after(long delayUs, Runnable action) {
        return tasks.add(nowUs + Math.max(0, delayUs), action);
    }

    /** Runs every task that falls due in the next {@code spanUs}. */
    public void advance(long spanUs) {
        long untilUs = nowUs + spanUs;
        for (long dueUs = tasks.nextDueUs(); dueUs <= untilUs; dueUs = tasks.nextDueUs()) {
            nowUs = dueUs;
            tasks.runNext();
        }
        nowUs = untilUs;
    }
}
