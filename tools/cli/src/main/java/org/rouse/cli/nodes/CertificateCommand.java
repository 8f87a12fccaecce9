package org.rouse.cli.nodes;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.WhyOption;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.NodeCertificate;
import org.rouse.network.Credentials;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "certificate", description = "List and revoke the certificates of coordinators and gateways.")
public final class CertificateCommand {
    @Command(description = "List each node's newest certificate that the cluster has seen.")
    int list(@Mixin ClusterOptions cluster, @Mixin Terminal output) throws IOException {
        List<NodeCertificate> certificates = cluster.client().certificates();
        Columns rows = new Columns("node", "renewals", "state", "until");
        certificates.forEach(one -> rows.add(
                one.node(),
                one.generation(),
                one.revoked() ? "revoked" : Objects.requireNonNullElse(one.state(), "not revoked"),
                Objects.requireNonNullElse(one.expires(), "")));
        output.result(Map.of("certificates", certificates), rows::toString);
        return Exit.FINE;
    }

    @Command(description = "Shut a node out at once, until it has a renewed certificate.")
    int revoke(
            @Parameters(paramLabel = "NODE", description = "A gateway's name, or one like coordinator-2.") String node,
            @Mixin WhyOption why,
            @Mixin ClusterOptions cluster,
            @Mixin Terminal output)
            throws IOException {
        if (Credentials.exist(cluster.credentials())) {
            why.client(cluster)
                    .revokeCertificate(
                            node, Credentials.open(cluster.credentials()).renewals(node));
        } else {
            why.client(cluster).revokeCertificate(node);
        }
        output.result(
                Map.of("name", node),
                () -> "Revoked the certificate of " + node + ". 'rouse init --renew " + node + "' issues the next.");
        return Exit.FINE;
    }
}
