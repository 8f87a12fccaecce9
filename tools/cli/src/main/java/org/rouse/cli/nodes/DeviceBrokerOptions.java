package org.rouse.cli.nodes;

import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.broker.BrokerSettings;
import org.rouse.broker.ClientCertificate;
import org.rouse.cli.terminal.Exit;
import org.rouse.client.Urls;
import picocli.CommandLine.Option;

/** The broker through which a gateway reaches its devices over MQTT. It is told here, so that no site file has a secret. */
final class DeviceBrokerOptions {
    @Option(
            names = "--mqtt-broker",
            paramLabel = "URL",
            description =
                    "The broker of its devices over MQTT: mqtts://HOST[:PORT], or mqtt:// for one on this machine.")
    private @Nullable String url;

    @Option(names = "--mqtt-user", paramLabel = "NAME", description = "The gateway's user at that broker.")
    private @Nullable String user;

    @Option(names = "--mqtt-password-file", paramLabel = "FILE", description = "That user's password.")
    private @Nullable Path passwordFile;

    @Option(
            names = "--mqtt-ca",
            paramLabel = "FILE",
            description = "Whom to trust for the broker, if not the system's authorities.")
    private @Nullable Path authority;

    @Option(
            names = "--mqtt-certificate",
            paramLabel = "FILE",
            description = "The gateway's certificate and any chain, in PEM, for a broker that asks for one.")
    private @Nullable Path certificate;

    @Option(names = "--mqtt-key", paramLabel = "FILE", description = "That certificate's key, in PEM.")
    private @Nullable Path key;

    @Nullable
    BrokerSettings settings() {
        if (url == null) {
            if (Stream.of(user, passwordFile, authority, certificate, key).anyMatch(Objects::nonNull)) {
                throw Exit.badInput("the other --mqtt options need --mqtt-broker");
            }
            return null;
        }
        return new BrokerSettings(
                Urls.parse(url),
                authority,
                user,
                passwordFile,
                ClientCertificate.of(certificate, key, "--mqtt-certificate and --mqtt-key"));
    }
}
