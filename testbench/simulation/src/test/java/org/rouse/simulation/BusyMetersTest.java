package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.hardware.MemoryFlash;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.mqttdevices.MqttAdapter;
import org.rouse.proxy.EquipmentHost;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.simulation.equipment.SimulatedBroker;
import org.rouse.site.SiteFiles;

/** Each meter has readings that change every second and that no rule needs, and a leak contact as its last point. */
class BusyMetersTest {
    private static final int FIELDS = 24;
    /** Over three times what a gateway reports. */
    private static final int MANY = 50;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLeakOfTwoSecondsFiresItsSafetyRuleAtOnceWhereEveryMeterHasOne(boolean overMqtt) {
        Meters meters = new Meters(MANY, overMqtt, each(MANY, rule("b1", "#", "when")));
        meters.run(15, 0);
        meters.run(2, 1);

        assertThat(meters.site.tuples("b1/leaks")).hasSize(MANY);
        assertThat(meters.alarms()).contains("overflow");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOtherReadingsRestartNoTimerOfTheLeak(boolean overMqtt) {
        Meters meters = new Meters(MANY, overMqtt, rule("b1", "0", "when for 12s"));
        meters.run(8, 0);
        meters.run(11, 1);
        assertThat(meters.site.tuples("b1/leaks")).isEmpty();

        meters.run(4, 1);
        assertThat(meters.site.tuples("b1/leaks")).hasSize(1);
    }

    @Test
    void aSafetyRuleOfAnotherBuildingIsNotKeptWaiting() {
        Meters meters =
                new Meters(MANY, false, rule("b2", "0", "when").replace("when", "when; rd b2/lamp (\"on\", _)"));
        meters.run(15, 0);
        meters.run(4, 1);

        assertThat(meters.site.tuples("b2/leaks")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyReadingHasItsTurnAndAnAlarmTellsOfThoseThatAreLost(boolean overMqtt) {
        Meters meters = new Meters(MANY, overMqtt, rule("b1", "0", "when"));
        meters.run(70, 0);

        for (String meter : List.of("b1/m0", "b1/m25", "b1/m49")) {
            assertThat(meters.readings(meter)).as(meter).hasSize(FIELDS).allMatch(second -> second > 50);
            assertThat(meters.raised())
                    .anyMatch(alarm -> alarm.getKind().equals("overflow")
                            && alarm.getSubject().equals(meter));
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 2", "true, 10"})
    void underTheCapNothingIsLost(boolean overMqtt, int coordinatorsAreAwayS) {
        Meters meters = new Meters(10, overMqtt, each(10, rule("b1", "#", "when")));
        meters.run(10, 0);
        meters.strikeCoordinators(coordinatorsAreAwayS > 0);
        meters.run(coordinatorsAreAwayS, 0);
        meters.strikeCoordinators(false);
        meters.run(40, 0);

        assertThat(meters.readings("b1/m9")).hasSize(FIELDS).allMatch(second -> second >= meters.second - 2);
        assertThat(meters.alarms()).doesNotContain("overflow");
    }

    private static String rule(String home, String meter, String when) {
        return "rule leak-%s; priority safety; %s; rd b1/m%s (\"leak\", 1); do; put %s/leaks (%s); end\n"
                .formatted(meter, when, meter, home, meter);
    }

    private static String each(int count, String text) {
        return IntStream.range(0, count)
                .mapToObj(index -> text.replace("#", Integer.toString(index)))
                .collect(Collectors.joining());
    }

    private static final class Meters {
        final OperatedCampus site;
        int second;

        private final FakeDrive drive = new FakeDrive();
        private final SimulatedBroker broker;
        private final int count;
        private final boolean overMqtt;
        private boolean areStruck;

        Meters(int count, boolean overMqtt, String rules) {
            this.count = count;
            this.overMqtt = overMqtt;
            String fields = each(
                            FIELDS, overMqtt ? "b1/m@,f#,sensor,number,,f#,\n" : "b1/m@,f#,sensor,number,input #,,\n")
                    + (overMqtt ? "b1/m@,leak,sensor,number,,leak,\n" : "b1/m@,leak,sensor,number,input 24,,\n");
            SiteFiles files = SiteFiles.of(Map.of(
                    "gateways.csv",
                    "gateway\nb1/gw\nb2/gw\n",
                    "devices.csv",
                    "device,gateway,wake_period_s,on_demand,modbus_host,mqtt_state_topic,mqtt_stamp,mqtt_max_age_s\nb2/lamp,b2/gw,,,"
                            + (overMqtt ? ",lamp,time,10\n" : "lamp.example,,,\n")
                            + each(count, overMqtt ? "b1/m#,b1/gw,,,,m#,time,10\n" : "b1/m#,b1/gw,,,m#.example,,,\n"),
                    "points.csv",
                    "device,point,role,type,register,mqtt_field,initial\nb2/lamp,on,sensor,number,"
                            + (overMqtt ? ",on,\n" : "input 50,,\n")
                            + each(count, fields.replace("@", "#")),
                    "rules/a.rules",
                    "bag b1/leaks\nbag b2/leaks\n" + rules));
            site = new OperatedCampus(files, Instant.parse("2027-01-04T12:00:00Z"), Map.of(), id -> new MemoryFlash());
            broker = new SimulatedBroker(site.clock);
            SplittableRandom random = new SplittableRandom(1);
            site.campus.wire((gateway, loop) -> overMqtt
                    ? new EquipmentHost(
                            gateway,
                            loop,
                            random.split(),
                            List.of(new MqttAdapter(broker.join(gateway), loop)),
                            drive.diskAt(loop))
                    : drive.hostAt(gateway, loop, random.split()));
            site.campus.startCoordinators();
            site.pass(3);
            site.await(site.campus.apply(files));
            site.campus.startGateways();
            site.pass(8);
        }

        void run(int seconds, int leak) {
            for (int left = seconds; left > 0; left--) {
                second++;
                IntStream.range(0, FIELDS).forEach(field -> drive.registers.put("INPUT " + field, second));
                drive.registers.put("INPUT " + FIELDS, leak);
                for (int meter = 0; meter < count; meter++) {
                    if (overMqtt) {
                        String readings = each(FIELDS, "\"f#\":" + second + ",");
                        long timeMs = site.clock.wallUs() / 1_000;
                        broker.publish(
                                "m" + meter, "{%s\"leak\":%d,\"time\":%d}".formatted(readings, leak, timeMs), false);
                    }
                    site.clock.advance(1_000_000 / count);
                }
            }
        }

        void strikeCoordinators(boolean begins) {
            if (begins != areStruck) {
                Workshop.COORDINATORS.forEach(node -> site.campus.fault(Target.COORDINATOR, node, Action.KILL, begins));
            }
            areStruck = begins;
        }

        /** Each is the second in which it was taken. */
        List<Integer> readings(String meter) {
            return site.tuples(meter).stream()
                    .filter(tuple -> !tuple.contains("leak"))
                    .map(tuple -> Integer.parseInt(tuple.replaceAll(".*, |\\)", "")))
                    .toList();
        }

        List<Alarm> raised() {
            return site.ask("b1", ShardRequest.newBuilder().setStatus(true))
                    .getStatus()
                    .getAlarmsList();
        }

        List<String> alarms() {
            return raised().stream().map(Alarm::getKind).toList();
        }
    }
}
