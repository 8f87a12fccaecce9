package org.rouse.network;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's certificate authority. */
record Authority(PrivateKey key, X509Certificate certificate) {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final Duration AUTHORITY_LIFE = Duration.ofDays(30 * 365);
    static final Duration NODE_LIFE = Duration.ofDays(10 * 365);

    /** A gateway may boot with its clock at 1970, and must still be able to connect. */
    private static final Instant VALID_FROM = Instant.EPOCH;

    /** A serial number has so many random bits, and above them how often its node's certificate had been renewed. */
    static final int RANDOM_SERIAL_BITS = 128;

    static int generation(X509Certificate certificate) {
        return certificate.getSerialNumber().shiftRight(RANDOM_SERIAL_BITS).intValue();
    }

    /** When a node's certificate was issued, in seconds since 1970 on the authority's clock. */
    static long issuedS(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant().minus(NODE_LIFE).getEpochSecond();
    }

    static Authority create() throws IOException {
        KeyPair keys = newKeys();
        X500Principal name = new X500Principal("CN=Rouse " + UUID.randomUUID());
        return new Authority(
                keys.getPrivate(),
                sign(
                        describe(name, keys.getPublic(), name, keys.getPublic(), AUTHORITY_LIFE, 0)
                                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
                        keys.getPrivate()));
    }

    static KeyPair newKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
            return generator.generateKeyPair();
        } catch (GeneralSecurityException missing) {
            throw new IllegalStateException("this JDK lacks the P-256 curve", missing);
        }
    }

    /** Only a coordinator's certificate is good for a server. */
    X509Certificate certify(Identity node, int generation, PublicKey nodeKey, Collection<String> hosts)
            throws IOException {
        X509v3CertificateBuilder builder = describe(
                        certificate.getSubjectX500Principal(),
                        certificate.getPublicKey(),
                        node.subject(),
                        nodeKey,
                        NODE_LIFE,
                        generation)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_clientAuth};
        if (node.kind() == Identity.Kind.COORDINATOR) {
            purposes = new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
            GeneralName[] names = hosts.stream().map(Authority::hostName).toArray(GeneralName[]::new);
            builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        }
        return sign(builder.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes)), key);
    }

    static List<String> hosts(X509Certificate certificate) throws IOException {
        try {
            Collection<List<?>> names = certificate.getSubjectAlternativeNames();
            return names == null
                    ? List.of()
                    : names.stream()
                            .map(name -> name.get(1).toString())
                            .filter(host -> !host.equals("0:0:0:0:0:0:0:1"))
                            .toList();
        } catch (CertificateParsingException unreadable) {
            throw new IOException(
                    "cannot read the host names in the earlier certificate; give them with --host", unreadable);
        }
    }

    static GeneralName hostName(String host) {
        if (IPAddress.isValid(host)) {
            return new GeneralName(GeneralName.iPAddress, host);
        }
        if (host.contains("_")) {
            throw new IllegalArgumentException(
                    "'" + host
                            + "' has an underscore, which a name in a certificate cannot have; give the host another name, or use its IP address");
        }
        if (!host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]{0,252}")) {
            throw new IllegalArgumentException("'" + host + "' is neither a host name nor an IP address");
        }
        return new GeneralName(GeneralName.dNSName, host);
    }

    private static X509v3CertificateBuilder describe(
            X500Principal issuer,
            PublicKey issuerKey,
            X500Principal subject,
            PublicKey subjectKey,
            Duration life,
            int generation)
            throws IOException {
        try {
            JcaX509ExtensionUtils keyIds = new JcaX509ExtensionUtils();
            return new JcaX509v3CertificateBuilder(
                            issuer,
                            new BigInteger(RANDOM_SERIAL_BITS - 1, RANDOM)
                                    .add(BigInteger.ONE)
                                    .or(BigInteger.valueOf(generation).shiftLeft(RANDOM_SERIAL_BITS)),
                            Date.from(VALID_FROM),
                            Date.from(Instant.now().plus(life)),
                            subject,
                            subjectKey)
                    .addExtension(Extension.subjectKeyIdentifier, false, keyIds.createSubjectKeyIdentifier(subjectKey))
                    .addExtension(
                            Extension.authorityKeyIdentifier, false, keyIds.createAuthorityKeyIdentifier(issuerKey));
        } catch (GeneralSecurityException missing) {
            throw new IllegalStateException("this JDK cannot make key identifiers", missing);
        }
    }

    private static X509Certificate sign(X509v3CertificateBuilder builder, PrivateKey key) throws IOException {
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
        } catch (GeneralSecurityException | OperatorCreationException failure) {
            throw new IOException("cannot sign with the authority's key: " + failure.getMessage(), failure);
        }
    }
}
