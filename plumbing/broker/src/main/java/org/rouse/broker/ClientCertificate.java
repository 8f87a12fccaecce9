package org.rouse.broker;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.KeyManagerFactory;
import org.jspecify.annotations.Nullable;

/** The PEM files with which a client proves itself to a broker. */
public record ClientCertificate(Path chain, Path key) {
    private static final Pattern PLAIN_KEY = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");
    private static final Pattern CERTIFICATE =
            Pattern.compile("-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----");

    /** Null if neither file is given. {@code options} names the two for the person. */
    public static @Nullable ClientCertificate of(@Nullable Path chain, @Nullable Path key, String options) {
        if ((chain == null) != (key == null)) {
            throw new IllegalArgumentException(options + " go together");
        }
        return chain == null || key == null ? null : new ClientCertificate(chain, key);
    }

    /** No error quotes the key. */
    KeyManagerFactory load() throws IOException {
        Matcher pem = PLAIN_KEY.matcher(Files.readString(key, StandardCharsets.ISO_8859_1));
        if (!pem.find()) {
            throw new IOException(key
                    + " is not an unencrypted PKCS #8 key; convert it with: openssl pkcs8 -topk8 -nocrypt -in FILE");
        }
        // One file often has the key too, at which Java's parser would stop.
        String blocks = CERTIFICATE
                .matcher(Files.readString(chain, StandardCharsets.ISO_8859_1))
                .results()
                .map(MatchResult::group)
                .collect(Collectors.joining("\n"));
        try (InputStream text = new ByteArrayInputStream(blocks.getBytes(StandardCharsets.ISO_8859_1))) {
            Certificate[] certificates = CertificateFactory.getInstance("X.509")
                    .generateCertificates(text)
                    .toArray(Certificate[]::new);
            if (certificates.length == 0) {
                throw new IOException(chain + " holds no certificate");
            }
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            store.setKeyEntry(
                    "client",
                    KeyFactory.getInstance(certificates[0].getPublicKey().getAlgorithm())
                            .generatePrivate(new PKCS8EncodedKeySpec(
                                    Base64.getMimeDecoder().decode(pem.group(1)))),
                    new char[0],
                    certificates);
            KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keys.init(store, new char[0]);
            return keys;
        } catch (GeneralSecurityException | IllegalArgumentException unreadable) {
            throw new IOException(chain + " and " + key + " are not a PEM certificate and its key", unreadable);
        }
    }
}
