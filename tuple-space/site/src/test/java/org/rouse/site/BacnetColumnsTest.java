package org.rouse.site;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BacnetColumnsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "analog-output 3",
                "AO3",
                "ao:3",
                "AO-3",
                "Analog Output 3",
                "\"analogOutput,3\"",
                "ANALOG_OUTPUT_3"
            })
    void anObjectIsReadAsToolsWriteIt(String object) {
        assertThat(link("7,10.0.0.1:47809,2001,12,14", "actuator,number,," + object))
                .isEqualTo(new BacnetLink(
                        7,
                        new UdpAddress("10.0.0.1", 47_809),
                        2_001,
                        "0c",
                        List.of(14, 14, 14, 14, 14),
                        Duration.ofSeconds(1),
                        false,
                        new TreeMap<>(Map.of(
                                "x", new BacnetLink.Mapped(BacnetType.ANALOG_OUTPUT, 3, true, null, InDoubt.UNSAID)))));
    }

    @Test
    void byDefaultEverySlotIsUnderAnOperatorsAndAFirePanels() {
        assertThat(link("7", "actuator,number,,AO1").slots()).hasSize(5).allMatch(slot -> slot > 8);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    4194303               | sensor,number,,AI1        | is not between 0 and 4194302
    ,10.0.0.1             | sensor,number,,AI1        | fill in bacnet_device
    7,ahu.example         | sensor,number,,AI1        | is not an IPv4 address
    7,10.0.0.1,2001       | sensor,number,,AI1        | behind a router needs
    7,10.0.0.1,2001,zz    | sensor,number,,AI1        | neither an MS/TP address
    7,,,,13 12 11 10 6    | sensor,number,,AI1        | has slot 6
    7,,,,9 10 11 12 13    | sensor,number,,AI1        | the smaller number wins
    7,,,,13 12            | sensor,number,,AI1        | nor five
    7,,,,,8               | sensor,number,,AI1        | looks like a BACnet setting
    7                     | sensor,number,,schedule 1 | is not an analog, binary or multi-state object
    7                     | sensor,number,,BI1        | write boolean
    7                     | event,number,,AI1         | neither sensor nor actuator
    7                     | actuator,number,,AI1      | cannot be commanded
    7                     | actuator,number,,AO1,no   | every BACnet output has a priority array
    7                     | actuator,number,0,MSV1    | holds only 1 to
    7                     | sensor,number,,AI1,,0.1   | is a setting of Modbus
    """)
    void aMappingThatCouldMisreadOrMiswriteIsAMistake(String device, String point, String cause) {
        assertThatThrownBy(() -> link(device, point)).hasMessageContaining(cause);
    }

    @Test
    void twoActuatorsCannotShareAnObject() {
        assertThatThrownBy(() -> link("7\nh/other,h/gw,,,7", "actuator,number,,AO1\nh/other,y,actuator,number,,AO1"))
                .hasMessageContaining("also written by the actuator on line 2");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    actuator,number,0,60 | safety | the safety rule smoke commands this point
    actuator,number,,60  | normal | an initial value to fall back to
    actuator,number,0,0  | normal | is not between
    slot,number,0,60     | normal | no actuator
    """)
    void onlyAnActuatorThatNoSafetyRuleCommandsCanBeOpened(String point, String priority, String cause) {
        SiteFiles files = SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nh/gw\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand\nh/fan,h/gw,5,yes",
                "points.csv",
                "device,point,role,type,initial,bacnet_open_s\nh/fan,smoke,sensor,boolean\nh/fan,x," + point,
                "rules/a.rules",
                "rule smoke; priority " + priority
                        + "; when; rd h/fan (\"smoke\", true); do; put h/f* (\"x\", 1); end"));

        assertThatThrownBy(() -> SiteLoader.load(files)).hasMessageContaining(cause);
    }

    private static BacnetLink link(String device, String point) {
        Site site = SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv", "gateway\nh/gw\n",
                "devices.csv",
                        "device,gateway,wake_period_s,on_demand,bacnet_device,bacnet_host,bacnet_network,bacnet_mac,bacnet_slots,BACnet priority\nh/ahu,h/gw,,,"
                                + device,
                "points.csv", "device,point,role,type,initial,bacnet_object,commandable,scale\nh/ahu,x," + point)));
        return (BacnetLink) requireNonNull(requireNonNull(site.device("h/ahu")).wiring());
    }
}
