package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.hardware.MemoryFlash;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;
import org.rouse.tuples.DeviceTupleIds;

/** A fan on Modbus and a damper on the radio, in stages that keep their votes. */
class WiredStagesTest {
    private static final String DAMPER = "b1/damper";
    private static final String OPEN = "put b1/damper (\"position\", 100)";
    private static final String START = "put b1/fan (\"speed\", 80)";
    private static final SiteFiles FILES = SiteFiles.of(Map.of(
            "gateways.csv", "gateway,backup\nb1/gw,b1/spare\nb1/spare,\n",
            "devices.csv", """
            device,gateway,wake_period_s,on_demand,modbus_host
            b1/damper,b1/gw,5,yes,
            b1/fan,b1/gw,,,drive.example
            """,
            "points.csv", """
            device,point,role,type,max,initial,register
            b1/damper,position,actuator,number,100,0,
            b1/fan,speed,actuator,number,100,0,holding 1
            """));

    private final FakeDrive drive = new FakeDrive();
    private final OperatedCampus site =
            new OperatedCampus(FILES, Instant.parse("2027-01-04T12:00:00Z"), Map.of(), id -> new MemoryFlash());

    /** For each write that starts the fan, how often the damper had moved. */
    private final List<Integer> starts = new ArrayList<>();

    @BeforeEach
    void start() {
        SplittableRandom random = new SplittableRandom(1);
        site.campus.wire((gateway, loop) -> drive.hostAt(gateway, loop, random.split()));
        site.campus.startCoordinators();
        site.pass(3);
        site.await(site.campus.apply(FILES));
        site.campus.startGateways();
        site.campus.fault(Target.DEVICE, "b1/fan", Action.KILL, true);
        site.campus.powerDevicesOn();
        site.pass(15);
        drive.afterWrite = () -> {
            if (drive.holding(1) == 80) {
                starts.add(site.moves(DAMPER).size());
            }
        };
    }

    @Test
    void aHeldFanStartsUnderTheNumberOfItsFirstVote() {
        decide(OPEN + "; then; " + START);
        site.pass(1);

        assertThat(starts).containsExactly(1);
        ShardReply fan = site.ask(
                "b1", ShardRequest.newBuilder().setRead(ReadBag.newBuilder().setBag("b1/fan")));
        assertThat(fan.getContents().getBags(0).getEntries(0).getId()).isEqualTo(DeviceTupleIds.put(1, 0));
    }

    @Test
    void aHeldDamperWaitsUntilTheFanHasTakenItsCommand() {
        decide(START + "; then; " + OPEN);
        drive.answers = false;
        site.clock.advance(500_000);
        assertThat(site.moves(DAMPER)).isEmpty();

        drive.answers = true;
        site.pass(10);

        assertThat(starts).containsExactly(0);
        assertThat(site.moves(DAMPER)).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL", "PAUSE", "ISOLATE"})
    void aHeldFanStartsOnceAndSecondThoughItsGatewayFails(Action fault) {
        holdTheFan();
        site.campus.fault(Target.GATEWAY, "b1/gw", fault, true);
        site.pass(2);
        site.campus.fault(Target.GATEWAY, "b1/gw", fault, false);
        site.campus.fault(Target.DEVICE, DAMPER, Action.JAM, false);
        site.pass(40);

        assertThat(starts).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1_000})
    void aHeldFanThatIsTakenAtItsPanelIsNotWritten(int damperIsLateMs) {
        holdTheFan();
        drive.registers.put("HOLDING 1", 30);
        site.clock.advance(damperIsLateMs * 1_000L);
        site.campus.fault(Target.DEVICE, DAMPER, Action.JAM, false);
        site.pass(10);

        assertThat(site.moves(DAMPER)).hasSize(1);
        assertThat(drive.holding(1)).isEqualTo(30);
    }

    @Test
    void aHeldFanTakesASafetyCommandAtOnce() {
        holdTheFan();

        CompletableFuture<ShardReply> stop = site.send("b1", "stop", Urgency.SAFETY, "hold b1/fan (\"speed\", 5)");
        site.clock.advance(200_000);
        assertThat(stop).isDone();
        assertThat(drive.holding(1)).isEqualTo(5);

        site.campus.fault(Target.DEVICE, DAMPER, Action.JAM, false);
        site.pass(10);
        assertThat(starts).isEmpty();
    }

    private void holdTheFan() {
        decide(OPEN + "; then; " + START);
        site.campus.fault(Target.DEVICE, DAMPER, Action.JAM, true);
        site.clock.advance(20_000);
        assertThat(site.moves(DAMPER)).isEmpty();
    }

    /** Returns before the commit has reached any device. */
    private void decide(String lines) {
        CompletableFuture<ShardReply> reply = site.send("b1", "k", Urgency.NORMAL, lines);
        while (!reply.isDone()) {
            site.clock.advance(100);
        }
        assertThat(reply.join().getAnswer().getDecision().getOutcome()).isEqualTo(Outcome.COMMITTED);
    }
}
