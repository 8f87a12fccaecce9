package org.rouse.simulation.soak;

import java.time.Duration;
import java.util.List;
import org.rouse.scenario.Stimulus;
import org.rouse.scenario.generation.Dice;

/** Draws when faults strike and for how long, and keeps track of when the last will be over. */
final class Moments {
    private static final int USUAL_MS = 6_000;

    private final Dice dice;
    private final List<Stimulus> stimuli;
    private final int spanMs;
    private long lastEndMs;
    private long longMs;
    private long endToEndMs;
    private boolean aLongOneMayWait;

    record Spell(Duration start, Duration length) {}

    Moments(Dice dice, List<Stimulus> stimuli, int spanMs) {
        this.dice = dice;
        this.stimuli = stimuli;
        this.spanMs = spanMs;
        this.lastEndMs = spanMs;
    }

    Dice dice() {
        return dice;
    }

    /** Most start just after a sample, when logs and flash are being written and locks are held. */
    Spell spell() {
        long startUs = dice.chance(0.3)
                ? dice.between(0, spanMs) * 1000L
                : dice.pick(stimuli).atUs() + dice.between(0, dice.pick(List.of(10_000, 60_000, 300_000)));
        int lengthMs = dice.between(1, dice.chance(0.01) ? 90_000 : dice.pick(List.of(30, 500, 3_000, USUAL_MS)));
        lastEndMs = Math.max(lastEndMs, startUs / 1000 + lengthMs + 1);
        if (lengthMs > USUAL_MS) {
            longMs += lengthMs;
            endToEndMs = Math.max(endToEndMs, startUs / 1000 + longMs + 1);
        }
        return new Spell(Duration.ofNanos(startUs * 1000), Duration.ofMillis(lengthMs));
    }

    /** Its fault waits for a rule or a leader, and so can wait out a long one. Long ones may then run end to end. */
    void mayWait(Spell spell) {
        aLongOneMayWait |= spell.length().toMillis() > USUAL_MS;
    }

    /** A fault that waits for a rule or a leader may strike, and so end, later. */
    Duration lastEnd() {
        return Duration.ofMillis(Math.max(lastEndMs, aLongOneMayWait ? endToEndMs : 0));
    }
}
