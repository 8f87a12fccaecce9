package org.rouse.shard.firing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.RenameNotice;
import org.rouse.messages.proto.RuleProgress;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Mark;
import org.rouse.shard.proto.Rest;
import org.rouse.shard.state.RaisedAlarms;

/** Reads a rule's match, timer, rest and alarms in the home that it leaves, and logs them in its next. */
public final class MovingRules {
    /**
     * A home that is cut off cannot tell a lost edit from one that is in force, so a rule that may have left stays stopped. Only a {@code safety}
     * rule fires again, after this. Both homes then mark their firings as possible repeats.
     */
    private static final long SAFETY_WAITS_US = 10_000_000;

    private MovingRules() {}

    /** Those of the edits that take rules away, and that are neither installed nor known to be lost. */
    public static List<RenameNotice> notices(LeaderContext context) {
        List<RenameNotice> all = context.state().notes().renameNotices();
        return all.isEmpty()
                ? all
                : all.stream()
                        .filter(notice -> notice.getLeavingCount() > 0
                                && notice.getVersion() > context.plan().source().getVersion())
                        .toList();
    }

    static @Nullable RenameNotice noticeFor(LeaderContext context, long rule) {
        for (RenameNotice notice : notices(context)) {
            if (notice.getLeavingList().contains(rule)) {
                return notice;
            }
        }
        return null;
    }

    static long stopsUntilUs(RenameNotice notice, Rule rule) {
        return rule.priority() == Priority.SAFETY ? notice.getSinceSteadyUs() + SAFETY_WAITS_US : Long.MAX_VALUE;
    }

    public static RuleProgress progressOf(LeaderContext context, long rule) {
        RuleProgress.Builder progress = RuleProgress.newBuilder().setRule(rule);
        Mark mark = context.state().rule(rule).mark();
        if (mark != null) {
            progress.setMatchedForUs(context.steadyUs() - Math.max(0, mark.getSinceSteadyUs()));
        }
        if (mark != null && mark.getFired()) {
            progress.setFiredWith(mark.getSignature()).addAllAlsoFiredWith(mark.getOthersList());
        }
        Long restingUs = context.state().rule(rule).restingSinceUs();
        if (restingUs != null) {
            progress.setRestedForUs(Math.max(0, context.steadyUs() - restingUs));
        }
        Rule moving = context.plan().rules().get(rule);
        context.state().alarms().all().stream()
                .filter(alarm -> moving != null && alarm.getSubject().equals(moving.name()))
                .filter(alarm -> alarm.getKind().equals(RaisedAlarms.KIND) && RaisedAlarms.lasts(alarm))
                .forEach(alarm -> progress.addAlarms(alarm.getText()));
        return progress.build();
    }

    /** Call it once the plan with the rule is installed, and before the rule is reviewed. */
    public static void takeUp(LeaderContext context, RuleProgress progress) {
        if (progress.hasMatchedForUs()) {
            context.log()
                    .record(Fact.newBuilder()
                            .setMarked(Mark.newBuilder()
                                    .setRule(progress.getRule())
                                    .setMatching(true)
                                    .setSinceSteadyUs(context.steadyUs() - progress.getMatchedForUs())
                                    .setFired(progress.hasFiredWith())
                                    .addAllOthers(progress.getAlsoFiredWithList())
                                    .setSignature(progress.getFiredWith())));
        }
        Rule arrived = context.plan().rules().get(progress.getRule());
        if (arrived != null) {
            progress.getAlarmsList().forEach(text -> context.log()
                    .record(Fact.newBuilder()
                            .setRaised(Alarm.newBuilder()
                                    .setKind(RaisedAlarms.KIND)
                                    .setSubject(arrived.name())
                                    .setText(text)
                                    .setSinceUs(context.loop().wallUs()))));
        }
        if (progress.hasRestedForUs()) {
            context.log()
                    .record(Fact.newBuilder()
                            .setRested(Rest.newBuilder()
                                    .setRule(progress.getRule())
                                    .setSinceSteadyUs(context.steadyUs() - progress.getRestedForUs())));
        }
    }
}
