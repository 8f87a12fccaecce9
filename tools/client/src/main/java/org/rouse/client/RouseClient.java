package org.rouse.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's client, which threads may share. When a coordinator fails or is slow, it asks the next the same thing.
 *
 * <p>Every call throws {@link RejectedException} for a request that is wrong or not allowed, and {@link
 * NoAnswerException} when its patience runs out.
 */
public final class RouseClient {
    private static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(30);

    /** Shorter than many deadlines: asking again by key is harmless, and waiting on a frozen node is not. */
    private static final Duration TRY = Duration.ofSeconds(3);

    private static final Duration CATALOG_TRY = Duration.ofSeconds(15);
    private static final Duration APPLY_TRY = Duration.ofSeconds(110);
    private static final long LEAST_DEADLINE_MS = 1_000;
    private static final int WHY_CHARS = 1_000;
    private static final int MOST_ASYNC = 4_096;
    private static final Executor ASYNC =
            new ThreadPoolExecutor(0, MOST_ASYNC, 10, TimeUnit.SECONDS, new SynchronousQueue<>(), task -> {
                Thread thread = new Thread(task, "rouse-client");
                thread.setDaemon(true);
                return thread;
            });

    private final Failover failover;

    public RouseClient(List<URI> servers, String token) {
        this(servers, token, null);
    }

    /** {@code authority} is the cluster's ca.pem, the only authority that is then trusted. */
    public RouseClient(List<URI> servers, String token, @Nullable Path authority) {
        this(new Failover(
                servers.stream()
                        .map(server -> new Server(server, token, authority, servers))
                        .toList(),
                DEFAULT_PATIENCE));
    }

    private RouseClient(Failover failover) {
        this.failover = failover;
    }

    /** A client that keeps asking for this long, beyond a transaction's deadline. */
    public RouseClient withPatience(Duration patience) {
        return new RouseClient(failover.withPatience(patience));
    }

    /** A client whose every write is recorded with this reason. */
    public RouseClient because(String why) {
        if (why.length() > WHY_CHARS) {
            throw new IllegalArgumentException("a reason may have at most " + WHY_CHARS + " characters");
        }
        return new RouseClient(failover.withHeader("Rouse-Why", encode(why)));
    }

    /** A client for what a person does: its every transaction is in the audit, even with no reason. */
    public RouseClient byHand() {
        return new RouseClient(failover.withHeader("Rouse-By-Hand", "true"));
    }

    /** Waits for the outcome. A commit's parts may still be pending. */
    public Answer submit(Transaction transaction) {
        long deadlineMs = transaction.deadline().toMillis();
        long startedNs = System.nanoTime();
        return failover.run(transaction.deadline(), server -> {
            // A leader that has not heard of the key starts afresh, and must not get the whole deadline again.
            long spentMs = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startedNs) * 1000;
            long leftMs = Math.max(Math.min(deadlineMs, LEAST_DEADLINE_MS), deadlineMs - spentMs);
            Submission body = new Submission(transaction.key(), transaction.lines(), leftMs, transaction.priority());
            HttpURLConnection attempt = server.open("POST", "/v1/transactions", TRY);
            return exchange(attempt, Json.write(body), Answer.class);
        });
    }

    public CompletableFuture<Answer> submitAsync(Transaction transaction) {
        try {
            return CompletableFuture.supplyAsync(() -> submit(transaction), ASYNC);
        } catch (RejectedExecutionException full) {
            return CompletableFuture.failedFuture(new NoAnswerException(MOST_ASYNC + " transactions already wait"));
        }
    }

    /** The answer for a key as it stands. Every building is asked unless one is named. */
    public Answer lookUp(String key, @Nullable String building) {
        return get("/v1/transactions?key=" + encode(key) + parameter("&building=", building), Answer.class);
    }

    /** Up to {@code limit} tuples that fit a pattern such as {@code ("ppm", > 1000)}. It wakes no device. */
    public Bag read(String bag, @Nullable String pattern, int limit) {
        return get("/v1/bags/" + encode(bag) + "?limit=" + limit + parameter("&pattern=", pattern), Bag.class);
    }

    public Bag read(String bag, @Nullable String pattern) {
        return read(bag, pattern, 1_000);
    }

    /** Every store bag of a building. */
    public List<Bag> dump(String building) {
        return callPatiently("GET", "/v1/bags?building=" + encode(building), null, Bags.class)
                .bags();
    }

    /** Hands over each outcome from now on, of one building or all, until the watcher or an interrupt stops it. */
    public void watch(@Nullable String building, Watcher watcher) {
        new OutcomeReader("/v1/outcomes" + parameter("?building=", building), watcher).follow(failover);
    }

    /** Of each building, it has what any coordinator can learn. */
    public Status status() {
        return status(() -> {});
    }

    /** The same, and it tells of each coordinator's answer at once, on any thread, though it may still wait for another's. */
    public Status status(Runnable onAnswer) {
        return failover.runForWhole(
                server -> {
                    Status answer = status(server);
                    onAnswer.run();
                    return answer;
                },
                Status::isWhole,
                Status::with,
                Status::leaderless);
    }

    static Status status(Server server) throws IOException {
        return exchange(server.open("GET", "/v1/status", TRY), null, Status.class);
    }

    /** Makes these files, by their names in the site folder, the site. */
    public AppliedSite apply(Map<String, String> files, String why) {
        return apply(files, why, 0);
    }

    /** The same, but rejected if {@code base} is not zero and another version is in force. */
    public AppliedSite apply(Map<String, String> files, String why, long base) {
        return apply(files, why, base, false);
    }

    /** The same, and if it {@code abandonsHolds}, not rejected for leaving holds that no rule can end. */
    public AppliedSite apply(Map<String, String> files, String why, long base, boolean abandonsHolds) {
        return apply(files, why, base, new Waivers(abandonsHolds, List.of(), List.of()));
    }

    /** The same, and not rejected for any harm that is waived. */
    public AppliedSite apply(Map<String, String> files, String why, long base, Waivers waivers) {
        return apply("files", files, why, base, waivers);
    }

    /** The same, with the files of a version that is kept, which so need not travel. */
    public AppliedSite rollBack(long version, String why, long base) {
        return rollBack(version, why, base, false);
    }

    public AppliedSite rollBack(long version, String why, long base, boolean abandonsHolds) {
        return rollBack(version, why, base, new Waivers(abandonsHolds, List.of(), List.of()));
    }

    public AppliedSite rollBack(long version, String why, long base, Waivers waivers) {
        return apply("files_of", version, why, base, waivers);
    }

    private AppliedSite apply(String field, Object files, String why, long base, Waivers waivers) {
        Map<String, Object> site =
                new HashMap<>(Map.of(field, files, "why", why, "abandon_holds", waivers.abandonsHolds()));
        Map<String, List<String>> named = Map.of("disarm", waivers.disarm(), "drop_tuples", waivers.dropTuples());
        site.putAll(named);
        site.values().removeIf(List.of()::equals);
        if (waivers.firesAgain()) {
            site.put("fire_again", true);
        }
        if (base != 0) {
            site.put("base", base);
        }
        Supplier<AppliedSite> put = () -> call("PUT", "/v1/site", site, APPLY_TRY, CATALOG_TRY, AppliedSite.class);
        try {
            return put.get();
        } catch (RejectedException rejected) {
            // An earlier release rejects a field that it does not know. A request without them waives less, never more.
            if (String.valueOf(rejected.getMessage()).contains("means nothing here")
                    && (site.remove("fire_again") != null || site.keySet().removeAll(named.keySet()))) {
                return put.get();
            }
            throw rejected;
        }
    }

    /** The versions of the site that are kept, oldest first. */
    public List<SiteVersion> versions() {
        return get("/v1/site/versions", Versions.class).versions();
    }

    /** The files of one version. */
    public Map<String, String> source(long version) {
        return callPatiently("GET", "/v1/site/versions/" + version, null, Source.class)
                .files();
    }

    /** What the buildings run of the version in force, in the catalog's own format. It is empty while release 0.4.0 leads the catalog. */
    public byte[] plans(long version) {
        return Base64.getDecoder()
                .decode(callPatiently("GET", "/v1/site/versions/" + version + "/plans", null, Plans.class)
                        .plans());
    }

    /** The text of one version's points.csv, which a viewer may read. */
    public String pointsTable(long version) {
        return callPatiently("GET", "/v1/site/versions/" + version + "/points", null, Source.class)
                .files()
                .getOrDefault("points.csv", "");
    }

    /** One page of a building's decisions that concern {@code name}, or of all if it is empty. {@code before} is zero at first. */
    public Page history(String building, String name, Instant since, @Nullable Instant until, int limit, long before) {
        return callPatiently(
                "GET",
                "/v1/history?" + recall(name, since, until, limit) + "&building=" + encode(building)
                        + (before == 0 ? "" : "&before=" + before),
                null,
                Page.class);
    }

    /** The newest acknowledgements and edits that concern {@code name}, or of all if it is empty. */
    public Actions actions(String name, Instant since, @Nullable Instant until, int limit) {
        return callPatiently("GET", "/v1/actions?" + recall(name, since, until, limit), null, Actions.class);
    }

    static String recall(String name, Instant since, @Nullable Instant until, int limit) {
        return "limit=" + limit + parameter("&name=", name.isEmpty() ? null : name) + "&since=" + since
                + (until == null ? "" : "&until=" + until);
    }

    /** Explains a rule, a device, a bag or a recent transaction. */
    public Explanation why(String name) {
        return callPatiently("GET", "/v1/why?name=" + encode(name), null, Explanation.class);
    }

    /** Keeps a rule or template from firing, or with zero lets it fire again. Returns the rules that it names. */
    public List<String> disable(String rule, Duration time) {
        Map<String, Object> order =
                time.isZero() ? Map.of("rule", rule) : Map.of("rule", rule, "for_ms", time.toMillis());
        return callPatiently("POST", "/v1/rules/disable", order, Rules.class).rules();
    }

    public void acknowledge(String building, String alarm) {
        change("POST", "/v1/alarms/acknowledge", Map.of("building", building, "id", alarm), Object.class);
    }

    /** Keeps the alarms of this one's kind and subject from calling anybody for a time. It needs a reason; see {@link #because}. */
    public void shelve(String building, String alarm, Duration time) {
        callPatiently(
                "POST",
                "/v1/alarms/shelve",
                Map.of("building", building, "id", alarm, "for_ms", time.toMillis()),
                Object.class);
    }

    public void unshelve(String building, String alarm) {
        change("POST", "/v1/alarms/unshelve", Map.of("building", building, "id", alarm), Object.class);
    }

    /** Has overridden wired equipment written what is commanded. False if it was not overridden. Its health shows whether that worked. */
    public boolean handBack(String device, boolean oldGatewayIsOff) {
        return change(
                        "POST",
                        "/v1/devices/hand-back",
                        Map.of("device", device, "old_gateway_is_off", oldGatewayIsOff),
                        HandedBack.class)
                .wasOverridden();
    }

    /**
     * Takes a device out of service, which needs a reason, or with zero puts it back. Returns how it stands, in sentences.
     *
     * @param leaveOut whether its commands count as ending in {@code if able} meanwhile
     */
    public List<String> outOfService(String device, Duration time, boolean leaveOut) {
        Map<String, Object> order = time.isZero()
                ? Map.of("device", device)
                : Map.of("device", device, "for_ms", time.toMillis(), "leave_out", leaveOut);
        return change("POST", "/v1/devices/out-of-service", order, Facts.class).facts();
    }

    private record Facts(List<String> facts) {}

    private record HandedBack(boolean wasOverridden) {}

    /** The devices that drain fastest, of those that have all the words of {@code search} in their name or rule. */
    public Rows<Battery> batteries(String search, int limit) {
        return page("/v1/batteries?limit=" + limit + "&search=" + encode(search), Battery.class);
    }

    /** The batteries that are low or should run out within this time, in order of their devices' names, after this one. */
    public Rows<Battery> batteriesDue(Duration within, String search, String after, int limit) {
        return page(
                "/v1/batteries?due_within_ms=" + Math.max(1, within.toMillis()) + "&limit=" + limit + "&after="
                        + encode(after) + "&search=" + encode(search),
                Battery.class);
    }

    /** The longest mean waits first. {@code by} is {@code rule}, {@code room} or {@code template}. */
    public Rows<SlowRule> slow(String search, String by, int limit) {
        return page("/v1/slow?limit=" + limit + "&by=" + encode(by) + "&search=" + encode(search), SlowRule.class);
    }

    /** The links of silent devices, and then those that lose the most frames. */
    public Rows<LinkQuality> links(String search, int limit) {
        return page("/v1/links?limit=" + limit + "&search=" + encode(search), LinkQuality.class);
    }

    /** What lies directly under a zone, in order of name, after this one. Under the empty name lie the buildings. */
    public Rows<ZoneSummary> zones(String under, String after, int limit) {
        return page(
                "/v1/zones?limit=" + limit + "&under=" + encode(under) + "&after=" + encode(after), ZoneSummary.class);
    }

    /** The points of a zone or device, in order of device and name, after this one. */
    public Rows<PointState> points(String under, String search, @Nullable PointState after, int limit) {
        return page(
                "/v1/points?limit=" + limit + "&under=" + encode(under) + "&search=" + encode(search)
                        + (after == null
                                ? ""
                                : "&after=" + encode(after.device()) + "&after_point=" + encode(after.point())),
                PointState.class);
    }

    /** Devices in order of name, after this one; with a time, only those that may have changed within it. */
    public Rows<Device> devices(@Nullable String building, String after, int limit, @Nullable Duration changedWithin) {
        String within = changedWithin == null ? "" : "&changed_within_ms=" + Math.max(1, changedWithin.toMillis());
        return page(
                "/v1/devices?limit=" + limit + "&after=" + encode(after) + parameter("&building=", building) + within,
                Device.class);
    }

    /** The holds of at most so many devices, in order of their names, after this one. */
    public Rows<Hold> holds(String search, String after, int devices) {
        return page("/v1/holds?limit=" + devices + "&after=" + encode(after) + "&search=" + encode(search), Hold.class);
    }

    /** The latches of at most so many devices, in order of their names, after this one. */
    public Rows<Latch> latches(String search, String after, int devices) {
        return page(
                "/v1/latches?limit=" + devices + "&after=" + encode(after) + "&search=" + encode(search), Latch.class);
    }

    /** As {@link #holds}, with those that commits have yet to make after {@code then}. */
    public Rows<Hold> holdsMadeOrOwed(String after, int devices) {
        return holdsMadeOrOwed("", after, devices);
    }

    /** Those of them that fit a search. */
    public Rows<Hold> holdsMadeOrOwed(String search, String after, int devices) {
        return page(
                "/v1/holds?owed=1&limit=" + devices + "&after=" + encode(after)
                        + (search.isEmpty() ? "" : "&search=" + encode(search)),
                Hold.class);
    }

    /** The oldest locks and pending parts of a building. */
    public Rows<BagLock> locks(String building, int limit) {
        return page("/v1/locks?limit=" + limit + "&building=" + encode(building), BagLock.class);
    }

    /** Setpoints and schedules in order of name, after this one. */
    public Rows<SettingState> settings(String search, String after, int limit) {
        return page(
                "/v1/settings?limit=" + limit + "&after=" + encode(after) + "&search=" + encode(search),
                SettingState.class);
    }

    /**
     * Changes a setpoint or a schedule, which needs a reason: see {@link #because}.
     *
     * @param value a number or hours; null takes an earlier change back
     * @param except the dates that the hours are for, or null for the week
     */
    public Answer set(String name, @Nullable Object value, @Nullable String except) {
        return set(name, value, except, UUID.randomUUID().toString());
    }

    /** The same under a key, as a transaction has. */
    public Answer set(String name, @Nullable Object value, @Nullable String except, String key) {
        Map<String, Object> order = new HashMap<>(Map.of("key", key, "name", name));
        order.putAll(value == null ? Map.of("reset", true) : Map.of("value", value));
        order.putAll(except == null ? Map.of() : Map.of("except", except));
        return call("POST", "/v1/settings", order, TRY, Duration.ZERO, Answer.class);
    }

    public Records records() {
        return new Records(this);
    }

    public Maintenance maintenance() {
        return new Maintenance(this, failover);
    }

    public List<Token> tokens() {
        return get("/v1/tokens", Tokens.class).tokens();
    }

    public Token createToken(String name, String role, boolean safety) {
        return createToken(name, List.of(role), safety, null);
    }

    /** A role may have a zone, as in {@code operator@b03}. A coordinator that knows no zones or expiry refuses them. */
    public Token createToken(String name, List<String> roles, boolean safety, @Nullable Instant expires) {
        if (roles.isEmpty()) {
            throw new IllegalArgumentException("a token needs a role");
        }
        Map<String, Object> token = new HashMap<>(Map.of("name", name, "safety", safety));
        token.putAll(roles.size() == 1 ? Map.of("role", roles.get(0)) : Map.of("roles", roles));
        if (expires != null) {
            token.put("expires", expires.toString());
        }
        return change("POST", "/v1/tokens", token, Token.class);
    }

    /** This client's own token. */
    public Token me() {
        return get("/v1/me", Token.class);
    }

    /** It works with any token, even a made-up one. The provider will send the browser back to {@code redirect}. */
    public SignInStart startSignIn(URI redirect) {
        return callPatiently("POST", "/v1/sign-in/start", Map.of("redirect_uri", redirect), SignInStart.class);
    }

    /** The session, given the address or the query with which the browser came back. */
    public Token finishSignIn(URI redirect, SignInStart start, String response) {
        return callPatiently(
                "POST",
                "/v1/sign-in/finish",
                Map.of("redirect_uri", redirect, "verifier", start.verifier(), "response", response),
                Token.class);
    }

    public void signOut() {
        callPatiently("POST", "/v1/sign-out", Map.of(), Object.class);
    }

    public void revokeToken(String name) {
        callPatiently("DELETE", "/v1/tokens/" + encode(name), null, Object.class);
    }

    public List<NodeCertificate> certificates() {
        return get("/v1/certificates", Certificates.class).certificates();
    }

    /** Shuts out a coordinator or gateway until it has a renewed certificate. */
    public void revokeCertificate(String node) {
        callPatiently("DELETE", "/v1/certificates/" + encode(node), null, Object.class);
    }

    /** The same, given how often the authority has renewed it. That needs no clock to tell earlier renewals from later ones. */
    public void revokeCertificate(String node, int generation) {
        callPatiently("DELETE", "/v1/certificates/" + encode(node) + "?generation=" + generation, null, Object.class);
    }

    public void addCoordinator(String name) {
        callPatiently("PUT", "/v1/coordinators/" + encode(name), Map.of(), Object.class);
    }

    public void setReplicas(int replicas) {
        callPatiently("PUT", "/v1/replicas/" + replicas, Map.of(), Object.class);
    }

    /** Lets the server, a site's only coordinator, serve the building from its disk with no other witness. True if it is paused. */
    public boolean vouchFor(String building) {
        return Boolean.TRUE.equals(callPatiently("PUT", "/v1/vouched/" + encode(building), Map.of(), Map.class)
                .get("paused"));
    }

    /** Lets empty coordinators found a cluster though their file lacks one of the lowest numbers. Others ignore it. */
    public void allowFounding() {
        callPatiently("PUT", "/v1/founding", Map.of(), Object.class);
    }

    public void removeCoordinator(String name) {
        change("DELETE", "/v1/coordinators/" + encode(name), Map.of(), Object.class);
    }

    private <T> T get(String path, Class<T> type) {
        return call("GET", path, null, TRY, Duration.ZERO, type);
    }

    private <T> Rows<T> page(String path, Class<T> row) {
        Rows<?> page = failover.<Rows<?>>runForWhole(
                server -> exchange(server.open("GET", path, TRY), null, Rows.class),
                rows -> rows.missing().isEmpty(),
                (one, other) -> other.missing().size() < one.missing().size() ? other : one,
                rows -> rows.missing().size());
        List<T> rows =
                page.rows().stream().map(fields -> Json.convert(fields, row)).toList();
        return new Rows<>(rows, page.total(), page.more(), page.missing());
    }

    /** For a change that is refused the second time. The JDK would quietly send it again, were it not streamed. */
    private <T> T change(String method, String path, Object body, Class<T> type) {
        byte[] json = Json.write(body);
        Order order = new Order();
        return failover.runChange(server -> {
            HttpURLConnection http = order.named(server.open(method, path, CATALOG_TRY));
            http.setFixedLengthStreamingMode(json.length);
            return exchange(http, json, type);
        });
    }

    /** For what changes the catalog, or may take as long. */
    <T> T callPatiently(String method, String path, @Nullable Object body, Class<T> type) {
        return call(method, path, body, CATALOG_TRY, Duration.ZERO, type);
    }

    <T> T call(String method, String path, @Nullable Object body, Duration eachTry, Duration work, Class<T> type) {
        byte[] json = body == null ? null : Json.write(body);
        Order order = new Order();
        return failover.run(work, server -> exchange(order.named(server.open(method, path, eachTry)), json, type));
    }

    private static <T> T exchange(HttpURLConnection http, byte @Nullable [] json, Class<T> type) throws IOException {
        if (json != null) {
            Upload.json(http, json);
        }
        try (InputStream answer = Server.body(http)) {
            if (json != null && http.getResponseCode() == HttpURLConnection.HTTP_ACCEPTED) {
                throw new RejectedException(HttpURLConnection.HTTP_UNAVAILABLE, "it is still running", List.of());
            }
            return Json.read(answer.readAllBytes(), type);
        }
    }

    private static String parameter(String prefix, @Nullable String value) {
        return value == null ? "" : prefix + encode(value);
    }

    static String encode(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }

    /** Takes outcomes. Each method says whether to go on. */
    public interface Watcher {
        boolean outcome(Answer answer);

        /** From here on it gets every outcome of the building. */
        default boolean following(String building) {
            return true;
        }

        /** The watcher fell so far behind that some outcomes were skipped. */
        default boolean missed(String building, long count) {
            return true;
        }
    }

    private record Submission(String key, String lines, long deadlineMs, String priority) {}

    private record Versions(List<SiteVersion> versions) {}

    private record Plans(String plans) {}

    private record Source(Map<String, String> files) {}

    private record Rules(List<String> rules) {}

    private record Bags(List<Bag> bags) {}

    private record Certificates(List<NodeCertificate> certificates) {}

    private record Tokens(List<Token> tokens) {}
}
