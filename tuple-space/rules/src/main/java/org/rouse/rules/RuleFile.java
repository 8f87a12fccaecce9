package org.rouse.rules;

import java.util.List;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Tuple;

/**
 * A rules file as written, before templates and globs are expanded. What has a mistake is left out and the rest is
 * kept, so that it can still be checked against a site.
 */
public record RuleFile(
        List<BagTemplate> bags,
        List<RuleTemplate> rules,
        List<InterlockTemplate> interlocks,
        List<SyntaxException> mistakes) {
    /** {@code for [device] variable in glob [where ...]}. The glob may hold the variables of earlier loops. */
    public record Loop(String variable, String glob, boolean overDevices, Where where) {}

    /** A {@code bag} line. */
    public record BagTemplate(int line, String name, List<Loop> loops, List<Tuple> holds) {}

    /** A rule with placeholders and globs in its bag names, and for each line its place and its filter. */
    public record RuleTemplate(int line, Rule rule, List<Loop> loops, List<Integer> lineNumbers, List<Where> filters) {}

    /** A {@code never}, with placeholders and globs in its names. */
    public record InterlockTemplate(
            int line, String name, List<Loop> loops, List<OutputLine> outputs, List<RuleChoice> choices) {}

    /** A line of an interlock. If {@code device} is a glob, {@code isAny} says that one of its devices is enough. */
    public record OutputLine(int line, String device, boolean isAny, Where where, String point, Condition condition) {}

    /** A name after {@code exempt} or {@code binds}. */
    public record RuleChoice(int line, String rule, boolean isExempt) {}

    public static RuleFile parse(String text) {
        return new RuleFileReader(text).read();
    }
}
