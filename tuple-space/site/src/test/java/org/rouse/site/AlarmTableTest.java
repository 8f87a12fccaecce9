package org.rouse.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AlarmTableTest {
    private static final String HEADER =
            "alarm,for,point,above,below,equals,delay,deadband,severity,route,escalate_after,escalate_to\n";

    @Test
    void aTableFromAGermanSpreadsheetMeansWhatThePlainOneDoes() {
        Site plain = load(SiteFiles.ALARMS, HEADER + "warm,b1/*,temp,8.5,2,,5m,0.5,critical,pharmacy,15m,on-call\n");
        Site german = load(
                "Alarms.CSV",
                "\uFEFFAlarm;For;Point;Above;Below;Delay;Deadband;Severity;Route;Escalate after;Escalate to\r\nwarm;b1/*;temp;8,5;2,0;5m;0,5;Critical;Pharmacy;15m;on-call\r\n");
        assertThat(plain.alarmLimits()).extracting(AlarmLimit::name).containsExactly("warm:b1/fridge");
        assertThat(german.alarmLimits()).isEqualTo(plain.alarmLimits());
        assertThat(german.alarmPolicies()).isEqualTo(plain.alarmPolicies());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    warm,b2/*,temp,8          | matches no device that has the point
    warm,b1/*,speed,8         | is no sensor
    warm,b1/*,temp            | needs above, below or both
    warm,b1/*,temp,2,8        | no reading would be normal
    warm,b1/*,temp,50         | cannot pass this limit
    warm,b1/*,open,1          | are for numbers
    warm,b1/*,temp,8,,,5      | is not a length of time
    silent,b1/*,temp,8        | a name of its own
    silnt,,,,,,,,low          | did you mean silent?
    silent,b9,,,,,,,low       | matches no device, zone or building
    silent,,,,,,,,urgent      | is not one of
    silent,,,,,,,,,,15m       | needs both
    """)
    void aRowThatCouldNeverCallAnybodyIsAMistake(String row, String complaint) {
        assertThat(mistakes(SiteFiles.ALARMS, HEADER + row))
                .singleElement()
                .asString()
                .startsWith("alarms.csv:2")
                .contains(complaint);
    }

    @ParameterizedTest
    @CsvSource({
        "pharmacy, pharamcy, 1",
        "on-call, oncall, 1",
        "ward-9, ward-10, 0",
        "nurses-a, nurses-b, 0",
        "nicu, picu, 0"
    })
    void aRouteThatLooksLikeASlipForAnotherGetsAWarning(String one, String other, int warnings) {
        Site site = load(SiteFiles.ALARMS, "alarm,route\nsilent," + one + "\noverdue," + other);

        assertThat(site.warnings())
                .filteredOn(warning -> warning.toString().contains("differ by one letter"))
                .hasSize(warnings);
    }

    @Test
    void retentionIsInWholeDaysOrYears() {
        assertThat(load(SiteFiles.SETTINGS, "keep_audit: 6 years\nKeep-Trends: 400d\n")
                        .retention())
                .isEqualTo(Retention.USUAL);
        assertThat(mistakes(SiteFiles.SETTINGS, "keep_audit: 6m"))
                .singleElement()
                .asString()
                .contains("such as 400d or 6y");
    }

    private static List<Mistake> mistakes(String file, String text) {
        return assertThrows(SiteMistakes.class, () -> load(file, text)).mistakes();
    }

    private static Site load(String file, String text) {
        return SiteLoader.load(SiteFiles.of(Map.of(
                SiteFiles.GATEWAYS,
                "gateway\nb1/gw\n",
                SiteFiles.DEVICES,
                "device,gateway,wake_period_s,on_demand\nb1/fridge,b1/gw,5,yes\nb1/fan,b1/gw,5,yes\n",
                SiteFiles.POINTS,
                "device,point,role,type,max\nb1/fridge,temp,sensor,number,50\nb1/fridge,open,sensor,boolean,\nb1/fan,speed,actuator,number,\n",
                file,
                text)));
    }
}
