package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.hardware.MemoryFlash;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Urgency;
import org.rouse.site.SiteFiles;

/** Wired equipment with many sensors. */
class WiredMetersTest {
    private static final int METERS = 40;
    private static final int POINTS = 20;

    private final FakeDrive drive = new FakeDrive();

    private OperatedCampus start(SiteFiles files) {
        OperatedCampus site =
                new OperatedCampus(files, Instant.parse("2027-01-04T12:00:00Z"), Map.of(), id -> new MemoryFlash());
        SplittableRandom random = new SplittableRandom(1);
        site.campus.wire((gateway, loop) -> drive.hostAt(gateway, loop, random.split()));
        site.campus.startCoordinators();
        site.pass(3);
        site.await(site.campus.apply(files));
        site.campus.startGateways();
        site.pass(15);
        return site;
    }

    @Test
    void eightWritesToADriveOfThirtyScatteredRegistersOnASerialLineAreMadeInTime() {
        StringBuilder points = new StringBuilder("device,point,role,type,initial,register\n");
        StringBuilder lines = new StringBuilder();
        for (int point = 0; point < 30; point++) {
            if (point < 8) {
                points.append("b1/drive,p%d,actuator,number,0,holding %d\n".formatted(point, 2 * point));
                lines.append("put b1/drive (\"p%d\", 50)\n".formatted(point));
            } else {
                points.append("b1/drive,p%d,sensor,number,,input %d\n".formatted(point, 2 * point));
            }
        }
        OperatedCampus site = start(SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nb1/gw\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand,modbus_host\nb1/drive,b1/gw,,,drive.example\n",
                "points.csv",
                points.toString())));
        drive.oneWayUs = 30_000;
        drive.writes.clear();

        ShardReply reply = site.await(site.send("b1", "k", Urgency.NORMAL, lines.toString()));
        assertThat(reply.getAnswer().getDecision().getOutcome()).isEqualTo(Outcome.COMMITTED);
        site.pass(11);

        assertThat(drive.writes).as("the writes within the bound").hasSize(8);
    }

    @Test
    void eachOutputOfALargeControllerMayBeHeldAndASafetyPutStillEndsItsHold() {
        StringBuilder points = new StringBuilder("device,point,role,type,initial,register\n");
        for (int point = 0; point < 160; point++) {
            points.append("b1/lights,p%d,actuator,number,0,holding %d\n".formatted(point, point));
        }
        OperatedCampus site = start(SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nb1/gw\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand,modbus_host\nb1/lights,b1/gw,,,drive.example\n",
                "points.csv",
                points.toString())));

        for (int first = 0; first < 160; first += 16) {
            String lines = IntStream.range(first, first + 16)
                    .mapToObj("hold b1/lights (\"p%d\", 5)\n"::formatted)
                    .collect(Collectors.joining());
            site.submit("b1", Urgency.MANUAL, lines);
        }
        site.submit("b1", Urgency.SAFETY, "put b1/lights (\"p0\", 100)");
        site.pass(10);

        assertThat(drive.holding(0)).isEqualTo(100);
        assertThat(IntStream.range(1, 160)).allMatch(register -> drive.holding(register) == 5);
    }

    @Test
    void metersWithTwiceTheSamplesThatAShardTakesHoldUpNeitherAFansRuleNorEachOther() {
        OperatedCampus site = start(files());

        for (int second = 1; second <= 90; second++) {
            for (int point = 0; point < POINTS; point++) {
                drive.registers.put("INPUT " + point, second);
            }
            if (second % 10 == 7) {
                drive.registers.put("INPUT 100", second);
            } else if (second % 10 == 0) {
                assertThat(drive.holding(1)).as("the fan's speed").isEqualTo(second - 3);
            }
            site.pass(1);
        }

        for (int meter = 0; meter < METERS; meter++) {
            assertThat(site.tuples("b1/m" + meter))
                    .as("the readings of meter " + meter)
                    .anyMatch(reading -> Integer.parseInt(reading.replaceAll(".*, |\\)", "")) > 45);
        }
    }

    private static SiteFiles files() {
        StringBuilder devices = new StringBuilder("device,gateway,wake_period_s,on_demand,modbus_host,modbus_unit\n");
        StringBuilder points = new StringBuilder("device,point,role,type,initial,register\n");
        for (int meter = 0; meter < METERS; meter++) {
            devices.append("b1/m%d,b1/gw,,,meters.example,%d\n".formatted(meter, meter + 1));
            for (int point = 0; point < POINTS; point++) {
                points.append("b1/m%d,s%d,sensor,number,,input %d\n".formatted(meter, point, point));
            }
        }
        return SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nb1/gw\n",
                "devices.csv",
                devices + "b1/vent,b1/gw,,,drive.example,1\n",
                "points.csv",
                points + "b1/vent,speed,actuator,number,0,holding 1\nb1/vent,heat,sensor,number,,input 100\n",
                "rules/a.rules",
                "rule hot; priority safety; when; rd b1/vent (\"heat\", ?h); do; put b1/vent (\"speed\", ?h); end\n"));
    }
}
