package org.rouse.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.rules.RuleFile;
import org.rouse.rules.RuleText;

/** A new reading fires a rule again only if it changes what the actions use. */
class UnchangedValueTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ?t > 25        | put a/store (?x)                                   | 3
            ?t > 25        | put a/fan ("v", if ?x then 80 else 0)              | 3
            ?t > 15        | if ?x; put a/store (1)                             | 1
            round(?t / 10) | rd a/count ("n", ?n); put a/store (?x + ?n)        | 3
            ?t > 25        | put a/store (?x, ?t)                               | 6
            ?t + 1         | rd a/count ("n", ?n); if ?x > ?n; put a/store (1)  | 6
            ?t > 25        | none a/count ("n", ?t); put a/store (?x)           | 6
            """)
    void aRuleFiresOnceForEachChangeOfWhatItsActionsUseWhoeverLeads(String let, String actions, int firings) {
        String body = "when; rd a/co2 (\"v\", ?t > 10); let ?x = " + let + "; do; " + actions + "; end";
        TestCampus campus = campus("acts", body);
        TestCampus watched = campus("watches", "watch only; " + body);
        for (long reading : new long[] {20, 21, 22, 30, 31, 20}) {
            watched.gateway("a").sample("a/co2", reading);
            watched.pass(2_000);
            campus.gateway("a").sample("a/co2", reading);
            campus.pass(2_000);
            campus.log("a").electAFollower();
            campus.pass(2_000);
        }

        assertThat(campus.outcomes("acts")).hasSize(firings).containsOnly(Outcome.COMMITTED);
        assertThat(watched.decisions).hasSize(firings).allMatch(record -> record.getReason() == Reason.WATCHING);
    }

    private static TestCampus campus(String name, String body) {
        RuleFile.RuleTemplate written =
                RuleFile.parse("rule " + name + "; " + body).rules().get(0);
        BuildingPlan.Builder plan = BuildingPlan.newBuilder().addRules(RuleText.print(written.rule()));
        plan.addLetInputsBuilder().setRule(name).addAllVariables(written.letInputs());
        TestCampus campus = new TestCampus();
        campus.installWith(plan);
        return campus;
    }
}
