package org.rouse.cli.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.client.Hold;
import org.rouse.rules.Fitness;
import org.rouse.site.Site;
import org.rouse.site.SiteDifference;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

class OutputMoveTest {
    private static final Map<String, List<Tuple>> BAGS = Map.of(
            "h/fan", List.of(Tuple.point("v", Value.of(0))),
            "h/s-1", List.of(Tuple.point("v", Value.of(0))),
            "h/other", List.of(Tuple.point("v", Value.of(30))),
            "h/health", List.of(Fitness.OK.tuple("h/s-1"), Fitness.OK.tuple("h/other")),
            "h/hours", List.of(Tuple.ofPlain(List.of("except", "01-01..12-31", "off")), Tuple.of(Value.of(false))));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    safety | manual | 0 | v of h/fan from 60, held, to 0, by r
    safety | safety | 0 | ''
    normal | manual | 0 | ''
    normal | manual | 9 | v of h/fan from 0 to 9, beneath a hold, by r
    """)
    void aPutIsComparedWithTheHoldInForce(String priority, String held, int value, String told) {
        Site after = site("rule r; priority %s; when; rd h/s-1 ('v', 0); do; put h/fan ('v', %d); end"
                .formatted(priority, value));
        Hold hold = new Hold("h/fan", "v", 60, held, "client", true, false, null, null);

        assertThat(moves(site(""), after, Map.of(), Map.of("h/fan", List.of(hold))))
                .isEqualTo(told);
    }

    @Test
    void anExceptionThatTheEditAddsOutranksAPersonsOlderOne() {
        String rule = "\nrule r; when; rd h/hours (true); do; put h/fan ('v', 80); end";
        String schedule = "schedule h/hours holds 'off'";

        assertThat(moves(
                        site(schedule + rule),
                        site(schedule + " except '01-01 00:00-24:00'" + rule),
                        Map.of(),
                        Map.of()))
                .isEqualTo("v of h/fan from 0 to 80, by r");
    }

    @Test
    void anAggregateFollowsASwapOfItsSensorsNames() {
        Site site = site("rule r; when; let ?x = max of h/s-* ('v'); do; put h/fan ('v', ?x); end");

        assertThat(moves(site, site, Map.of("h/s-1", "h/other", "h/other", "h/s-1"), Map.of()))
                .isEqualTo("v of h/fan from 0 to 30, by r");
    }

    @Test
    void aMoveThatDependsOnAProofSaysSo() {
        Site after = site("rule r; when; rd h/s-1 ('v', 0); do; put h/fan ('v', 1);"
                + " then when rd h/other ('v', 5) within 9s; put h/fan ('v', 2); else; put h/fan ('v', 3); end");

        assertThat(moves(site(""), after, Map.of(), Map.of()).lines())
                .containsExactly(
                        "v of h/fan from 0 to 1, by r",
                        "v of h/fan from 0 to 2, by r, if its proof comes",
                        "v of h/fan from 0 to 3, by r, if its proof fails");
    }

    private static String moves(Site before, Site after, Map<String, String> renames, Map<String, List<Hold>> holds) {
        Forecast forecast = Forecast.of(
                after,
                SiteDifference.of(before, after, List.of()),
                new Forecast.Before(before, renames, Set.of(), Set.of()),
                Instant.EPOCH,
                holds,
                bag -> BAGS.getOrDefault(bag, List.of()));
        return String.join(
                "\n", forecast.moves().stream().map(OutputMove::sentence).toList());
    }

    private static Site site(String rules) {
        return SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv", "gateway\nh/gw\n",
                "devices.csv",
                        "device,gateway,wake_period_s,on_demand\nh/fan,h/gw,5,yes\nh/s-1,h/gw,5,yes\nh/other,h/gw,5,yes\n",
                "points.csv",
                        "device,point,role,type,initial\nh/fan,v,actuator,number,0\nh/s-1,v,sensor,number,0\nh/other,v,sensor,number,0\n",
                "rules/a.rules", rules.replace('\'', '"'))));
    }
}
