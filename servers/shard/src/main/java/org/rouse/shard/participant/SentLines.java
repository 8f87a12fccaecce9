package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.rouse.rules.Line;
import org.rouse.rules.RuleText;

/**
 * Lines travel as text. What that cannot say of an {@code else}'s {@code if} goes beside it. A leader that reads the text alone finds
 * such a line met less often, and never wrongly.
 */
public final class SentLines {
    private SentLines() {}

    public static List<Integer> orUnordered(List<Line> lines) {
        return IntStream.range(0, lines.size())
                .filter(index -> lines.get(index) instanceof Line.If test && test.orUnordered())
                .boxed()
                .toList();
    }

    static List<Line> read(String text, List<Integer> orUnordered, Set<String> bound) {
        List<Line> lines = new ArrayList<>(RuleText.parseLines(text, bound));
        for (int index : orUnordered) {
            Line.If test = (Line.If) lines.get(index);
            lines.set(index, new Line.If(test.left(), test.relation(), test.right(), true));
        }
        return lines;
    }
}
