package org.rouse.record;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * Reads what {@link LineWriter} wrote, from any number of threads. Equal names and tuples share one object, which is
 * what lets tens of millions of lines fit in memory. A bad line throws {@link IllegalArgumentException}.
 */
final class LineParser {
    private static final int MOST_DIGITS = 1000;
    private static final ObjectReader JSON = new ObjectMapper()
            .reader()
            .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final Map<String, String> names = new ConcurrentHashMap<>();
    private final Map<Tuple, Tuple> tuples = new ConcurrentHashMap<>();

    /** {@code kind} is null where each line carries its tag. */
    RecordLine parse(String text, @Nullable LineKind kind) {
        JsonNode line;
        try {
            line = JSON.readTree(text);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("not JSON: " + e.getOriginalMessage(), e);
        }
        return switch (kind != null ? kind : word(line, "line", LineKind.class)) {
            case DEVICE -> device(line);
            case ATTEMPT -> attempt(line);
            case NUMBERED ->
                new RecordLine.Numbered(
                        name(line, "txn"),
                        name(line, "device"),
                        whole(line, "number"),
                        line.path("shared").asBoolean());
            case ANSWER -> answer(line);
            case BAG -> bag(line);
            case ACKNOWLEDGED ->
                new RecordLine.Acknowledged(
                        line.has("t") ? time(line, "t") : 0,
                        name(line, "building"),
                        whole(line, "alarm"),
                        name(line, "kind"),
                        name(line, "subject"),
                        line.path("text").asText(),
                        whole(line, "count"));
            case STALE_VOTE -> new RecordLine.StaleVote(name(line, "txn"), time(line, "age"), time(line, "waited"));
            case ADDED_RULES -> new RecordLine.AddedRules(name(line, "text"));
            case HEALTH ->
                new RecordLine.Health(
                        time(line, "t"),
                        name(line, "device"),
                        name(line, "state"),
                        line.path("leave_out").asBoolean());
            case ORDER ->
                new RecordLine.Order(
                        time(line, "sent"),
                        time(line, "t"),
                        line.path("accepted").asBoolean(),
                        name(line, "device"),
                        time(line, "for"),
                        line.path("leave_out").asBoolean());
            case OPEN_ALARMS ->
                new RecordLine.OpenAlarms(
                        time(line, "asked"), time(line, "t"), name(line, "building"), texts(line, "alarms"));
            case WITHHELD -> new RecordLine.Withheld(name(line, "txn"), name(line, "device"));
            case PROPOSED -> new RecordLine.Proposed(time(line, "t"), name(line, "txn"));
            case LAST_HEARD -> new RecordLine.LastHeard(time(line, "t"), name(line, "txn"), name(line, "device"));
            case SILENCE -> new RecordLine.Silence(time(line, "from"), time(line, "to"), name(line, "device"));
            case ENERGY -> energy(line);
            case FAULT -> fault(line);
            case SHOWN_APPLIED -> new RecordLine.ShownApplied(time(line, "t"), name(line, "txn"), name(line, "device"));
            case SHOWN_SAMPLE -> new RecordLine.ShownSample(time(line, "t"), name(line, "device"), id(line));
            case SKIPPED ->
                new RecordLine.Skipped(
                        name(line, "device"), id(line), whole(line, "count"), tuple(line.path("extremes")));
            case WAKE_CALLS -> new RecordLine.WakeCalls(time(line, "t"), name(line, "cell"), whole(line, "count"));
            case COLD_START ->
                new RecordLine.ColdStart(
                        name(line, "device"), number(line, "days").doubleValue());
            case TIMER_LAG -> new RecordLine.TimerLag(time(line, "late"), whole(line, "count"));
            case USAGE -> usage(line);
            case DISAGREEMENT ->
                new RecordLine.Disagreement(optional(line, "txn"), name(line, "one"), name(line, "other"));
            case CLOCK -> new RecordLine.Clock(time(line, "offset"), time(line, "uncertainty"));
            case RUN -> run(line);
        };
    }

    private DeviceLine device(JsonNode line) {
        DeviceLine.Event event = word(line, "event", DeviceLine.Event.class);
        List<Entry> held = new ArrayList<>(0);
        for (JsonNode entry : line.path("held")) {
            held.add(new Entry(id(entry), tuple(entry.path("tuple"))));
        }
        Tuple tuple =
                switch (event) {
                    case SAMPLE, PUBLISH, ACT, ADD, TAKE, EXPIRE, BASE, HOLD, DROP, LAPSE -> pair(line.path("tuple"));
                    case RELEASE -> tuple(line.path("tuple"));
                    default -> null;
                };
        return new DeviceLine(
                time(line, "t"),
                name(line, "device"),
                event,
                line.path(event == DeviceLine.Event.RESTORE ? "floor" : "number")
                        .asLong(),
                line.path("row").asInt(),
                tuple,
                id(line),
                List.copyOf(held),
                optional(line, "txn"));
    }

    private Attempt attempt(JsonNode line) {
        List<RecordedOp> ops = new ArrayList<>();
        for (JsonNode op : line.path("ops")) {
            RecordedOp.Verb verb = word(op, "op", RecordedOp.Verb.class);
            boolean isProof = verb == RecordedOp.Verb.RD && op.has("stage");
            Tuple tuple = verb == RecordedOp.Verb.NONE || isProof ? null : tuple(op.path("tuple"));
            long number = op.path("number").asLong();
            RecordedOp.Claim claim = verb == RecordedOp.Verb.HOLD || verb == RecordedOp.Verb.RELEASE
                    ? new RecordedOp.Claim(
                            name(op, "priority"),
                            op.path("owner").asText(),
                            time(op, "lasts"),
                            op.path("preempts").asBoolean())
                    : null;
            ops.add(new RecordedOp(
                    verb,
                    name(op, "bag"),
                    tuple,
                    id(op),
                    optional(op, "pattern"),
                    number,
                    claim,
                    op.path("stage").asInt(),
                    op.path("if_able").asBoolean(),
                    optional(op, "left_out")));
        }
        return new Attempt(
                name(line, "txn"),
                optional(line, "rule"),
                optional(line, "key"),
                time(line, "begun"),
                time(line, "decided"),
                word(line, "outcome", Outcome.class),
                optional(line, "reason"),
                optional(line, "bag"),
                List.copyOf(ops),
                line.has("follows") ? new Attempt.Stage(name(line, "follows"), (int) whole(line, "stage")) : null,
                doubt(line),
                line.has("voting") ? time(line, "voting") : 0);
    }

    private static Attempt.Doubt doubt(JsonNode line) {
        return Attempt.Doubt.of(
                line.path("may_be_repeat").asBoolean(),
                line.path("may_have_missed").asBoolean(),
                texts(line, "unheard"));
    }

    private static List<String> texts(JsonNode line, String field) {
        List<String> texts = new ArrayList<>(0);
        line.path(field).forEach(text -> texts.add(text.asText()));
        return texts;
    }

    private ClientAnswer answer(JsonNode line) {
        return new ClientAnswer(
                name(line, "key"),
                time(line, "sent"),
                time(line, "answered"),
                word(line, "outcome", Outcome.class),
                optional(line, "reason"),
                optional(line, "txn"));
    }

    private RecordLine.Bag bag(JsonNode line) {
        List<Tuple> held = new ArrayList<>();
        line.path("tuples").forEach(tuple -> held.add(tuple(tuple)));
        return new RecordLine.Bag(name(line, "bag"), List.copyOf(held));
    }

    private Energy energy(JsonNode line) {
        return new Energy(
                time(line, "t"),
                name(line, "device"),
                number(line, "extra_awake_ms").doubleValue(),
                number(line, "extra_uc").doubleValue(),
                number(line, "allowance_uc_a_day").doubleValue(),
                whole(line, "wake_calls"),
                whole(line, "frames_sent"),
                whole(line, "nv_writes"),
                number(line, "unavoidable_uc").doubleValue(),
                whole(line, "nv_bytes"),
                line.has("nv_erases") ? whole(line, "nv_erases") : 0,
                line.has("earlier_uc") ? number(line, "earlier_uc").doubleValue() : 0);
    }

    private FaultLine fault(JsonNode line) {
        return new FaultLine(
                time(line, "t"),
                line.path("healed").asBoolean(),
                name(line, "do"),
                word(line, "target", FaultLine.Target.class),
                name(line, "name"));
    }

    private static NodeUsage usage(JsonNode line) {
        return new NodeUsage(
                time(line, "from"),
                time(line, "to"),
                word(line, "role", NodeUsage.Role.class),
                word(line, "counter", NodeUsage.Counter.class),
                whole(line, "amount"));
    }

    private RecordLine.Run run(JsonNode line) {
        long format = whole(line, "format");
        if (format != LineWriter.FORMAT) {
            throw new IllegalArgumentException(
                    "the record has format " + format + ", and this release reads format " + LineWriter.FORMAT);
        }
        return new RecordLine.Run(
                name(line, "mode"), name(line, "protocol"), whole(line, "seed"), time(line, "zero"), time(line, "end"));
    }

    private Tuple pair(JsonNode array) {
        if (array.size() != 2) {
            throw new IllegalArgumentException("a device's tuple must be [point, value]");
        }
        return tuple(array);
    }

    private Tuple tuple(JsonNode array) {
        if (!array.isArray()) {
            throw new IllegalArgumentException("a tuple must be a list");
        }
        List<Value> fields = new ArrayList<>(array.size());
        for (JsonNode field : array) {
            if (field.isTextual()) {
                fields.add(Value.of(share(names, field.textValue())));
            } else if (field.isBoolean()) {
                fields.add(Value.of(field.booleanValue()));
            } else if (field.isNumber()) {
                fields.add(Value.of(decimal(field)));
            } else {
                throw new IllegalArgumentException("a tuple's field must be a string, a boolean or a number");
            }
        }
        return share(tuples, new Tuple(fields));
    }

    private static long id(JsonNode line) {
        String id = line.path("id").textValue();
        if (id == null) {
            return DeviceLine.NO_ID;
        }
        try {
            return Long.parseLong(id, id.lastIndexOf('#') + 1, id.length(), 10);
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException("\"id\" must be a bag's name, # and a whole number", e);
        }
    }

    private static long time(JsonNode line, String field) {
        return number(line, field).movePointRight(3).longValue();
    }

    private static long whole(JsonNode line, String field) {
        return number(line, field).longValue();
    }

    private static BigDecimal number(JsonNode line, String field) {
        JsonNode node = line.path(field);
        if (!node.isNumber()) {
            throw new IllegalArgumentException('"' + field + "\" must be a number");
        }
        return decimal(node);
    }

    private static BigDecimal decimal(JsonNode node) {
        BigDecimal number = node.decimalValue();
        if (number.scale() > MOST_DIGITS || number.scale() < -MOST_DIGITS) {
            throw new IllegalArgumentException("a number has more than " + MOST_DIGITS + " digits");
        }
        return number;
    }

    private String name(JsonNode line, String field) {
        String name = optional(line, field);
        if (name == null) {
            throw new IllegalArgumentException('"' + field + "\" must be a string");
        }
        return name;
    }

    private @Nullable String optional(JsonNode line, String field) {
        String text = line.path(field).textValue();
        return text == null ? null : share(names, text);
    }

    private static <E extends Enum<E>> E word(JsonNode line, String field, Class<E> type) {
        String word = line.path(field).asText();
        try {
            return Enum.valueOf(type, word.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException('"' + field + "\" cannot be \"" + word + '"', e);
        }
    }

    private static <T> T share(Map<T, T> known, T value) {
        T shared = known.get(value);
        if (shared == null) {
            shared = known.putIfAbsent(value, value);
        }
        return shared == null ? value : shared;
    }
}
