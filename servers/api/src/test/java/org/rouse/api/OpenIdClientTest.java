package org.rouse.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.catalog.People;
import org.rouse.coordinator.proto.Directory;

/** The provider is a mock on loopback that ignores the prompt, and refuses its user info. */
class OpenIdClientTest {
    private static final URI REDIRECT = URI.create("http://127.0.0.1/back");

    private final RSAKey key = new RSAKeyGenerator(2048).generate();
    private final HttpServer provider =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final String issuer = "http://127.0.0.1:" + provider.getAddress().getPort();
    private final Map<String, String> pages = new ConcurrentHashMap<>();
    private final SignInSettings settings = new SignInSettings(
            URI.create(issuer),
            "rouse",
            "",
            "openid",
            List.of("preferred_username", "sub"),
            "groups",
            Duration.ofHours(1),
            null,
            Map.of());

    OpenIdClientTest() throws IOException, JOSEException {
        pages.put("/.well-known/openid-configuration", """
                {"issuer": "AT", "authorization_endpoint": "AT/auth", "token_endpoint": "AT/token", "jwks_uri": "AT/keys",
                 "userinfo_endpoint": "AT/user", "subject_types_supported": ["public"]}""".replace("AT", issuer));
        pages.put("/keys", new JWKSet(key).toString());
        provider.createContext("/", exchange -> {
            byte[] page =
                    pages.getOrDefault(exchange.getRequestURI().getPath(), "{}").getBytes(UTF_8);
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.sendResponseHeaders(exchange.getRequestURI().getPath().equals("/user") ? 401 : 200, page.length);
            exchange.getResponseBody().write(page);
            exchange.close();
        });
        provider.start();
    }

    @AfterEach
    void stop() {
        provider.stop(0);
    }

    @Test
    void onlyAFreshSignInIsAccepted() throws Exception {
        assertThat(signIn(Duration.ofSeconds(20))).containsEntry("sub", "ann");
        assertThatThrownBy(() -> signIn(Duration.ofHours(8))).hasMessageContaining("480 minutes ago");
        assertThatThrownBy(() -> signIn(null)).hasMessageContaining("no auth_time");
    }

    @Test
    void refusedUserInfoStopsOnlyASignInWithoutGroups() throws Exception {
        assertThat(signIn(Duration.ZERO, List.of("nurses"))).containsEntry("groups", List.of("nurses"));
        assertThatThrownBy(() -> signIn(Duration.ZERO, null)).hasMessageContaining("refused the sign-in: HTTP 401");
    }

    @Test
    void aRefusalSaysWhatCameInPlaceOfAKnownGroup() {
        assertThatThrownBy(() -> session(Map.of("sub", "ann", "groups", List.of("/facilities"))))
                .hasMessageContaining("the provider sent '[/facilities]'");
        assertThatThrownBy(() -> session(Map.of("sub", "ann", "_claim_names", Map.of("groups", "src1"))))
                .hasMessageContaining("only a pointer to the groups of ann");
    }

    private void session(Map<String, Object> claims) {
        PersonClaims.session(claims, settings, new People(Directory.getDefaultInstance()), Instant.EPOCH);
    }

    private Map<String, Object> signIn(@Nullable Duration ago) throws JOSEException, ParseException {
        return signIn(ago, List.of("nurses"));
    }

    private Map<String, Object> signIn(@Nullable Duration ago, @Nullable List<String> groups)
            throws JOSEException, ParseException {
        OpenIdClient client = new OpenIdClient(settings);
        CodeVerifier verifier = new CodeVerifier();
        AuthenticationRequest request = AuthenticationRequest.parse(client.start(REDIRECT, verifier));
        assertThat(request.getMaxAge()).isPositive();
        long nowS = Instant.now().getEpochSecond();
        SignedJWT token = new SignedJWT(
                new JWSHeader(JWSAlgorithm.RS256),
                new JWTClaimsSet.Builder()
                        .issuer(issuer)
                        .audience("rouse")
                        .subject("ann")
                        .claim("groups", groups)
                        .claim("iat", nowS)
                        .claim("exp", nowS + 60)
                        .claim("nonce", request.getNonce().getValue())
                        .claim("auth_time", ago == null ? null : nowS - ago.toSeconds())
                        .build());
        token.sign(new RSASSASigner(key));
        pages.put(
                "/token",
                "{\"access_token\": \"a\", \"token_type\": \"Bearer\", \"id_token\": \"" + token.serialize() + "\"}");
        return client.finish(REDIRECT, verifier, "code=1&state=" + request.getState());
    }
}
