package org.rouse.cli.watching;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Answers;
import org.rouse.client.Actions;
import org.rouse.client.Answer;

/** One line of the audit trail: a decision, or something else that a token did. */
sealed interface AuditEntry {
    Instant at();

    String text();

    /** In the order of {@link AuditTable#HEADINGS}. */
    List<@Nullable String> cells();

    /** The newest of both together, the newest last. Decisions come oldest first, and actions newest first. */
    static List<AuditEntry> newest(List<Answer> decisions, List<Actions.Action> actions, int limit) {
        List<AuditEntry> all = new ArrayList<>();
        actions.forEach(action -> all.add(new OfAction(Instant.parse(action.at()), action)));
        Collections.reverse(all);
        decisions.forEach(
                answer -> all.add(new OfDecision(Instant.parse(Objects.requireNonNull(answer.decided())), answer)));
        all.sort(Comparator.comparing(AuditEntry::at));
        return all.subList(Math.max(0, all.size() - limit), all.size());
    }

    private static String by(@Nullable String token) {
        return token == null ? "" : "  by " + token;
    }

    private static String why(@Nullable String reason) {
        return reason == null ? "" : "\n  why: " + reason;
    }

    /** A transaction's or a firing's. */
    record OfDecision(Instant at, Answer answer) implements AuditEntry {
        @Override
        public String text() {
            return answer.decided() + by(answer.by()) + "  " + Answers.cause(answer) + "  " + Answers.inFull(answer)
                    + why(answer.why());
        }

        @Override
        public List<@Nullable String> cells() {
            return Arrays.asList(
                    answer.decided(),
                    answer.txn(),
                    answer.follows() != null ? Answers.cause(answer) : answer.rule(),
                    answer.key(),
                    answer.outcome(),
                    answer.reason(),
                    answer.bag(),
                    answer.detail(),
                    answer.ops().stream().map(Answers::op).collect(Collectors.joining("; ")),
                    answer.by(),
                    null,
                    null,
                    answer.why());
        }
    }

    /** An acknowledgement's or an edit's. */
    record OfAction(Instant at, Actions.Action action) implements AuditEntry {
        @Override
        public String text() {
            return action.at() + by(action.by()) + "  " + action.action() + " " + action.subject()
                    + (action.detail() == null ? "" : " (" + action.detail() + ")")
                    + why(Objects.equals(action.why(), action.detail()) ? null : action.why());
        }

        @Override
        public List<@Nullable String> cells() {
            return Arrays.asList(
                    action.at(),
                    null,
                    null,
                    null,
                    null,
                    null,
                    null,
                    action.detail(),
                    null,
                    action.by(),
                    action.action(),
                    action.subject(),
                    action.why());
        }
    }
}
