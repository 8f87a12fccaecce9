package org.rouse.cli.asking;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Exit;
import org.rouse.client.Device;
import org.rouse.client.RouseClient;
import org.rouse.client.Rows;

/** The devices of the site in force, page by page. */
public final class AllDevices {
    private static final int PAGE = 1_000;

    private AllDevices() {}

    /** In order of name. It fails if a building does not answer. */
    public static List<Device> of(RouseClient client) {
        return in(null, client);
    }

    /** The same of one building, unless that is null. */
    public static List<Device> in(@Nullable String building, RouseClient client) {
        List<Device> devices = new ArrayList<>();
        Rows<Device> page;
        do {
            page = client.devices(
                    building,
                    devices.isEmpty() ? "" : devices.get(devices.size() - 1).name(),
                    PAGE,
                    null);
            if (!page.missing().isEmpty()) {
                throw Exit.failed(
                        "no leader of " + String.join(", ", page.missing()) + " has listed its devices; ask again");
            }
            devices.addAll(page.rows());
        } while (page.more());
        return devices;
    }
}
