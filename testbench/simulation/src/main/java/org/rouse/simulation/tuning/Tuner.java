package org.rouse.simulation.tuning;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.rouse.gateway.scheduler.Tuning;
import org.rouse.gateway.scheduler.Tuning.Column;
import org.rouse.gateway.scheduler.TuningParameter;
import org.rouse.scenario.Scenario;

/**
 * Measures a tuning table, or improves it by simultaneous perturbation: each trial plays one new site twice, with every
 * constant nudged at random one way and then the other, and all move a little toward the better. See benchmarks/tune.
 */
public final class Tuner {
    /** Constants are nudged by this much of their logarithm, and move by this many nudges for each unit of cost. */
    private static final double NUDGE = 0.3;

    private static final double STEP = 0.7;

    /** One odd site must not throw the search off. */
    private static final double MOST_DIFFERENCE = 0.12;

    private static final int TRIALS_A_ROUND = 12;

    private record Constant(TuningParameter knob, Column column) {}

    private Tuner() {}

    public static void main(String[] arguments) throws IOException {
        Path table = Path.of(arguments[1]);
        Tuning tuning = Tuning.parse(Files.readString(table));
        List<Course> courses =
                Arrays.stream(arguments[2].split(",")).map(Course::valueOf).toList();
        long seed = Long.parseLong(arguments[3]);
        int count = Integer.parseInt(arguments[4]);
        if (arguments[0].equals("measure")) {
            courses.forEach(course -> measure(tuning, course, seed, count));
        } else {
            search(tuning, table, courses, new SplittableRandom(seed), count);
        }
    }

    private static void measure(Tuning tuning, Course course, long firstSeed, int sites) {
        List<Score> scores = LongStream.range(firstSeed, firstSeed + sites)
                .parallel()
                .mapToObj(seed -> Score.play(course.scenario(seed), tuning))
                .toList();
        System.out.printf("%-10s %s%n", course, Score.pool(scores));
    }

    private static void search(Tuning start, Path table, List<Course> courses, SplittableRandom random, int rounds)
            throws IOException {
        List<Constant> constants = new ArrayList<>();
        for (Column column : courses.contains(Course.BURSTS)
                ? List.of(Column.BURSTY)
                : List.of(Column.CALM, Column.CROWDED, Column.FAR)) {
            Arrays.stream(TuningParameter.values()).forEach(knob -> constants.add(new Constant(knob, column)));
        }
        Tuning tuning = start;
        for (int round = 1; round <= rounds; round++) {
            Tuning from = tuning;
            List<double[]> moves = random.splits(TRIALS_A_ROUND).toList().parallelStream()
                    .map(dice -> trial(from, constants, courses, new SplittableRandom(dice.nextLong())))
                    .toList();
            for (double[] move : moves) {
                tuning = moved(tuning, constants, move, 1);
            }
            Files.writeString(table, tuning.toString());
            System.out.println("round " + round + " of " + rounds);
        }
    }

    /** How far each constant's logarithm should move. */
    private static double[] trial(
            Tuning tuning, List<Constant> constants, List<Course> courses, SplittableRandom dice) {
        double[] nudges = IntStream.range(0, constants.size())
                .mapToDouble(index -> dice.nextBoolean() ? NUDGE : -NUDGE)
                .toArray();
        Scenario scenario = pick(courses, dice).scenario(dice.nextInt(1_000_000) + 1_000_000L);
        double gain = Score.play(scenario, moved(tuning, constants, nudges, -1)).cost()
                - Score.play(scenario, moved(tuning, constants, nudges, 1)).cost();
        double step = STEP * Math.max(-MOST_DIFFERENCE, Math.min(MOST_DIFFERENCE, gain));
        return Arrays.stream(nudges).map(nudge -> step * nudge).toArray();
    }

    private static Course pick(List<Course> courses, SplittableRandom dice) {
        double left = dice.nextDouble(
                courses.stream().mapToDouble(course -> course.weight).sum());
        for (Course course : courses) {
            left -= course.weight;
            if (left < 0) {
                return course;
            }
        }
        return courses.get(0);
    }

    private static Tuning moved(Tuning tuning, List<Constant> constants, double[] logarithms, int sign) {
        Tuning moved = tuning;
        for (int index = 0; index < logarithms.length; index++) {
            Constant constant = constants.get(index);
            double value = tuning.value(constant.knob(), constant.column()) * Math.exp(sign * logarithms[index]);
            moved = moved.with(constant.knob(), constant.column(), value);
        }
        return moved;
    }
}
