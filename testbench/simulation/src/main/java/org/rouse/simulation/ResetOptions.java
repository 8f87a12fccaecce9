package org.rouse.simulation;

import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Gives some of a drawn site's lesser rules and loops the option {@code resets}, for all of its {@code safety} rules or for some. */
public final class ResetOptions {
    private static final Pattern SAFETY = Pattern.compile("rule ([^\\s;]+)[^\\n;]*[\\n;]\\s*priority safety");
    private static final Pattern LESSER = Pattern.compile("priority (manual|normal|comfort)");

    private ResetOptions() {}

    /** Each rule's {@code priority} has to follow its first line. */
    public static String addedTo(String rules, long seed) {
        SplittableRandom random = new SplittableRandom(seed).split();
        List<String> names =
                SAFETY.matcher(rules).results().map(rule -> rule.group(1)).toList();
        return LESSER.matcher(rules).replaceAll(priority -> {
            int inFour = List.of(0, 2, 4, 4).get(random.nextInt(4));
            return priority.group()
                    + names.stream()
                            .filter(name -> random.nextInt(4) < inFour)
                            .map(name -> "; resets " + name)
                            .collect(Collectors.joining());
        });
    }
}
