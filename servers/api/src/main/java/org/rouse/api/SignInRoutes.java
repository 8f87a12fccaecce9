package org.rouse.api;

import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.rouse.coordinator.Coordinator;

/**
 * Signing in and out. A sign-in ends in a session, which is a token like any other, so no later request needs the provider. Strangers may
 * ask, so these requests have room and threads of their own.
 */
final class SignInRoutes {
    private static final int BODY_BYTES = 16 << 10;
    private static final int THREADS = 8;
    private static final int MOST_QUEUED = 64;
    private static final int MOST_WAITING = 1_024;

    private final Coordinator coordinator;
    private final Path file;
    private final RequestRoom room = new RequestRoom(MOST_WAITING);
    private final ThreadPoolExecutor workers = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(MOST_QUEUED),
            new DefaultThreadFactory("sign-in", true),
            (task, full) -> {
                throw new Rejection(Rejection.Kind.UNAVAILABLE, "too many sign-ins wait at this node; ask again");
            });

    SignInRoutes(Coordinator coordinator, Path file) {
        this.coordinator = coordinator;
        this.file = file;
        workers.allowCoreThreadTimeOut(true);
    }

    void describe(Call call) {
        offLoop(
                call,
                () -> Files.exists(file),
                exists -> call.reply(200, json -> json.writeBooleanField("available", exists)));
    }

    void start(Call call) {
        read(call, List.of("redirect_uri"), fields -> {
            URI redirect = redirect(fields);
            CodeVerifier verifier = new CodeVerifier();
            offLoop(
                    call,
                    () -> new OpenIdClient(SignInSettings.read(file)).start(redirect, verifier),
                    url -> call.reply(200, json -> {
                        json.writeStringField("url", url.toString());
                        json.writeStringField("verifier", verifier.getValue());
                    }));
        });
    }

    void finish(Call call) {
        read(call, List.of("redirect_uri", "verifier", "response"), fields -> {
            URI redirect = redirect(fields);
            String verifier = fields.text("verifier");
            String response = fields.text("response");
            if (!verifier.matches("[\\w.~-]{43,128}")) {
                throw Rejection.invalid("verifier is not one that /v1/sign-in/start gave");
            }
            offLoop(
                    call,
                    () -> {
                        SignInSettings settings = SignInSettings.read(file);
                        Map<String, Object> claims =
                                new OpenIdClient(settings).finish(redirect, new CodeVerifier(verifier), response);
                        return PersonClaims.session(claims, settings, coordinator.people(), Instant.now());
                    },
                    session -> AdminRoutes.issue(coordinator, call, session, session.name()));
        });
    }

    static void signOut(Coordinator cluster, Call call) {
        String name = call.token().name();
        if (!call.token().person()) {
            throw Rejection.invalid(name + " is a token, not a sign-in; an admin ends it with 'rouse token revoke'");
        }
        call.await(cluster.signOut(name), done -> call.reply(200, json -> json.writeStringField("name", name)));
    }

    private void read(Call call, List<String> known, Consumer<RequestFields> then) {
        call.occupy(room.enter(false));
        call.readBody(BODY_BYTES, body -> then.accept(RequestFields.ofBody(body, known)));
    }

    private <T> void offLoop(Call call, Supplier<T> blocking, Consumer<T> then) {
        call.await(CompletableFuture.supplyAsync(blocking, workers), then);
    }

    /** The provider refuses any that is not registered with it. */
    private static URI redirect(RequestFields fields) {
        try {
            URI url = new URI(fields.text("redirect_uri"));
            if (SignInSettings.isPrivate(url) && url.getRawFragment() == null && url.getRawQuery() == null) {
                return url;
            }
        } catch (URISyntaxException malformed) {
            throw Rejection.invalid("redirect_uri is not a URL");
        }
        throw Rejection.invalid("redirect_uri must be an https URL or one on loopback, with no query or fragment");
    }
}
