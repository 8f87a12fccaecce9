package org.rouse.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.UnaryOperator;
import org.rouse.coordinator.CoordinatorNode;
import org.rouse.coordinator.TokenGrant;
import org.rouse.coordinator.UnavailableException;
import org.rouse.network.Credentials;
import org.rouse.network.Identity;
import org.rouse.node.CoordinatorShell;
import org.rouse.node.Threads;
import org.rouse.site.SiteFiles;

/**
 * Run once by the launcher for each build or archive, so that the JVM can archive the classes that a coordinator loads. Three coordinators
 * with credentials of their own found a cluster on loopback, and are given a small site.
 */
public final class CoordinatorRehearsal {
    private static final int NODES = 3;
    private static final int PATIENCE_S = 60;
    private static final int MOST_TRIES = 6;

    private CoordinatorRehearsal() {}

    /** The argument is an empty folder, which the caller deletes. */
    public static void main(String[] arguments) {
        int code = 1;
        try {
            play(Path.of(arguments[0]));
            code = 0;
        } catch (IOException | ExecutionException | InterruptedException | TimeoutException | RuntimeException e) {
            e.printStackTrace(System.err);
        } finally {
            System.exit(code);
        }
    }

    private static void play(Path folder)
            throws IOException, ExecutionException, InterruptedException, TimeoutException {
        Credentials credentials = Credentials.create(folder.resolve("credentials"), TokenGrant::hash);
        InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        Map<String, InetSocketAddress> addresses = new TreeMap<>();
        for (int number = 1; number <= NODES; number++) {
            addresses.put(Identity.coordinator(number).name(), anyPort);
        }
        List<CoordinatorShell> shells = new ArrayList<>();
        for (int number = 1; number <= NODES; number++) {
            shells.add(CoordinatorShell.start(
                    new CoordinatorShell.Settings(
                            credentials.issueCoordinator(number, List.of()),
                            folder.resolve("data-" + number),
                            new TreeMap<>(addresses),
                            Map.of(),
                            NODES,
                            anyPort,
                            anyPort,
                            CoordinatorShell.Rigging.NONE),
                    new Threads(UnaryOperator.identity()),
                    CoordinatorShell::halt));
        }
        shells.forEach(
                shell -> addresses.put(shell.node().name(), shell.transport().address()));
        shells.forEach(shell -> shell.transport().setCoordinators(addresses));
        CoordinatorShell.awaitWarmUp();
        CoordinatorNode node = shells.get(1).node();
        for (int tries = 1; node.siteVersion() == 0; tries++) {
            try {
                node.apply(SiteFiles.of(ClassArchiveRun.SITE), "rehearsal", "").get(PATIENCE_S, TimeUnit.SECONDS);
            } catch (ExecutionException e) {
                if (tries >= MOST_TRIES || !(e.getCause() instanceof UnavailableException)) {
                    throw e;
                }
            }
        }
        node.status().get(PATIENCE_S, TimeUnit.SECONDS);
        ClassArchiveRun.run(List.of(), "coordinator", "--help");
    }
}
