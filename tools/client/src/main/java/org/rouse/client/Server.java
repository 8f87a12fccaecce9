package org.rouse.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpRetryException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** One coordinator's API. The token goes to it alone: through no proxy or redirect, and in the clear only on loopback. */
final class Server {
    private static final int CONNECT_TIMEOUT_MS = 1_000;

    private final URI address;
    private final String prefix;
    private final String authorization;
    private final Map<String, String> headersOfWrites;
    private final @Nullable SSLSocketFactory tls;

    Server(URI address, String token, @Nullable Path authority, List<URI> all) {
        Urls.checkCoordinator(address);
        boolean secure = "https".equals(address.getScheme());
        if (!secure && !Trust.isLoopback(address.getHost())) {
            throw new IllegalArgumentException(address + " would carry the token in the clear; use https");
        }
        if (!token.matches("[!-~]+")) {
            throw new IllegalArgumentException("the token is empty, or has characters that no token has");
        }
        this.address = address;
        prefix = address.getRawPath().replaceAll("/+$", "");
        authorization = "Bearer " + token;
        tls = secure && authority != null ? trusting(authority, address, all) : null;
        headersOfWrites = Map.of();
    }

    /** The same coordinator, which is sent this header with each write, unless it is empty. */
    Server(Server other, String header, String value) {
        address = other.address;
        prefix = other.prefix;
        authorization = other.authorization;
        tls = other.tls;
        headersOfWrites = new HashMap<>(other.headersOfWrites);
        headersOfWrites.compute(header, (same, earlier) -> value.isEmpty() ? null : value);
    }

    HttpURLConnection open(String method, String path, Duration timeout) throws IOException {
        URL url = new URL(address.getScheme(), address.getHost(), address.getPort(), prefix + path);
        HttpURLConnection http = (HttpURLConnection) url.openConnection(Proxy.NO_PROXY);
        if (tls != null) {
            ((HttpsURLConnection) http).setSSLSocketFactory(tls);
        }
        http.setRequestMethod(method);
        http.setInstanceFollowRedirects(false);
        http.setUseCaches(false);
        http.setConnectTimeout(CONNECT_TIMEOUT_MS);
        http.setReadTimeout((int) timeout.toMillis());
        http.setRequestProperty("Authorization", authorization);
        http.setRequestProperty("Accept", "*/*");
        if (!method.equals("GET")) {
            headersOfWrites.forEach(http::setRequestProperty);
        }
        return http;
    }

    /** The body of a response that succeeded. */
    static InputStream body(HttpURLConnection http) throws IOException {
        int status = status(http);
        if (status / 100 == 2) {
            return http.getInputStream();
        }
        Problem problem;
        try (InputStream explanation = http.getErrorStream()) {
            problem = Json.read(explanation == null ? new byte[0] : explanation.readAllBytes(), Problem.class);
        } catch (IOException notOurs) {
            problem = new Problem(null, "the answer was HTTP " + status + ", and not Rouse's", List.of());
        }
        throw new RejectedException(status, problem.error(), problem.message(), problem.mistakes());
    }

    @Override
    public String toString() {
        return address.toString();
    }

    /** If the connection breaks, the JDK quietly sends the request again, and reports only how that second try failed. */
    static int status(HttpURLConnection http) throws IOException {
        http.connect();
        try {
            return http.getResponseCode();
        } catch (HttpRetryException streamed) {
            // The JDK hides the answer 401 to a request whose body it has not kept.
            throw new RejectedException(
                    streamed.responseCode(), "this token is unknown or has been revoked, or it has expired", List.of());
        } catch (ConnectException | SSLHandshakeException secondTry) {
            throw new IOException("the connection broke before an answer came", secondTry);
        }
    }

    private static SSLSocketFactory trusting(Path authority, URI address, List<URI> all) {
        try {
            return RevocationCheck.sockets(Trust.in(authority), address, all);
        } catch (IOException | GeneralSecurityException unreadable) {
            throw new IllegalArgumentException("cannot read the cluster's certificate from " + authority, unreadable);
        }
    }

    private record Problem(@Nullable String error, String message, List<String> mistakes) {}
}
