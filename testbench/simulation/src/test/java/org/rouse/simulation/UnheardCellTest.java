package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.rouse.hardware.MemoryFlash;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.mqttdevices.MqttAdapter;
import org.rouse.proxy.EquipmentHost;
import org.rouse.simulation.equipment.SimulatedBroker;
import org.rouse.site.SiteFiles;

/** Five of a cell's six probes never report. */
class UnheardCellTest {
    private static final SiteFiles FILES = SiteFiles.of(Map.of(
            "gateways.csv",
            "gateway\nb1/gw\n",
            "devices.csv",
            "device,gateway,wake_period_s,on_demand,mqtt_state_topic,mqtt_stamp,mqtt_max_age_s\n"
                    + forEachProbe("b1/p#,b1/gw,,,p#,none,900\n"),
            "points.csv",
            "device,point,role,type,mqtt_field\n" + forEachProbe("b1/p#,celsius,sensor,number,celsius\n"),
            "rules/a.rules",
            "rule fire; priority safety; when; rd b1/p0 (\"celsius\", > 90); do; alarm \"fire\"; end"));

    private final OperatedCampus site =
            new OperatedCampus(FILES, Instant.parse("2027-01-04T12:00:00Z"), Map.of(), id -> new MemoryFlash());
    private final SimulatedBroker broker = new SimulatedBroker(site.clock);

    @BeforeEach
    void start() {
        FakeDrive disk = new FakeDrive();
        site.campus.wire((gateway, loop) -> new EquipmentHost(
                gateway,
                loop,
                new SplittableRandom(1),
                List.of(new MqttAdapter(broker.join(gateway), loop)),
                disk.diskAt(loop)));
        site.campus.startCoordinators();
        site.pass(3);
        site.await(site.campus.apply(FILES));
        site.campus.startGateways();
        site.pass(5);
    }

    @Test
    void aDeviceThatIsStillHeardRaisesItsOwnAlarms() {
        site.pass(60);
        broker.publish("p0", "{\"celsius\":null}", false);
        site.pass(10);

        assertThat(alarms()).contains("unheard", "fault", "safety");
    }

    private List<String> alarms() {
        return site.ask("b1", ShardRequest.newBuilder().setStatus(true)).getStatus().getAlarmsList().stream()
                .map(Alarm::getKind)
                .toList();
    }

    private static String forEachProbe(String row) {
        return IntStream.range(0, 6)
                .mapToObj(probe -> row.replace("#", Integer.toString(probe)))
                .collect(Collectors.joining());
    }
}
