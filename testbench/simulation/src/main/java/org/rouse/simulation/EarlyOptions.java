package org.rouse.simulation;

import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rouse.rules.EarlyEvents;

/** Has each drawn rule that takes an event beside other lines discard early events, or keep them. */
public final class EarlyOptions {
    private static final Pattern WHEN = Pattern.compile("(?s)(?<!then )\\bwhen\\b.*?[\\n;]\\s*do\\b");
    private static final Pattern SEEK = Pattern.compile("\\b(rd|get|none|let) ");

    private EarlyOptions() {}

    /** The rules with their options. {@code gets} has how each line that takes an event begins. */
    public static String addedTo(String rules, List<String> gets) {
        SplittableRandom random = new SplittableRandom(rules.hashCode()).split();
        return WHEN.matcher(rules).replaceAll(found -> {
            String when = found.group();
            boolean mayBeEarly = gets.stream().anyMatch(when::contains)
                    && SEEK.matcher(when).results().count() > 1;
            EarlyEvents option = random.nextBoolean() ? EarlyEvents.DISCARD : EarlyEvents.KEEP;
            return Matcher.quoteReplacement(mayBeEarly ? option.line() + "; " + when : when);
        });
    }
}
