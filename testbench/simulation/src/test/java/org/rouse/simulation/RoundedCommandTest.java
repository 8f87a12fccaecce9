package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.hardware.MemoryFlash;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;

/** A heater that is on, and a fan on Modbus whose register cannot hold every command. */
class RoundedCommandTest {
    @ParameterizedTest
    @CsvSource({
        "1, 0, put, 0.4, false",
        "1, 0, hold, 0.4, false",
        "1, 0, put, 0.5, true",
        "10, < 22, put, 24, false",
        "10, < 28, put, 26, true",
        "0.1, <= 20, put, 20.04, false"
    })
    void anInterlockJudgesWhatTheRegisterWillHold(
            String scale, String unsafe, String verb, String speed, boolean commits) {
        SiteFiles files = SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nb1/gw\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand,modbus_host\nb1/heater,b1/gw,5,yes,\nb1/fan,b1/gw,,,drive.example\n",
                "points.csv",
                "device,point,role,type,max,initial,register,scale\nb1/heater,on,actuator,number,,1,,\n"
                        + "b1/fan,speed,actuator,number,100,50,holding 1," + scale + "\n",
                "rules/a.rules",
                "never dry; b1/heater (\"on\", 1); b1/fan (\"speed\", " + unsafe + "); end"));
        OperatedCampus site =
                new OperatedCampus(files, Instant.parse("2027-01-04T12:00:00Z"), Map.of(), id -> new MemoryFlash());
        FakeDrive drive = new FakeDrive();
        site.campus.wire((gateway, loop) -> drive.hostAt(gateway, loop, new SplittableRandom(1)));
        site.campus.startCoordinators();
        site.pass(3);
        site.await(site.campus.apply(files));
        site.campus.startGateways();
        site.campus.fault(Target.DEVICE, "b1/fan", Action.KILL, true);
        site.campus.powerDevicesOn();
        site.pass(15);

        Decision decision = site.submit("b1", Urgency.NORMAL, verb + " b1/fan (\"speed\", " + speed + ")")
                .getDecision();

        assertThat(decision.getOutcome())
                .as(decision.toString())
                .isEqualTo(commits ? Outcome.COMMITTED : Outcome.ABORTED);
        assertThat(decision.getDetail().contains("the interlock dry")).isEqualTo(!commits);
    }
}
