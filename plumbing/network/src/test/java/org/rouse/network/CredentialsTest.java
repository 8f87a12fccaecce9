package org.rouse.network;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
    private Path folder;
    private Credentials credentials;

    @BeforeEach
    void init(@TempDir Path scratch) throws IOException {
        folder = scratch.resolve("credentials");
        credentials = Credentials.create(folder, secret -> "hash");
        credentials.issueCoordinator(1, List.of("rouse.example.org"));
        credentials.issueGateways(Map.of("b1/a/gw", List.of("b1/a/gw", "b1/b/gw"), "b1/c/gw", List.of("b1/c/gw")));
    }

    @Test
    void onlyTheOwnerMayReadAnything() throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                        .as(file.toString())
                        .endsWith("------");
            }
        }
    }

    @Test
    void eachSecretIsOnlyWhereItIsNeeded() throws IOException {
        assertThat(holdersOf(credentials.adminToken())).containsExactly("client");
        assertThat(holdersOf(SecretFiles.read(folder.resolve("authority/radio.secret"))))
                .containsExactly("authority");
        assertThat(holdersOf(SecretFiles.read(folder.resolve("authority/ca.key"))))
                .containsExactly("authority");
        assertThat(holdersOf(HexFormat.of()
                        .formatHex(credentials.cellSecret("b1/b/gw").toBytes())))
                .containsExactly("gateways/b1%2Fa%2Fgw");
    }

    @Test
    void issuingAgainKeepsAGatewaysKeyAndReplacesItsCells() throws IOException {
        Path node = Credentials.gatewayFolder(folder, "b1/a/gw");
        NodeCredentials before = NodeCredentials.load(node);
        assertThat(before.cellSecrets()).containsOnlyKeys("b1/a/gw", "b1/b/gw");

        int issued = Credentials.open(folder).issueGateways(Map.of("b1/a/gw", List.of("b1/a/gw"), "new", List.of()));

        NodeCredentials after = NodeCredentials.load(node);
        assertThat(issued).isEqualTo(1);
        assertThat(after.certificate()).isEqualTo(before.certificate());
        assertThat(after.cellSecrets()).containsOnlyKeys("b1/a/gw");
    }

    @Test
    void aNameStaysANameInCertificatesAndPaths() throws IOException {
        for (String name : List.of("..", "x,OU=coordinator+UID=coordinator-1", "b".repeat(200))) {
            credentials.issueGateways(Map.of(name, List.of(name)));
            Path node = Credentials.gatewayFolder(folder, name);
            assertThat(node.normalize()).hasParent(folder.resolve("gateways"));
            assertThat(NodeCredentials.load(node).identity()).isEqualTo(new Identity(Identity.Kind.GATEWAY, name));
        }
    }

    @Test
    void aGatewayCannotBeIssuedACoordinatorsName() {
        assertThatThrownBy(() -> credentials.issueGateways(Map.of("coordinator-2", List.of())))
                .hasMessageContaining("cannot be named");
    }

    @Test
    void aKeyThatOthersCanReadIsRefused() throws IOException {
        Path node = Credentials.coordinatorFolder(folder, 1);
        Files.setPosixFilePermissions(node.resolve("node.key"), PosixFilePermissions.fromString("rw-r--r--"));
        assertThatThrownBy(() -> NodeCredentials.load(node)).hasMessageContaining("chmod 600");
    }

    @Test
    void aDamagedKeyIsNamedAndNotQuoted() throws IOException {
        Path node = Credentials.coordinatorFolder(folder, 1);
        SecretFiles.write(node.resolve("node.key"), "c2VjcmV0");
        assertThatThrownBy(() -> NodeCredentials.load(node))
                .hasMessageContaining("node.key is damaged")
                .hasMessageNotContaining("c2VjcmV0");
    }

    @Test
    void aClusterIsNeverMadeOverAnother() {
        assertThatThrownBy(() -> Credentials.create(folder, secret -> "hash")).hasMessageContaining("not empty");
    }

    private List<String> holdersOf(String secret) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> Files.isRegularFile(file) && holds(file, secret))
                    .map(file ->
                            folder.relativize(file.resolve("..").normalize()).toString())
                    .toList();
        }
    }

    private static boolean holds(Path file, String secret) {
        try {
            return Files.readString(file).contains(secret);
        } catch (IOException unreadable) {
            throw new AssertionError(unreadable);
        }
    }

    @Test
    void aCellsNewSecretReachesItsGatewaysAndLeavesOtherCellsAlone(@TempDir Path where) throws IOException {
        Credentials credentials = Credentials.create(where, secret -> "hash");
        Map<String, List<String>> cells = Map.of("a/gw", List.of("a/gw"), "b/gw", List.of("a/gw", "b/gw"));
        credentials.issueGateways(cells);
        byte[] oldOfA = credentials.cellSecret("a/gw").toBytes();
        byte[] ofB = credentials.cellSecret("b/gw").toBytes();

        credentials.renewCellSecret("a/gw");
        Credentials reopened = Credentials.open(where);
        reopened.issueGateways(cells);

        var atBackup =
                NodeCredentials.load(Credentials.gatewayFolder(where, "b/gw")).cellSecrets();
        assertThat(requireNonNull(atBackup.get("a/gw")).toBytes())
                .isNotEqualTo(oldOfA)
                .isEqualTo(credentials.cellSecret("a/gw").toBytes());
        assertThat(requireNonNull(atBackup.get("b/gw")).toBytes()).isEqualTo(ofB);
    }

    @Test
    void aRenewedCoordinatorKeepsItsHostNames(@TempDir Path folder) throws Exception {
        Credentials issuer = Credentials.create(folder, secret -> "hash");
        var before = NodeCredentials.load(issuer.issueCoordinator(1, List.of("rouse.example.org", "192.0.2.7")))
                .certificate()
                .getSubjectAlternativeNames();

        assertThat(NodeCredentials.load(issuer.issueCoordinator(1, List.of()))
                        .certificate()
                        .getSubjectAlternativeNames())
                .containsExactlyElementsOf(before);
    }

    @Test
    void gatewaysWithLongNamesThatBeginAlikeGetFoldersOfTheirOwn(@TempDir Path folder) throws IOException {
        List<String> names = List.of("ш".repeat(60) + "1", "ш".repeat(60) + "2");
        Credentials.create(folder, secret -> "hash").issueGateways(Map.of(names.get(0), names, names.get(1), names));

        for (String name : names) {
            assertThat(NodeCredentials.load(Credentials.gatewayFolder(folder, name))
                            .identity()
                            .name())
                    .isEqualTo(name);
        }
    }
}
