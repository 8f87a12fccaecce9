package org.rouse.launch.ideal;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.rouse.scenario.Stimulus;

/**
 * When each stimulus of a run is due, and how long it waited for its commit. A wait runs from the time that was due, so a load that falls
 * behind hides nothing. Times count from the run's start.
 */
final class IdealTimetable {
    private final List<Stimulus> stimuli;
    private final long[] dueUs;
    /** The first stimulus of each pace, and then one past the last. */
    private final List<Integer> firsts = new ArrayList<>(List.of(0));

    private final AtomicLongArray waitsUs;

    IdealTimetable(List<Stimulus> stimuli, List<Pace> paces) {
        this.stimuli = stimuli;
        dueUs = new long[stimuli.size()];
        waitsUs = new AtomicLongArray(stimuli.size());
        long fromUs = 0;
        double scenarioUs = stimuli.isEmpty() ? 0 : stimuli.get(0).atUs();
        int next = 0;
        for (Pace pace : paces) {
            double endUs = scenarioUs + pace.speed() * pace.seconds() * 1e6;
            if (stimuli.isEmpty() || endUs > stimuli.get(stimuli.size() - 1).atUs() + 1e6) {
                throw new IllegalArgumentException(
                        "the scenario is too short for these paces; generate more --seconds");
            }
            for (; next < stimuli.size() && stimuli.get(next).atUs() < endUs; next++) {
                dueUs[next] = fromUs + (long) ((stimuli.get(next).atUs() - scenarioUs) / pace.speed());
                waitsUs.set(next, Long.MAX_VALUE);
            }
            firsts.add(next);
            scenarioUs = endUs;
            fromUs += pace.seconds() * 1_000_000L;
        }
    }

    int size() {
        return firsts.get(firsts.size() - 1);
    }

    Stimulus stimulus(int number) {
        return stimuli.get(number);
    }

    long dueUs(int number) {
        return dueUs[number];
    }

    void served(int number, long atUs) {
        waitsUs.set(number, atUs - dueUs[number]);
    }

    /** In ascending order, for the stimuli of one pace that should fire a rule. An unserved one has waited {@link Long#MAX_VALUE}. */
    long[] waitsUs(int pace) {
        return IntStream.range(firsts.get(pace), firsts.get(pace + 1))
                .filter(number -> !stimuli.get(number).expects().isEmpty())
                .mapToLong(waitsUs::get)
                .sorted()
                .toArray();
    }
}
