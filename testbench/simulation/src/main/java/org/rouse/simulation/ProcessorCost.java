package org.rouse.simulation;

/**
 * What a simulated node is charged for its work. A stopwatch would make runs differ, so the work is counted instead: the tasks that it runs, the
 * messages that it sends and reads, and their bytes, which grow with the samples, parts and facts in them. journal/decisions/testing/processor-model.md has the
 * real runs that the prices come from.
 *
 * @param wakeUs for being woken, and finding its caches cold. A node that is behind never sleeps, and so does the same work for less
 */
record ProcessorCost(double wakeUs, double taskUs, double messageUs, double byteUs) {
    static final ProcessorCost COORDINATOR = new ProcessorCost(70, 1, 15, 0.2);
    static final ProcessorCost GATEWAY = new ProcessorCost(25, 7, 15, 0.1);

    double ofMessageUs(int bytes) {
        return messageUs + bytes * byteUs;
    }
}
