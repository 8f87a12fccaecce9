package org.rouse.shard.firing;

import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Reason;
import org.rouse.rules.Rule;
import org.rouse.shard.home.Home;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;

/** Logs the failures of rules that no transaction tells of, and the alarms that go with them. */
final class FailureLog {
    private final Tenure tenure;
    private final Home home;

    FailureLog(Tenure tenure, Home home) {
        this.tenure = tenure;
        this.home = home;
    }

    /** An attempt that ends as it begins. */
    void abort(Rule rule, Reason reason, String bag, String detail) {
        long nowUs = tenure.loop().wallUs();
        Decision.Builder decision = Decision.newBuilder()
                .setTxn(home.nextId())
                .setRule(rule.name())
                .setBegunUs(nowUs)
                .setProposedUs(nowUs)
                .setOutcome(Outcome.ABORTED)
                .setReason(reason)
                .setBag(bag)
                .setDetail(detail);
        tenure.log().record(Fact.newBuilder().setDecided(Decided.newBuilder().setDecision(decision)));
    }

    /** It stays until somebody acknowledges it. */
    void alarm(String kind, Rule rule, String text) {
        tenure.log()
                .record(Fact.newBuilder()
                        .setRaised(Alarm.newBuilder()
                                .setKind(kind)
                                .setSubject(rule.name())
                                .setText(text)
                                .setSinceUs(tenure.loop().wallUs())));
    }
}
