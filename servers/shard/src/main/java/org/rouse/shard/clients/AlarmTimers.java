package org.rouse.shard.clients;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.AlarmPolicySpec;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Shelving;
import org.rouse.platform.Loop;
import org.rouse.shard.firing.Watermarks;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.AlarmsChanged;
import org.rouse.shard.proto.Excursion;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.state.AlarmKey;
import org.rouse.shard.state.Excursions;
import org.rouse.shard.state.ShardState;

/** Logs what time does to alarms: a limit's delay passes, a shelving ends, or an alarm that nobody has acknowledged escalates. */
final class AlarmTimers {
    private static final int MOST_AT_ONCE = 500;
    private static final long LEAST_WAIT_US = 10_000;
    private static final long POLL_US = 100_000;

    /** With a wake period, the bound within which a sensor that works is reached. */
    private static final long REACH_US = 10_000_000;

    private static final long MOST_PATIENCE_US = 60_000_000;

    private final LeaderContext context;
    private final Watermarks watermarks;
    private final WideRoutes wideRoutes;
    private final Runnable onDue;
    /** It is the loop's own, since one of the agenda's would keep the building from resting. */
    private Loop.Timer timer = () -> {};

    private long armedUs = Long.MAX_VALUE;
    /** When each alarm that has an escalation is due for it, on the steady clock. */
    private Map<Calling, Long> escalations = Map.of();

    private Map<AlarmKey, Asked> askedByLimit = new HashMap<>();
    private long seenChanges = -1;
    private long seenVersion;
    private long nextEscalationUs = Long.MAX_VALUE;

    private record Calling(long id, long conditionId, long sinceWallUs, long afterMs) {}

    /** Since when this leader has asked a sensor whether it has any reading after the one taken at that time. */
    private record Asked(long takenUs, long sinceUs) {}

    /** {@code onDue} must call {@link #run}. */
    AlarmTimers(LeaderContext context, Watermarks watermarks, WideRoutes wideRoutes, Runnable onDue) {
        this.wideRoutes = wideRoutes;
        this.context = context;
        this.watermarks = watermarks;
        this.onDue = onDue;
    }

    /** {@code changes} rises with each change to an alarm or a shelving. */
    void run(long changes) {
        long nowUs = context.steadyUs();
        long nextUs = Math.min(raiseLimits(nowUs), endShelvings(nowUs));
        BuildingPlan plan = context.plan().source();
        if (changes != seenChanges || plan.getVersion() != seenVersion || nowUs >= nextEscalationUs) {
            seenChanges = changes;
            seenVersion = plan.getVersion();
            nextEscalationUs = plan.getAlarmPoliciesCount() == 0 ? Long.MAX_VALUE : escalate(nowUs);
        }
        nextUs = Math.min(nextUs, nextEscalationUs);
        if (nextUs != armedUs) {
            timer.cancel();
            armedUs = nextUs;
            timer = nextUs == Long.MAX_VALUE
                    ? () -> {}
                    : context.loop().after(Math.max(LEAST_WAIT_US, nextUs - nowUs), () -> {
                        armedUs = Long.MAX_VALUE;
                        context.agenda().run(onDue);
                    });
        }
    }

    /** Like the other two, it gives the time at which it next has work. */
    private long raiseLimits(long nowUs) {
        long nextUs = Long.MAX_VALUE;
        int raised = 0;
        Map<AlarmKey, Asked> earlier = askedByLimit;
        askedByLimit = new HashMap<>();
        for (Excursion excursion : context.state().excursions().all()) {
            long dueUs = Excursions.dueUs(excursion, nowUs);
            DeviceSpec unheard = dueUs <= nowUs ? unheardSensor(excursion, dueUs) : null;
            if (unheard != null && awaits(Excursions.keyOf(excursion), unheard, earlier, nowUs)) {
                nextUs = Math.min(nextUs, (nowUs / POLL_US + 1) * POLL_US);
            } else if (dueUs <= nowUs && raised++ < MOST_AT_ONCE) {
                raise(excursion, dueUs, unheard != null);
            } else {
                nextUs = Math.min(nextUs, dueUs);
            }
        }
        return nextUs;
    }

    private void raise(Excursion excursion, long dueUs, boolean isUnheard) {
        Alarm.Builder alarm = Alarm.newBuilder()
                .setKind(Excursions.ALARM_KIND)
                .setSubject(excursion.getLimit())
                .setText(excursion.getText() + (isUnheard ? ", when the sensor was last heard" : ""))
                .setSinceUs(context.wallUs(dueUs))
                .setCauseEnded(excursion.getOver());
        if (!excursion.getSide().isEmpty()) {
            alarm.setDetail(excursion.getSide())
                    .setUnacknowledgedUs(context.loop().wallUs());
        }
        context.log().record(Fact.newBuilder().setRaised(alarm));
    }

    /** The excursion's sensor, if a reading that ended it within its delay may still be on its way. */
    private @Nullable DeviceSpec unheardSensor(Excursion excursion, long dueUs) {
        String name = excursion.getLimit().substring(excursion.getLimit().indexOf(':') + 1);
        DeviceSpec sensor = context.plan().devices().get(name);
        if (sensor == null || excursion.getOver()) {
            return null;
        }

        long sampledUs = context.state().device(name).sampledUs();
        // The date of a reading that was made before it does not show that the rest of its backlog has come.
        long neededUs = excursion.getMadeEarlierUs() > 0 ? sampledUs + 1 : dueUs;
        boolean isHeard = sampledUs - excursion.getMadeEarlierUs() >= excursion.getDueSteadyUs()
                || watermarks.of(name) >= neededUs;
        return isHeard ? null : sensor;
    }

    /** Asks the sensor, and tells whether it still has time to answer. Each reading of a backlog starts that time again. */
    private boolean awaits(AlarmKey limit, DeviceSpec sensor, Map<AlarmKey, Asked> earlier, long nowUs) {
        long takenUs = context.state().device(sensor.getName()).sampledUs();
        Asked asked = earlier.get(limit);
        if (asked == null || asked.takenUs != takenUs) {
            asked = new Asked(takenUs, nowUs);
        }
        askedByLimit.put(limit, asked);
        watermarks.ask(sensor.getName(), true);
        return nowUs - asked.sinceUs < Math.min(MOST_PATIENCE_US, sensor.getWakePeriodMs() * 1000L + REACH_US);
    }

    private long endShelvings(long nowUs) {
        long nextUs = Long.MAX_VALUE;
        for (Shelving shelving : List.copyOf(context.state().shelvedAlarms().all())) {
            if (shelving.getUntilSteadyUs() <= nowUs) {
                ShelveOrders.end(
                        context,
                        shelving,
                        Acknowledge.newBuilder().setWhy("its time is up").build());
            } else {
                nextUs = Math.min(nextUs, shelving.getUntilSteadyUs());
            }
        }
        return nextUs;
    }

    /** A new leader has only the date to tell how long an alarm has waited. A wrong date can bring an escalation on, and delay it by its own time at most. */
    private long escalate(long nowUs) {
        ShardState state = context.state();
        Map<Calling, Long> waiting = new HashMap<>();
        AlarmsChanged.Builder due = AlarmsChanged.newBuilder();
        Stream.concat(state.conditions().all().stream(), state.alarms().all().stream())
                .filter(alarm ->
                        !alarm.hasAcknowledged() && state.shelvedAlarms().of(alarm) == null)
                .forEach(alarm -> {
                    AlarmPolicySpec policy = wideRoutes.nextEscalation(alarm, context.plan());
                    if (policy == null) {
                        return;
                    }
                    Calling calling = new Calling(
                            alarm.getId(),
                            alarm.getConditionId(),
                            alarm.getUnacknowledgedUs() != 0 ? alarm.getUnacknowledgedUs() : alarm.getSinceUs(),
                            policy.getEscalateAfterMs());
                    long waitedUs = calling.sinceWallUs == 0
                            ? 0
                            : Math.max(0, context.loop().wallUs() - calling.sinceWallUs);
                    long dueUs = escalations.getOrDefault(calling, nowUs - waitedUs + calling.afterMs * 1000);
                    if (dueUs > nowUs || due.getEscalatedCount() == MOST_AT_ONCE) {
                        waiting.put(calling, dueUs);
                    } else {
                        due.addEscalatedBuilder()
                                .setId(alarm.getId())
                                .setConditionId(alarm.getConditionId())
                                .setEscalatedTo(policy.getEscalateTo());
                    }
                });
        escalations = waiting;
        if (due.getEscalatedCount() > 0) {
            context.log().record(Fact.newBuilder().setAlarmsChanged(due));
        }
        return waiting.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
    }
}
