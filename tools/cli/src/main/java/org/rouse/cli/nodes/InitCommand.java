package org.rouse.cli.nodes;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Urls;
import org.rouse.coordinator.TokenGrant;
import org.rouse.network.Credentials;
import org.rouse.network.Identity;
import org.rouse.node.GatewayShell;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "init",
        description = "Make a cluster's certificates, radio secrets and first admin token.",
        footer = "%nRun it again on the same folder to issue for more coordinators or gateways.")
@SuppressWarnings("NullAway.Init")
public final class InitCommand implements Callable<Integer> {
    /** With three, one failure and one restart stop every building. */
    private static final int USUAL_COORDINATORS = 5;

    private static final int MOST_COORDINATORS = 1_000;

    @Parameters(paramLabel = "DIR", defaultValue = "credentials", description = "Where (./${DEFAULT-VALUE}).")
    private Path folder;

    @Option(
            names = "--coordinators",
            paramLabel = "N",
            description = "How many (" + USUAL_COORDINATORS + " in a new folder).")
    private @Nullable Integer coordinators;

    @Option(names = "--site", paramLabel = "SITE", description = "Issue for each gateway of this site.")
    private @Nullable Path site;

    @Option(
            names = "--host",
            split = ",",
            paramLabel = "HOST",
            description = "Names and addresses by which clients reach the coordinators, besides loopback.")
    private List<String> hosts = new ArrayList<>();

    @Mixin
    private RenewalOptions renewals;

    @Option(names = "--server", split = ",", paramLabel = "URL", description = "Where commands find the cluster.")
    private List<URI> servers = new ArrayList<>();

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        if (coordinators != null && (coordinators < 1 || coordinators > MOST_COORDINATORS)) {
            throw Exit.badInput("--coordinators must be from 1 to " + MOST_COORDINATORS);
        }

        hosts.forEach(Credentials::checkHost);
        servers.forEach(Urls::checkCoordinator);
        Map<String, Set<String>> cells =
                site == null ? Map.of() : GatewayShell.cellsByGateway(SiteLoader.load(SiteFiles.read(site)));

        renewals.findGateways(
                node -> cells.containsKey(node) || Files.isDirectory(Credentials.gatewayFolder(folder, node)));
        Set<Integer> wanted = new TreeSet<>(renewals.coordinators());
        wanted.forEach(Identity::coordinator);
        boolean created = !Credentials.exist(folder);
        renewals.check(created ? null : Credentials.open(folder), cells);
        Credentials credentials = created ? Credentials.create(folder, TokenGrant::hash) : Credentials.open(folder);
        Set<Integer> renewing = created ? Set.of() : Set.copyOf(wanted);
        for (int number : renewing) {
            if (hosts.isEmpty() && !credentials.hasCoordinator(number)) {
                throw Exit.badInput(
                        "the folder of coordinator-" + number
                                + " is not here to take its host names from; give them with --host, or --host localhost if it has none");
            }
        }
        int count = coordinators != null ? coordinators : created ? USUAL_COORDINATORS : 0;
        for (int number = 1; number <= count; number++) {
            if (!credentials.hasCoordinator(number)) {
                wanted.add(number);
            }
        }
        try {
            for (int number : wanted) {
                credentials.issueCoordinator(number, hosts, renewing.contains(number));
            }
            if (!servers.isEmpty()) {
                Credentials.writeServers(Credentials.clientFolder(folder), servers);
            }
            RenewalOptions.Renewed renewed = renewals.carryOut(credentials, cells);
            int gateways = renewed.certificates().size() + credentials.issueGateways(cells);
            Issued issued = new Issued(folder.toString(), created, wanted.size(), gateways, renewed);
            output.result(issued, issued::text);
        } catch (IOException failure) {
            throw Exit.failed(folder
                    + " may be changed in part, so copy nothing from it until this command has succeeded: " + failure);
        }
        return Exit.FINE;
    }

    private record Issued(
            String folder, boolean created, int coordinators, int gateways, RenewalOptions.Renewed renewed) {
        String text() {
            String summary = "Issued certificates for " + Terminal.count(coordinators, "coordinator") + " and "
                    + Terminal.count(gateways, "gateway") + " in " + folder + "." + renewed.steps();
            return !created ? summary : summary + """


                      authority/       issues more; keep it off the cluster's machines
                      client/          the first admin token, for the other commands
                      coordinator-N/   copy each to its coordinator alone
                      gateways/NAME/   copy each to its gateway alone (made by --site)\
                    """;
        }
    }
}
