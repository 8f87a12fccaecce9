package org.rouse.cli.nodes;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Exit;
import org.rouse.network.Credentials;
import org.rouse.rules.Names;
import picocli.CommandLine.Option;

/** The options of {@code init} that replace a certificate or a secret. */
final class RenewalOptions {
    private static final String COORDINATOR = "(coordinator-)?[0-9]{1,6}";

    @Option(
            names = "--renew",
            paramLabel = "NODE",
            description =
                    "Give this gateway, or the coordinator of this name or number, a certificate that ends its old one.")
    private List<String> nodes = new ArrayList<>();

    @Option(
            names = "--new-secret",
            paramLabel = "CELL",
            description = "Change this cell's radio secret. It needs --site.")
    private List<String> cells = new ArrayList<>();

    @Option(
            names = "--stolen",
            paramLabel = "GATEWAY",
            description = "Both, for this gateway and every cell that it serves or backs up.")
    private List<String> stolen = new ArrayList<>();

    private final Set<String> namedLikeNumbers = new TreeSet<>();

    /** The gateways with new certificates, the cells with new secrets, and the gateways whose folders have changed. */
    record Renewed(Set<String> certificates, Set<String> secrets, Set<String> folders) {
        String steps() {
            return (folders.isEmpty()
                            ? ""
                            : "\nCopy their folders to these gateways again, and restart them: "
                                    + String.join(", ", folders))
                    + (secrets.isEmpty()
                            ? ""
                            : "\nInstall new keys in every device of these cells, which is not served until then: "
                                    + String.join(", ", secrets));
        }
    }

    /** A bare number means a coordinator, unless a gateway has that name. */
    void findGateways(Predicate<String> isGateway) {
        nodes.stream().filter(isGateway).forEach(namedLikeNumbers::add);
    }

    private boolean isCoordinator(String node) {
        return node.matches(COORDINATOR) && !namedLikeNumbers.contains(node);
    }

    List<Integer> coordinators() {
        return nodes.stream()
                .filter(this::isCoordinator)
                .map(node -> Integer.valueOf(node.substring(node.indexOf('-') + 1)))
                .toList();
    }

    /** Refuses before anything is written. {@code credentials} is null for a folder that has yet to be made. */
    void check(@Nullable Credentials credentials, Map<String, Set<String>> cellsByGateway) {
        if (cellsByGateway.isEmpty() && !(cells.isEmpty() && stolen.isEmpty())) {
            throw Exit.badInput("a new secret goes to the cell's gateway and its backup, so add --site");
        }
        for (String cell : cellsAndStolen()) {
            if (!cellsByGateway.containsKey(cell)) {
                throw Exit.badInput("the site has no gateway " + Names.quoted(cell)
                        + Names.suggestion(cell, cellsByGateway.keySet()));
            }
        }
        for (String gateway : gateways()) {
            if (credentials == null || !(credentials.hasGateway(gateway) || cellsByGateway.containsKey(gateway))) {
                throw Exit.badInput(
                        "no certificate of a gateway " + Names.quoted(gateway) + " is in this folder to be renewed");
            }
        }
    }

    Renewed carryOut(Credentials credentials, Map<String, Set<String>> cellsByGateway) throws IOException {
        Set<String> secrets = new TreeSet<>(cells);
        stolen.forEach(gateway -> secrets.addAll(cellsByGateway.getOrDefault(gateway, Set.of())));
        for (String cell : secrets) {
            credentials.renewCellSecret(cell);
        }
        for (String gateway : gateways()) {
            credentials.renewGateway(gateway);
        }
        Set<String> folders = gateways();
        cellsByGateway.forEach((gateway, served) -> {
            if (!Collections.disjoint(served, secrets)) {
                folders.add(gateway);
            }
        });
        return new Renewed(gateways(), secrets, folders);
    }

    private Set<String> cellsAndStolen() {
        Set<String> names = new TreeSet<>(cells);
        names.addAll(stolen);
        return names;
    }

    private Set<String> gateways() {
        Set<String> gateways = new TreeSet<>(stolen);
        nodes.stream().filter(node -> !isCoordinator(node)).forEach(gateways::add);
        return gateways;
    }
}
