package org.rouse.scenario.generation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** The draws that the generator needs. One seed gives the same ones on every machine. */
public final class Dice {
    private final Random random;

    public Dice(long seed) {
        // Random's first draws are alike for seeds that are close together.
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    public boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    /** With both ends. */
    public int between(int least, int most) {
        return least + random.nextInt(most - least + 1);
    }

    public <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    public <T> List<T> pick(List<T> items, int most) {
        List<T> shuffled = new ArrayList<>(items);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, Math.min(most, items.size()));
    }

    public double exponential(double mean) {
        return -mean * StrictMath.log(1 - random.nextDouble());
    }

    /** Dice whose draws do not disturb these. */
    public Dice split() {
        return new Dice(random.nextLong());
    }

    double logNormal(double sigma) {
        return StrictMath.exp(sigma * random.nextGaussian());
    }

    double pareto(double shape) {
        return StrictMath.exp(exponential(1 / shape));
    }

    /** One hop for 60% of rooms, two for 30% and three for 10%. */
    public int hops() {
        int tenth = random.nextInt(10);
        return tenth < 6 ? 1 : tenth < 9 ? 2 : 3;
    }
}
