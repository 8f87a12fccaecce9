package org.rouse.site;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Comparator;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.rules.Aggregate;
import org.rouse.rules.Line;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;
import org.rouse.rules.matching.AggregateTally;
import org.rouse.tuples.Value;

/** Labels, aggregates, loops and settings, as a site makes them. */
class SequenceWordsTest {
    private static final String WHEN = "rule r; when; rd h/lab/temp ('celsius', ?t); do; ";

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", quoteCharacter = '`', textBlock = """
            WHEN let ?t = 1; end => ?t has a value already
            WHEN let ?u = ?x; end => ?x has no value here
            WHEN let ?u = 1; rd h/state (?u); end => no pattern can hold it
            WHEN if 1 < ?t < 3; end => a comparison has two sides
            WHEN if ?t; end => ?t is a number, and this line needs a boolean
            WHEN if ?t = 'hot' or ?t > 3; end => is a string, and this line needs a number
            WHEN put h/lab/damper-a ('position', if ?t > 1 then 200 else 0); end => above the max
            WHEN put h/lab/damper-a ('position', ?t > 1); end => this puts a boolean
            WHEN put h/state (label of h/lab/temp ('flor')); end => did you mean floor?
            WHEN put h/state (label of h/lab/temp ('kind')); end => its cell is empty
            WHEN put h/state (2 * label of h/lab/damper-a ('kind')); end => is a string, and this line needs a number
            WHEN put h/state (label of h/lab ('kind')); end => h/lab is no device
            WHEN put h/state (avg of h/*/temp ('celcius')); end => did you mean celsius?
            WHEN put h/state (avg of h/*/temp ('occupied')); end => only count can take
            WHEN put h/state (avg of h/*/temp ('celsius') quorum 2); end => a quorum of 2 can never be met
            WHEN put h/state (sum of h/lab/* ('position')); end => an aggregate is of sensors
            WHEN put h/state (count of h/*/temp ('occupied', > 0)); end => this tests a number
            WHEN put h/state (avg(h/*/temp)); end => write it as in: avg of
            WHEN if ?t > 1 or max of h/*/temp ('celsius') > 60; end => give it a default
            WHEN if max of h/*/temp ('celsius') > 60 or ?t > 1; end => give it a default
            WHEN put h/state (if ?t > 1 then avg of h/*/temp ('celsius') else 0); end => give it a default
            WHEN put h/state (?t > 1 and count of h/*/temp ('celsius') quorum 1 > 0); end => give it a default
            WHEN let ?n = count of h/*/temp ('celsius') quorum 1; end => no line uses this aggregate
            WHEN put h/state (if label of h/lab/damper-a ('kind') > 20 then 1 else 2); end => is a string, and this line needs a number
            rule r; every 1m; do; let ?u = pi(1, gain 2, integral 1m, min 0, max 200); put h/lab/damper-a ('position', round(?u)); end => above the max
            WHEN put h/state (elapsed); end => stand only in a loop
            WHEN put h/state (setpoint h/state); end => no setpoint line declares h/state
            rule r; when; rd h/x ('v', 1) where has h/x; do; put h/state (1); end => nothing sets this rule off
            rule r; when for label of h/lab/temp ('floor'); rd h/state (1); do; end => is not a length of time
            rule r; every 30; do; put h/state (1); end => write it as in: every 30s
            rule r; every 10ms; do; put h/state (1); end => at least 1s
            rule r; every 1m; priority safety; do; put h/state (1); end => a loop has no priority safety
            rule r; every 1m; do; hold h/lab/damper-a ('position', 1); end => a loop has no hold
            rule r; every 1m; do; get h/lab/button ('pressed', _); end => only from store bags
            rule r; every 1m; do; let ?u = pi(1, gain 2); put h/state (?u); end => each pi has a let of its own, a gain
            rule r; every 1m; do; let ?u = pi(1, gain 2, integral 1m, min 9, max 1); put h/state (?u); end => not above its max
            setpoint h/s holds 30 in 22..28 'C' => 30 is outside its range, 22 to 28 C
            setpoint h/s holds 24 in 22..28 => write it as in: setpoint
            setpoint h/s holds 24 in 22..28 'C'; WHEN set h/s (?t); end => a setpoint takes a number, as ("value", 24)
            schedule h/s holds 'mon-fry 06:30-18:30' => 'fry' is none of mon
            schedule h/s holds 'mon-fri' => needs hours after its days
            schedule h/s holds 'mon 6:30-25:00' => is no part of a day
            schedule h/s holds 'off' except '25/12/2027' => is not a date such as
            schedule h/s holds 'off'; WHEN rd h/s ('on'); end => read it with (true) or (false)
            schedule h/s holds 'off'; WHEN if schedule h/s > 1; end => the value of h/s is a boolean
            """)
    void aMistakeIsToldWithItsPlaceAndCause(String rules, String mistake) {
        assertThatThrownBy(() -> load(rules))
                .isInstanceOf(SiteMistakes.class)
                .hasMessageContainingAll("a.rules:2", mistake);
    }

    @Test
    void eachTurnHasItsOwnLabelsAndLeavesOutWhatItsZoneLacks() {
        Site site = load("""
                rule r for z in h/* where has {z}/temp and lacks {z}/co2, device d in {z}/damper-* where kind = supply
                when for label of {z}/temp ('kind') default '2m'
                  rd {z}/co2 ('ppm', > 900) where has {z}/co2
                  or {z}/temp ('celsius', > 25)
                do
                  put {d} ('position', if has {z}/co2 then max of {z}/co2 ('ppm') else 10 * label of {d} ('Floor'))
                  put {z}/reheat ('valve', 0) where has {z}/reheat
                end""");

        assertThat(site.rules())
                .singleElement()
                .satisfies(
                        rule -> assertThat(RuleText.print(rule))
                                .endsWith(
                                        "when for 2m\n  rd h/lab/temp (\"celsius\", > 25)\ndo\n  put h/lab/damper-c (\"position\", 10 * 4)\nend\n"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "if ?t > 1 and TOP > 60",
                "if TOP > 60 or TOP < 5",
                "if TOP > 60; put h/state (if ?t > 1 then TOP else 0)",
                "if ?t > 1 or TOP default 0 > 60",
                "if ?t > 1 or count of h/*/temp ('celsius') = 0"
            })
    void anAggregateNeedsNoDefaultWhereItsRuleCannotDoWithoutIt(String lines) {
        assertThat(load("WHEN " + lines.replace("TOP", "max of h/*/temp ('celsius')") + "; end")
                        .rules())
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"Fume Hood., fume-hood, true", "TRUE, yes, true", "03, 3, true", "3, G, false", "supply, exhaust, false"
    })
    void aLabelEqualsAValueJustWhereAWhereWouldChooseIt(String cell, String text, boolean isSame) {
        String label = "label of h/lab/damper-c (\"kind\")";
        String rule = "rule r; when; rd h/state (1); if %s = \"%s\"; do; put h/state (\"%s\" != %s); end"
                .formatted(label, text, text, label);
        Rule made = SiteLoader.load(SmallSite.files(rule, ",supply,", "," + cell + ","))
                .rules()
                .get(0);

        assertThat(((Line.If) made.when().get(1)).holds(Map.of())).isEqualTo(isSame);
        assertThat(RuleCheck.constant(made.actions().get(0).expressions().get(0)))
                .isEqualTo(Value.of(!isSame));
    }

    @Test
    void anAggregateThatAlwaysHasAValueLetsItsLastDeviceGoOutOfService() {
        Function<String, Site> without = aggregate -> SiteLoader.load(SmallSite.files(
                "rule r; when; if " + aggregate + " = 0; do; put h/state (1); end",
                ",kind,",
                ",out_of_service,",
                "temp,gw,5,yes,",
                "temp,gw,5,yes,yes",
                "exhaust",
                "",
                "supply",
                ""));

        assertThat(Stream.of("count of h/*/temp (\"celsius\")", "sum of h/*/temp (\"celsius\") quorum 50% default 7")
                        .flatMap(aggregate -> without.apply(aggregate).bags().stream())
                        .flatMap(bag -> bag.derivation() instanceof Aggregate each ? Stream.of(each) : Stream.empty())
                        .map(aggregate ->
                                new AggregateTally(aggregate).tuples().get(0).toString()))
                .containsExactly("(0)", "(7)");
        assertThatThrownBy(() -> without.apply("max of h/*/temp (\"celsius\")")).hasMessageContaining("out of service");
    }

    @Test
    void rulesOfOnePriorityShareAnAggregate() {
        String rule =
                "rule %s for device d in h/*/damper-*; priority %s; when; if max of h/*/temp ('celsius') > 1; do; put h/state (1); end\n";

        assertThat(load(rule.formatted("a", "normal") + rule.formatted("b", "normal") + rule.formatted("c", "safety"))
                        .bags())
                .filteredOn(bag -> bag.derivation() instanceof Aggregate)
                .hasSize(2);
    }

    @Test
    void anEditReachesOneBuildingAfterAnother() {
        IntFunction<SiteFiles> edition = n -> SmallSite.files(
                "rule r for device d in */*/damper-*; when; rd {d} (\"position\", 0); do; put {d} (\"position\", " + n
                        + "); end",
                "h/lab/damper-b",
                "i/lab/damper-b",
                "h/lab/damper-c",
                "j/lab/damper-c");
        SiteFiles inI = StagedRules.of(edition.apply(1), 1, edition.apply(2), "i");
        SiteFiles alsoInH = StagedRules.of(inI, 2, edition.apply(3), "h");
        SiteFiles inHAgain = StagedRules.of(alsoInH, 3, edition.apply(4), "h");

        assertThat(Stream.of(inI, alsoInH, inHAgain).map(files -> SiteLoader.load(files).rules().stream()
                        .sorted(Comparator.comparing(Rule::name))
                        .map(rule -> String.valueOf(RuleCheck.constant(
                                rule.actions().get(0).expressions().get(1))))
                        .collect(joining())))
                .containsExactly("121", "321", "421");
        assertThat(inHAgain.files()).hasSameSizeAs(alsoInH.files());
    }

    private static Site load(String rules) {
        return SiteLoader.load(SmallSite.files(rules.replace("WHEN ", WHEN).replace('\'', '"')));
    }
}
