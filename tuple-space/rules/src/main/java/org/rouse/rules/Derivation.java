package org.rouse.rules;

import java.util.List;
import org.rouse.tuples.Value;

/** What a derived bag stands for. That is a store bag which the shard itself keeps up to date, by ordinary transactions. */
public sealed interface Derivation permits Aggregate, Setting, Derivation.LoopState {
    /** What those transactions have in place of a rule's name. */
    String AUTHOR = "(derived)";

    /** The bag has a loop's last step, and the integrals of its PI blocks. */
    record LoopState(String rule) implements Derivation {
        /** {@code ("step", steady seconds, elapsed seconds, the values that it read...)}. */
        public static final Value STEP = Value.of("step");

        public static final int FIELDS_BEFORE_VALUES = 3;

        /** {@code ("integral", name, value)}. */
        public static final Value INTEGRAL = Value.of("integral");

        /** The variables whose values a step keeps, in their order. */
        public static List<String> inputsOf(Rule loop) {
            return loop.lines().stream()
                    .flatMap(line -> Variables.boundBy(line).stream())
                    .distinct()
                    .toList();
        }
    }
}
