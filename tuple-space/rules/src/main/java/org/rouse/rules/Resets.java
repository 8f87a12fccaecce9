package org.rouse.rules;

import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;

/** The names after {@code resets}. A client names {@code safety} commits, and a rule names {@code safety} rules or their templates. */
public final class Resets {
    /** The cluster version from which a site may have the option, and an output has a latch for each source. */
    public static final int CLUSTER_VERSION = 6;

    private static final Pattern COMMIT = Pattern.compile("[^/]+\\.[0-9]+\\.[0-9]+");

    private Resets() {}

    /** Whether the name is that of the rule, or of its template. */
    public static boolean covers(String name, String rule) {
        return rule.startsWith(name) && (rule.length() == name.length() || rule.charAt(name.length()) == ':');
    }

    /** The line with which a client resets the latches of these commits. */
    public static String line(Collection<String> commits) {
        return "resets " + String.join(", ", commits);
    }

    public static boolean isCommit(String name) {
        return COMMIT.matcher(name).matches() && Names.flaw(name) == null;
    }

    static void requireCommits(List<String> names, int line) {
        for (String name : names) {
            if (!isCommit(name)) {
                throw new SyntaxException(
                        line,
                        "after resets, a request needs the id of a commit, such as b01.1.8; 'rouse latches' lists them");
            }
        }
    }
}
