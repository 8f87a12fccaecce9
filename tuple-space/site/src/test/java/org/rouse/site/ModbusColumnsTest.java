package org.rouse.site;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.tuples.Value;

class ModbusColumnsTest {
    @Test
    void anActuatorsRangeIsThatOfItsRegister() {
        SiteDevice fan = requireNonNull(load("Drive-3:1502", "x,actuator,number,,Holding\u00A00x10,INT16,0.01,")
                .device("h/fan"));

        assertThat((ModbusLink) fan.wiring())
                .extracting(ModbusLink::host, ModbusLink::port, ModbusLink::unit)
                .containsExactly("drive-3", 1502, 1);
        assertThat(requireNonNull((ModbusLink) fan.wiring()).registers().get("x"))
                .extracting(place -> place.at().number())
                .isEqualTo(16);
        assertThat(fan.point("x"))
                .extracting(Point::min, Point::max)
                .containsExactly(new BigDecimal("-327.68"), new BigDecimal("327.67"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    http://drive | x,sensor,number,,input 0,,,             | is not a host
    drive:70000  | x,sensor,number,,input 0,,,             | is not a host
    ''           | x,sensor,number,,input 0,,,             | has no modbus_host
    drive        | x,sensor,number,,,,,                    | register is empty
    drive        | x,sensor,number,,40001,,,               | 40001 is holding 0
    drive        | x,sensor,number,,input 65535,int32,,low-first | beyond the last address
    drive        | x,sensor,number,,input 0,float32,,      | high-first or low-first
    drive        | x,sensor,number,,input 0,double,,       | is not one of uint16
    drive        | x,sensor,number,,input 0,,0,            | scale '0'
    drive        | x,sensor,number,,coil 0,,,              | cannot be kept in one bit
    drive        | x,event,number,,input 0,,,              | only sensors and actuators
    drive        | x,actuator,number,,input 0,,,           | can only be read
    drive        | x,actuator,boolean,,holding 0,bit 3,,   | the register's other bits
    drive        | x,actuator,number,7000,holding 0,,0.1,  | holds only 0 to 6553.5
    drive        | x,actuator,number,,holding 4,uint32,,high-first | also written by the actuator on line 2
    """)
    void aMappingThatCouldMisreadOrMiswriteIsAMistake(String host, String point, String cause) {
        assertThatThrownBy(() -> load(host, point)).hasMessageContaining(cause);
    }

    @Test
    void aDrivesHabitsAreReadFromItsRows() {
        Site site = SiteLoader.load(files(
                "modbus_port,modbus_timeout_s,modbus_largest_read,modbus_write_function",
                "1502,1.5,16,FC16",
                "data_type,value_offset,byte_order,tolerance,feedback,In doubt,restart_value",
                "float64,-40,DCBA,0.5,input 0x20,Write,20"));

        ModbusLink link =
                (ModbusLink) requireNonNull(requireNonNull(site.device("h/fan")).wiring());
        assertThat(link)
                .extracting(ModbusLink::port, ModbusLink::timeout, ModbusLink::largestRead)
                .containsExactly(1502, Duration.ofMillis(1500), 16);
        assertThat(link.registers().get("speed"))
                .isEqualTo(new ModbusLink.Place(
                        new ModbusLink.Address(ModbusLink.Table.HOLDING, 5, null),
                        ModbusLink.Format.FLOAT64,
                        BigDecimal.ONE,
                        new BigDecimal("-4E+1"),
                        new ModbusLink.Order(true, true),
                        new ModbusLink.Writing(
                                ModbusLink.Function.MULTIPLE,
                                new BigDecimal("0.5"),
                                new ModbusLink.Address(ModbusLink.Table.INPUT, 32, null),
                                false,
                                InDoubt.WRITE,
                                Value.of(20)),
                        ModbusLink.Signal.NONE));
    }

    @Test
    void theConnectionsOfOneRowCountForEveryUnitOfItsBridge() {
        assertThat(bridge("", "4").devices())
                .extracting(
                        device -> requireNonNull((ModbusLink) device.wiring()).connections())
                .containsExactly(4, 4);
        assertThatThrownBy(() -> bridge("2", "4")).hasMessageContaining("differs from the 2 of an earlier row");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    modbus_timeout_s      | 1500 | note                           | x                        | in seconds, not milliseconds
    modbus_largest_read   | 126  | note                           | x                        | is not between 1 and 125
    modbus_largest_read   | 2    | data_type,word_order           | int64,ABCD               | takes 4 registers
    modbus_write_function | 3    | note                           | x                        | is not a function that writes
    note                  | x    | in_doubt                       | yes                      | is neither wait nor write
    note                  | x    | restart_value                  | last                     | restart_value 'last'
    note                  | x    | data_type,word_order,byte_order | int32,high-first,CDAB   | disagree
    note                  | x    | byte_order                     | little-endian            | must be high-first or low-first
    note                  | x    | tolerance                      | -1                       | is below zero
    note                  | x    | tolerance                      | 100                      | spans the point's whole range
    note                  | x    | feedback                       | coil 3                   | cannot be kept in one bit
    note                  | x    | value_offset                   | 10                       | holds only 10 to 65545
    """)
    void aSettingThatCannotWorkIsAMistake(
            String deviceColumns, String deviceCells, String pointColumns, String pointCells, String cause) {
        assertThatThrownBy(() -> SiteLoader.load(files(deviceColumns, deviceCells, pointColumns, pointCells)))
                .hasMessageContaining(cause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    Slave ID        | 7     | note          | x        | setting modbus_unit
    Unit            | 7     | note          | x        | setting modbus_unit
    Modbus address  | 0x07  | note          | x        | setting modbus_unit
    modbus_uint     | 7     | note          | x        | setting modbus_unit
    TCP port        | 1502  | note          | x        | setting modbus_port
    Timeout (ms)    | 1500  | note          | x        | setting modbus_timeout_s
    Max registers   | 16    | note          | x        | setting modbus_largest_read
    Function code   | 16    | note          | x        | setting modbus_write_function
    word_order      | CDAB  | note          | x        | give word_order in points.csv
    note            | x     | Slave ID      | 7        | give modbus_unit in devices.csv
    note            | x     | Scale factor  | 0.1      | setting scale
    note            | x     | Divisor       | 10       | setting scale
    note            | x     | Decimals      | 1        | setting scale
    note            | x     | Offset        | -40      | setting value_offset
    note            | x     | Format        | S16      | setting data_type
    note            | x     | Signed        | yes      | setting data_type
    note            | x     | Byte swap     | yes      | setting byte_order
    note            | x     | Access        | WO       | setting write_only
    note            | x     | Read-back     | input 3  | setting feedback
    note            | x     | Inverted      | yes      | that Rouse does not have
    """)
    void aSettingUnderAnotherNameIsAMistakeButAStoredSiteStillOpens(
            String deviceColumn, String deviceCell, String pointColumn, String pointCell, String cause) {
        SiteFiles files = files(deviceColumn, deviceCell, pointColumn, pointCell);

        assertThatThrownBy(() -> SiteLoader.load(files)).hasMessageContaining(cause);
        assertThat(SiteLoader.loadStored(files).warnings())
                .anyMatch(warning -> warning.cause().contains(cause));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    Unit                 | ICU  | Unit               | Hz
    Floor                | 3    | Description        | Supply fan
    Room,Model           | 0.01,X100 | Notes         | 0.1
    Motor kW,Phases      | 15,3 | note               | x
    Criticality          | 2    | note               | x
    Feeds                | 1    | note               | x
    Type                 | AHU  | Comment            | 40006
    Slave ID,modbus_unit | 7,7  | scale              | 0.1
    """)
    void aLabelOrARepeatedSettingIsNoMistake(
            String deviceColumns, String deviceCells, String pointColumns, String pointCells) {
        assertThat(SiteLoader.load(files(deviceColumns, deviceCells, pointColumns, pointCells))
                        .warnings())
                .isEmpty();
    }

    @Test
    void aUnitUnderAHeadingThatNoPatternFitsIsAMistake() {
        assertThatThrownBy(() -> SiteLoader.load(files("Follower ID", "7", "note", "x")))
                .hasMessageContaining("modbus_unit");
    }

    /** misleading-lookups */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
    note         | x    | Hz per count | 0.1        | hzpercount
    note         | x    | Vorzeichen   | ja         | vorzeichen
    note         | x    | Function     | Supply fan | function
    note         | x    | Scale factor | 10         | scalefactor
    Hz per count | 0.1  | note         | x          | hzpercount
    Anschluss    | 1502 | note         | x          | anschluss
    Follower ID  | 7    | note         | x          | followerid
    """)
    void aColumnThatMayBeASettingIsAMistakeUntilItIsDeclaredALabel(
            String deviceColumn, String deviceCell, String pointColumn, String pointCell, String letters) {
        SiteFiles files = files(deviceColumn, deviceCell, pointColumn, pointCell);
        String line = "labels: [" + letters + "]";

        assertThatThrownBy(() -> SiteLoader.load(files)).hasMessageContaining(line);
        assertThat(SiteLoader.loadStored(files).warnings()).hasSize(1);
        for (String settings :
                List.of(line, "labels:\n- " + deviceColumn + "\n- " + pointColumn + "\nkeep_audit: 1y")) {
            assertThat(SiteLoader.load(with(files, "site.yaml", settings)).warnings())
                    .isEmpty();
        }
    }

    @ParameterizedTest
    @CsvSource({"'', 80, 1", "'', 0, 0", "wait, 80, 0", "write, 80, 0"})
    void aSafetyRuleThatStartsAPointIsWarnedOfUntilThatSaysWhatToDoInDoubt(String inDoubt, int speed, int warnings) {
        SiteFiles files = with(
                files("note", "x", "in_doubt", inDoubt),
                "rules/a.rules",
                "bag h/mode\nrule purge\npriority safety\nwhen\nget h/mode (1)\ndo\nput h/fan (\"speed\", " + speed
                        + ")\nend");

        assertThat(SiteLoader.load(files).warnings())
                .filteredOn(warning -> warning.cause().contains("in_doubt"))
                .hasSize(warnings);
    }

    private static SiteFiles with(SiteFiles files, String name, String text) {
        Map<String, String> more = new HashMap<>(files.files());
        more.put(name, text);
        return SiteFiles.of(more);
    }

    @Test
    void wiredEquipmentHasAtMostTwoThousandPoints() {
        String rows = IntStream.range(1, 2_000)
                .mapToObj(index -> "p" + index + ",sensor,number,,input " + index + ",,,")
                .collect(Collectors.joining("\nh/fan,"));

        assertThat(requireNonNull(load("drive", rows).device("h/fan")).points()).hasSize(2_000);
        assertThatThrownBy(() -> load("drive", rows + "\nh/fan,more,sensor,number,,input 0,,,"))
                .hasMessageContaining("more than 2000 points");
    }

    private static Site bridge(String firstConnections, String secondConnections) {
        return SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv", "gateway\ngw\n",
                "devices.csv",
                        "device,gateway,wake_period_s,on_demand,modbus_host,modbus_unit,modbus_connections\n"
                                + "h/a,gw,,,bridge,1," + firstConnections + "\nh/b,gw,,,bridge:502,2,"
                                + secondConnections,
                "points.csv",
                        "device,point,role,type,register\nh/a,x,sensor,number,input 0\nh/b,x,sensor,number,input 0")));
    }

    private static SiteFiles files(String deviceColumns, String deviceCells, String pointColumns, String pointCells) {
        return SiteFiles.of(Map.of(
                "gateways.csv", "gateway\ngw\n",
                "devices.csv",
                        "device,gateway,wake_period_s,on_demand,modbus_host," + deviceColumns + "\nh/fan,gw,,,drive,"
                                + deviceCells,
                "points.csv",
                        "device,point,role,type,min,max,register," + pointColumns
                                + "\nh/fan,speed,actuator,number,0,100,holding 5," + pointCells));
    }

    private static Site load(String host, String point) {
        return SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv", "gateway\ngw\n",
                "devices.csv", "device,gateway,wake_period_s,on_demand,modbus_host\nh/fan,gw,5,yes," + host,
                "points.csv",
                        "device,point,role,type,max,register,data_type,scale,word_order\n"
                                + "h/fan,speed,actuator,number,,holding 5,,,\nh/fan," + point)));
    }
}
