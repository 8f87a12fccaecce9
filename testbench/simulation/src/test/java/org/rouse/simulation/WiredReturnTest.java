package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.messages.proto.Urgency.NORMAL;
import static org.rouse.messages.proto.Urgency.SAFETY;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.hardware.MemoryFlash;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ServiceOrder;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;
import org.rouse.site.SiteFiles;

/** Restarted equipment that no interlock names is written nothing until it has caught up. */
class WiredReturnTest {
    private static final String POINTS = """
            NAME,percent,actuator,number,0,holding 1,
            NAME,starts,sensor,number,,input 0,restarts
            """;
    private static final SiteFiles FILES = SiteFiles.of(Map.of(
            "gateways.csv", "gateway\nb1/east\nb1/west\n",
            "devices.csv",
                    "device,gateway,wake_period_s,on_demand,modbus_host\nb1/pump,b1/east,,,pump.example\nb1/valve,b1/west,,,valve.example\n",
            "points.csv",
                    "device,point,role,type,initial,register,signal\n" + POINTS.replace("NAME", "b1/pump")
                            + POINTS.replace("NAME", "b1/valve"),
            "rules/a.rules", "bag b1/notes"));

    private final FakeDrive pump = new FakeDrive();
    private final FakeDrive valve = new FakeDrive();
    private final List<String> written = new ArrayList<>();
    private final OperatedCampus site =
            new OperatedCampus(FILES, Instant.parse("2027-01-04T12:00:00Z"), Map.of(), id -> new MemoryFlash());

    @BeforeEach
    void runThePumpAndCutThePower() {
        site.campus.wire((gateway, loop) ->
                (gateway.equals("b1/east") ? pump : valve).hostAt(gateway, loop, new SplittableRandom(1)));
        site.campus.startCoordinators();
        site.pass(3);
        site.await(site.campus.apply(FILES));
        site.campus.startGateways();
        site.pass(15);
        commit(NORMAL, "put b1/pump (\"percent\", 30); hold b1/pump (\"percent\", 80); put b1/valve (\"percent\", 20)");
        pump.answers = false;
        valve.answers = false;
        site.pass(15);
        pump.afterWrite = () -> written.add("pump " + pump.holding(1));
        valve.afterWrite = () -> written.add("valve " + valve.holding(1));
    }

    @Test
    void aReleaseThatWaitsForTheEndOfAnOrderIsDeliveredThoughTheWaitShowsAsAFault() {
        site.ask(
                "b1",
                ShardRequest.newBuilder()
                        .setService(ServiceOrder.newBuilder()
                                .setDevice("b1/pump")
                                .setForMs(40_000)
                                .setBy("ann")
                                .setWhy("a new seal")));
        commit(NORMAL, "release b1/pump (\"percent\") if able");

        restart(pump);
        site.pass(60);

        assertThat(written).containsExactly("pump 30");
        commit(SAFETY, "put b1/pump (\"percent\", 100)");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aPumpIsNotWrittenBeforeTheValveOfItsEarlierStage(int valveLaterS) {
        commit(SAFETY, "put b1/valve (\"percent\", 100) if able; then; put b1/pump (\"percent\", 90) if able");

        restart(pump);
        site.pass(valveLaterS);
        restart(valve);
        site.pass(30);

        assertThat(written).containsExactly("valve 100", "pump 90");
    }

    @Test
    void aPumpIsWrittenOnceItsValveIsFoundAbsentAgain() {
        commit(SAFETY, "put b1/valve (\"percent\", 100) if able; then; put b1/pump (\"percent\", 90) if able");

        restart(pump);
        site.pass(10);

        assertThat(written).containsExactly("pump 90");
    }

    private static void restart(FakeDrive drive) {
        drive.registers.putAll(Map.of("INPUT 0", 1, "HOLDING 1", 0));
        drive.answers = true;
    }

    private void commit(Urgency urgency, String lines) {
        Decision decision = site.submit("b1", urgency, lines).getDecision();
        assertThat(decision.getOutcome()).as(decision.toString()).isEqualTo(Outcome.COMMITTED);
    }
}
