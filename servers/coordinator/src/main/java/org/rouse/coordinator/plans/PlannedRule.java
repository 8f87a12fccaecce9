package org.rouse.coordinator.plans;

import java.util.stream.Stream;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.shard.state.Hashes;

/** A rule as a plan has it, and the building that runs it. */
public record PlannedRule(String text, String home) {
    static Stream<PlannedRule> allOf(BuildingPlan plan) {
        return plan.getRulesList().stream().map(text -> new PlannedRule(text, plan.getBuilding()));
    }

    public String name() {
        return text.substring("rule ".length(), text.indexOf('\n'));
    }

    public long id() {
        return Hashes.of(text);
    }

    public Rule parsed() {
        return RuleText.parseRule(text);
    }

    static String template(String rule) {
        return rule.contains(":") ? rule.substring(0, rule.indexOf(':')) : rule;
    }

    static String zone(String rule) {
        return rule.contains(":") ? rule.substring(rule.indexOf(':') + 1) : "";
    }
}
