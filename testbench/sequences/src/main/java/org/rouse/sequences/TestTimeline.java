package org.rouse.sequences;

import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Derivation;
import org.rouse.rules.Proofs;

/** The newest steps of a test and what came of them, as a failure shows them. */
final class TestTimeline {
    private static final int MOST_LINES = 200;
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("EEE uuuu-MM-dd HH:mm:ss.S", Locale.ENGLISH);

    private final SkippingClock clock;
    private final Deque<Happening> lines = new ArrayDeque<>();
    private long dropped;

    private record Happening(ZonedDateTime time, String text, long count) {}

    TestTimeline(SkippingClock clock) {
        this.clock = clock;
    }

    static String text(Alarm alarm) {
        return alarm.getKind() + " " + alarm.getSubject() + ": " + alarm.getText();
    }

    static String refusal(Decision decision) {
        return Protos.word(decision.getReason()) + (decision.getBag().isEmpty() ? "" : " at " + decision.getBag())
                + ": " + decision.getDetail();
    }

    void add(String text) {
        Happening last = lines.peekLast();
        if (last != null && last.text.equals(text)) {
            lines.removeLast();
            lines.add(new Happening(last.time, text, last.count + 1));
            return;
        }
        lines.add(new Happening(clock.time(), text, 1));
        if (lines.size() > MOST_LINES) {
            lines.removeFirst();
            dropped++;
        }
    }

    void add(Decision decision) {
        if (decision.getRule().equals(Derivation.AUTHOR)) {
            decision.getOpsList().stream()
                    .filter(op -> op.getVerb() == Verb.PUT)
                    .forEach(op -> add("  " + op.getBag() + " shows "
                            + Protos.tuple(op.getEntry().getTuple())));
            return;
        }
        String who = decision.hasRule()
                ? "rule " + decision.getRule()
                : decision.hasKey()
                        ? "the command"
                        : Proofs.isWayOut(decision.getFollows().getNumber()) ? "a way out" : "a follow-up";
        add("  " + who + (decision.getOutcome() == Outcome.COMMITTED ? " commits" : " aborts, " + refusal(decision)));
    }

    List<String> lines() {
        List<String> texts = new ArrayList<>();
        if (dropped > 0) {
            texts.add("(" + dropped + " earlier lines are left out)");
        }
        lines.forEach(line -> texts.add(
                TIME.format(line.time) + "  " + line.text + (line.count > 1 ? " (" + line.count + " times)" : "")));
        return texts;
    }
}
