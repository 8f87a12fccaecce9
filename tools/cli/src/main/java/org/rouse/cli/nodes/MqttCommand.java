package org.rouse.cli.nodes;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rouse.broker.BrokerSettings;
import org.rouse.broker.ClientCertificate;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Urls;
import org.rouse.mqtt.Bridge;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "mqtt", description = "Publish readings, outcomes and alarms to an MQTT 5 broker, until stopped.")
@SuppressWarnings("NullAway.Init")
public final class MqttCommand implements Callable<Integer> {
    @Parameters(paramLabel = "BROKER", description = "mqtts://HOST[:PORT], or mqtt:// for one on this machine.")
    private String broker;

    // Lets programs that speak only MQTT send transactions. The gain was not measured. It is off because whoever may
    // publish on that topic then acts with the bridge's token. Turn it on once the broker limits the topic and the
    // bridge has a token of its own. See journal/decisions/interfaces/console.md, "The bridge".
    @Option(
            names = "--accept-transactions",
            description =
                    "Also run what is published on PREFIX/transactions/KEY, with the role of this command's token.")
    private boolean acceptsTransactions;

    @Option(names = "--prefix", defaultValue = "rouse", description = "The start of every topic (${DEFAULT-VALUE}).")
    private String prefix;

    @Option(names = "--user", description = "The bridge's user at the broker.")
    private @Nullable String user;

    @Option(names = "--password-file", paramLabel = "FILE", description = "That user's password.")
    private @Nullable Path passwordFile;

    @Option(
            names = "--broker-ca",
            paramLabel = "FILE",
            description = "Whom to trust for the broker, if not the system's authorities.")
    private @Nullable Path authority;

    @Option(
            names = "--client-certificate",
            paramLabel = "FILE",
            description = "The bridge's certificate and any chain, in PEM, for a broker that asks for one.")
    private @Nullable Path certificate;

    @Option(names = "--client-key", paramLabel = "FILE", description = "That certificate's key, in PEM.")
    private @Nullable Path key;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        BrokerSettings settings = new BrokerSettings(
                Urls.parse(broker),
                authority,
                user,
                passwordFile,
                ClientCertificate.of(certificate, key, "--client-certificate and --client-key"));
        new Bridge(
                        cluster.serviceClient(),
                        settings,
                        prefix,
                        acceptsTransactions,
                        line -> output.result(Map.of("text", line), () -> line))
                .run();
        return Exit.FINE;
    }
}
