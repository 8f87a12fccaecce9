package org.rouse.api;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Writes Prometheus's text format. Labels are given as a name and a value in turn. */
final class PrometheusPage {
    static final String TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final Body text = new Body();
    private String family = "";

    void family(String name, String type, String help) {
        family = name;
        text.add("# HELP " + name + " " + help + ".\n# TYPE " + name + " " + type + "\n");
    }

    void sample(Object value, Object... labels) {
        line("", value, List.of(labels));
    }

    /** {@code counts} has one for each bound, and one more for what is beyond them. */
    void histogram(List<Long> boundsMs, List<Long> counts, long sumUs, Object... labels) {
        long count = 0;
        for (int bucket = 0; bucket < counts.size(); bucket++) {
            count += counts.get(bucket);
            List<Object> bounded = new ArrayList<>(List.of(labels));
            bounded.addAll(List.of("le", bucket < boundsMs.size() ? boundsMs.get(bucket) / 1e3 : "+Inf"));
            line("_bucket", count, bounded);
        }
        line("_sum", BigDecimal.valueOf(sumUs, 6).toPlainString(), List.of(labels));
        line("_count", count, List.of(labels));
    }

    Body body() {
        return text;
    }

    private void line(String suffix, Object value, List<Object> labels) {
        StringJoiner pairs = new StringJoiner(",", "{", "}").setEmptyValue("");
        for (int name = 0; name < labels.size(); name += 2) {
            String escaped = labels.get(name + 1)
                    .toString()
                    .replace("\\", "\\\\")
                    .replace("\"", "\\\"")
                    .replace("\n", "\\n");
            pairs.add(labels.get(name) + "=\"" + escaped + "\"");
        }
        text.add(family + suffix + pairs + " " + value + "\n");
    }
}
