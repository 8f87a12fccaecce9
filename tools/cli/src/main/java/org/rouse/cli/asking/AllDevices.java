package org.rouse.cli.asking;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.rouse.cli.terminal.Exit;
import org.rouse.client.Device;
import org.rouse.client.RouseClient;
import org.rouse.client.Rows;
import org.rouse.client.Status;

/** The devices of the site in force, a building at a time. Each page of all buildings would ask every one of them. */
public final class AllDevices {
    private static final int PAGE = 1_000;

    private AllDevices() {}

    /** In order of name. It fails if a building does not answer. */
    public static List<Device> of(RouseClient client) {
        Rows<Device> first = client.devices(null, "", 1, null);
        if (!first.missing().isEmpty()) {
            throw unlisted(String.join(", ", first.missing()));
        }
        List<Device> devices = buildings(client.status())
                .flatMap(building -> in(building, client).stream())
                .sorted(Comparator.comparing(Device::name))
                .toList();
        // The status may have come from a node that has yet to hear of a building.
        if (devices.size() != first.total()) {
            throw Exit.failed("the site changed while its devices were listed; ask again");
        }
        return devices;
    }

    /** The same of one building. */
    public static List<Device> in(String building, RouseClient client) {
        List<Device> devices = new ArrayList<>();
        if (!list(building, client, devices::add)) {
            throw unlisted(building);
        }
        return devices;
    }

    /** Leaves out what a building does not tell. */
    public static void forEachListed(Status status, RouseClient client, Consumer<Device> each) {
        buildings(status).forEach(building -> list(building, client, each));
    }

    private static RuntimeException unlisted(String buildings) {
        return Exit.failed("no leader of " + buildings + " has listed its devices; ask again");
    }

    private static Stream<String> buildings(Status status) {
        List<String> former = Objects.requireNonNullElse(status.formerBuildings(), List.of());
        return status.buildings().stream().map(Status.Building::name).filter(name -> !former.contains(name));
    }

    /** False if the building did not answer. */
    private static boolean list(String building, RouseClient client, Consumer<Device> each) {
        String after = "";
        while (true) {
            Rows<Device> page = client.devices(building, after, PAGE, null);
            page.rows().forEach(each);
            if (!page.more() || !page.missing().isEmpty()) {
                return page.missing().isEmpty();
            }
            after = page.rows().get(page.rows().size() - 1).name();
        }
    }
}
