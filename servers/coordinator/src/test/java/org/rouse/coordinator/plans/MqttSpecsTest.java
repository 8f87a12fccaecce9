package org.rouse.coordinator.plans;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.Release;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

class MqttSpecsTest {
    @Test
    void aDeviceOverMqttIsKeptFromCoordinatorsAndGatewaysOfClusterVersion3() throws IOException {
        Site site = SiteLoader.load(SiteFiles.read(Path.of("../../examples/mqtt-valve/site")));
        List<DeviceSpec> devices = Compression.plan(PlanCompiler.compile(site, 1, List.of(), List.of(), List.of())
                        .changedPlans()
                        .get(0))
                .getDevicesList();

        assertThat(devices)
                .filteredOn(device -> !Release.CURRENT.isReadableAt(3, device))
                .allMatch(device -> Release.CURRENT.isReadableAt(4, device)
                        && !Release.CURRENT.isReadableAt(3, WiredSpecs.link(device)))
                .map(DeviceSpec::getName)
                .containsExactly("h/office/co2", "h/office/valve");
    }
}
