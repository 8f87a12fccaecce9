package org.rouse.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.TrustManagerFactory;

/** Whom a secret may be sent to: a server that these authorities vouch for, or one on this machine. */
public final class Trust {
    private Trust() {}

    /** Trusts the authorities in a PEM file, and no others. */
    public static TrustManagerFactory in(Path authorities) throws IOException {
        try (InputStream pem = Files.newInputStream(authorities)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                store.setCertificateEntry("authority-" + store.size(), certificate);
            }
            if (store.size() == 0) {
                throw new IOException(authorities + " holds no certificate");
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            return trust;
        } catch (GeneralSecurityException unreadable) {
            throw new IOException(authorities + " is not a PEM file of certificates", unreadable);
        }
    }

    /** Only a literal address or localhost counts: what another name resolves to can change. */
    public static boolean isLoopback(String host) {
        try {
            return host.equals("localhost")
                    || (host.matches("127(\\.[0-9]{1,3}){3}|\\[.*]")
                            && InetAddress.getByName(host).isLoopbackAddress());
        } catch (UnknownHostException malformed) {
            return false;
        }
    }
}
