package org.rouse.rules;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Tuple;

/**
 * A rules file as written, before templates and globs are expanded. What has a mistake is left out and the rest is
 * kept, so that it can still be checked against a site.
 */
public record RuleFile(
        List<BagTemplate> bags,
        List<SettingTemplate> settings,
        List<RuleTemplate> rules,
        List<InterlockTemplate> interlocks,
        List<FileReach> reach,
        List<SyntaxException> mistakes) {
    /** {@code only in building NAME} or {@code not in building NAME}, which holds for the whole file. */
    public record FileReach(int line, String building, boolean only) {}

    public boolean reaches(String building) {
        return reach.isEmpty() || reach.stream().allMatch(limit -> limit.building.equals(building) == limit.only);
    }

    /** {@code for [device] variable in glob [where ...]}. The glob may hold the variables of earlier loops. */
    public record Loop(String variable, String glob, boolean overDevices, Where where) {}

    /** A {@code bag} line. */
    public record BagTemplate(int line, String name, List<Loop> loops, List<Tuple> holds) {}

    /** A {@code setpoint} or {@code schedule} line. A setpoint may take its value from a label. */
    public record SettingTemplate(
            int line, String name, List<Loop> loops, Setting setting, Lookup.@Nullable Label label) {}

    /**
     * A rule with placeholders and globs in its bag names, and for each line its place and its filter.
     *
     * @param lookups by their variables
     * @param dwellLabel the label that gives the time of {@code when for}, if one does
     * @param needsVersion4 whether a coordinator of an earlier cluster version could not read it
     * @param letInputs the variables that its actions use only through a {@code let}
     * @param alarmNumbers what its {@code alarm} lines call {@code measured} or {@code named}
     * @param withoutVotes whether it says that it may change other bags together with an actuator that cannot vote
     * @param mayEndApart whether it accepts {@link PairedHolds}
     */
    public record RuleTemplate(
            int line,
            Rule rule,
            List<Loop> loops,
            List<Integer> lineNumbers,
            List<Where> filters,
            Map<String, Lookup> lookups,
            Lookup.@Nullable Label dwellLabel,
            boolean needsVersion4,
            Set<String> letInputs,
            AlarmNumbers.Declared alarmNumbers,
            boolean withoutVotes,
            boolean mayEndApart) {}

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
