package org.rouse.launch.hosts;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.rouse.node.Addresses;
import org.rouse.rules.Glob;
import org.rouse.rules.Names;
import org.rouse.site.Mistake;
import org.rouse.site.Row;
import org.rouse.site.Site;
import org.rouse.site.SiteGateway;
import org.rouse.site.SiteMistakes;
import org.rouse.site.Table;

/** The hosts file: which machine runs what. Mistakes in it are thrown as {@link SiteMistakes}. */
public record Hosts(Path file, List<Machine> machines) {
    private static final Pattern COORDINATOR = Pattern.compile("coordinator-([1-9][0-9]{0,2})");
    private static final int HIGHEST_PORT = 65_534;

    public static Hosts read(Path file) {
        List<Machine> machines = new ArrayList<>();
        List<Mistake> mistakes = new ArrayList<>();
        Set<Object> taken = new HashSet<>();
        new Table(file.toString(), List.of("machine", "address", "runs"), List.of())
                .read(file, row -> machines.add(machine(row, taken)), mistakes::add);
        Hosts hosts = new Hosts(file, List.copyOf(machines));
        if (mistakes.isEmpty() && hosts.with(Machine.Role.RUNNER).size() != 1) {
            throw hosts.wrong(List.of("exactly one row must run 'runner'"));
        }
        if (!mistakes.isEmpty()) {
            throw new SiteMistakes(mistakes);
        }
        return hosts;
    }

    public Machine named(String name) {
        List<String> names = machines.stream().map(Machine::name).toList();
        if (!names.contains(name)) {
            throw new IllegalArgumentException(
                    file + " has no machine " + Names.quoted(name) + Names.suggestion(name, names));
        }
        return machines.get(names.indexOf(name));
    }

    List<Machine> with(Machine.Role role) {
        return machines.stream().filter(machine -> machine.role() == role).toList();
    }

    Machine runner() {
        return with(Machine.Role.RUNNER).get(0);
    }

    Map<String, InetSocketAddress> coordinators() {
        Map<String, InetSocketAddress> addresses = new LinkedHashMap<>();
        with(Machine.Role.COORDINATOR).forEach(machine -> addresses.put(machine.coordinatorName(), machine.address()));
        return addresses;
    }

    /** The machine of each of the site's cells. */
    Map<String, Machine> place(Site site) {
        Set<String> cells =
                site.gateways().stream().map(SiteGateway::name).collect(Collectors.toCollection(TreeSet::new));
        Map<String, Machine> places = new TreeMap<>();
        List<String> causes = new ArrayList<>();
        for (Machine machine : machines) {
            for (String word : machine.cells()) {
                List<String> found = cells.contains(word)
                        ? List.of(word)
                        : cells.stream().filter(new Glob(word)::matches).toList();
                if (found.isEmpty()) {
                    causes.add(machine.name() + " runs " + Names.quoted(word) + ", which is no gateway of the site");
                }
                for (String cell : found) {
                    Machine other = places.put(cell, machine);
                    if (other != null && !other.equals(machine)) {
                        causes.add(cell + " is run by both " + other.name() + " and " + machine.name());
                    }
                }
            }
        }
        cells.removeAll(places.keySet());
        cells.forEach(cell -> causes.add("no machine runs " + cell + "; add it to a row"));
        if (!causes.isEmpty()) {
            throw wrong(causes);
        }
        return places;
    }

    SiteMistakes wrong(List<String> causes) {
        return new SiteMistakes(causes.stream()
                .map(cause -> new Mistake(file.toString(), 0, cause))
                .toList());
    }

    private static Machine machine(Row row, Set<Object> taken) {
        String name = row.required("machine");
        if (!name.matches("[A-Za-z0-9_-]{1,63}") || !taken.add(name)) {
            throw row.bad("machine", "must be letters, digits, - and _, and unlike every other row's");
        }
        InetSocketAddress address = address(row);
        if (address.getPort() < 1 || address.getPort() > HIGHEST_PORT || !taken.add(address)) {
            throw row.bad("address", "needs a port from 1 to " + HIGHEST_PORT + ", and must be unlike every other");
        }
        String runs = row.required("runs");
        Matcher coordinator = COORDINATOR.matcher(runs);
        if (coordinator.matches()) {
            int number = Integer.parseInt(coordinator.group(1));
            if (!taken.add(number)) {
                throw row.bad("runs", "is in an earlier row too");
            }
            return new Machine(name, address, Machine.Role.COORDINATOR, number, List.of());
        }
        return runs.equals("runner")
                ? new Machine(name, address, Machine.Role.RUNNER, 0, List.of())
                : new Machine(name, address, Machine.Role.CELLS, 0, List.of(runs.split("\\s+")));
    }

    private static InetSocketAddress address(Row row) {
        String text = row.required("address");
        try {
            return Addresses.parse(text);
        } catch (IllegalArgumentException wrong) {
            throw row.bad("address", "must be HOST:PORT, with a host that can be found");
        }
    }
}
