package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.hardware.MemoryFlash;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.site.SiteFiles;

/** What the cluster makes of a BACnet server's writes, which that admitted by what it had last seen. */
class BacnetWritesTest {
    private static final String WRITE = "hold b1/fan (\"speed\", 80) for 10m as client:bacnet:10.0.0.5:";

    private final OperatedCampus site =
            new OperatedCampus(files("600"), Instant.parse("2027-01-04T12:00:00Z"), Map.of(), id -> new MemoryFlash());

    @BeforeEach
    void start() {
        site.campus.startCoordinators();
        site.pass(3);
        site.await(site.campus.apply(files("600")));
        site.campus.startGateways();
        site.campus.powerDevicesOn();
        site.pass(20);
    }

    /** bacnet-write-crosses-an-edit */
    @ParameterizedTest
    @CsvSource({"'', ABORTED", "900, COMMITTED"})
    void aWriteThatIsUnderWayDoesNotCommitOnceAnEditHasClosedItsPoint(String openS, Outcome outcome) {
        site.campus.fault(Target.GATEWAY, "b1/gw", Action.PAUSE, true);
        CompletableFuture<ShardReply> write = site.send("b1", "write", Urgency.MANUAL, WRITE + 8);
        site.clock.advance(100_000);
        site.await(site.campus.apply(files(openS)));
        assertThat(write).isNotDone();

        site.campus.fault(Target.GATEWAY, "b1/gw", Action.PAUSE, false);

        assertThat(site.await(write).getAnswer().getDecision().getOutcome()).isEqualTo(outcome);
    }

    @ParameterizedTest
    @CsvSource({
        "NORMAL, NORMAL, 11, COMMITTED",
        "NORMAL, NORMAL, 12, ABORTED",
        "MANUAL, MANUAL, 8, COMMITTED",
        "MANUAL, MANUAL, 10, ABORTED",
        "NORMAL, MANUAL, 10, COMMITTED"
    })
    void aWriteDoesNotBeatAHigherHoldThatItsServerHasYetToSee(
            Urgency held, Urgency written, int slot, Outcome outcome) {
        assertThat(site.submit("b1", held, "hold b1/fan (\"speed\", 0)")
                        .getDecision()
                        .getOutcome())
                .isEqualTo(Outcome.COMMITTED);

        assertThat(site.submit("b1", written, WRITE + slot).getDecision().getOutcome())
                .isEqualTo(outcome);
    }

    private static SiteFiles files(String openS) {
        return SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\nb1/gw\n",
                "devices.csv",
                "device,gateway,wake_period_s,on_demand\nb1/fan,b1/gw,1,yes\n",
                "points.csv",
                "device,point,role,type,initial,bacnet_open_s\nb1/fan,speed,actuator,number,20," + openS));
    }
}
