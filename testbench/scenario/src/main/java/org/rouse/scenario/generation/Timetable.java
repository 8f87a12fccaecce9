package org.rouse.scenario.generation;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.List;
import org.rouse.scenario.Stimulus;
import org.rouse.tuples.Value;

/** Collects stimuli in any order, and draws the times at which they come. */
final class Timetable {
    private static final int MOST_ROWS = 20_000_000;
    private static final long FIRST_MS = Recipe.WARMUP_MS / 2;

    /** How often something happens until a time. */
    record Rate(long untilMs, double aSecond) {}

    private final Dice dice;
    private final List<Stimulus> stimuli = new ArrayList<>();

    Timetable(Dice dice) {
        this.dice = dice;
    }

    void add(long atMs, String device, String point, Value value, List<String> expects) {
        Recipe.need(stimuli.size() < MOST_ROWS, "that is over 20 million stimuli; lower --cells, --load or --seconds");
        stimuli.add(new Stimulus(0, atMs * 1000, device, point, value, expects));
    }

    /** Events that carry 1, 2, 3 and so on, each of which should fire the rule. */
    void addEvents(List<Long> timesMs, String device, String point, String rule) {
        List<String> expects = List.of(rule);
        for (int index = 0; index < timesMs.size(); index++) {
            add(timesMs.get(index), device, point, Value.of(index + 1L), expects);
        }
    }

    /** Random times from halfway through the warm-up, at the given mean rates and never closer than the gap. */
    List<Long> draw(List<Rate> rates, double leastGapMs) {
        List<Long> timesMs = new ArrayList<>();
        double phaseStartMs = FIRST_MS;
        double earliestMs = 0;
        for (Rate rate : rates) {
            double meanGapMs = 1000 / rate.aSecond();
            double atMs = Math.max(earliestMs, phaseStartMs + dice.exponential(meanGapMs));
            while (atMs < rate.untilMs() && timesMs.size() <= MOST_ROWS) {
                timesMs.add(Math.round(atMs));
                earliestMs = atMs + leastGapMs;
                atMs = earliestMs + dice.exponential(meanGapMs - leastGapMs);
            }
            phaseStartMs = Math.max(phaseStartMs, (double) rate.untilMs());
        }
        return timesMs;
    }

    List<Stimulus> inOrder() {
        stimuli.sort(comparingLong(Stimulus::atUs));
        for (int index = 0; index < stimuli.size(); index++) {
            Stimulus row = stimuli.get(index);
            stimuli.set(
                    index, new Stimulus(index + 1, row.atUs(), row.device(), row.point(), row.value(), row.expects()));
        }
        return stimuli;
    }
}
