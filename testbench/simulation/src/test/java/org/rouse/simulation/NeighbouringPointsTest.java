package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.hardware.MemoryFlash;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Urgency;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Value;

/** Trouble at one point of a device, while {@code safety} needs another. */
class NeighbouringPointsTest {
    private static final SiteFiles FILES = SiteFiles.of(
            Map.of(
                    "gateways.csv", "gateway\nb1/gw\n",
                    "devices.csv",
                            "device,gateway,wake_period_s,on_demand,modbus_host\nb1/drive,b1/gw,,,drive.example\nb1/panel,b1/gw,1,yes,\n",
                    "points.csv", """
            device,point,role,type,initial,register,expires_s
            b1/drive,run,actuator,number,0,holding 0,
            b1/drive,speed,actuator,number,0,holding 1,
            b1/panel,a,event,number,,,3600
            b1/panel,b,event,number,,,3600
            b1/panel,c,event,number,,,3600
            b1/panel,help,event,number,,,3600
            """,
                    "rules/a.rules",
                            "bag b1/calls\nrule help; priority safety; when; get b1/panel (\"help\", ?n); do; put b1/calls (?n); end"));

    private final FakeDrive drive = new FakeDrive();
    private final OperatedCampus site =
            new OperatedCampus(FILES, Instant.parse("2027-01-04T12:00:00Z"), Map.of(), id -> new MemoryFlash());

    @BeforeEach
    void start() {
        site.campus.wire((gateway, loop) -> drive.hostAt(gateway, loop, new SplittableRandom(1)));
        site.campus.startCoordinators();
        site.pass(3);
        site.await(site.campus.apply(FILES));
        site.campus.startGateways();
        site.campus.powerDevicesOn();
        site.pass(15);
    }

    @Test
    @KnownBug(name = "refused-write-vetoes-a-safety-stop", failsWith = "the safety stop")
    void aRefusedWriteDoesNotVetoASafetyStopOfAnotherOutput() {
        site.submit("b1", Urgency.NORMAL, "put b1/drive (\"run\", 1)");
        site.pass(2);
        drive.refusesWritesAt = 1;
        site.submit("b1", Urgency.NORMAL, "put b1/drive (\"speed\", 50)");
        site.pass(5);
        assertThat(drive.holding(0)).isOne();

        assertThat(site.submit("b1", Urgency.SAFETY, "put b1/drive (\"run\", 0)")
                        .getDecision()
                        .getOutcome())
                .as("the safety stop")
                .isEqualTo(Outcome.COMMITTED);
        site.pass(5);
        assertThat(drive.holding(0)).isZero();
    }

    @Test
    @KnownBug(name = "untaken-events-crowd-out-a-safety-event", failsWith = "the calls for help")
    void eventsThatNoRuleTakesLeaveRoomForOneThatSafetyNeeds() {
        site.sample("b1/panel", "help", Value.of(1));
        assertThat(site.tuples("b1/calls")).hasSize(1);
        for (int press = 0; press < 64; press++) {
            for (String point : List.of("a", "b", "c")) {
                site.stimulate("b1/panel", point, Value.of(1));
            }
            site.pass(1);
        }
        site.sample("b1/panel", "help", Value.of(2));

        assertThat(site.tuples("b1/calls")).as("the calls for help").hasSize(2);
    }
}
