package org.rouse.cli.watching;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.RouseClient;
import org.rouse.client.Rows;
import org.rouse.client.ZoneSummary;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "zones", description = "List the buildings, or the floors, rooms and devices directly under a zone.")
@SuppressWarnings("NullAway.Init")
public final class ZonesCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", defaultValue = "", paramLabel = "ZONE", description = "Such as b01 or b01/c01.")
    private String zone;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        RouseClient client = cluster.client();
        Rows<ZoneSummary> zones = ListPages.whole(
                client.zones(zone, "", ListPages.ROWS), last -> client.zones(zone, last.name(), ListPages.ROWS));
        Columns table = new Columns("name", "devices", "not ok", "held");
        zones.rows().forEach(row -> table.add(row.name(), row.devices(), row.notOk(), row.held()));
        output.result(zones, table::toString);
        return ListPages.exitCode(zones, output);
    }
}
