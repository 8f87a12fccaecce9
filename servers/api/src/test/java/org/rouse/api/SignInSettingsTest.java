package org.rouse.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.coordinator.TokenGrant;
import org.rouse.coordinator.catalog.People;
import org.rouse.coordinator.proto.Directory;

class SignInSettingsTest {
    private static final String LEAST =
            "issuer: https://login.example.org\nclient_id: rouse\ngroups:\n  ward: Operator@b03/*, viewer\n";

    private final Path file;

    SignInSettingsTest(@TempDir Path folder) {
        file = folder.resolve(SignInSettings.FILE);
    }

    @Test
    void aFileFromWindowsGivesRolesByANestedClaim() throws IOException {
        SignInSettings settings = read("\uFEFF" + (LEAST + "groups_claim: realm.roles\n").replace("\n", "\r\n"));

        TokenGrant session = PersonClaims.session(
                Map.of(
                        "sub",
                        "17",
                        "email",
                        "boss@example.org",
                        "email_verified",
                        false,
                        "realm",
                        Map.of("roles", List.of("canteen", "ward"))),
                settings,
                new People(Directory.getDefaultInstance()),
                Instant.EPOCH);

        assertThat(session.name()).isEqualTo("17");
        assertThat(session.roleTexts()).containsExactly("operator@b03", "viewer");
        assertThat(session.expires()).isEqualTo("1970-01-01T12:00:00Z");
    }

    @Test
    void aPersonIsAnIssuerAndASubjectWhateverTheirLabel() throws IOException {
        Directory.Builder directory = Directory.newBuilder();
        String identity = session(directory, "https://a", "17", "ann").identity();
        directory.addPeopleBuilder().setName("ann").setIdentity(identity);

        assertThat(session(directory, "https://a", "17", "annie").name()).isEqualTo("ann");
        assertThat(session(directory, "https://a", "18", "ann").name()).startsWith("ann-");
        assertThat(session(directory, "https://b", "17", "ann").name()).startsWith("ann-");
    }

    private TokenGrant session(Directory.Builder directory, String issuer, String subject, String label)
            throws IOException {
        return PersonClaims.session(
                Map.of("iss", issuer, "sub", subject, "preferred_username", label, "groups", "ward"),
                read(LEAST),
                new People(directory.build()),
                Instant.EPOCH);
    }

    @ParameterizedTest
    @CsvSource({
        "https:,http:,must be an https URL",
        "client_id,clientid,did you mean client_id",
        "Operator,boss,is no role",
        "groups:,session: 90d|groups:,from 1s to 31d",
        "groups:,client_secret: sesame|groups:,chmod 600",
        "groups:,client_secret: @sesame|groups:,near line",
        "groups:,client_id: twice|groups:,near line 3",
        "groups:,groups:|  idle:,has no role"
    })
    void aMistakeIsNamedWithoutTheSecret(String right, String wrong, String why) {
        assertThatThrownBy(() -> read(LEAST.replace(right, wrong.replace('|', '\n'))))
                .isInstanceOf(Rejection.class)
                .hasMessageContaining(why)
                .hasMessageNotContaining("sesame");
    }

    private SignInSettings read(String text) throws IOException {
        Files.setPosixFilePermissions(Files.writeString(file, text), PosixFilePermissions.fromString("rw-r--r--"));
        return SignInSettings.read(file);
    }
}
