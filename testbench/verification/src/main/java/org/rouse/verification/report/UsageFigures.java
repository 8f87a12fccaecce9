package org.rouse.verification.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.rouse.record.NodeUsage;
import org.rouse.verification.history.History;
import org.rouse.verification.history.Times;

/** The figures about what coordinators and gateways took from their machine, for each commit of the same span. */
final class UsageFigures {
    private UsageFigures() {}

    static void write(History history, ObjectNode report) {
        List<NodeUsage> lines = history.record().extras(NodeUsage.class);
        if (lines.isEmpty()) {
            report.putNull("usage");
            return;
        }
        long fromUs = lines.get(0).fromUs();
        long toUs = lines.get(0).toUs();
        long firings = history.commits().stream()
                .filter(commit -> fromUs <= commit.decidedUs() && commit.decidedUs() < toUs)
                .count();
        ObjectNode json = report.putObject("usage")
                .put("from_ms", Times.millis(fromUs))
                .put("to_ms", Times.millis(toUs))
                .put("firings", firings);
        for (NodeUsage line : lines) {
            ObjectNode role = json.withObjectProperty(word(line.role()));
            if (line.counter() == NodeUsage.Counter.PROCESSOR_US) {
                role.put("cores", ratio(line.amount(), toUs - fromUs));
            }
            role.put(word(line.counter()) + "_a_firing", ratio(line.amount(), firings));
        }
    }

    static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private static @Nullable BigDecimal ratio(long amount, long divisor) {
        return divisor == 0
                ? null
                : BigDecimal.valueOf(amount).divide(BigDecimal.valueOf(divisor), 3, RoundingMode.HALF_UP);
    }
}
