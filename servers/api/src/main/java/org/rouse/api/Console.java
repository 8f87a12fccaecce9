package org.rouse.api;

import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.rouse.api.Rejection.Kind;

/** Serves the console's files, which hold no data and so need no token. Only those named here can be had. */
final class Console {
    /** Trusted types make the browser itself refuse any way of turning text into markup. */
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    private static final String FIRST = "index.html";
    private static final List<String> NAMES = List.of(
            FIRST,
            "console.css",
            "icon.svg",
            "main.js",
            "api.js",
            "dom.js",
            "format.js",
            "list.js",
            "lists.js",
            "health.js",
            "chart.js",
            "timeline.js",
            "why.js",
            "alarms.js",
            "coordinators.js",
            "table.js",
            "presses.js",
            "recalled.js");
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

    private final Map<String, byte[]> files = new HashMap<>();

    Console() throws IOException {
        for (String name : NAMES) {
            try (InputStream file =
                    Objects.requireNonNull(Console.class.getResourceAsStream("console/" + name), name)) {
                files.put(name, file.readAllBytes());
            }
        }
    }

    void redirect(Call call) {
        call.begin(302, "text/plain").putHeader("location", "console/").end();
    }

    void serve(Call call) {
        String name = call.path("file").isEmpty() ? FIRST : call.path("file");
        byte[] file = files.get(name);
        if (file == null) {
            throw new Rejection(Kind.NOT_FOUND, "the console has no such file; it starts at /console/");
        }
        call.request()
                .response()
                .putHeader("content-security-policy", POLICY)
                .putHeader("referrer-policy", "no-referrer");
        call.reply(200, TYPES.get(name.substring(name.indexOf('.') + 1)) + "; charset=utf-8", Body.of(file));
    }
}
