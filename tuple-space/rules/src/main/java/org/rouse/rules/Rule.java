package org.rouse.rules;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One expanded rule.
 *
 * @param dwell how long its match must last before it fires
 * @param otherwise the lines of {@code else}, or null if it has none; with no lines it only takes the event
 * @param rest the least time between two of its commits
 */
public record Rule(
        String name,
        Priority priority,
        Duration deadline,
        Duration dwell,
        List<Line> when,
        List<Line> actions,
        @Nullable List<Line> otherwise,
        Duration rest) {
    public Rule {
        when = List.copyOf(when);
        actions = List.copyOf(actions);
        otherwise = otherwise == null ? null : List.copyOf(otherwise);
    }

    public Rule(
            String name, Priority priority, Duration deadline, Duration dwell, List<Line> when, List<Line> actions) {
        this(name, priority, deadline, dwell, when, actions, null, Duration.ZERO);
    }

    /** The lines of {@code when}, then those of {@code do}, then those of {@code else}. */
    public List<Line> lines() {
        List<Line> lines = new ArrayList<>(when);
        lines.addAll(actions);
        lines.addAll(otherwise == null ? List.of() : otherwise);
        return lines;
    }

    /**
     * What a firing may do after {@code when}, best first: {@code do}, and then {@code else} once for each {@code if}.
     * An {@code else} reads what {@code do} would have read or taken and checks that the {@code if} is false, so its
     * reason is as valid at the commit as any other line.
     */
    public List<List<Line>> courses() {
        List<List<Line>> courses = new ArrayList<>(List.of(actions));
        List<Line> guard = new ArrayList<>();
        for (int index = 0; otherwise != null && index < actions.size(); index++) {
            Line line = actions.get(index);
            if (line instanceof Line.If test) {
                List<Line> course = new ArrayList<>(guard);
                course.add(new Line.If(test.left(), test.relation().opposite(), test.right()));
                course.addAll(otherwise);
                courses.add(course);
            }
            guard.add(line.is(Line.Verb.GET) ? ((Line.Seek) line).as(Line.Verb.RD) : line);
        }
        return courses;
    }

    /** The building of its first bag that belongs to one. The parser accepts no rule without one. */
    public String home() {
        String home = Names.home(lines());
        if (home == null) {
            throw new IllegalStateException("rule " + name + " names no bag of any building");
        }
        return home;
    }
}
