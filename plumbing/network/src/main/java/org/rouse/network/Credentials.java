package org.rouse.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.wire.CellSecret;

/**
 * The folder that {@code rouse init} makes. Each of its folders goes to one place, and no other.
 *
 * <pre>
 * authority/       the authority's key and the radio master secret; needed only to issue more
 * client/          the authority's certificate and the first admin token
 * coordinator-N/   see NodeCredentials
 * gateways/NAME/   the same, with the name's slashes written as %2F, and a digest for the end of a long one
 * </pre>
 */
public final class Credentials {
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int SECRET_BYTES = 32;
    private static final int LONGEST_FILE_NAME = 255;
    private static final String AUTHORITY = "authority";
    private static final String AUTHORITY_KEY = "ca.key";
    private static final String RADIO_SECRET = "radio.secret";
    private static final String SESSION = "session";
    private static final String TOKEN = "token";

    private final Path folder;
    private final Authority authority;
    private final byte[] radioSecret;
    private final RenewalCounts certificates;
    private final RenewalCounts secrets;

    private Credentials(Path folder) throws IOException {
        this.folder = folder;
        Path own = folder.resolve(AUTHORITY);
        certificates = new RenewalCounts(own.resolve("renewed-certificates"));
        secrets = new RenewalCounts(own.resolve("renewed-cells"));
        authority = new Authority(
                SecretFiles.readKey(own.resolve(AUTHORITY_KEY)),
                SecretFiles.readCertificate(authorityCertificate(own)));
        try {
            radioSecret = HexFormat.of().parseHex(SecretFiles.read(own.resolve(RADIO_SECRET)));
        } catch (IllegalArgumentException unreadable) {
            throw SecretFiles.damaged(own.resolve(RADIO_SECRET), new IOException("it is not hexadecimal"));
        }
    }

    public static boolean exist(Path folder) {
        return Files.exists(folder.resolve(AUTHORITY).resolve(AUTHORITY_KEY));
    }

    /** Makes a new cluster's secrets in an empty folder. Coordinators get only {@code tokenHash} of the token. */
    public static Credentials create(Path folder, UnaryOperator<String> tokenHash) throws IOException {
        try (Stream<Path> present = Files.list(SecretFiles.folder(folder))) {
            if (present.findAny().isPresent()) {
                throw new IOException(folder + " is not empty, and has no authority/ to issue from; name a new folder");
            }
        }
        Authority authority = Authority.create();
        String token = newTokenSecret();
        Path client = SecretFiles.folder(clientFolder(folder));
        SecretFiles.write(client.resolve(TOKEN), token);
        SecretFiles.writeCertificate(authorityCertificate(client), authority.certificate());
        Path own = SecretFiles.folder(folder.resolve(AUTHORITY));
        NodeCredentials.writeFirstTokenHash(own, tokenHash.apply(token));
        SecretFiles.write(own.resolve(RADIO_SECRET), HexFormat.of().formatHex(randomSecret()));
        SecretFiles.writeCertificate(authorityCertificate(own), authority.certificate());
        SecretFiles.writeKey(own.resolve(AUTHORITY_KEY), authority.key());
        return new Credentials(folder);
    }

    public static Credentials open(Path folder) throws IOException {
        if (!exist(folder)) {
            throw new IOException(folder + " has no authority/; name the folder that 'rouse init' made");
        }
        return new Credentials(folder);
    }

    public static String newTokenSecret() {
        return "rouse_" + Base64.getUrlEncoder().withoutPadding().encodeToString(randomSecret());
    }

    public static Path clientFolder(Path folder) {
        return folder.resolve("client");
    }

    public static Path coordinatorFolder(Path folder, int number) {
        return folder.resolve(Identity.coordinator(number).name());
    }

    public static Path gatewayFolder(Path folder, String gateway) {
        String name = URLEncoder.encode(gateway, UTF_8).replace(".", "%2E");
        if (name.length() > LONGEST_FILE_NAME) {
            // No name is encoded with a tilde.
            String digest = "~" + UUID.nameUUIDFromBytes(gateway.getBytes(UTF_8));
            name = name.substring(0, LONGEST_FILE_NAME - digest.length()) + digest;
        }
        return folder.resolve("gateways").resolve(name);
    }

    /** The authority's certificate in a client's or a node's folder. */
    public static Path authorityCertificate(Path folder) {
        return folder.resolve(NodeCredentials.AUTHORITY);
    }

    /** The file in a client's folder that lists the coordinators' URLs, one a line. */
    public static Path servers(Path clientFolder) {
        return clientFolder.resolve("servers");
    }

    public static void writeServers(Path clientFolder, List<URI> urls) throws IOException {
        SecretFiles.write(
                servers(clientFolder), urls.stream().map(url -> url + "\n").collect(Collectors.joining()));
    }

    /** The token in a client's folder. */
    public static boolean hasToken(Path clientFolder) {
        return Files.exists(clientFolder.resolve(TOKEN));
    }

    public static String readToken(Path clientFolder) throws IOException {
        return SecretFiles.read(clientFolder.resolve(TOKEN));
    }

    /** The secret that 'rouse login' left, if any. */
    public static @Nullable String readSession(Path clientFolder) throws IOException {
        Path file = clientFolder.resolve(SESSION);
        return Files.exists(file) ? SecretFiles.read(file) : null;
    }

    public static void writeSession(Path clientFolder, String secret) throws IOException {
        SecretFiles.write(SecretFiles.folder(clientFolder).resolve(SESSION), secret);
    }

    public static void deleteSession(Path clientFolder) throws IOException {
        Files.deleteIfExists(clientFolder.resolve(SESSION));
    }

    /** The first admin token's secret. */
    public String adminToken() throws IOException {
        return readToken(clientFolder(folder));
    }

    /** For provisioning a cell's devices. */
    public CellSecret cellSecret(String cell) {
        return CellSecret.derive(radioSecret, secrets.of(cell) == 0 ? cell : cell + "#" + secrets.of(cell));
    }

    /** Changes the cell's secret. {@link #issueGateways} then gives it to the cell's gateways. */
    public void renewCellSecret(String cell) throws IOException {
        secrets.renew(cell);
    }

    /** Gives a gateway a new key and certificate, which end the old ones once a coordinator has seen them. */
    public void renewGateway(String gateway) throws IOException {
        certificates.renew(gateway);
        NodeCredentials.issue(
                gatewayFolder(folder, gateway),
                authority,
                new Identity(Identity.Kind.GATEWAY, gateway),
                certificates.of(gateway),
                List.of());
    }

    /** How often the node's certificate has been renewed, whether or not the node has used the renewals. */
    public int renewals(String node) {
        return certificates.of(node);
    }

    public boolean hasGateway(String gateway) {
        return NodeCredentials.exist(gatewayFolder(folder, gateway));
    }

    /** Throws for what a certificate cannot name, so that a caller can refuse before it has written anything. */
    public static void checkHost(String host) {
        Authority.hostName(host);
    }

    public boolean hasCoordinator(int number) {
        return NodeCredentials.exist(coordinatorFolder(folder, number));
    }

    /** Issues a new key and certificate, good for serving the API on loopback and under these names and addresses. It ends any earlier one, whose names it keeps if none are given. */
    public Path issueCoordinator(int number, Collection<String> hosts) throws IOException {
        return issueCoordinator(number, hosts, hasCoordinator(number));
    }

    /** The same, where the caller knows whether there was an earlier one, whose folder may have been taken away. */
    public Path issueCoordinator(int number, Collection<String> hosts, boolean renews) throws IOException {
        Set<String> names = new LinkedHashSet<>(hosts);
        Path node = coordinatorFolder(folder, number);
        NodeCredentials.writeFirstTokenHash(node, NodeCredentials.readFirstTokenHash(folder.resolve(AUTHORITY)));
        Identity identity = Identity.coordinator(number);
        if (hosts.isEmpty() && hasCoordinator(number)) {
            names.addAll(Authority.hosts(NodeCredentials.readCertificate(node)));
        }
        if (renews) {
            certificates.renew(identity.name());
        }
        names.addAll(List.of("localhost", "127.0.0.1", "::1"));
        NodeCredentials.issue(node, authority, identity, certificates.of(identity.name()), names);
        return node;
    }

    /**
     * Gives each gateway the secrets of exactly the cells listed for it, and a certificate if it has none.
     *
     * @return how many certificates were issued
     */
    public int issueGateways(Map<String, ? extends Collection<String>> cellsByGateway) throws IOException {
        List<Identity> gateways = cellsByGateway.keySet().stream()
                .map(name -> new Identity(Identity.Kind.GATEWAY, name))
                .toList();
        try {
            return (int) gateways.parallelStream()
                    .filter(gateway ->
                            issueGateway(gateway, Objects.requireNonNull(cellsByGateway.get(gateway.name()))))
                    .count();
        } catch (UncheckedIOException failure) {
            throw failure.getCause();
        }
    }

    private boolean issueGateway(Identity gateway, Collection<String> cells) {
        Path node = gatewayFolder(folder, gateway.name());
        Map<String, CellSecret> byCell = new TreeMap<>();
        cells.forEach(cell -> byCell.put(cell, cellSecret(cell)));
        try {
            NodeCredentials.writeCellSecrets(node, byCell);
            if (NodeCredentials.exist(node)) {
                return false;
            }
            NodeCredentials.issue(node, authority, gateway, certificates.of(gateway.name()), List.of());
            return true;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static byte[] randomSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        RANDOM.nextBytes(secret);
        return secret;
    }
}
