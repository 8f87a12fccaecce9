package org.rouse.rules.matching;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.rules.Derivation;
import org.rouse.rules.PiBlock;
import org.rouse.rules.Rule;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** When a loop has its turns, and what it keeps from one to the next. */
public final class LoopTurns {
    private static final long SPREAD = 0x9E3779B97F4A7C15L;
    private static final int DRIFT_ONE_IN = 10;
    private static final long MOST_DRIFT_US = 1_000_000;

    private LoopTurns() {}

    /** The first turn after this time of the steady clock. A loop's name fixes its phase, which spreads a building's loops over their period. */
    public static long nextUs(Rule loop, long afterUs) {
        long periodUs = loop.period().toNanos() / 1000;
        return afterUs + periodUs - Math.floorMod(afterUs + ((loop.name().hashCode() * SPREAD) >>> 24), periodUs);
    }

    /**
     * The least time from a step to the next turn. It is a little less than the period, so that a loop whose step was late or its first
     * drifts back to its phase.
     */
    public static long restUs(Rule loop) {
        long periodUs = loop.period().toNanos() / 1000;
        return periodUs - Math.min(periodUs / DRIFT_ONE_IN, MOST_DRIFT_US);
    }

    /** The variables that a step is given, by the tuples of its loop's bag. */
    public static Map<String, Value> supplied(Rule loop, List<Tuple> state, Value elapsed) {
        Map<String, Value> supplied = new HashMap<>(Map.of(PiBlock.ELAPSED, elapsed));
        PiBlock.allIn(loop.lines(), null)
                .forEach((name, block) -> supplied.put(
                        block.variable(),
                        state.stream()
                                .filter(tuple ->
                                        isIntegral(tuple) && tuple.get(1).equals(Value.of(name)))
                                .map(tuple -> tuple.get(2))
                                .findFirst()
                                .orElse(PiBlock.UNSTARTED)));
        return supplied;
    }

    /** After a step with these bindings. A block that the step did not work out keeps its integral. */
    public static List<Tuple> integrals(Rule loop, Map<String, Value> bindings) {
        Set<String> stepped = PiBlock.allIn(loop.lines(), bindings).keySet();
        List<Tuple> integrals = new ArrayList<>();
        PiBlock.allIn(loop.lines(), null).forEach((name, block) -> {
            Value integral =
                    stepped.contains(name) ? Value.of(block.step(bindings).integral()) : bindings.get(block.variable());
            if (integral instanceof Value.Decimal) {
                integrals.add(Tuple.of(Derivation.LoopState.INTEGRAL, Value.of(name), integral));
            }
        });
        return integrals;
    }

    public static boolean isIntegral(Tuple tuple) {
        return tuple.size() == 3 && tuple.get(0).equals(Derivation.LoopState.INTEGRAL);
    }
}
