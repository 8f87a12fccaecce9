package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.rules.RuleText;
import org.rouse.shard.state.Lists;

/**
 * Lines travel as text. What that cannot say of an {@code else}'s {@code if} goes beside it. A leader that reads the text alone finds
 * such a line met less often, and never wrongly.
 */
public final class SentLines {
    private static final int LONGEST_RECENT_CHARS = 512;
    /** A rule sends the same text at each of its firings. */
    private static final AtomicReferenceArray<@Nullable Parsed> RECENT = new AtomicReferenceArray<>(1_024);

    private record Parsed(String text, Set<String> bound, List<Line> lines) {}

    private SentLines() {}

    public static List<Integer> orUnordered(List<Line> lines) {
        if (!Lists.any(lines, Line.If.class::isInstance)) {
            return List.of();
        }
        return IntStream.range(0, lines.size())
                .filter(index -> lines.get(index) instanceof Line.If test && test.orUnordered())
                .boxed()
                .toList();
    }

    static List<Line> read(String text, List<Integer> orUnordered, Set<String> bound) {
        List<Line> lines = new ArrayList<>(parse(text, bound));
        for (int index : orUnordered) {
            Line.If test = (Line.If) lines.get(index);
            lines.set(index, new Line.If(test.left(), test.relation(), test.right(), true));
        }
        return lines;
    }

    private static List<Line> parse(String text, Set<String> bound) {
        int slot = Math.floorMod(text.hashCode(), RECENT.length());
        Parsed parsed = RECENT.get(slot);
        if (parsed == null || !parsed.text.equals(text) || !parsed.bound.equals(bound)) {
            parsed = new Parsed(text, Set.copyOf(bound), RuleText.parseLines(text, bound));
            if (text.length() <= LONGEST_RECENT_CHARS) {
                RECENT.set(slot, parsed);
            }
        }
        return parsed.lines;
    }
}
