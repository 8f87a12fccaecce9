package org.rouse.site;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.tuples.Condition;

/** Compares the patterns of lines, on any kind of bag. */
final class Seeks {
    private Seeks() {}

    /** The {@code rd} and {@code get} lines that have no alternative. */
    static List<Line.Seek> wanted(List<Line> lines) {
        return certain(lines).stream().filter(line -> !line.is(Line.Verb.NONE)).toList();
    }

    /** Those of them on bags from which no line takes. */
    static List<Line.Seek> onlyRead(List<Line> lines) {
        List<Line> taking = lines.stream()
                .filter(line -> line.is(Line.Verb.GET) || line.is(Line.Verb.DROP))
                .toList();
        return wanted(lines).stream()
                .filter(line -> taking.stream().noneMatch(other -> line.bag().equals(other.bag())))
                .toList();
    }

    /** One of the wanted lines whose every tuple a {@code none} among the other lines forbids. */
    static Line.@Nullable Seek denied(List<Line.Seek> wanted, List<Line> others) {
        List<Line.Seek> nones =
                certain(others).stream().filter(line -> line.is(Line.Verb.NONE)).toList();
        return wanted.stream()
                .filter(line -> nones.stream().anyMatch(none -> covers(none, line)))
                .findFirst()
                .orElse(null);
    }

    static boolean differOnlyAtTheEnd(Line.Seek one, Line.Seek other) {
        int last = one.fields().size() - 1;
        return comparable(one, other)
                && one.fields().subList(0, last).equals(other.fields().subList(0, last))
                && !one.fields()
                        .get(last)
                        .condition()
                        .equals(other.fields().get(last).condition());
    }

    private static boolean comparable(Line.Seek one, Line.Seek other) {
        return one.bag().equals(other.bag())
                && one.fields().size() == other.fields().size();
    }

    /** Those that have no alternative. */
    private static List<Line.Seek> certain(List<Line> lines) {
        List<Line.Seek> seeks = new ArrayList<>();
        for (int index = 0; index < lines.size(); index++) {
            boolean hasAlternative =
                    index + 1 < lines.size() && lines.get(index + 1).is(Line.Verb.OR);
            if (lines.get(index) instanceof Line.Seek seek
                    && !seek.is(Line.Verb.OR)
                    && !seek.is(Line.Verb.DROP)
                    && !hasAlternative) {
                seeks.add(seek);
            }
        }
        return seeks;
    }

    private static boolean covers(Line.Seek none, Line.Seek line) {
        return comparable(none, line)
                && none.variables().isEmpty()
                && IntStream.range(0, none.fields().size()).allMatch(field -> {
                    Condition forbidden = none.fields().get(field).condition();
                    Condition wanted = line.fields().get(field).condition();
                    return forbidden.equals(Condition.ANY)
                            || forbidden.equals(wanted)
                            || (wanted.only() != null && forbidden.accepts(wanted.only()));
                });
    }
}
