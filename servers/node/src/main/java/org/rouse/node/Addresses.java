package org.rouse.node;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.rules.Names;
import org.rouse.site.Mistake;
import org.rouse.site.SiteMistakes;
import org.rouse.site.Table;

/** Addresses as people write them: {@code host:port}, and the cluster file that gives one for each coordinator. */
public final class Addresses {
    private static final Pattern ADDRESS = Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([A-Za-z0-9._-]+)):([0-9]{1,5})");
    private static final int HIGHEST_PORT = 65_535;

    private Addresses() {}

    public static InetSocketAddress parse(String text) {
        Matcher parts = ADDRESS.matcher(text);
        if (!parts.matches() || Integer.parseInt(parts.group(3)) > HIGHEST_PORT) {
            throw new IllegalArgumentException(Names.quoted(text) + " is not an address such as 127.0.0.1:7500");
        }
        String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
        InetSocketAddress address = new InetSocketAddress(host, Integer.parseInt(parts.group(3)));
        if (address.isUnresolved()) {
            throw new IllegalArgumentException(Names.quoted(text) + " names a host that cannot be found");
        }
        return address;
    }

    /** Reads a table with the columns {@code coordinator} and {@code address}. Throws {@link SiteMistakes}. */
    public static Map<String, InetSocketAddress> readCluster(Path file) {
        Map<String, InetSocketAddress> coordinators = new LinkedHashMap<>();
        List<Mistake> mistakes = new ArrayList<>();
        Table table = new Table(file.toString(), List.of("coordinator", "address"), List.of());
        table.read(
                file,
                row -> {
                    String name = row.required("coordinator");
                    if (!Directories.isCoordinatorName(name) || coordinators.containsKey(name)) {
                        throw row.bad("coordinator", "must be a name like coordinator-1 that no other row has");
                    }
                    String address = row.required("address");
                    try {
                        coordinators.put(name, parse(address));
                    } catch (IllegalArgumentException wrong) {
                        mistakes.add(new Mistake(file.toString(), row.line(), String.valueOf(wrong.getMessage())));
                    }
                },
                mistakes::add);
        if (mistakes.isEmpty() && coordinators.isEmpty()) {
            mistakes.add(new Mistake(file.toString(), 0, "it lists no coordinator; add a row for each"));
        }
        if (!mistakes.isEmpty()) {
            throw new SiteMistakes(mistakes);
        }
        return coordinators;
    }
}
