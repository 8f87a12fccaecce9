package org.rouse.network;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import javax.net.ssl.KeyManagerFactory;
import org.rouse.wire.CellSecret;

/** One node's folder of credentials: all that the node needs, and nothing that it may not know. */
public final class NodeCredentials {
    static final String AUTHORITY = "ca.pem";

    private static final String CERTIFICATE = "node.pem";
    private static final String KEY = "node.key";
    private static final String FIRST_TOKEN = "first-token.sha256";
    private static final String CELLS = "cells.secret";
    private static final String CELLS_HEADER = "rouse cell secrets 1";

    private final Path folder;
    private final X509Certificate authority;
    private final X509Certificate certificate;
    private final PrivateKey key;
    private final Identity identity;

    private NodeCredentials(Path folder) throws IOException {
        this.folder = folder;
        authority = SecretFiles.readCertificate(folder.resolve(AUTHORITY));
        certificate = SecretFiles.readCertificate(folder.resolve(CERTIFICATE));
        key = SecretFiles.readKey(folder.resolve(KEY));
        identity = Identity.of(certificate);
        try {
            certificate.checkValidity();
        } catch (GeneralSecurityException expired) {
            throw new IOException(
                    folder.resolve(CERTIFICATE) + " expired at "
                            + certificate.getNotAfter().toInstant()
                            + "; issue the next with 'rouse init --renew " + identity.name()
                            + "', and copy that folder here. The other nodes' may have expired too,"
                            + " and then each needs the same before this one can reach it",
                    expired);
        }
    }

    public static NodeCredentials load(Path folder) throws IOException {
        if (!exist(folder)) {
            throw new IOException(folder + " is not a node's credentials folder; 'rouse init' makes one for each node");
        }
        return new NodeCredentials(folder);
    }

    public Path folder() {
        return folder;
    }

    public Identity identity() {
        return identity;
    }

    public X509Certificate authority() {
        return authority;
    }

    public X509Certificate certificate() {
        return certificate;
    }

    public PrivateKey key() {
        return key;
    }

    /** The key and certificate, as servers outside this module take them. */
    public KeyManagerFactory keyManagers() throws IOException {
        try {
            KeyStore store = KeyStore.getInstance("JKS");
            store.load(null, null);
            store.setKeyEntry("node", key, new char[0], new X509Certificate[] {certificate});
            KeyManagerFactory managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            managers.init(store, new char[0]);
            return managers;
        } catch (GeneralSecurityException unusable) {
            throw SecretFiles.damaged(folder.resolve(KEY), unusable);
        }
    }

    /** Of a coordinator: the hash of the first admin token's secret. */
    public String firstTokenHash() throws IOException {
        return readFirstTokenHash(folder);
    }

    /** Of a gateway: the secrets of its own cell and those that it backs up, by the cell's name. */
    public SortedMap<String, CellSecret> cellSecrets() throws IOException {
        Path file = folder.resolve(CELLS);
        String[] lines = SecretFiles.read(file).split("\n", -1);
        if (!lines[0].equals(CELLS_HEADER)) {
            throw new IOException(file + " is not in a format that this release reads; issue it again");
        }
        SortedMap<String, CellSecret> secrets = new TreeMap<>();
        for (int line = 1; line < lines.length; line++) {
            String[] words = lines[line].split(" ", 2);
            try {
                secrets.put(words[1], new CellSecret(HexFormat.of().parseHex(words[0])));
            } catch (IllegalArgumentException | IndexOutOfBoundsException unreadable) {
                throw SecretFiles.damaged(file, new IOException("line " + (line + 1)));
            }
        }
        return secrets;
    }

    NodeCredentials require(Identity.Kind kind) {
        if (identity.kind() != kind) {
            throw new IllegalArgumentException(
                    folder + " holds the credentials of " + identity.name() + ", which is not a " + kind.word());
        }
        return this;
    }

    /** The certificate is written last, so a folder that was left half made does not count. */
    static boolean exist(Path folder) {
        return Files.isRegularFile(folder.resolve(CERTIFICATE));
    }

    static X509Certificate readCertificate(Path folder) throws IOException {
        return SecretFiles.readCertificate(folder.resolve(CERTIFICATE));
    }

    static void issue(Path folder, Authority authority, Identity node, int generation, Collection<String> hosts)
            throws IOException {
        KeyPair keys = Authority.newKeys();
        X509Certificate certificate = authority.certify(node, generation, keys.getPublic(), hosts);
        Files.deleteIfExists(SecretFiles.folder(folder).resolve(CERTIFICATE));
        SecretFiles.writeKey(folder.resolve(KEY), keys.getPrivate());
        SecretFiles.writeCertificate(folder.resolve(AUTHORITY), authority.certificate());
        SecretFiles.writeCertificate(folder.resolve(CERTIFICATE), certificate);
    }

    static void writeFirstTokenHash(Path folder, String hash) throws IOException {
        SecretFiles.write(SecretFiles.folder(folder).resolve(FIRST_TOKEN), hash);
    }

    static String readFirstTokenHash(Path folder) throws IOException {
        return SecretFiles.read(folder.resolve(FIRST_TOKEN));
    }

    static void writeCellSecrets(Path folder, Map<String, CellSecret> secrets) throws IOException {
        String lines = secrets.entrySet().stream()
                .map(cell -> "\n" + HexFormat.of().formatHex(cell.getValue().toBytes()) + " " + cell.getKey())
                .collect(Collectors.joining());
        SecretFiles.write(SecretFiles.folder(folder).resolve(CELLS), CELLS_HEADER + lines);
    }
}
