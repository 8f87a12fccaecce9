package org.rouse.shard.state;

import java.util.Arrays;
import java.util.Map;
import org.rouse.shard.proto.Tally;

/** Adds up what one device has spent, or what one rule has waited, and the chief causes of that. */
public class RunningTally {
    private static final int MOST_CAUSES = 8;
    private static final String[] NO_CAUSES = {};
    private static final long[] NO_WEIGHTS = {};

    /** A device's parts, or a rule's firings. */
    public long count;

    public long samples;
    public long waitedUs;
    public long worstUs;
    private String[] causes = NO_CAUSES;
    private long[] weights = NO_WEIGHTS;

    /** A cause for which there is no room takes over the lightest, so one that outweighs the rest is never lost. */
    public void charge(String cause, long weight) {
        int lightest = 0;
        for (int index = 0; index < causes.length; index++) {
            if (causes[index].equals(cause)) {
                weights[index] += weight;
                return;
            }
            lightest = weights[index] < weights[lightest] ? index : lightest;
        }
        if (causes.length < MOST_CAUSES) {
            lightest = causes.length;
            causes = Arrays.copyOf(causes, lightest + 1);
            weights = Arrays.copyOf(weights, lightest + 1);
        }
        causes[lightest] = cause;
        weights[lightest] += weight;
    }

    /** The heaviest cause, and its weight. */
    public Map.Entry<String, Long> chiefCause() {
        Map.Entry<String, Long> chief = Map.entry("", 0L);
        for (int index = 0; index < causes.length; index++) {
            chief = weights[index] > chief.getValue() ? Map.entry(causes[index], weights[index]) : chief;
        }
        return chief;
    }

    public void add(Tally more) {
        count += more.getCount();
        samples += more.getSamples();
        waitedUs += more.getWaitedUs();
        worstUs = Math.max(worstUs, more.getWorstUs());
        for (int index = 0; index < more.getCausesCount(); index++) {
            charge(more.getCauses(index), more.getWeights(index));
        }
    }

    public Tally.Builder tally() {
        Tally.Builder tally = Tally.newBuilder()
                .setCount(count)
                .setSamples(samples)
                .setWaitedUs(waitedUs)
                .setWorstUs(worstUs);
        for (int index = 0; index < causes.length; index++) {
            tally.addCauses(causes[index]).addWeights(weights[index]);
        }
        return tally;
    }

    public void clear() {
        count = samples = waitedUs = worstUs = 0;
        causes = NO_CAUSES;
        weights = NO_WEIGHTS;
    }
}
