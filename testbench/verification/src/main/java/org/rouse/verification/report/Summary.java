package org.rouse.verification.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.rouse.record.NodeUsage;
import org.rouse.verification.checks.Findings;

/** The report for people. */
final class Summary {
    private static final int MOST_RULES = 12;
    private static final int MOST_SHOWN_A_CHECK = 3;
    private static final double MOST_HARDWARE_LAG_MS = 5;

    private final JsonNode json;
    private final StringBuilder text = new StringBuilder();

    private Summary(JsonNode json) {
        this.json = json;
    }

    static String of(JsonNode json, List<Findings> findings) {
        Summary summary = new Summary(json);
        summary.firings();
        summary.devices();
        summary.usage();
        summary.verdict(findings);
        return summary.text.toString();
    }

    private void firings() {
        String reasons = json.path("failures").properties().stream()
                .map(reason -> reason.getValue() + " " + reason.getKey())
                .collect(Collectors.joining(", "));
        row(
                "transactions",
                "%s committed, %s aborted, %s refused%s",
                at("/committed"),
                at("/aborted"),
                at("/refused"),
                reasons.isEmpty() ? "" : " (" + reasons + ")");
        if (json.path("expected").asLong() == 0) {
            return;
        }
        row(
                "served",
                "%s of %s expected firings, %.2f%% within 1 s",
                at("/served"),
                at("/expected"),
                100 * json.path("within_1s").asDouble());
        times("wait", json.path("wait_ms"));
        json.path("wait_ms_by_rule").properties().stream()
                .limit(MOST_RULES)
                .forEach(rule -> times("  " + rule.getKey(), rule.getValue()));
        row("  worst cell", "p99 %s in %s", millis(json.at("/worst_cell/wait_ms/p99")), at("/worst_cell/cell"));
    }

    private void devices() {
        times("half applied", json.path("half_applied_ms"));
        times("locks", json.path("lock_ms"));
        row("stalest vote", "%s", millis(json.at("/stale_ms/max")));
        times("applied shown", json.path("applied_lag_ms"));
        times("  if awaited", json.path("awaited_applied_lag_ms"));
        times("samples shown", json.path("sample_lag_ms"));
        row(
                "extra charge",
                "%s uC a firing; the worst device spent %s days of its allowance",
                number("/extra_uc_a_firing", 0),
                number("/worst_device_days", 3));
        row(
                "battery life",
                "%s years at worst, %s median",
                number("/battery_years/worst", 2),
                number("/battery_years/median", 2));
        row(
                "flash life",
                "%s years at worst, %s median",
                number("/flash_years/worst", 2),
                number("/flash_years/median", 2));
        JsonNode lag = json.at("/hardware_lag_ms/p99");
        if (json.at("/hardware_lag_ms/count").asLong() > 0) {
            row(
                    "hardware lag",
                    "p99 %s%s",
                    millis(lag),
                    lag.asDouble() > MOST_HARDWARE_LAG_MS ? ": the machine was too small for this run" : "");
        }
    }

    private void usage() {
        for (NodeUsage.Role role : NodeUsage.Role.values()) {
            String name = UsageFigures.word(role);
            String path = "/usage/" + name;
            if (json.at(path).isObject()) {
                row(
                        name,
                        "%s cores; a firing: %s us, %s wake-ups, %s read and write calls, %s bytes allocated",
                        number(path + "/cores", 2),
                        number(path + "/processor_us_a_firing", 0),
                        number(path + "/wakeups_a_firing", 1),
                        number(path + "/read_write_calls_a_firing", 1),
                        number(path + "/allocated_bytes_a_firing", 0));
            }
        }
    }

    private void verdict(List<Findings> findings) {
        List<Findings> broken =
                findings.stream().filter(found -> found.count() > 0).toList();
        if (broken.isEmpty()) {
            row("promises", "all %d checks passed", findings.size());
            return;
        }
        row(
                "promises",
                "BROKEN: %s",
                broken.stream()
                        .map(found -> found.check() + " (" + found.count() + ")")
                        .collect(Collectors.joining(", ")));
        broken.forEach(found -> found.violations().stream()
                .limit(MOST_SHOWN_A_CHECK)
                .forEach(violation -> text.append('\n').append(violation).append('\n')));
    }

    private void times(String label, JsonNode times) {
        if (times.path("count").asLong() > 0) {
            row(
                    label,
                    "p50 %s, p99 %s, max %s",
                    millis(times.path("p50")),
                    millis(times.path("p99")),
                    millis(times.path("max")));
        }
    }

    private String at(String pointer) {
        return json.at(pointer).asText();
    }

    private String number(String pointer, int decimals) {
        JsonNode number = json.at(pointer);
        return number.isNumber()
                ? number.decimalValue().setScale(decimals, RoundingMode.HALF_UP).toPlainString()
                : "-";
    }

    private static String millis(JsonNode ms) {
        return ms.isNumber() ? String.format(Locale.ROOT, "%.1f ms", ms.asDouble()) : "endless";
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private void row(String label, String format, Object... values) {
        text.append(String.format(Locale.ROOT, "%-15s ", label))
                .append(String.format(Locale.ROOT, format, values))
                .append('\n');
    }
}
