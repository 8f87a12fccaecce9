package org.rouse.proxy;

import java.util.Collections;
import java.util.List;
import java.util.Set;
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

    Set<Integer> points() {
        return Collections.unmodifiableSet(points);
    }

    void add(int point) {
        points.add(point);
    }

    void remove(int point) {
        points.remove(point);
        withheld.remove(point);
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
