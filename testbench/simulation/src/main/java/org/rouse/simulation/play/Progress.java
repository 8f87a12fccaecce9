package org.rouse.simulation.play;

import java.time.Duration;

/**
 * How far a play has come.
 *
 * @param time since time 0, or while joining since the play was started
 * @param survey the latest that the cluster gave
 */
public record Progress(Stage stage, Duration time, Duration duration, int devices, Survey survey) {
    /** In this order. */
    public enum Stage {
        JOINING,
        PLAYING,
        SETTLING
    }

    @Override
    public String toString() {
        String counts = survey.committed() + " committed, " + survey.aborted() + " aborted, " + survey.undecided()
                + " undecided, " + survey.pendingParts() + " parts pending";
        return switch (stage) {
            case JOINING -> survey.joined() + " of " + devices + " devices have joined";
            case PLAYING -> time.toSeconds() + " of " + duration.toSeconds() + " s: " + counts;
            case SETTLING -> "settling for " + time.minus(duration).toSeconds() + " s: " + counts;
        };
    }
}
