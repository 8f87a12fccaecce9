package org.rouse.cli.site;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.AllDevices;
import org.rouse.client.RouseClient;
import org.rouse.node.GatewayShell;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.wire.HardwareId;

/** Who needs new secrets before a change of the site can work: a device its keys, a gateway those of its cells. */
record Commissioning(List<String> devices, List<String> gateways) {
    static Commissioning of(@Nullable Site before, Site after, RouseClient client) throws IOException {
        List<SiteDevice> unsure = after.devices().stream()
                .filter(device -> device.wiring() == null && !staysAsItIs(before, device))
                .toList();
        // Only the cluster knows the id of a device that has been replaced.
        Set<List<String>> installed = new HashSet<>();
        if (before != null && unsure.stream().anyMatch(device -> device.hardwareId() != null)) {
            AllDevices.of(client)
                    .forEach(unit -> installed.add(List.of(unit.cell(), String.valueOf(unit.hardwareId()))));
        }
        Map<String, Set<String>> served = before == null ? Map.of() : GatewayShell.cellsByGateway(before);
        return new Commissioning(
                unsure.stream()
                        .filter(device -> device.hardwareId() == null
                                || !installed.contains(List.of(device.cell(), HardwareId.text(device.hardwareId()))))
                        .map(SiteDevice::name)
                        .toList(),
                GatewayShell.cellsByGateway(after).entrySet().stream()
                        .filter(gateway ->
                                !served.getOrDefault(gateway.getKey(), Set.of()).containsAll(gateway.getValue()))
                        .map(Map.Entry::getKey)
                        .toList());
    }

    private static boolean staysAsItIs(@Nullable Site before, SiteDevice device) {
        SiteDevice was = before == null ? null : before.device(device.name());
        return was != null
                && was.wiring() == null
                && was.cell().equals(device.cell())
                && Objects.equals(was.hardwareId(), device.hardwareId());
    }
}
