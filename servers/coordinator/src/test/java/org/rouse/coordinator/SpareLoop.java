package org.rouse.coordinator;

import java.util.ArrayDeque;
import org.rouse.platform.Loop;

/** A second thread of a node, which can fall behind or hang while the node's other loops go on. */
final class SpareLoop implements Loop {
    /** How long a task from another thread waits in the queue. Lowering it could reorder them. */
    long lagUs;

    /** Whether it is behind for want of a processor. Otherwise it is full of its own work. */
    boolean starved;

    private final Loop life;
    private final ArrayDeque<Runnable> due = new ArrayDeque<>();
    private boolean hung;

    SpareLoop(Loop life) {
        this.life = life;
    }

    void hang() {
        hung = true;
    }

    void resume() {
        hung = false;
        runDue();
    }

    @Override
    public long nowUs() {
        return life.nowUs();
    }

    @Override
    public long wallUs() {
        return life.wallUs();
    }

    @Override
    public long processorUs() {
        return starved ? 0 : nowUs();
    }

    @Override
    public void execute(Runnable task) {
        after(lagUs, task);
    }

    @Override
    public Timer after(long delayUs, Runnable task) {
        return life.after(delayUs, () -> {
            due.add(task);
            runDue();
        });
    }

    private void runDue() {
        while (!hung && !due.isEmpty()) {
            due.remove().run();
        }
    }
}
