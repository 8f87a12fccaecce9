package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rouse.rules.RuleText;

/** Compares random templates with their text written out for each zone. */
class TemplateExpansionTest {
    private static final List<String> ZONES = List.of("h/lab-1", "h/lab-2", "h/lab-3");
    private static final List<String> STRINGS = List.of("\"{z}\"", "\"to {z}\"", "\"{z}, {z}\"", "\"plain\"");

    // A dollar stands for one of the strings.
    private static final List<String> CONDITIONS = List.of(
            "rd any h/tag-* (\"at\", $)",
            "none h/state (!= $, 1)",
            "none health (\"{z}/fan\", \"silent\")",
            "if count of h/tag-* (\"at\", $) > 0",
            "if count of h/tag-* (\"at\", != $) > 0",
            "if count of h/tag-* where room = \"{z}\" (\"at\") > 0",
            "if count of h/tag-* where room != \"{z}\" (\"at\") > 0",
            "if has {z}/fan");
    private static final List<String> ACTIONS = List.of(
            "put h/state ($, ?t)",
            "set {z}/log ($, 2)",
            "put h/state (label of {z}/fan (\"room\") default $)",
            "put h/state (setpoint {z}/limit)",
            "put h/sign-* (\"text\", $) where room = \"{z}\"",
            "put h/sign-* (\"text\", $) where room != \"{z}\" and has {z}/fan",
            "hold {z}/fan (\"speed\", 5) for 5s as {z}/owner",
            "alarm $");
    private static final List<String> OUTPUTS = List.of(
            "h/sign-1 (\"text\", $)",
            "h/sign-2 (\"text\", != $)",
            "any h/sign-* (\"text\", $) where room != \"{z}\"",
            "all h/sign-* (\"text\", $) where room = \"{z}\"");

    @Test
    void aTemplateCompilesLikeItsTextWrittenOut() {
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed * 7919L);
            String text = Pattern.compile("\\$")
                    .matcher("""
                            bag {z}/log LOOP holds ($, 1)
                            setpoint {z}/limit LOOP holds 20 in 0..30 $
                            rule NAME LOOP; when; rd {z}/temp ("celsius", ?t > 24); %s; %s; do; %s; %s; end
                            never not-NAME LOOP; {z}/fan ("speed", > 50); %s; end
                            """.formatted(
                                    pick(CONDITIONS, random),
                                    pick(CONDITIONS, random),
                                    pick(ACTIONS, random),
                                    pick(ACTIONS, random),
                                    pick(OUTPUTS, random)))
                    .replaceAll(dollar -> pick(STRINGS, random));
            String writtenOut = ZONES.stream()
                    .map(zone -> text.replace(" LOOP", "")
                            .replace("NAME", "r--" + zone)
                            .replace("{z}", zone))
                    .collect(Collectors.joining());

            assertThat(meaning(load(text.replace("LOOP", "for z in h/lab-*").replace("NAME", "r"))))
                    .as("seed %d:%n%s", seed, text)
                    .isEqualTo(meaning(load(writtenOut)));
        }
    }

    @Test
    void theWhereOfALoopKnowsItsOwnVariableAndThoseOfOuterLoops() {
        Site site = load("""
                bag {s}-log for z in h/lab-2, device s in h/sign-* where room = "{z}"
                bag {z}/own for z in h/lab-* where room = "{z}"
                """);

        assertThat(site.bags()).extracting(StoreBag::name).containsExactly("h/state", "h/sign-2-log", "h/lab-3/own");
    }

    @Test
    void aStoredSiteOpensEvenIfItsFilledStringsShowAMistake() {
        for (String rules : List.of(
                "rule r for z in h/lab-1; when; rd {z}/temp (\"celsius\", > 1); do;"
                        + " put h/sign-1* (\"text\", \"x\") where room != \"{z}\"; end",
                "never n for z in h/lab-1; {z}/fan (\"speed\", 0); h/sign-1 (\"text\", \"{z}\"); end")) {
            assertThatThrownBy(() -> load(rules)).isInstanceOf(SiteMistakes.class);
            assertThat(SiteLoader.loadStored(files(rules)).warnings()).isNotEmpty();
        }
    }

    private static String pick(List<String> choices, Random random) {
        return choices.get(random.nextInt(1_000) % choices.size());
    }

    private static List<String> meaning(Site site) {
        return Stream.of(site.rules().stream().map(RuleText::print), site.bags().stream(), site.interlocks().stream())
                .flatMap(things -> things.map(thing -> thing.toString().replace("r--", "r:")))
                .sorted()
                .toList();
    }

    private static Site load(String rules) {
        return SiteLoader.load(files(rules));
    }

    private static SiteFiles files(String rules) {
        StringBuilder devices = new StringBuilder("device,gateway,wake_period_s,on_demand,room\n");
        StringBuilder points = new StringBuilder("device,point,role,type,min,max,initial\n");
        for (String number : List.of("1", "2", "3")) {
            devices.append("""
                    h/lab-N/temp,gw,5,yes,h/lab-3
                    h/lab-N/fan,gw,5,yes,
                    h/tag-N,gw,5,yes,h/lab-N
                    h/sign-N,gw,5,yes,h/lab-N
                    """.replace("N", number));
            points.append("""
                    h/lab-N/temp,celsius,sensor,number,,,
                    h/lab-N/fan,speed,actuator,number,0,100,0
                    h/tag-N,at,sensor,string,,,
                    h/sign-N,text,actuator,string,,,h/lab-1
                    """.replace("N", number));
        }
        return SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\ngw\n",
                "devices.csv",
                devices.toString(),
                "points.csv",
                points.toString(),
                "rules/a.rules",
                "bag h/state\n" + rules));
    }
}
