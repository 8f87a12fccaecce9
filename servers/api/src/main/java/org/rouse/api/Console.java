package org.rouse.api;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rouse.api.Rejection.Kind;

/** Serves the console's files, which hold no data and so need no token. Its chart library comes from a WebJar. */
final class Console {
    /** Trusted types make the browser itself refuse any way of turning text into markup. */
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'; connect-src 'self'";

    private static final String FIRST = "index.html";
    private static final Pattern NAME = Pattern.compile("[A-Za-z]+(?:\\.[a-z]+)?\\.(html|css|js|svg)");
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

    private final Map<String, byte[]> files = new ConcurrentHashMap<>();
    private final PeerOrigins peers;
    private final String chartLibrary;

    Console(PeerOrigins peers) throws IOException {
        this.peers = peers;
        Properties webJar = new Properties();
        webJar.load(new ByteArrayInputStream(read("/META-INF/maven/org.webjars.npm/uplot/pom.properties")));
        chartLibrary = "/META-INF/resources/webjars/uplot/" + webJar.getProperty("version") + "/dist/";
    }

    void redirect(Call call) {
        call.begin(302, "text/plain").putHeader("location", "console/").end();
    }

    void serve(Call call) {
        Matcher name = NAME.matcher(call.path("file").isEmpty() ? FIRST : call.path("file"));
        if (!name.matches()) {
            throw noSuchFile();
        }
        byte[] file = files.computeIfAbsent(
                name.group(), wanted -> read((wanted.startsWith("uPlot.") ? chartLibrary : "console/") + wanted));
        call.request()
                .response()
                .putHeader("content-security-policy", POLICY + peers.forPolicy())
                .putHeader("referrer-policy", "no-referrer");
        call.reply(200, TYPES.get(name.group(1)) + "; charset=utf-8", Body.of(file));
    }

    private static byte[] read(String resource) {
        try (InputStream file = Console.class.getResourceAsStream(resource)) {
            if (file == null) {
                throw noSuchFile();
            }
            return file.readAllBytes();
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    private static Rejection noSuchFile() {
        return new Rejection(Kind.NOT_FOUND, "the console has no such file; it starts at /console/");
    }
}
