package org.rouse.scenario;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.rouse.rules.Limits;
import org.rouse.rules.Priority;
import org.rouse.site.BadCell;
import org.rouse.site.Mistake;
import org.rouse.site.WrittenDurations;

/** Reads and writes requests.jsonl. The lines in {@code ops} are not checked: a scenario may send bad ones. */
final class RequestsFile {
    static final String NAME = "requests.jsonl";
    private static final ObjectMapper JSON = new ObjectMapper();

    private RequestsFile() {}

    static List<Request> parse(String text, Consumer<Mistake> mistakes) throws IOException {
        List<Request> requests = new ArrayList<>();
        List<String> lines = text.lines().toList();
        for (int index = 0; index < lines.size(); index++) {
            try (JsonParser parser = JSON.createParser(lines.get(index))) {
                if (parser.nextToken() != null) {
                    read(new FileMapping(parser, NAME, index, mistakes), requests::add);
                }
                if (parser.nextToken() != null) {
                    mistakes.accept(new Mistake(NAME, index + 1L, "a line holds one request; start a new line"));
                }
            } catch (JsonProcessingException e) {
                mistakes.accept(new Mistake(NAME, index + 1L, "this is not JSON: " + e.getOriginalMessage()));
            }
        }
        requests.sort(Comparator.comparingLong(Request::atUs));
        return requests;
    }

    static String print(Request request) {
        ObjectNode line = JSON.createObjectNode()
                .put("at_ms", new BigDecimal(ScenarioTables.millis(request.atUs())))
                .put("key", request.key())
                .put("deadline_ms", request.deadline().toMillis())
                .put("priority", request.priority().word())
                .put("ops", request.ops());
        return (request.why().isEmpty() ? line : line.put("why", request.why())).toString();
    }

    private static void read(FileMapping fields, Consumer<Request> requests) {
        fields.allowOnly(List.of("at_ms", "key", "deadline_ms", "priority", "ops", "why"));
        Duration at = fields.required("at_ms", RequestsFile::milliseconds);
        String key = fields.required("key", text -> text);
        String ops = fields.required("ops", text -> text);
        Duration deadline = fields.optional("deadline_ms", RequestsFile::milliseconds, Limits.DEFAULT_DEADLINE);
        Priority priority = fields.optional("priority", RequestsFile::priority, Priority.NORMAL);
        String why = fields.optional("why", text -> text, "");
        if (at != null && key != null && ops != null) {
            requests.accept(new Request(FileMapping.toMicros(at), key, deadline, priority, ops, why));
        }
    }

    private static Duration milliseconds(String text) {
        return WrittenDurations.ofMilliseconds(FileMapping.number(text));
    }

    private static Priority priority(String text) {
        return Priority.of(text).orElseThrow(() -> new BadCell("is not safety, manual, normal or comfort"));
    }
}
