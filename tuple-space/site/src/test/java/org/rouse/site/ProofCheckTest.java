package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.rules.Rule;
import org.rouse.rules.RuleText;

class ProofCheckTest {
    @Test
    void aGlobInATemplateBecomesOneProofThatAShardCanRead() {
        Rule rule = load("rd all {z}/end-* ('v', 1) within 9s where fitted = yes; else; put {z}/fan ('v', 0)")
                .rules()
                .get(0);

        assertThat(RuleText.print(rule))
                .contains("then when rd h/lab/end-a (\"v\", 1) and rd h/lab/end-b (\"v\", 1) within 9s\n  else\n");
        assertThat(RuleText.parseRule(RuleText.print(rule))).isEqualTo(rule);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            rd {z}/fan ('v', 1) within 9s                           | v of h/lab/fan is none
            rd h/notes ('v', 1) within 9s                           | only a device's sensor can prove a stage
            rd {z}/end-a ('w', 1) within 9s                         | there is no point
            rd {z}/end-a ('v', true) within 9s                      | number
            rd {z}/end-z ('v', 1) within 9s                         | did you mean
            rd far/air ('v', 1) within 9s                           | far/air is in another building than h
            rd {z}/end-a ('v', 1) within 9s; else; put far/log (1)  | far/log is in another building than h
            """)
    void aProofThatCannotWorkIsAMistake(String proof, String words) {
        assertThatThrownBy(() -> load(proof)).isInstanceOf(SiteMistakes.class).hasMessageContaining(words);
    }

    private static Site load(String proof) {
        String rule = "rule r for z in h/lab; when; rd {z}/end-c ('v', 0); do; put {z}/fan ('v', 1); then when ";
        return SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\ngw\n",
                "devices.csv",
                """
                device,gateway,wake_period_s,on_demand,fitted
                h/lab/fan,gw,5,yes,
                h/lab/end-a,gw,5,yes,yes
                h/lab/end-b,gw,5,yes,yes
                h/lab/end-c,gw,5,yes,no
                far/air,gw,5,yes,
                """,
                "points.csv",
                """
                device,point,role,type,initial
                h/lab/fan,v,actuator,number,0
                h/lab/end-a,v,sensor,number,
                h/lab/end-b,v,sensor,number,
                h/lab/end-c,v,sensor,number,
                far/air,v,sensor,number,
                """,
                "rules/a.rules",
                ("bag h/notes\nbag far/log\n" + rule + proof + "\nend\n").replace('\'', '"'))));
    }
}
