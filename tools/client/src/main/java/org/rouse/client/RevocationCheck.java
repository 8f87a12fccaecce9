package org.rouse.client;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.net.Proxy;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Asks other coordinators, during a full handshake and so before any token is sent, whether a server's certificate has ended.
 *
 * <p>A thief at another address may accuse honest servers, so a witness counts only if no other accuses it. A server about which nobody
 * answers is trusted, since a site must work with its line down.
 */
final class RevocationCheck implements X509TrustManager {
    private static final int ASKED_FIRST = 4;
    private static final int ASKS_THE_REST_AFTER_MS = 500;
    private static final int PATIENCE_MS = 1_500;
    private static final int MOST_ANSWER_BYTES = 1 << 20;

    private final X509TrustManager authority;
    private final SSLSocketFactory unchecked;
    private final List<URI> witnesses;

    /** A certificate of this node is good only with at least this serial number, and a later end than this. */
    private record Ended(String node, String leastSerial, long lastingUntilS) {
        boolean covers(X509Certificate certificate) {
            return List.of(certificate.getSubjectX500Principal().getName().split(",", -1))
                            .contains("UID=" + node)
                    && (certificate.getSerialNumber().compareTo(new BigInteger(leastSerial, 16)) < 0
                            || certificate.getNotAfter().toInstant().getEpochSecond() <= lastingUntilS);
        }
    }

    private record Health(List<Ended> endedCertificates) {}

    private record Testimony(X509Certificate witness, List<Ended> ended) {
        boolean accuses(X509Certificate certificate) {
            return ended.stream().anyMatch(one -> one.covers(certificate));
        }
    }

    private RevocationCheck(X509TrustManager authority, List<URI> witnesses) throws GeneralSecurityException {
        this.authority = authority;
        this.witnesses = witnesses;
        unchecked = socketsFor(authority);
    }

    /** The first witnesses are the server's neighbours in the list, which often share its site. */
    static SSLSocketFactory sockets(TrustManagerFactory trust, URI server, List<URI> all)
            throws GeneralSecurityException {
        int own = all.indexOf(server);
        List<URI> witnesses = IntStream.rangeClosed(1, all.size() / 2)
                .flatMap(step -> IntStream.of(step, -step))
                .mapToObj(step -> all.get(Math.floorMod(own + step, all.size())))
                .filter(other -> !other.equals(server) && "https".equals(other.getScheme()))
                .distinct()
                .toList();
        return socketsFor(new RevocationCheck((X509TrustManager) trust.getTrustManagers()[0], witnesses));
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        authority.checkServerTrusted(chain, type);
        List<Testimony> heard = testimonies();
        for (Testimony one : heard) {
            if (one.accuses(chain[0]) && heard.stream().noneMatch(other -> other.accuses(one.witness))) {
                throw new CertificateException("another coordinator says that its certificate is revoked");
            }
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        authority.checkClientTrusted(chain, type);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authority.getAcceptedIssuers();
    }

    /** The rest are asked only if no neighbour answers, since a large cluster has dozens. */
    private List<Testimony> testimonies() {
        CompletableFuture<Boolean> anyAnswers = new CompletableFuture<>();
        List<CompletableFuture<Optional<Testimony>>> asked = new ArrayList<>();
        witnesses.stream().limit(ASKED_FIRST).map(this::askSoon).forEach(asked::add);
        CompletableFuture<Boolean> answered = CompletableFuture.allOf(asked.stream()
                        .map(answer -> answer.thenAccept(said -> said.ifPresent(any -> anyAnswers.complete(true))))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> anyAnswers.getNow(false))
                .applyToEither(anyAnswers, any -> any)
                .completeOnTimeout(false, ASKS_THE_REST_AFTER_MS, TimeUnit.MILLISECONDS);
        if (!answered.join()) {
            witnesses.stream().skip(ASKED_FIRST).map(this::askSoon).forEach(asked::add);
        }
        return asked.stream().flatMap(answer -> answer.join().stream()).toList();
    }

    private CompletableFuture<Optional<Testimony>> askSoon(URI witness) {
        return CompletableFuture.supplyAsync(() -> ask(witness), Failover::inBackground)
                .completeOnTimeout(Optional.empty(), PATIENCE_MS, TimeUnit.MILLISECONDS);
    }

    private Optional<Testimony> ask(URI witness) {
        try {
            HttpsURLConnection http =
                    (HttpsURLConnection) URI.create(witness.toString().replaceAll("/+$", "") + "/health/live")
                            .toURL()
                            .openConnection(Proxy.NO_PROXY);
            http.setSSLSocketFactory(unchecked);
            http.setInstanceFollowRedirects(false);
            http.setRequestProperty("Connection", "close");
            http.setConnectTimeout(PATIENCE_MS);
            http.setReadTimeout(PATIENCE_MS);
            http.connect();
            X509Certificate shown = (X509Certificate) http.getServerCertificates()[0];
            try (InputStream body = http.getInputStream()) {
                List<Ended> ended = Json.read(body.readNBytes(MOST_ANSWER_BYTES), Health.class)
                        .endedCertificates();
                return Optional.of(new Testimony(
                        shown,
                        ended.stream()
                                .filter(one -> one.leastSerial().matches("\\p{XDigit}{1,40}"))
                                .toList()));
            }
        } catch (IOException | RuntimeException silentOrGarbled) {
            return Optional.empty();
        }
    }

    private static SSLSocketFactory socketsFor(X509TrustManager trust) throws GeneralSecurityException {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {trust}, null);
        return context.getSocketFactory();
    }
}
