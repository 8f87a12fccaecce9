package org.rouse.shard.firing;

import java.util.List;
import java.util.Objects;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.rules.EarlyEvents;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.home.Home;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.state.Lists;

/** Logs the failures of rules that no transaction tells of, and the alarms that go with them. */
public final class FailureLog {
    /** A text names no more bags than this. The outcome lists them all. */
    private static final int MOST_NAMED = 5;

    private final LeaderContext context;
    private final Home home;

    public FailureLog(LeaderContext context, Home home) {
        this.context = context;
        this.home = home;
    }

    static String wentUnheard(List<String> bags) {
        return String.join(", ", bags.subList(0, Math.min(bags.size(), MOST_NAMED)))
                + (bags.size() > MOST_NAMED ? " and " + (bags.size() - MOST_NAMED) + " more" : "")
                + " went unheard";
    }

    /** Whether a match that it misses raises an alarm. */
    boolean callsAPerson(Rule rule) {
        return rule.priority() == Priority.SAFETY || Lists.any(rule.lines(), line -> Names.ALARMS.equals(line.bag()));
    }

    /** @param needsRecord false if an attempt for the match is on record */
    void missed(Rule rule, String bag, String why, List<Effect.Take> events, boolean needsRecord) {
        if (needsRecord) {
            String taken = events.isEmpty()
                    ? ""
                    : "; it was for " + events.get(0).entry().tuple();
            abort(rule, Reason.MISSED, bag, why + " before any attempt" + taken);
        }
        cannotAct(rule, why + " without a commit");
    }

    /** A match has ended without a commit, or is sure to. */
    void cannotAct(Rule rule, String why) {
        if (callsAPerson(rule)) {
            alarm("missed", rule, subject(rule) + " did not act: " + why);
        }
    }

    void mayHaveMissed(Rule rule, String why, List<String> unheard, boolean needsRecord) {
        if (needsRecord) {
            String bag = unheard.isEmpty()
                    ? rule.when().stream()
                            .map(Line::bag)
                            .filter(Objects::nonNull)
                            .findFirst()
                            .orElse("")
                    : unheard.get(0);
            Decision.Builder decision = aborted(rule, Reason.MISSED, bag, "it may have missed a match: " + why);
            record(rule, decision.setMayHaveMissed(true).addAllUnheard(unheard));
        }
        if (callsAPerson(rule)) {
            alarm("missed", rule, subject(rule) + " may have missed a match: " + why);
        }
    }

    /** @param mayHaveCounted whether the event may not have been early at all */
    void discarded(Rule rule, String device, String why, boolean mayHaveCounted) {
        abort(rule, Reason.DISCARDED, device, why);
        if (rule.earlyEvents() == EarlyEvents.UNSAID) {
            alarm(
                    "missed",
                    rule,
                    why + "; write '" + EarlyEvents.DISCARD.line() + "' or '" + EarlyEvents.KEEP.line()
                            + "' in the rule");
        } else if (mayHaveCounted) {
            alarm("missed", rule, why);
        }
    }

    /** An attempt that ends as it begins. */
    public void abort(Rule rule, Reason reason, String bag, String detail) {
        record(rule, aborted(rule, reason, bag, detail));
    }

    /** It stays until somebody acknowledges it. */
    public void alarm(String kind, Rule rule, String text) {
        context.log()
                .record(Fact.newBuilder()
                        .setRaised(Alarm.newBuilder()
                                .setKind(kind)
                                .setSubject(rule.name())
                                .setText(text)
                                .setSinceUs(context.loop().wallUs())));
    }

    private Decision.Builder aborted(Rule rule, Reason reason, String bag, String detail) {
        long nowUs = context.loop().wallUs();
        return Decision.newBuilder()
                .setTxn(home.nextId())
                .setRule(rule.name())
                .setBegunUs(nowUs)
                .setProposedUs(nowUs)
                .setOutcome(Outcome.ABORTED)
                .setReason(reason)
                .setBag(bag)
                .setDetail(detail);
    }

    private void record(Rule rule, Decision.Builder decision) {
        context.log()
                .record(Fact.newBuilder()
                        .setDecided(Decided.newBuilder()
                                .setDecision(decision)
                                .setUrgency(Protos.urgency(rule.priority()))));
    }

    static String subject(Rule rule) {
        return rule.priority() == Priority.SAFETY ? "this safety rule" : "this rule, which raises an alarm,";
    }
}
