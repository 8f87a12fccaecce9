package org.rouse.shard.clients;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.AlarmPolicySpec;
import org.rouse.messages.proto.BlockedRule;
import org.rouse.rules.Priority;
import org.rouse.shard.firing.Blockage;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.state.AlarmPolicies;
import org.rouse.shard.state.RaisedAlarms;

/**
 * The rules and loops that are due and cannot commit. The status lists them all. Those above {@code comfort} share one alarm {@code blocked} for each
 * cause and route, unless a rule has called people already. Its subject stays the first rule that was stopped, so that it keeps its id.
 */
final class BlockedRules {
    private static final int MOST_NAMED = 10;

    private final LeaderContext context;
    private List<BlockedRule> rows = List.of();

    private record Group(String place, AlarmPolicySpec policy) {}

    BlockedRules(LeaderContext context) {
        this.context = context;
    }

    /** As of the last call of {@link #alarms}. */
    List<BlockedRule> rows() {
        return rows;
    }

    List<Alarm> alarms(List<Blockage> due) {
        if (due.isEmpty()) {
            rows = List.of();
            return List.of();
        }
        Map<Group, Alarm> open = new LinkedHashMap<>();
        context.state().conditions().all().stream()
                .filter(alarm -> alarm.getKind().equals(RaisedAlarms.BLOCKED))
                .forEach(alarm -> open.putIfAbsent(groupOf(alarm.getSubject(), alarm.getDetail()), alarm));
        Set<String> haveCalled = context.state().alarms().all().stream()
                .filter(alarm -> alarm.getKind().equals(RaisedAlarms.BLOCKED) && RaisedAlarms.lasts(alarm))
                .map(Alarm::getSubject)
                .collect(Collectors.toSet());
        List<BlockedRule> listed = new ArrayList<>();
        Map<Group, List<BlockedRule>> groups = new LinkedHashMap<>();
        List<Alarm> undecided = new ArrayList<>();
        for (Blockage blockage : due) {
            String rule = blockage.rule.name();
            Blockage.Cause latest = blockage.latest();
            Long sinceUs = blockage.sinceUs();
            List<Alarm> untested = blockage.hasTried()
                    ? List.of()
                    : open.values().stream()
                            .filter(alarm -> alarm.getSubject().equals(rule)
                                    && (latest == null || !alarm.getDetail().equals(latest.place())))
                            .toList();
            undecided.addAll(untested);
            if (latest != null && !open.isEmpty() && open.containsKey(groupOf(rule, latest.place()))) {
                blockage.tell();
            }
            Blockage.Cause cause = blockage.cause();
            if (cause == null || sinceUs == null) {
                continue;
            }
            BlockedRule row = BlockedRule.newBuilder()
                    .setRule(rule)
                    .setCause(cause.text())
                    .setSinceUs(context.dateUs(sinceUs))
                    .build();
            listed.add(row);
            if (blockage.rule.priority() != Priority.COMFORT
                    && untested.isEmpty()
                    && !haveCalled.contains(rule)
                    && !cause.isALatch()) {
                groups.computeIfAbsent(groupOf(rule, cause.place()), any -> new ArrayList<>())
                        .add(row);
            }
        }
        rows = listed;
        List<Alarm> alarms = new ArrayList<>();
        groups.forEach((group, stopped) -> alarms.add(alarm(
                        open.containsKey(group)
                                ? open.get(group).getSubject()
                                : stopped.get(0).getRule(),
                        group.place)
                .setText(text(stopped))
                .setSinceUs(stopped.get(0).getSinceUs())
                .build()));
        alarms.addAll(undecided);
        return alarms;
    }

    private Group groupOf(String rule, String place) {
        return new Group(
                place,
                AlarmPolicies.of(alarm(rule, place).build(), context.plan().source()).toBuilder()
                        .clearAlarm()
                        .clearPlace()
                        .build());
    }

    private static Alarm.Builder alarm(String rule, String place) {
        return Alarm.newBuilder().setKind(RaisedAlarms.BLOCKED).setSubject(rule).setDetail(place);
    }

    private static String text(List<BlockedRule> stopped) {
        return stopped.stream().limit(MOST_NAMED).map(BlockedRule::getRule).collect(Collectors.joining(", "))
                + (stopped.size() > MOST_NAMED ? " and " + (stopped.size() - MOST_NAMED) + " more" : "")
                + (stopped.size() == 1 ? " is" : " are") + " due and cannot commit ("
                + stopped.get(0).getCause() + ")";
    }
}
