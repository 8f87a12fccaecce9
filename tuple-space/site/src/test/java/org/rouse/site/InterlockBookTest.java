package org.rouse.site;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.rules.Interlock;

/** In the rules of these tests a single quote stands for a double one. */
class InterlockBookTest {
    private static final String BODY = "a/p/pump ('v', > 0); a/p/valve-1 ('v', < 10); ";
    private static final String FIRE = "; rule fire for p in */p; priority safety; when; rd a/p/pump ('t', 1); do; ";

    @Test
    void aTemplateExpandsItsGlobsAndItsExemptions() {
        Site site = load("""
never dry for p in a/*   # a remark\r
\t{p}/pump ('v',
   > 0)

  # another
  any {p}/valve-* ('v', < 10)
  exempt fire:{p}
end
never shut; all a/p/valve-* ('v', 5); end""" + FIRE + "put {p}/pump ('v', 1); end");

        assertThat(site.interlocks()).extracting(Interlock::name).containsExactly("dry:a/p", "shut");
        assertThat(site.interlocks().get(0).terms().get(1).devices()).containsExactly("a/p/valve-1", "a/p/valve-2");
        assertThat(site.interlocks().get(0).exempt()).containsExactly("fire:a/p");
        assertThat(site.interlocks().get(1).terms()).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "end | names no output",
                BODY + " | has no end",
                "rd a/p/pump ('v', 1); end | an output with no verb",
                "a/p/pump ('v', ?x); end | with no variable",
                "a/p/pump ('v'); end | with no variable",
                "a/p/valve-* ('v', 1); end | write any before",
                "any a/p/pump ('v', 1); end | a name with a *",
                "any a/x-* ('v', 1); end | matches no device",
                "{q}/pump ('v', 1); end | no for gives a value",
                "a/p/pumb ('v', 1); end | did you mean a/p/pump",
                "a/p/pump ('speed', 1); end | there is no point",
                "a/p/pump ('t', 1); end | only of actuators",
                "a/p/pump ('w', 1); end | an initial value",
                "a/p/pump ('v', true); end | holds a number",
                "a/p/pump ('v', > 100); end | would forbid nothing",
                "a/p/pump ('v', 0); end | the initial values in points.csv break i",
                BODY + "a/p/pump ('v', < 9); end | names an output once",
                BODY + "b/p/pump ('v', 1); end | in one building",
                BODY + "end; never i; " + BODY + "end | already declared",
                BODY + "exempt fira; end" + FIRE + "put a/p/pump ('v', 0); end | is no safety rule",
                BODY + "exempt fire; binds fire; end" + FIRE + "put a/p/pump ('v', 1); end | choose one",
                BODY + "end" + FIRE + "put a/p/pump ('v', 1); end | could block the safety rule fire:a/p",
                BODY + "end" + FIRE + "release a/p/valve-1 ('v'); end | could block the safety rule"
            })
    void aMistakeSaysWhatIsWrong(String rest, String cause) {
        assertThatThrownBy(() -> load("never i; " + rest))
                .isInstanceOf(SiteMistakes.class)
                .hasMessageContaining(cause);
    }

    @Test
    void aSafetyRuleThatOnlyMovesTowardsSafeNeedsNoChoice() {
        assertThat(load("never i; " + BODY + "end" + FIRE + "put {p}/pump ('v', 0); end")
                        .warnings())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"';', 1", "'; then;', 0"})
    void aRuleThatLacksAThenGetsAWarning(String between, int warnings) {
        assertThat(load("never i; " + BODY + "end; rule r; when; rd a/p/pump ('t', 1); do; put a/p/valve-1 ('v', 50)"
                                + between + "put a/p/pump ('v', 1); end")
                        .warnings())
                .hasSize(warnings);
    }

    private static Site load(String rules) {
        List<String> devices = List.of("a/p/pump", "a/p/valve-1", "a/p/valve-2", "b/p/pump");
        return SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\na/gw\n",
                "devices.csv",
                devices.stream()
                        .map(name -> name + ",a/gw,5,yes\n")
                        .collect(joining("", "device,gateway,wake_period_s,on_demand\n", "")),
                "points.csv",
                devices.stream()
                        .map(name -> name + ",v,actuator,number,100,0\n")
                        .collect(joining(
                                "",
                                "device,point,role,type,max,initial\n",
                                "a/p/pump,t,sensor,number,,\na/p/pump,w,actuator,number,,\n")),
                "rules/a.rules",
                rules.replace('\'', '"'))));
    }
}
