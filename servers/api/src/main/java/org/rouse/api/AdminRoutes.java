package org.rouse.api;

import io.vertx.core.buffer.Buffer;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.EditWaivers;
import org.rouse.coordinator.InstalledSite;
import org.rouse.coordinator.ScopedRole;
import org.rouse.coordinator.SeenCertificate;
import org.rouse.coordinator.TokenGrant;
import org.rouse.messages.Protos;
import org.rouse.network.Credentials;
import org.rouse.rules.Names;
import org.rouse.rules.Spelling;
import org.rouse.rules.TreeScope;
import org.rouse.site.SiteFiles;

/** Changes to the catalog: the site, tokens and coordinators. The catalog checks the names. */
final class AdminRoutes {
    private static final Duration LONGEST_TOKEN = Duration.ofDays(3661);

    private final Coordinator coordinator;

    AdminRoutes(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    void apply(Call call, TokenGrant token, int mostBytes) {
        // Reading megabytes of JSON would hold up the transactions that share this thread.
        call.readBody(
                mostBytes,
                body -> call.await(
                        CompletableFuture.completedFuture(body).thenComposeAsync(whole -> apply(call, whole, token)),
                        applied -> call.reply(200, json -> {
                            json.writeNumberField("version", applied.version());
                            json.writeBooleanField("changed", applied.changed());
                            json.writeNumberField("buildings", applied.buildings());
                            json.writeNumberField("devices", applied.devices());
                            json.writeNumberField("rules", applied.rules());
                            JsonWriter.strings(json, "warnings", applied.warnings());
                        })));
    }

    void versions(Call call) {
        call.await(
                coordinator.versions(),
                versions -> call.reply(
                        200,
                        json -> JsonWriter.objects(json, "versions", versions, version -> {
                            json.writeNumberField("version", version.version());
                            json.writeStringField("at", version.at().toString());
                            json.writeStringField("who", version.who());
                            json.writeStringField("why", version.why());
                            Long rollbackTo = version.rollbackTo();
                            if (rollbackTo != null) {
                                json.writeNumberField("rollback_to", rollbackTo);
                            }
                        })));
    }

    void source(Call call) {
        source(call, file -> true);
    }

    void plans(Call call) {
        long version = RequestFields.positive("version", call.path("version"), Long.MAX_VALUE);
        call.withRoom(
                ApiLimits.SITE_BYTES,
                () -> call.await(
                        coordinator.plans(version),
                        plans -> call.reply(200, json -> json.writeBinaryField("plans", plans.toByteArray()))));
    }

    /** The one file that a viewer may have, since it says no more than what the readings mean. */
    void pointsTable(Call call) {
        source(call, "points.csv"::equals);
    }

    private void source(Call call, Predicate<String> wanted) {
        long version = RequestFields.positive("version", call.path("version"), Long.MAX_VALUE);
        call.withRoom(ApiLimits.SITE_BYTES, () -> sendSource(call, version, wanted));
    }

    private void sendSource(Call call, long version, Predicate<String> wanted) {
        call.await(
                coordinator.source(version),
                files -> call.reply(200, json -> {
                    json.writeObjectFieldStart("files");
                    for (Map.Entry<String, String> file : files.files().entrySet()) {
                        if (wanted.test(file.getKey())) {
                            json.writeStringField(file.getKey(), file.getValue());
                        }
                    }
                    json.writeEndObject();
                }));
    }

    void tokens(Call call) {
        requireCurrentCopy();
        call.reply(
                200,
                json -> JsonWriter.objects(json, "tokens", coordinator.tokens(), token -> Views.token(json, token)));
    }

    void createToken(Call call, TokenGrant by) {
        call.readBody(ApiLimits.BODY_BYTES, body -> {
            RequestFields fields = call.order(body, List.of("name", "role", "roles", "safety", "expires"));
            issue(coordinator, call, requested(fields), by.name());
        });
    }

    static void issue(Coordinator cluster, Call call, TokenGrant token, String by) {
        String secret = Credentials.newTokenSecret();
        call.await(
                cluster.createToken(token, secret, by),
                done -> call.reply(201, json -> {
                    Views.token(json, token);
                    json.writeStringField("secret", secret);
                }));
    }

    /** A generated client sends the default of {@code role} beside its {@code roles}, and an empty list beside its {@code role}. */
    private TokenGrant requested(RequestFields fields) {
        List<String> written = fields.names("roles").isEmpty()
                ? List.of(Objects.requireNonNullElse(fields.optionalText("role"), "viewer"))
                : fields.names("roles");
        try {
            List<ScopedRole> roles = written.stream()
                    .map(ScopedRole::parse)
                    .map(role -> fields.truth("safety") ? role.withSafety() : role)
                    .distinct()
                    .toList();
            roles.forEach(role -> requireBuildingOf(role.zone()));
            return new TokenGrant(fields.text("name"), roles, expiry(fields.optionalText("expires")), false);
        } catch (IllegalArgumentException wrong) {
            throw Rejection.invalid(String.valueOf(wrong.getMessage()));
        }
    }

    private void requireBuildingOf(String zone) {
        List<String> buildings = coordinator.buildings();
        if (!buildings.isEmpty() && buildings.stream().noneMatch(new TreeScope(List.of(zone))::overlaps)) {
            String building = Names.building(zone);
            throw coordinator.mayLackBuildings()
                    ? Buildings.mayLackSome(coordinator)
                    : Rejection.invalid("the site has no building " + Names.quoted(building)
                            + Names.suggestion(building, buildings));
        }
    }

    private static @Nullable Instant expiry(@Nullable String written) {
        if (written == null) {
            return null;
        }
        try {
            Instant expires = Instant.parse(written).truncatedTo(ChronoUnit.MILLIS);
            Instant now = Instant.now();
            if (!expires.isAfter(now) || expires.isAfter(now.plus(LONGEST_TOKEN))) {
                throw Rejection.invalid("expires must be within " + LONGEST_TOKEN.toDays() + " days from now, which is "
                        + now + " here");
            }
            return expires;
        } catch (DateTimeException unreadable) {
            throw Rejection.invalid("expires is a time such as 2027-01-05T03:00:00Z");
        }
    }

    /** A name is composed when its token is made, but an earlier release may have kept it as it was typed. */
    void revokeToken(Call call, TokenGrant by) {
        String typed = call.path("name");
        boolean isExact =
                coordinator.tokens().stream().anyMatch(token -> token.name().equals(typed));
        confirm(call, coordinator.revokeToken(isExact ? typed : Spelling.composed(typed), by.name()));
    }

    void certificates(Call call) {
        requireCurrentCopy();
        call.reply(
                200,
                json -> JsonWriter.objects(json, "certificates", coordinator.certificates(), certificate -> {
                    json.writeStringField("node", certificate.node());
                    json.writeNumberField("generation", certificate.generation());
                    json.writeBooleanField("revoked", certificate.state() == SeenCertificate.State.REVOKED);
                    json.writeStringField("state", Protos.word(certificate.state()));
                    json.writeStringField("expires", Objects.toString(certificate.expires(), null));
                }));
    }

    void revokeCertificate(Call call, TokenGrant by) {
        RequestFields query = call.query(List.of("generation"));
        String given = query.optionalText("generation");
        if (given != null && !given.matches("[0-9]{1,9}")) {
            throw Rejection.invalid("generation is how often the node's certificate has been renewed");
        }
        OptionalInt generation = given == null ? OptionalInt.empty() : OptionalInt.of(Integer.parseInt(given));
        confirm(call, coordinator.revokeCertificate(call.path("name"), generation, by.name()));
    }

    void addCoordinator(Call call, TokenGrant by) {
        confirm(call, coordinator.addCoordinator(call.path("name"), by.name()));
    }

    void removeCoordinator(Call call, TokenGrant by) {
        confirm(call, coordinator.removeCoordinator(call.path("name"), by.name()));
    }

    void vouch(Call call, TokenGrant by) {
        call.await(
                coordinator.vouchFor(Spelling.composed(call.path("name")), by.name()),
                isPaused -> call.reply(200, json -> {
                    json.writeStringField("name", call.path("name"));
                    json.writeBooleanField("paused", isPaused);
                }));
    }

    void allowFounding(Call call, TokenGrant by) {
        coordinator.allowFounding(by.name());
        call.reply(200, json -> json.writeStringField("name", coordinator.name()));
    }

    void setReplicas(Call call, TokenGrant by) {
        int replicas = (int) RequestFields.positive("count", call.path("count"), Integer.MAX_VALUE);
        call.await(
                coordinator.setReplicas(replicas, by.name()),
                done -> call.reply(200, json -> json.writeNumberField("replicas", replicas)));
    }

    private CompletableFuture<InstalledSite> apply(Call call, Buffer body, TokenGrant token) {
        RequestFields fields = call.order(
                body, List.of("files", "files_of", "base", "abandon_holds", "disarm", "drop_tuples", "fire_again"));
        String why = call.why();
        long base = fields.number("base", 0, Long.MAX_VALUE);
        EditWaivers editWaivers = new EditWaivers(
                fields.truth("abandon_holds"),
                fields.names("disarm"),
                fields.names("drop_tuples"),
                fields.truth("fire_again"));
        long earlier = fields.number("files_of", 0, Long.MAX_VALUE);
        if (earlier != 0 && fields.has("files")) {
            throw Rejection.invalid("give files or files_of, not both");
        }
        return earlier == 0
                ? coordinator.apply(
                        SiteFiles.of(fields.texts("files")), token.name(), why, base, List.of(), editWaivers)
                : coordinator.rollBack(earlier, token.name(), why, base, editWaivers);
    }

    private void requireCurrentCopy() {
        if (coordinator.isCutOff()) {
            throw Rejection.cutOff(coordinator.name());
        }
    }

    private static void confirm(Call call, CompletableFuture<Void> change) {
        call.await(change, done -> call.reply(200, json -> json.writeStringField("name", call.path("name"))));
    }
}
