package org.rouse.client;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Objects;

/** Checks of a server's URL. A part that would not be used is refused, and a message never repeats a password. */
public final class Urls {
    private static final int HIGHEST_PORT = 65_535;

    private Urls() {}

    /** As {@link URI#create}, whose message would repeat the text. */
    public static URI parse(String text) {
        try {
            return new URI(text);
        } catch (URISyntaxException malformed) {
            throw new IllegalArgumentException("a URL cannot be read. Write its scheme first, as in https://HOST:7400,"
                    + " and no space, user or password");
        }
    }

    /** A coordinator's API. A path is that of a proxy in front of it. */
    public static void checkCoordinator(URI url) {
        check(url, "a coordinator", List.of("http", "https"), "https://HOST:7400");
    }

    /** {@code form} shows the person what to write. */
    public static void check(URI url, String whose, List<String> schemes, String form) {
        String authority = Objects.requireNonNullElse(url.getRawAuthority(), "");
        String mistake;
        if (url.toString().contains("@") && url.getScheme() != null) {
            mistake = "has a user or password in it, which would not be sent";
        } else if (!schemes.contains(String.valueOf(url.getScheme()))) {
            mistake = "does not begin with " + String.join(":// or ", schemes) + "://";
        } else if (url.getHost() == null && authority.contains("_")) {
            mistake = "has an underscore in its host, " + authority
                    + ", and no certificate can have such a name; give the host another name, or use its IP address";
        } else if (url.getHost() == null || url.getPort() > HIGHEST_PORT) {
            mistake = "has '" + authority + "' where a host and its port belong";
        } else if (url.getRawQuery() != null || url.getRawFragment() != null) {
            mistake = "has a ? or # part, which would not be sent";
        } else {
            return;
        }
        throw new IllegalArgumentException("the URL of " + whose + " " + mistake + ". Write " + form);
    }
}
