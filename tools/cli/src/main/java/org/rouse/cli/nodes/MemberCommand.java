package org.rouse.cli.nodes;

import java.io.IOException;
import java.util.Map;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.WhyOption;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "member", description = "Add or remove a coordinator, or change the number of replicas.")
public final class MemberCommand {
    @Command(description = "Let a coordinator in. Replicas then move to it by themselves.")
    int add(
            @Parameters(paramLabel = "NAME", description = "Such as coordinator-4.") String name,
            @Mixin WhyOption why,
            @Mixin ClusterOptions cluster,
            @Mixin Terminal output)
            throws IOException {
        why.client(cluster).addCoordinator(name);
        output.result(Map.of("name", name), () -> "Added " + name + "; 'rouse status' shows replicas move to it.");
        return Exit.FINE;
    }

    @Command(description = "Move a coordinator's replicas away.")
    int remove(
            @Parameters(paramLabel = "NAME") String name,
            @Mixin WhyOption why,
            @Mixin ClusterOptions cluster,
            @Mixin Terminal output)
            throws IOException {
        why.client(cluster).removeCoordinator(name);
        output.result(
                Map.of("name", name), () -> name + " is leaving; stop it once 'rouse status' no longer lists it.");
        return Exit.FINE;
    }

    @Command(
            description = "Let empty coordinators found a cluster though their file lacks one of the lowest numbers.",
            footer = "%nIf coordinators that the file lacks still hold a cluster, there will then be two.")
    int found(@Mixin ClusterOptions cluster, @Mixin WhyOption why, @Mixin Terminal output) throws IOException {
        why.client(cluster).allowFounding();
        output.result(Map.of(), () -> "If the coordinators have no cluster, they now found one; see 'rouse status'.");
        return Exit.FINE;
    }

    @Command(description = "Give every shard this many replicas, while it goes on serving.")
    int replicas(
            @Parameters(paramLabel = "N", description = "5 or 3.") int replicas,
            @Mixin WhyOption why,
            @Mixin ClusterOptions cluster,
            @Mixin Terminal output)
            throws IOException {
        why.client(cluster).setReplicas(replicas);
        output.result(
                Map.of("replicas", replicas),
                () -> "Every shard is moving to " + replicas
                        + " replicas; 'rouse status' shows how many failures the cluster can bear.");
        return Exit.FINE;
    }
}
