package org.rouse.cli.watching;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Answers;
import org.rouse.cli.terminal.SiteTimes;
import org.rouse.client.Actions;
import org.rouse.client.Answer;
import org.rouse.client.Audit;
import org.rouse.client.Status;

/** The audit's records as a surveyor reads them. */
final class AuditRows {
    static final List<String> HEADINGS =
            List.of("time", "zone", "building", "kind", "by", "what", "subject", "priority", "detail", "why", "id");

    private record Cells(
            @Nullable String by,
            String what,
            String subject,
            @Nullable String priority,
            @Nullable String detail,
            @Nullable String why,
            @Nullable String id) {}

    private AuditRows() {}

    static String csv(List<Audit.Item> records, SiteTimes times) {
        return AuditTable.rows(records.stream()
                .map(item -> {
                    Cells cells = cells(item);
                    Instant at = Instant.parse(item.at());
                    return Stream.concat(
                                    Stream.of(times.local(at), times.offset(at)),
                                    Stream.of(
                                                    item.building(),
                                                    item.kind(),
                                                    cells.by,
                                                    what(item, cells),
                                                    cells.subject,
                                                    cells.priority,
                                                    cells.detail,
                                                    cells.why,
                                                    cells.id)
                                            .map(AuditTable::asText))
                            .toList();
                })
                .toList());
    }

    static String text(List<Audit.Item> records, SiteTimes times) {
        StringJoiner lines = new StringJoiner("\n", "Times are in " + times.zone() + ".\n", "")
                .setEmptyValue("The audit has nothing of that time.");
        for (Audit.Item item : records) {
            Cells cells = cells(item);
            lines.add(times.local(Instant.parse(item.at())) + (cells.by == null ? "" : "  by " + cells.by) + "  "
                    + (item.action() != null ? "" : item.kind() + (cells.id == null ? "" : " " + cells.id) + " ")
                    + what(item, cells) + "  " + cells.subject
                    + (cells.priority == null ? "" : " (" + cells.priority + ")")
                    + (cells.detail == null ? "" : "\n  " + cells.detail.replace("\n", "\n    "))
                    + (cells.why == null ? "" : "\n  why: " + cells.why.replace("\n", "\n    ")));
        }
        return lines.toString();
    }

    private static String what(Audit.Item item, Cells cells) {
        return cells.what + (item.mayBeUndone() ? " (may be undone by a forced recovery)" : "");
    }

    private static Cells cells(Audit.Item item) {
        Answer decision = item.decision();
        if (decision != null) {
            String detail = decision.committed()
                    ? decision.ops().stream().map(Answers::op).collect(Collectors.joining("; "))
                    : Answers.verdict(decision);
            return new Cells(
                    decision.by(),
                    decision.outcome(),
                    Answers.cause(decision),
                    item.priority(),
                    detail,
                    decision.why(),
                    decision.txn());
        }
        Status.Alarm alarm = item.alarm();
        if (alarm != null) {
            return new Cells(
                    null,
                    String.valueOf(item.change()),
                    alarm.subject(),
                    null,
                    alarm.kind().equals("raised") ? alarm.text() : alarm.kind() + ": " + alarm.text(),
                    null,
                    item.building() + ":" + alarm.id());
        }
        Actions.Action action = requireNonNull(item.action());
        return new Cells(
                action.by(),
                action.action(),
                action.subject(),
                null,
                Objects.equals(action.detail(), action.why()) ? null : action.detail(),
                action.why(),
                null);
    }
}
