package org.rouse.api;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationResponse;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.GeneralException;
import com.nimbusds.oauth2.sdk.ResponseType;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.auth.ClientSecretBasic;
import com.nimbusds.oauth2.sdk.auth.Secret;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.id.State;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.oauth2.sdk.util.URLUtils;
import com.nimbusds.oauth2.sdk.util.tls.TLSUtils;
import com.nimbusds.openid.connect.sdk.AuthenticationRequest;
import com.nimbusds.openid.connect.sdk.Nonce;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.Prompt;
import com.nimbusds.openid.connect.sdk.UserInfoRequest;
import com.nimbusds.openid.connect.sdk.UserInfoResponse;
import com.nimbusds.openid.connect.sdk.claims.IDTokenClaimsSet;
import com.nimbusds.openid.connect.sdk.claims.UserInfo;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import com.nimbusds.openid.connect.sdk.token.OIDCTokens;
import com.nimbusds.openid.connect.sdk.validators.IDTokenValidator;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.text.ParseException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.api.Rejection.Kind;
import org.rouse.coordinator.TokenGrant;

/**
 * OpenID Connect's authorization code flow, with PKCE. Its calls block.
 *
 * <p>The state and the nonce are hashes of the PKCE verifier, which only the browser or command that began the sign-in keeps. So no
 * coordinator remembers a sign-in, and any may finish one that another began.
 */
final class OpenIdClient {
    private static final int TIMEOUT_MS = 3_000;

    /** The time for a provider's own pages after the password, such as one for consent. */
    private static final int FRESH_S = 300;

    private final SignInSettings settings;
    private final ClientID client;

    OpenIdClient(SignInSettings settings) {
        this.settings = settings;
        client = new ClientID(settings.clientId());
    }

    /** Where to send the browser. The provider is told to ask who is there, since a ward's computer is shared. */
    URI start(URI redirect, CodeVerifier verifier) {
        try {
            OIDCProviderMetadata provider = discover();
            Scope scope = Scope.parse(settings.scopes());
            if (provider.getScopes() != null && provider.getScopes().contains(settings.groupsClaim())) {
                scope.add(settings.groupsClaim());
            }
            return new AuthenticationRequest.Builder(ResponseType.CODE, scope, client, redirect)
                    .endpointURI(checked(provider.getAuthorizationEndpointURI()))
                    .state(state(verifier))
                    .nonce(nonce(verifier))
                    .codeChallenge(verifier, CodeChallengeMethod.S256)
                    .prompt(new Prompt(Prompt.Type.LOGIN))
                    .maxAge(FRESH_S)
                    .build()
                    .toURI();
        } catch (IOException | GeneralException failure) {
            throw unreachable(failure);
        }
    }

    /** The claims about the person, given the query with which the provider sent the browser back. */
    Map<String, Object> finish(URI redirect, CodeVerifier verifier, String query) {
        AuthorizationCodeGrant grant = new AuthorizationCodeGrant(code(redirect, verifier, query), redirect, verifier);
        try {
            OIDCProviderMetadata provider = discover();
            OIDCTokens tokens = redeem(checked(provider.getTokenEndpointURI()), grant);
            HTTPResponse keys = send(new HTTPRequest(HTTPRequest.Method.GET, checked(provider.getJWKSetURI())));
            keys.ensureStatusCode(HTTPResponse.SC_OK);
            IDTokenClaimsSet identity = new IDTokenValidator(
                            provider.getIssuer(),
                            client,
                            new JWSVerificationKeySelector<>(
                                    JWSAlgorithm.Family.SIGNATURE,
                                    new ImmutableJWKSet<>(JWKSet.parse(keys.getBodyAsJSONObject()))),
                            null)
                    .validate(tokens.getIDToken(), nonce(verifier));
            requireFresh(identity);
            Map<String, Object> claims = new HashMap<>(identity.toJSONObject());
            if (provider.getUserInfoEndpointURI() != null && !PersonClaims.areWhole(claims, settings)) {
                userInfo(provider, tokens, identity, PersonClaims.haveGroups(claims, settings))
                        .forEach(claims::putIfAbsent);
            }
            return claims;
        } catch (BadJOSEException | JOSEException forged) {
            throw new Rejection(Kind.FORBIDDEN, "the provider's ID token is refused: " + forged.getMessage());
        } catch (IOException | GeneralException | ParseException failure) {
            throw unreachable(failure);
        }
    }

    /** A provider may ignore the prompt. Asked for a {@code max_age}, it must say when it last asked who is there. Both times are its own. */
    private static void requireFresh(IDTokenClaimsSet identity) {
        if (identity.getAuthenticationTime() == null) {
            throw new Rejection(
                    Kind.FORBIDDEN,
                    "the provider's ID token has no auth_time, so nothing shows that it asked who is there; set the provider to send that claim");
        }
        Duration age = Duration.between(
                identity.getAuthenticationTime().toInstant(),
                identity.getIssueTime().toInstant());
        if (age.toSeconds() > FRESH_S) {
            throw new Rejection(
                    Kind.FORBIDDEN,
                    "the provider has used a sign-in of " + age.toMinutes()
                            + " minutes ago without asking who is there; sign out at the provider, and start again");
        }
    }

    private AuthorizationCode code(URI redirect, CodeVerifier verifier, String query) {
        AuthorizationResponse response;
        try {
            response = AuthorizationResponse.parse(
                    redirect, URLUtils.parseParameters(query.substring(query.indexOf('?') + 1)));
        } catch (GeneralException | IllegalArgumentException malformed) {
            throw Rejection.invalid("response is not the query that the provider sent back");
        }
        if (!state(verifier).equals(response.getState())
                || (response.getIssuer() != null && !response.getIssuer().equals(new Issuer(settings.issuer())))) {
            throw new Rejection(Kind.FORBIDDEN, "this answer belongs to another sign-in; start again");
        }
        if (!response.indicatesSuccess()) {
            throw refused(response.toErrorResponse().getErrorObject());
        }
        AuthorizationCode code = response.toSuccessResponse().getAuthorizationCode();
        if (code == null) {
            throw Rejection.invalid("response has no code; start again");
        }
        return code;
    }

    private OIDCTokens redeem(URI endpoint, AuthorizationCodeGrant grant) throws IOException, GeneralException {
        TokenRequest.Builder request = settings.clientSecret().isEmpty()
                ? new TokenRequest.Builder(endpoint, client, grant)
                : new TokenRequest.Builder(
                        endpoint, new ClientSecretBasic(client, new Secret(settings.clientSecret())), grant);
        TokenResponse response =
                OIDCTokenResponseParser.parse(send(request.build().toHTTPRequest()));
        if (!response.indicatesSuccess()) {
            throw refused(response.toErrorResponse().getErrorObject());
        }
        OIDCTokens tokens = response.toSuccessResponse().getTokens().toOIDCTokens();
        if (tokens.getIDToken() == null) {
            throw new IOException("it sent no ID token");
        }
        return tokens;
    }

    /** A provider may refuse its user info to this client. That is no obstacle if it is asked only for a better name. */
    private Map<String, Object> userInfo(
            OIDCProviderMetadata provider, OIDCTokens tokens, IDTokenClaimsSet identity, boolean isOptional)
            throws IOException, GeneralException {
        UserInfoResponse response = UserInfoResponse.parse(
                send(new UserInfoRequest(checked(provider.getUserInfoEndpointURI()), tokens.getAccessToken())
                        .toHTTPRequest()));
        if (!response.indicatesSuccess()) {
            if (isOptional) {
                return Map.of();
            }
            throw refused(response.toErrorResponse().getErrorObject());
        }
        UserInfo user = response.toSuccessResponse().getUserInfo();
        if (user == null || !user.getSubject().equals(identity.getSubject())) {
            throw new IOException("its user info is not plain JSON about the person who signed in");
        }
        return user.toJSONObject();
    }

    private OIDCProviderMetadata discover() throws IOException, GeneralException {
        return OIDCProviderMetadata.resolve(new Issuer(settings.issuer()), request -> {
            configured(request);
        });
    }

    private HTTPResponse send(HTTPRequest request) throws IOException {
        HTTPResponse response = configured(request).send();
        if (response.getStatusCode() >= HTTPResponse.SC_SERVER_ERROR) {
            throw new IOException("it answered HTTP " + response.getStatusCode());
        }
        return response;
    }

    private HTTPRequest configured(HTTPRequest request) {
        request.setConnectTimeout(TIMEOUT_MS);
        request.setReadTimeout(TIMEOUT_MS);
        request.setAccept("application/json, application/jwk-set+json");
        request.setFollowRedirects(false);
        Path authority = settings.authority();
        if (authority != null) {
            try (InputStream pem = Files.newInputStream(authority)) {
                KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
                trusted.load(null, null);
                for (Certificate certificate :
                        CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                    trusted.setCertificateEntry("authority-" + trusted.size(), certificate);
                }
                request.setSSLSocketFactory(TLSUtils.createSSLSocketFactory(trusted));
            } catch (IOException | GeneralSecurityException unreadable) {
                throw new Rejection(
                        Kind.UNAVAILABLE,
                        "the ca of this coordinator's " + SignInSettings.FILE + " cannot be read as certificates");
            }
        }
        return request;
    }

    private static URI checked(@Nullable URI endpoint) throws IOException {
        if (endpoint == null || !SignInSettings.isPrivate(endpoint)) {
            throw new IOException("its description has " + endpoint + " where an https URL is needed");
        }
        return endpoint;
    }

    private static State state(CodeVerifier verifier) {
        return new State(TokenGrant.hash("state " + verifier.getValue()));
    }

    private static Nonce nonce(CodeVerifier verifier) {
        return new Nonce(TokenGrant.hash("nonce " + verifier.getValue()));
    }

    private static Rejection refused(ErrorObject error) {
        return new Rejection(
                Kind.FORBIDDEN,
                "the provider refused the sign-in: "
                        + Objects.requireNonNullElse(error.getCode(), "HTTP " + error.getHTTPStatusCode())
                        + (error.getDescription() == null ? "" : " (" + error.getDescription() + ")")
                        + "; start again");
    }

    private Rejection unreachable(Exception cause) {
        return new Rejection(
                Kind.UNAVAILABLE,
                "the provider " + settings.issuer() + " cannot be used from here: " + cause.getMessage()
                        + ". Tokens and earlier sign-ins go on working");
    }
}
