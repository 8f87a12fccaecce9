package org.rouse.launch.ideal;

/** A stretch of a run, in which the scenario is played at so many times its own rate. */
public record Pace(double speed, int seconds) {
    public Pace {
        if (!(speed > 0) || seconds < 1) {
            throw new IllegalArgumentException("a pace needs a speed above zero and at least a second");
        }
    }

    /** From text such as {@code 0.5:20}. */
    public static Pace parse(String text) {
        String[] words = text.split(":", -1);
        if (words.length != 2) {
            throw new IllegalArgumentException("a pace is SPEED:SECONDS, such as 0.5:20");
        }
        return new Pace(Double.parseDouble(words[0]), Integer.parseInt(words[1]));
    }
}
