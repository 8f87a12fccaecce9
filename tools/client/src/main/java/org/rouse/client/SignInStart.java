package org.rouse.client;

import java.net.URI;

/** A sign-in that has begun: where to send the browser, and the secret that finishes it. */
public record SignInStart(URI url, String verifier) {
    @Override
    public String toString() {
        return url.toString();
    }
}
