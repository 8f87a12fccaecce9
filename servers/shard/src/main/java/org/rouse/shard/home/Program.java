package org.rouse.shard.home;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;

/** The lines of a rule or of a client's transaction. It keeps their script for as long as the site stays the same. */
public final class Program {
    final List<Line> when;
    final List<Line> actions;

    /** What to try at once if these actions cannot be met: the next course of a rule with {@code else}. */
    final @Nullable Program fallback;

    @Nullable
    Script script;

    long siteVersion;

    public Program(List<Line> when, List<Line> actions) {
        this(when, actions, null);
    }

    /** The first of the courses, with the others to fall back on. */
    public static Program of(List<Line> when, List<List<Line>> courses) {
        return new Program(
                when, courses.get(0), courses.size() > 1 ? of(when, courses.subList(1, courses.size())) : null);
    }

    private Program(List<Line> when, List<Line> actions, @Nullable Program fallback) {
        this.fallback = fallback;
        this.when = when;
        this.actions = actions;
    }
}
