package org.rouse.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.vertx.core.buffer.Buffer;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.rouse.api.Rejection.Kind;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.TokenGrant;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Shown;
import org.rouse.messages.proto.Submit;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Expression;
import org.rouse.rules.Glob;
import org.rouse.rules.Limits;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.RuleText;
import org.rouse.rules.TreeScope;

/** Transactions by key. Only a building's leader ever names an outcome; this passes it on. */
final class TransactionRoutes {
    private static final List<String> BODY = List.of("key", "lines", "deadline_ms", "priority", "shown");
    private static final List<String> QUERY = List.of("key", "deadline_ms", "priority", "why");
    private static final int MOST_SHOWN_CHARS = 40_000;
    private static final int PARSED_AT_ONCE_CHARS = 8 << 10;

    /** Enough for the most lines on devices, so that no such {@code safety} answer waits for room. */
    private static final int UNRESERVED_SAFETY_BYTES = 256 << 10;

    /** Enough for one honest try, however short the deadline or long the wait. */
    private static final long LEAST_TRY_MS = 1_000;

    /** Enough for a cold node to parse the longest lines. */
    private static final long LEAST_PATIENCE_MS = 4_000;

    private static final LongLineParser PARSER = new LongLineParser();

    private final Coordinator coordinator;
    private final Metrics metrics;

    TransactionRoutes(Coordinator coordinator, Metrics metrics) {
        this.coordinator = coordinator;
        this.metrics = metrics;
    }

    /** With a query, the body is the bare lines, which spares a shell user the quoting. */
    void submit(Call call, TokenGrant token) {
        call.readBody(ApiLimits.BODY_BYTES, body -> {
            if (call.request().query() == null) {
                RequestFields fields = call.order(body, BODY);
                submit(call, token, fields, fields.text("lines"), "");
            } else {
                submit(call, token, call.noteReason(call.query(QUERY)), text(body), "");
            }
        });
    }

    void changeSetting(Call call, TokenGrant token) {
        call.readBody(ApiLimits.BODY_BYTES, body -> {
            RequestFields fields = call.order(body, SettingOrders.FIELDS);
            String name = RequestFields.name(fields.text("name"));
            if (call.why().isBlank()) {
                throw Rejection.invalid("why is missing; a setpoint or schedule is changed only with a reason");
            }
            submit(call, token, fields, SettingOrders.lines(name, fields), name);
        });
    }

    @SuppressWarnings("JdkObsolete")
    void lookUp(Call call) {
        RequestFields query = call.query(List.of("key", "building"));
        String key = key(query);
        String named = query.optionalText("building");
        boolean inDoubt = named == null && coordinator.mayLackBuildings();
        Buildings.all(coordinator);
        List<String> asked = named == null ? Buildings.pastAndPresent(coordinator) : List.of(named);
        new ScatterGather(coordinator, call, asked, ShardRequest.newBuilder().setLookUp(key), ScatterGather.USUAL_BYTES)
                .then(replies -> {
                    if (inDoubt && replies.values().stream().allMatch(ShardReply::hasNotFound)) {
                        throw Buildings.mayLackSome(coordinator);
                    }
                    SortedMap<String, ShardReply> counted = new TreeMap<>(replies);
                    boolean isFound = replies.values().stream().anyMatch(ShardReply::hasAnswer);
                    List<String> missing = counted.entrySet().stream()
                            .filter(reply -> isFound
                                    && reply.getValue().hasUnavailable()
                                    && coordinator.isOutOfReach(reply.getKey()))
                            .map(Map.Entry::getKey)
                            .toList();
                    missing.forEach(counted::remove);
                    answerFromAny(call, key, counted, missing);
                });
    }

    private void submit(Call call, TokenGrant token, RequestFields fields, String lines, String setting) {
        long receivedNs = System.nanoTime();
        Priority priority = fields.choice("priority", Priority.NORMAL);
        if (priority == Priority.SAFETY && !token.safety()) {
            throw new Rejection(Kind.FORBIDDEN, "the token " + token.name() + " may not use the priority safety");
        }
        if (priority != Priority.SAFETY) {
            call.place().requireOrdinaryRoom();
        }
        long deadlineMs = fields.number("deadline_ms", Limits.DEFAULT_DEADLINE.toMillis(), Limits.DEADLINE.toMillis());
        Submit.Builder submit = Submit.newBuilder()
                .setKey(key(fields))
                .setLines(lines)
                .setSetting(setting)
                .setBy(token.name())
                .setByHand(call.request().headers().contains("Rouse-By-Hand"))
                .setDeadlineMs((int) deadlineMs)
                .setUrgency(Protos.urgency(priority));
        Supplier<List<Line>> parse = () -> RuleText.parseLinesOf(token.owner(), lines);
        Consumer<List<Line>> then = parsed -> passOn(call, fields, submit, parsed, receivedNs);
        if (lines.length() <= PARSED_AT_ONCE_CHARS || priority == Priority.SAFETY) {
            then.accept(parse.get());
        } else {
            call.await(
                    PARSER.parse(priority, Math.max(LEAST_PATIENCE_MS, deadlineMs - LEAST_TRY_MS), parse), parsed -> {
                        long leftMs = deadlineMs - (System.nanoTime() - receivedNs) / 1_000_000;
                        submit.setDeadlineMs((int) Math.max(Math.min(deadlineMs, LEAST_TRY_MS), leftMs));
                        then.accept(parsed);
                    });
        }
    }

    private void passOn(Call call, RequestFields fields, Submit.Builder submit, List<Line> parsed, long receivedNs) {
        TokenGrant token = call.token();
        nameOwner(token, parsed, submit);
        if (fields.has("shown") || fields.has("shown_exceptions")) {
            submit.setShown(shown(fields, submit, parsed));
        }
        String building = Names.home(parsed);
        if (building == null) {
            throw Rejection.invalid("the lines must name a bag other than the clock, so that a building can run them");
        }
        if (submit.getUrgency() == Urgency.SAFETY && !token.isPlain()) {
            requireSafety(token, building, parsed);
        }
        Buildings.all(coordinator);
        ShardRequest.Builder request = ShardRequest.newBuilder()
                .setSubmit(submit)
                .setMostBytes(
                        submit.getUrgency() == Urgency.SAFETY ? UNRESERVED_SAFETY_BYTES : ScatterGather.USUAL_BYTES);
        Consumer<ShardReply> tell = reply -> {
            requireHoldsAt(submit.getUrgency(), reply.getAnswer().getDecision());
            answer(call, building, reply);
        };
        coordinator.request(building, request.build(), call.resume(reply -> {
            if (reply.hasAnswer() || reply.hasNeedsBytes()) {
                metrics.decidedAfter(System.nanoTime() - receivedNs);
            }
            if (reply.hasNeedsBytes()) {
                // A few lines may read large tuples. The key keeps their answer until there is room for it.
                new ScatterGather(coordinator, call, List.of(building), request, reply.getNeedsBytes())
                        .then(replies -> replies.values().forEach(tell));
            } else {
                tell.accept(reply);
            }
        }));
    }

    /** A key's first try may have been less urgent. Its plain answer would pass for a hold at this priority. */
    private static void requireHoldsAt(Urgency asked, Decision decision) {
        Priority wanted = Priority.valueOf(asked.name());
        for (Op op : decision.getOpsList()) {
            Priority made = Priority.valueOf(op.getPriority().name());
            if (op.getVerb() == Verb.HOLD && made.compareTo(wanted) > 0) {
                throw new Rejection(
                        Kind.CONFLICT,
                        "this key has committed already, as " + Protos.text(decision.getTxn())
                                + ", but at the priority " + made.word() + ". To hold at " + wanted.word()
                                + ", send only its hold lines under a new key");
            }
        }
    }

    /** A text, since a generated client sends an empty list for one that it was not given. */
    private static Shown shown(RequestFields fields, Submit.Builder submit, List<Line> lines) {
        boolean namesAnOutput = lines.size() == 1
                && lines.get(0) instanceof Line.Put put
                && (put.claims() || !RuleText.resets(submit.getLines()).isEmpty())
                && !Glob.isGlob(put.bag())
                && put.fields().get(0) instanceof Expression.Literal;
        if (submit.getSetting().isEmpty() && !namesAnOutput) {
            throw Rejection.invalid(
                    "shown goes with one hold or release line, or one put after resets, which names its device and point");
        }
        Shown.Builder shown = stamps(fields, "shown");
        if (fields.has("shown_exceptions")) {
            shown.setExceptions(stamps(fields, "shown_exceptions"));
        }
        return shown.setExcept(Objects.requireNonNullElse(fields.optionalText("except"), ""))
                .build();
    }

    private static Shown.Builder stamps(RequestFields fields, String name) {
        if (fields.text(name).length() > MOST_SHOWN_CHARS) {
            throw Rejection.invalid(name + " may have at most " + MOST_SHOWN_CHARS + " characters");
        }
        return Shown.newBuilder()
                .addAllStamps(Pattern.compile(" ")
                        .splitAsStream(fields.text(name))
                        .filter(stamp -> !stamp.isEmpty())
                        .toList());
    }

    private static void requireSafety(TokenGrant token, String home, List<Line> lines) {
        TreeScope scope = token.safetyScope();
        for (Line line : lines) {
            String name = ScopedRequests.subject(home, line);
            if (name != null && !scope.covers(name)) {
                throw Rejection.outOfScope(token, "use the priority safety on " + Names.quoted(name));
            }
        }
    }

    private void nameOwner(TokenGrant token, List<Line> lines, Submit.Builder submit) {
        for (Line line : lines) {
            if (line instanceof Line.Put put && put.claims()) {
                submit.setOwner(token.isPlain() ? "" : token.owner());
                if (put.write() == Line.Write.HOLD && !put.owner().equals(token.owner())) {
                    requireOwnName(token, put.owner());
                }
            }
        }
    }

    /** Nobody may replace another's hold, or pass a hold off as theirs. A token may use any name that is nobody's. */
    private void requireOwnName(TokenGrant token, String owner) {
        String whose =
                coordinator.people().behind(owner, System.currentTimeMillis()).orElse(token.name());
        if (token.person() && !Names.standsFor(token.owner(), owner)) {
            throw new Rejection(
                    Kind.FORBIDDEN, "your holds belong to " + token.owner() + "; leave out 'as " + owner + "'");
        }
        if (!whose.equals(token.name())) {
            throw new Rejection(
                    Kind.FORBIDDEN, "only " + whose + " may hold as " + owner + "; choose another name after 'as'");
        }
    }

    private static void answerFromAny(
            Call call, String key, SortedMap<String, ShardReply> replies, List<String> missing) {
        replies.values().removeIf(ShardReply::hasNotFound);
        if (replies.isEmpty()) {
            throw new Rejection(
                    Kind.NOT_FOUND,
                    "nothing is known of the key " + Names.quoted(key) + ". That is not an outcome: a request with it"
                            + " may still be on its way, and it is safe to send it again");
        }
        for (ShardReply reply : replies.values()) {
            if (!reply.hasAnswer()) {
                throw Rejection.of(reply);
            }
        }
        if (replies.size() > 1) {
            throw new Rejection(Kind.CONFLICT, "the key was used in " + replies.keySet() + "; name the building");
        }
        replies.forEach((building, reply) -> answer(call, building, reply, missing));
    }

    private static void answer(Call call, String building, ShardReply reply) {
        answer(call, building, reply, List.of());
    }

    /** {@code missing} names the buildings that could not be asked, where the key may have another answer. */
    private static void answer(Call call, String building, ShardReply reply, List<String> missing) {
        if (!reply.hasAnswer()) {
            throw Rejection.of(reply);
        }
        boolean running = reply.getAnswer().getDecision().getOutcome() == Outcome.UNDECIDED;
        call.reply(running ? 202 : 200, json -> {
            Views.answer(json, building, reply.getAnswer());
            if (!missing.isEmpty()) {
                JsonWriter.strings(json, "missing", missing);
            }
        });
    }

    private static String key(RequestFields fields) {
        String key = fields.text("key");
        if (key.isEmpty() || key.length() > Limits.KEY_CHARS || key.chars().anyMatch(Character::isISOControl)) {
            throw Rejection.invalid("a key has 1 to " + Limits.KEY_CHARS + " characters, and no control characters");
        }
        return key;
    }

    private static String text(Buffer body) {
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(body.getBytes())).toString();
        } catch (CharacterCodingException notText) {
            throw Rejection.invalid("the body is not UTF-8 text");
        }
    }
}
