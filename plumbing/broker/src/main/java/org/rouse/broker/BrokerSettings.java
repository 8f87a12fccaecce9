package org.rouse.broker;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.client.Trust;
import org.rouse.client.Urls;

/**
 * How to reach a broker. As with the API, there is no way to speak to one beyond loopback without TLS.
 *
 * @param authority a PEM file of the only authorities to trust, or null for the system's
 */
public record BrokerSettings(
        URI url,
        @Nullable Path authority,
        @Nullable String user,
        @Nullable Path passwordFile,
        @Nullable ClientCertificate certificate) {
    private static final int PLAIN_PORT = 1883;
    private static final int TLS_PORT = 8883;

    public BrokerSettings {
        Urls.check(url, "the broker", List.of("mqtt", "mqtts"), "mqtts://HOST[:PORT], with no user in it");
        if (!url.getRawPath().matches("/?")) {
            throw new IllegalArgumentException(
                    "the URL of the broker has a path, which MQTT does not use; give topics a prefix instead");
        }
        if (url.getScheme().equals("mqtt") && !Trust.isLoopback(url.getHost())) {
            throw new IllegalArgumentException(
                    "mqtt:// is only for a broker on this machine; use mqtts://" + url.getHost());
        }
        if (certificate != null && !url.getScheme().equals("mqtts")) {
            throw new IllegalArgumentException("a client certificate needs a broker at mqtts://");
        }
        if (passwordFile != null && user == null) {
            throw new IllegalArgumentException("a password needs a user");
        }
    }

    boolean isTls() {
        return url.getScheme().equals("mqtts");
    }

    int port() {
        return url.getPort() >= 0 ? url.getPort() : isTls() ? TLS_PORT : PLAIN_PORT;
    }
}
