package org.rouse.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UrlsTest {
    @ParameterizedTest
    @CsvSource({
        "https://ann:secret@host:7400, user or password",
        "https://ann:secret@rouse_1:7400, user or password",
        "https://ann:12/secret@host:7400, user or password",
        "https://rouse_1:7400, underscore",
        "https://host:7400?key=secret, ? or #",
        "https://host:7400/#secret, ? or #",
        "https://host:74000, host and its port",
        "https://host:port, host and its port",
        "https://ann:secret word@host, cannot be read",
        "10.0.0.1:7400, scheme first",
        "host:7400, does not begin with http://",
        "ftp://host, does not begin with http://"
    })
    void aUrlWithAPartThatCannotBeUsedIsRefusedForThatReason(String url, String reason) {
        assertThatThrownBy(() -> new Server(Urls.parse(url), "token", null, List.of()))
                .hasMessageContaining(reason)
                .hasMessageNotContaining("secret");
    }

    @ParameterizedTest
    @CsvSource({
        "https://host:7400, https://host:7400/v1/status",
        "https://host/, https://host/v1/status",
        "https://host/plant/rouse, https://host/plant/rouse/v1/status",
        "http://[::1]:80/a%20b/, http://[::1]:80/a%20b/v1/status"
    })
    void aPathInAServersUrlGoesBeforeTheRequestsPath(URI url, String asked) throws IOException {
        assertThat(new Server(url, "token", null, List.of())
                        .open("GET", "/v1/status", Duration.ZERO)
                        .getURL())
                .hasToString(asked);
    }
}
