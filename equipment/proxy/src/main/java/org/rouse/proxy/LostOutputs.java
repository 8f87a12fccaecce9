package org.rouse.proxy;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The outputs that may have lost their commands, as in a restart. The shard judges by their interlocks whatever is to be written there.
 *
 * <pre>
 * lost --the lease withholds it--> withheld --the lease allows it, or its command changes--> lost --it is written--> gone from here
 * </pre>
 *
 * A withheld output stands in no line, so it holds up no other command.
 */
final class LostOutputs {
    private final Set<Integer> points = new TreeSet<>();
    private final Set<Integer> withheld = new TreeSet<>();

    /** By point, the newest tuple that has been withheld. It outlasts a hold that covers that command for a while. */
    private final Map<Integer, Long> withheldUpTo = new HashMap<>();

    /** By point, the tuple that was in force when the equipment or its gateway restarted. Nobody has judged the commands under it. */
    private final Map<Integer, Long> inForceAtRestart = new HashMap<>();

    /** Since the last lease. Before its first, a gateway knows of no interlock. */
    private final Map<Integer, Long> raised = new HashMap<>();

    private List<Integer> interlocked = List.of();

    void noteInterlocked(List<Integer> these) {
        interlocked = these;
    }

    /** The end of a hold has raised the output to this tuple's command, which no interlock is known to judge. */
    void noteRaised(int point, long tuple) {
        raised.put(point, tuple);
    }

    Map<Integer, Long> takeRaised() {
        Map<Integer, Long> taken = new TreeMap<>(raised);
        raised.clear();
        return taken;
    }

    void noteRestart(int point, long tuple) {
        inForceAtRestart.put(point, tuple);
    }

    /** The output runs at this tuple's command. */
    void noteRunning(int point, long tuple) {
        inForceAtRestart.computeIfPresent(point, (same, top) -> tuple == top ? top : null);
    }

    /** Whether an interlock has yet to judge this tuple, which the end of a hold has uncovered. */
    boolean isUnjudged(int point, long tuple) {
        return interlocked.contains(point) && inForceAtRestart.getOrDefault(point, tuple) != tuple;
    }

    Set<Integer> points() {
        return Collections.unmodifiableSet(points);
    }

    void add(int point) {
        points.add(point);
    }

    /** The output has taken this tuple's command. With zero, it has none. */
    void remove(int point, long tuple) {
        points.remove(point);
        withheld.remove(point);
        if (tuple == 0 || wasWithheld(point, tuple)) {
            withheldUpTo.remove(point);
        }
    }

    void noteWithheld(int point, long tuple) {
        withheldUpTo.merge(point, tuple, Math::max);
    }

    /** Whether the tuple is a withheld command's, or lay under one. */
    boolean wasWithheld(int point, long tuple) {
        return tuple <= withheldUpTo.getOrDefault(point, Long.MIN_VALUE);
    }

    boolean isWithheld(int point) {
        return withheld.contains(point);
    }

    boolean hasWithheld() {
        return !withheld.isEmpty();
    }

    /** Gives the points that are withheld no longer. */
    List<Integer> withholdOnly(Set<Integer> these) {
        List<Integer> freed =
                withheld.stream().filter(point -> !these.contains(point)).toList();
        withheld.clear();
        withheld.addAll(these);
        return freed;
    }
}
