package org.rouse.site;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.tuples.Value;

class MqttColumnsTest {
    private static final String DEVICE = "z/valve,z/valve/set,last_seen,60";
    private static final String POINT = "actuator,number,0,position";
    private static final String WHEN = "when; rd h/fan (\"smoke\", true); do; ";

    @Test
    void aLoRaWanRowGivesNestedFieldsWordsAndTypedExtras() {
        Site site = load(
                "a/up,a/down,fCnt,900,devEui=1122334455667788 fPort=2; confirmed = TRUE note='a b'",
                "actuator,boolean,,$.object.relays[0],object.set,1,0",
                "");

        assertThat(requireNonNull(site.device("h/valve")).wiring())
                .isEqualTo(new MqttLink(
                        "a/up",
                        "a/down",
                        "fCnt",
                        false,
                        Duration.ofMinutes(15),
                        new TreeMap<>(Map.of(
                                "devEui",
                                Value.of("1122334455667788"),
                                "fPort",
                                Value.of(2),
                                "confirmed",
                                Value.of(true),
                                "note",
                                Value.of("a b"))),
                        new TreeMap<>(Map.of(
                                "x",
                                new MqttLink.Field(
                                        "object.relays[0]",
                                        "object.set",
                                        new MqttLink.Words(Value.of(1), Value.of(0)),
                                        null)))));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "z/+,z/set,last_seen,60|" + POINT + "|not the topic of one device",
                "mqtts://a:secret@b/z,z/set,last_seen,60|" + POINT + "|is a URL",
                "z,z,last_seen,60|" + POINT + "|a command would pass for a report",
                "z,,last_seen,60|" + POINT + "|give h/valve an mqtt_command_topic",
                "z,z/set,,60|" + POINT + "|mqtt_stamp is empty",
                "z,z/set,none,60|" + POINT + "|needs an mqtt_stamp",
                "z,z/set,position,60|" + POINT + "|needs an mqtt_stamp",
                "z,z/set,last_seen,|" + POINT + "|mqtt_max_age_s is empty",
                ",z/set,last_seen,60|" + POINT + "|fill in mqtt_state_topic",
                DEVICE + ",fPort|" + POINT + "|not a list of fields",
                DEVICE + ",a.b=1 a[0]=2|" + POINT + "|twice",
                DEVICE + ",position.x=1|" + POINT + "|already fill the place",
                DEVICE + ",,secret|" + POINT + "|options of 'rouse gateway'",
                DEVICE + "|actuator,number,0,|mqtt_field is empty",
                DEVICE + "|actuator,number,0,a..b|does not name a JSON field",
                DEVICE + "|event,number,,action|neither sensor nor actuator",
                DEVICE + "|actuator,boolean,,state,,ON|mqtt_false is empty",
                DEVICE + "|" + POINT + ",,ON,OFF|of the type boolean",
                DEVICE + "|" + POINT + ",,,,yes|may arrive twice",
                DEVICE + "|" + POINT + ",,,,,60|timed holds",
                DEVICE + "|" + POINT + ",,,,,,0.1|would ignore"
            })
    void aWrongRowIsRefusedWithItsCauseAndNoSecret(String device, String point, String cause) {
        assertThatThrownBy(() -> load(device, point, ""))
                .hasMessageContaining(cause)
                .hasMessageNotContaining("secret");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "rule r; " + WHEN + "put h/* (\"x\", 1); end|without votes",
                "rule r; " + WHEN + "hold h/valve (\"x\", 1); put h/fan (\"x\", 1); end|without votes",
                "bag h/jobs; rule r; when; get h/jobs (?n); do; put h/valve (\"x\", ?n); end|without votes",
                "rule r; " + WHEN + "hold h/valve (\"x\", 1) for 5s; end|no timed hold",
                "rule r; priority safety; without votes; " + WHEN + "put h/valve (\"x\", 1); end|priority safety",
                "rule r; priority safety; " + WHEN + "rd h/valve (\"x\", 1); put h/fan (\"x\", 1); end|priority safety",
                "never both; h/valve (\"x\", 1); h/fan (\"x\", 1); end|no interlock can name it"
            })
    void aRuleThatAsksTooMuchOfAnActuatorIsRefused(String rules, String cause) {
        assertThatThrownBy(() -> load(DEVICE, POINT, rules))
                .hasMessageContaining("h/valve: an actuator over MQTT")
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "rule r; " + WHEN + "put h/valve (\"x\", 1); end",
                "rule r; without votes; " + WHEN + "put h/* (\"x\", 1); end",
                "rule r; " + WHEN + "rd h/valve (\"x\", ?x); put h/fan (\"x\", ?x); end"
            })
    void anActuatorMayBeCommandedAloneOrWithItsAuthorsWord(String rules) {
        assertThat(load(DEVICE, POINT, rules).rules()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"time, '', false", "time, no, false", "time, yes, true", "none, yes, true"})
    void anActuatorBehindABridgeOfNoKnownKindNeedsTheSitesWord(String stamp, String verbatim, boolean isAccepted) {
        SiteFiles files = SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nh/gw\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand,mqtt_state_topic,mqtt_command_topic,mqtt_max_age_s,mqtt_stamp,mqtt_verbatim\n"
                        + "h/valve,h/gw,,,v,v/set,60," + stamp + "," + verbatim,
                "points.csv",
                "device,point,role,type,mqtt_field\nh/valve,x,actuator,boolean,state"));

        assertThat(SiteLoader.loadStored(files).devices()).hasSize(1);
        if (isAccepted) {
            assertThat(SiteLoader.load(files).devices())
                    .singleElement()
                    .matches(valve -> valve.wiring() instanceof MqttLink link && link.verbatim());
        } else {
            assertThatThrownBy(() -> SiteLoader.load(files)).hasMessageContaining("yes in a column mqtt_verbatim");
        }
    }

    @Test
    void aStoredSiteInWhichTheColumnsWereLabelsKeepsItsRadioDevice() {
        Site site = SiteLoader.loadStored(SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nh/gw\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand,mqtt_state_topic\nh/fan,h/gw,5,yes,#",
                "points.csv",
                "device,point,role,type,mqtt_field\nh/fan,x,sensor,number,..")));

        assertThat(site.devices()).singleElement().matches(device -> !device.cannotVote());
    }

    private static Site load(String device, String point, String rules) {
        return SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nh/gw\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand,mqtt_state_topic,mqtt_command_topic,mqtt_stamp,mqtt_max_age_s,mqtt_command_extras,mqtt_password\n"
                        + "h/fan,h/gw,5,yes\nh/valve,h/gw,,," + device,
                "points.csv",
                "device,point,role,type,initial,mqtt_field,mqtt_command_field,mqtt_true,mqtt_false,momentary,bacnet_open_s,scale\n"
                        + "h/fan,smoke,sensor,boolean\nh/fan,x,actuator,number,0\nh/valve,x," + point,
                "rules/a.rules",
                rules)));
    }
}
