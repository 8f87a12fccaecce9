package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.hardware.MemoryFlash;
import org.rouse.knownbugs.KnownBug;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.PartState;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.Value;

/** A drive that has only function 6, and so takes its wide setpoint a word at a time. */
class WiredRangeTest {
    private static final String POINTS = """
            device,point,role,type,min,max,initial,register,data_type,word_order
            b1/fan,speed,actuator,number,0,100,0,holding 1,,
            b1/fan,volume,actuator,number,60000,70000,65535,holding 2,uint32,high-first
            b1/airflow,v,sensor,number,,,0,,,
            b1/damper,v,actuator,number,,,0,,,
            """;

    private final FakeDrive drive = new FakeDrive();
    private final OperatedCampus site =
            new OperatedCampus(files(POINTS), Instant.parse("2027-01-04T12:00:00Z"), Map.of(), id -> new MemoryFlash());

    @BeforeEach
    void start() {
        drive.registers.put("HOLDING 3", 65_535);
        site.campus.wire((gateway, loop) -> drive.hostAt(gateway, loop, new SplittableRandom(1)));
        site.campus.startCoordinators();
        site.pass(3);
        site.await(site.campus.apply(files(POINTS)));
        site.campus.startGateways();
        site.campus.fault(Target.DEVICE, "b1/fan", Action.KILL, true);
        site.campus.powerDevicesOn();
        site.pass(15);
    }

    @Test
    @KnownBug(name = "clamping-edit-leaves-a-proof-waiting", failsWith = "the damper's moves")
    void anEditThatClampsTheFanOvertakesAProof() {
        commit("put b1/fan ('speed', 80); then when rd b1/airflow ('v', > 5) within 5m; put b1/damper ('v', 100)");
        site.await(site.campus.apply(files(POINTS.replace("0,100,0", "0,10,0"))));
        site.pass(20);
        assertThat(drive.holding(1)).isEqualTo(10);
        site.sample("b1/airflow", "v", Value.of(9));

        assertThat(site.moves("b1/damper")).as("the damper's moves").isEmpty();
    }

    /** Either mix of the words of 65,000 and 70,000 is out of range. */
    @Test
    @KnownBug(name = "unwritable-left-out-put-stays-owed", failsWith = "the parts that are still owed")
    void aLeftOutValueThatCannotBeWrittenIsSettledWhenItsDriveReturns() {
        commit("put b1/fan ('volume', 65000)");
        assertThat(drive.holding(3)).isEqualTo(65_000);
        drive.answers = false;
        site.pass(15);
        Decision leftOut = commit("put b1/fan ('volume', 70000) if able; put b1/damper ('v', 1)");
        drive.answers = true;
        site.pass(120);

        assertThat(site.tuples("b1/health")).doesNotContain("(\"b1/fan\", \"silent\")");
        assertThat(site.lookUp(leftOut.getKey()).getPartsList())
                .as("the parts that are still owed")
                .noneMatch(part -> part.getState() == PartState.State.LEFT_OUT);
    }

    private Decision commit(String lines) {
        Decision decision =
                site.submit("b1", Urgency.NORMAL, lines.replace('\'', '"')).getDecision();
        assertThat(decision.getOutcome()).as(decision.toString()).isEqualTo(Outcome.COMMITTED);
        return decision;
    }

    private static SiteFiles files(String points) {
        return SiteFiles.of(Map.of(
                "gateways.csv", "gateway\nb1/gw\n",
                "devices.csv",
                        "device,gateway,wake_period_s,on_demand,modbus_host\nb1/airflow,b1/gw,5,yes,\nb1/damper,b1/gw,5,yes,\nb1/fan,b1/gw,,,drive.example\n",
                "points.csv", points,
                "rules/a.rules", "bag b1/notes"));
    }
}
