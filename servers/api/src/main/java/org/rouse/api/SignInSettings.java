package org.rouse.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.ScopedRole;
import org.rouse.rules.Names;
import org.rouse.rules.Spelling;
import org.rouse.site.WrittenDurations;

/**
 * A coordinator's sign-in.yaml: its OpenID provider, and the roles that each group has.
 *
 * @param clientSecret empty for a public client
 * @param authority the certificates to trust the provider by, if not Java's own
 */
record SignInSettings(
        URI issuer,
        String clientId,
        String clientSecret,
        String scopes,
        List<String> nameClaims,
        String groupsClaim,
        Duration session,
        @Nullable Path authority,
        Map<String, List<ScopedRole>> groups) {
    static final String FILE = "sign-in.yaml";

    private static final List<String> KEYS = List.of(
            "issuer", "client_id", "client_secret", "scopes", "name_claim", "groups_claim", "session", "ca", "groups");
    private static final Duration LONGEST_SESSION = Duration.ofDays(31);

    /** No message quotes the client's secret, since anybody who tries to sign in is shown it. */
    static SignInSettings read(Path file) {
        try {
            YAMLMapper yaml = YAMLMapper.builder()
                    .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
                    .enable(DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
                    .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                    .build();
            Written written = yaml.readValue(Files.readString(file).replace("\uFEFF", ""), Written.class);
            if (written == null) {
                throw wrong("it is empty; it may have " + KEYS);
            }
            if (written.clientSecret != null
                    && !PosixFilePermissions.toString(Files.getPosixFilePermissions(file))
                            .endsWith("------")) {
                throw wrong("it has a secret, and is open to other users; mend that with chmod 600");
            }
            return of(written, file);
        } catch (UnrecognizedPropertyException unknown) {
            throw wrong("it has a setting other than " + KEYS + Names.suggestion(unknown.getPropertyName(), KEYS));
        } catch (JsonProcessingException malformed) {
            throw wrong("it cannot be read"
                    + (malformed.getLocation() == null
                            ? ""
                            : " near line " + malformed.getLocation().getLineNr())
                    + "; write each setting once, as 'name: value', and under groups 'nurses: [viewer, operator@b03]'");
        } catch (NoSuchFileException absent) {
            throw new Rejection(
                    Rejection.Kind.NOT_FOUND,
                    "sign-in is not set up: this coordinator's credentials folder has no " + FILE);
        } catch (IOException unreadable) {
            throw wrong("it cannot be read as UTF-8 text by this coordinator's user");
        } catch (IllegalArgumentException | URISyntaxException mistake) {
            throw wrong(String.valueOf(mistake.getMessage()));
        }
    }

    /** Whether what is sent to this address is safe from the network. */
    static boolean isPrivate(URI url) {
        return url.getHost() != null
                && ("https".equals(url.getScheme())
                        || ("http".equals(url.getScheme())
                                && url.getHost().matches("localhost|127(\\.\\d+){3}|\\[::1]")));
    }

    @Override
    public String toString() {
        return clientId + " at " + issuer;
    }

    private static SignInSettings of(Written written, Path file) throws URISyntaxException {
        if (written.issuer == null
                || written.clientId == null
                || written.clientId.isBlank()
                || written.groups == null) {
            throw wrong("it needs issuer, client_id and groups");
        }
        URI issuer = new URI(written.issuer);
        if (!isPrivate(issuer)) {
            throw wrong("the issuer must be an https URL");
        }
        Duration session = WrittenDurations.ofOption(Objects.requireNonNullElse(written.session, "12h"));
        if (session.toSeconds() == 0 || session.compareTo(LONGEST_SESSION) > 0) {
            throw wrong("a session lasts from 1s to " + LONGEST_SESSION.toDays() + "d");
        }
        Map<String, List<ScopedRole>> groups = new LinkedHashMap<>();
        written.groups.forEach((group, roles) -> {
            if (roles == null || roles.contains(null)) {
                throw wrong("the group " + Names.quoted(group) + " has no role");
            }
            groups.put(
                    Spelling.composed(group),
                    roles.stream()
                            .flatMap(some -> Stream.of(some.split(",", -1)))
                            .map(ScopedRole::parse)
                            .toList());
        });
        return new SignInSettings(
                issuer,
                written.clientId,
                Objects.requireNonNullElse(written.clientSecret, ""),
                "openid " + (written.scopes == null ? "profile email" : String.join(" ", written.scopes)),
                written.nameClaim == null ? List.of("preferred_username", "email", "sub") : List.of(written.nameClaim),
                Objects.requireNonNullElse(written.groupsClaim, "groups"),
                session,
                written.ca == null ? null : file.resolveSibling(written.ca),
                groups);
    }

    private static Rejection wrong(String what) {
        return new Rejection(Rejection.Kind.UNAVAILABLE, "an admin must mend this coordinator's " + FILE + ": " + what);
    }

    private record Written(
            @Nullable String issuer,
            @Nullable String clientId,
            @Nullable String clientSecret,
            @Nullable List<String> scopes,
            @Nullable String nameClaim,
            @Nullable String groupsClaim,
            @Nullable String session,
            @Nullable String ca,
            @Nullable Map<String, List<String>> groups) {}
}
