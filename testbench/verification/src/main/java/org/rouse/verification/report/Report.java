package org.rouse.verification.report;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.rouse.record.Attempt;
import org.rouse.record.Outcome;
import org.rouse.record.RecordLine;
import org.rouse.verification.checks.Findings;
import org.rouse.verification.checks.Violation;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/** A run's figures and broken promises. */
public final class Report {
    public static final String FILE = "report.json";
    private static final int FORMAT = 1;

    private final List<Findings> findings;
    private final ObjectNode json = JsonNodeFactory.instance.objectNode();

    public Report(History history, List<Findings> findings) {
        this.findings = List.copyOf(findings);
        RecordLine.Run run = history.record().run();
        json.put("format", FORMAT)
                .put("mode", run.mode())
                .put("protocol", run.protocol())
                .put("seed", run.seed());
        json.put("end_ms", Times.millis(run.endUs()));
        writeOutcomes(history.record().transactions());
        WaitFigures.write(history, json);
        DelayFigures.write(history, json);
        Wear.write(history, json);
        UsageFigures.write(history, json);
        ObjectNode checks = json.putObject("checks");
        findings.forEach(found -> checks.put(found.check().toString(), found.count()));
        ArrayNode list = json.putArray("violations");
        for (Violation violation : violations()) {
            ObjectNode item = list.addObject().put("check", violation.check()).put("message", violation.message());
            violation.lines().forEach(item.putArray("lines")::add);
        }
    }

    /** The first few of each check. It is empty when every promise held. */
    public List<Violation> violations() {
        return findings.stream().flatMap(found -> found.violations().stream()).toList();
    }

    public boolean passed() {
        return violations().isEmpty();
    }

    /** What report.json holds. */
    public JsonNode json() {
        return json.deepCopy();
    }

    public String summary() {
        return Summary.of(json, findings);
    }

    public void write(Path recordFolder) {
        Path file = recordFolder.resolve(FILE);
        try {
            String text = new ObjectMapper()
                    .writerWithDefaultPrettyPrinter()
                    .with(JsonGenerator.Feature.WRITE_BIGDECIMAL_AS_PLAIN)
                    .writeValueAsString(json);
            Files.writeString(file, text + "\n");
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file, e);
        }
    }

    private void writeOutcomes(List<Attempt> attempts) {
        Map<Outcome, Long> outcomes = new TreeMap<>();
        Map<String, Long> reasons = new TreeMap<>();
        for (Attempt attempt : attempts) {
            outcomes.merge(attempt.outcome(), 1L, Long::sum);
            if (!attempt.committed()) {
                reasons.merge(String.valueOf(attempt.reason()), 1L, Long::sum);
            }
        }
        json.put("committed", outcomes.getOrDefault(Outcome.COMMITTED, 0L));
        json.put("aborted", outcomes.getOrDefault(Outcome.ABORTED, 0L));
        json.put("refused", outcomes.getOrDefault(Outcome.REFUSED, 0L));
        reasons.forEach(json.putObject("failures")::put);
    }
}
