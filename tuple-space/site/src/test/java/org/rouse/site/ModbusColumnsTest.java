package org.rouse.site;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModbusColumnsTest {
    @Test
    void anActuatorsRangeIsThatOfItsRegister() {
        SiteDevice fan = requireNonNull(load("Drive-3:1502", "x,actuator,number,,Holding\u00A00x10,INT16,0.01,")
                .device("h/fan"));

        assertThat(fan.modbus())
                .extracting(ModbusLink::host, ModbusLink::port, ModbusLink::unit)
                .containsExactly("drive-3", 1502, 1);
        assertThat(requireNonNull(fan.modbus()).registers().get("x"))
                .extracting(ModbusLink.Place::address)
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

    private static Site load(String host, String point) {
        return SiteLoader.load(SiteFiles.of(Map.of(
                "gateways.csv", "gateway\ngw\n",
                "devices.csv", "device,gateway,wake_period_s,on_demand,modbus_host\nh/fan,gw,5,yes," + host,
                "points.csv",
                        "device,point,role,type,max,register,data_type,scale,word_order\n"
                                + "h/fan,speed,actuator,number,,holding 5,,,\nh/fan," + point)));
    }
}
