package org.rouse.client;

import java.net.HttpURLConnection;
import java.util.concurrent.ThreadLocalRandom;

/** Gives all the tries of one call the same name, so that the cluster obeys it once even if an answer is lost. */
final class Order {
    private final String key = Long.toHexString(ThreadLocalRandom.current().nextLong());

    HttpURLConnection named(HttpURLConnection attempt) {
        if (!attempt.getRequestMethod().equals("GET")) {
            attempt.setRequestProperty("Rouse-Order", key);
        }
        return attempt;
    }
}
