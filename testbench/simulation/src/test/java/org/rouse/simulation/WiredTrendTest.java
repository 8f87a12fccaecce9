package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.hardware.MemoryFlash;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.TrendQuery;
import org.rouse.messages.proto.TrendRow;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.simulation.play.Play;
import org.rouse.site.SiteFiles;

/** A probe reads the same for five minutes, and then is not observed for a while. */
class WiredTrendTest {
    private static final long SECOND_US = 1_000_000;
    private static final SiteFiles FILES = SiteFiles.of(Map.of(
            "gateways.csv", "gateway\nb1/gw\n",
            "devices.csv", "device,gateway,wake_period_s,on_demand,modbus_host\nb1/fridge,b1/gw,,,probe.example\n",
            "points.csv", "device,point,role,type,register\nb1/fridge,temp,sensor,number,input 0\n",
            "rules/a.rules", "bag b1/notes\n"));

    private final FakeDrive probe = new FakeDrive();
    private final OperatedCampus site =
            new OperatedCampus(FILES, Instant.parse("2027-01-04T12:00:00Z"), Map.of(), id -> new MemoryFlash());

    enum Outage {
        PROBE_IS_SILENT,
        GATEWAY_IS_KILLED,
        GATEWAY_LOSES_ITS_DISK,
        GATEWAY_HANGS,
        POWER_CUT
    }

    @ParameterizedTest
    @CsvSource({
        "PROBE_IS_SILENT, 5, 7",
        "PROBE_IS_SILENT, 60, 7",
        "GATEWAY_IS_KILLED, 3, 7",
        "GATEWAY_IS_KILLED, 60, 7",
        "GATEWAY_LOSES_ITS_DISK, 3, 7",
        "GATEWAY_LOSES_ITS_DISK, 60, 7",
        "GATEWAY_HANGS, 8, 7",
        "GATEWAY_HANGS, 60, 7",
        "POWER_CUT, 60, 42"
    })
    void theGapCoversTheOutageAndBeginsAtTheLastContact(Outage outage, int seconds, int mostSecondsEarly) {
        SplittableRandom random = new SplittableRandom(1);
        probe.registers.put("INPUT 0", 12);
        site.campus.wire((gateway, loop) -> probe.hostAt(gateway, loop, random.split()));
        site.campus.startCoordinators();
        site.pass(3);
        site.await(site.campus.apply(FILES));
        site.campus.startGateways();
        site.pass(20);
        long sinceUs = site.clock.wallUs();
        site.pass(303);

        long cutUs = site.clock.wallUs();
        set(outage, true);
        site.pass(seconds);
        set(outage, false);
        site.pass(90);

        List<TrendRow> rows = site.ask(
                        "b1",
                        ShardRequest.newBuilder()
                                .setTrend(TrendQuery.newBuilder()
                                        .setName("b1/fridge.temp")
                                        .setSinceUs(sinceUs)))
                .getTrend()
                .getSeries(0)
                .getRowsList();
        assertThat(rows).extracting(TrendRow::hasValue).startsWith(true, false, true);
        assertThat(cutUs - rows.get(1).getAtUs()).isBetween(-SECOND_US / 10, mostSecondsEarly * SECOND_US);
        assertThat(rows.get(2).getAtUs() - cutUs).isGreaterThan((seconds - 1) * SECOND_US);
    }

    private void set(Outage outage, boolean on) {
        switch (outage) {
            case PROBE_IS_SILENT -> probe.answers = !on;
            case GATEWAY_HANGS -> site.campus.fault(Target.GATEWAY, "b1/gw", Action.PAUSE, on);
            default -> site.campus.fault(Target.GATEWAY, "b1/gw", Action.KILL, on);
        }
        if (outage == Outage.GATEWAY_LOSES_ITS_DISK && on) {
            probe.disk.clear();
        }
        for (int node = 1; outage == Outage.POWER_CUT && node <= 3; node++) {
            site.campus.fault(Target.COORDINATOR, Play.coordinator(node), Action.KILL, on);
        }
    }
}
