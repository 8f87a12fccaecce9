package org.rouse.sequences;

import java.util.List;
import java.util.Set;

/**
 * One test as its file has it.
 *
 * @param buildings those that its lines name
 */
record TestScript(String file, int line, String name, List<Written> steps, Set<String> buildings) {
    /** A step, with its line's number and text. */
    record Written(int line, String text, TestStep step) {}
}
