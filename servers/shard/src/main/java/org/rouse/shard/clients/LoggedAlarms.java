package org.rouse.shard.clients;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.AlarmIds;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Shelve;
import org.rouse.messages.proto.Shelving;
import org.rouse.rules.Limits;
import org.rouse.shard.firing.Watermarks;
import org.rouse.shard.home.LatchWaits;
import org.rouse.shard.inspect.Stamps;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.AlarmsChanged;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.state.AlarmPolicies;
import org.rouse.shard.state.Excursions;
import org.rouse.shard.state.RaisedAlarms;

/**
 * Keeps the alarms in the log in step with their causes, and shows only what is committed. So every leader shows the same alarms with
 * the same ids, and nobody acknowledges an id that the next leader could give to another alarm.
 *
 * <p>A cause is present, absent or unknown, and only an absent one ends its alarm. A condition is unknown, and shown as unconfirmed, while
 * {@linkplain HiddenConditions other trouble hides it}, or a new leader has not had the time to notice it.
 */
final class LoggedAlarms {
    private static final long LOOK_EVERY_US = 1_000_000;

    /** A status has a second in all. With a slower log it shows the alarms as they were last committed. */
    private static final long COMMIT_PATIENCE_US = 250_000;

    private static final int MOST_IN_A_FACT = 500;
    private static final long SOON_US = 30_000_000;

    /** The conditions that only a leader's memory holds, and how long its successor may take to notice each. */
    private static final Map<String, Long> NOTICED_WITHIN_US = Map.ofEntries(
            Map.entry("protocol", SOON_US),
            Map.entry("outdated", SOON_US),
            Map.entry("halted", SOON_US),
            Map.entry("in-doubt", SOON_US),
            Map.entry(LockedReadings.KIND, SOON_US),
            Map.entry(RaisedAlarms.BLOCKED, SOON_US),
            Map.entry("throttled", SOON_US),
            Map.entry(LatchWaits.ALARM_KIND, SOON_US),
            Map.entry("too-slow", SOON_US),
            Map.entry("slow-gateway", SOON_US),
            Map.entry("no-backup", SOON_US),
            Map.entry("expiring", SOON_US),
            Map.entry("expired", SOON_US),
            Map.entry("disk-low", SOON_US),
            Map.entry("disk-full", SOON_US),
            Map.entry("disk-slow", SOON_US),
            Map.entry("mixed-releases", SOON_US),
            Map.entry("history-full", SOON_US),
            Map.entry("crowded", 300_000_000L),
            Map.entry("battery", 3_600_000_000L));

    private final LeaderContext context;
    private final Supplier<List<Alarm>> conditions;
    private final Supplier<Predicate<Alarm>> lastingCauses;
    private final long tookOverUs;
    private final AlarmTimers timers;
    private final WideRoutes wideRoutes = new WideRoutes();
    private final Set<Long> unnoticed = new HashSet<>();
    private Set<Long> hidden = Set.of();
    private long lookedUs;
    private Listing proposed;
    private Listing committed;

    /** The committed one also follows each alarm that a later entry opens, changes or closes. */
    private record Listing(long changes, Map<Id, Alarm> alarms, List<Shelving> shelvings) {}

    private record Id(long raised, long condition) {
        static Id of(Alarm alarm) {
            return new Id(alarm.getId(), alarm.getConditionId());
        }
    }

    /** The state must hold only what is committed. */
    LoggedAlarms(
            LeaderContext context,
            Watermarks watermarks,
            Supplier<List<Alarm>> conditions,
            Supplier<Predicate<Alarm>> lastingCauses) {
        this.context = context;
        this.conditions = conditions;
        this.lastingCauses = lastingCauses;
        tookOverUs = context.steadyUs();
        lookedUs = tookOverUs;
        timers = new AlarmTimers(context, watermarks, wideRoutes, this::keepTime);
        context.state().conditions().all().stream()
                .filter(alarm -> NOTICED_WITHIN_US.containsKey(alarm.getKind()))
                .forEach(alarm -> unnoticed.add(alarm.getConditionId()));
        committed = listing();
        proposed = committed;
        context.state().conditions().observe(this::showWithItsEntry);
        context.state().alarms().observe(this::showWithItsEntry);
    }

    /** Logs those of these conditions that are not open, without waiting for the next look. */
    void open(List<Alarm> seen) {
        Set<String> subjects = seen.stream().map(Alarm::getSubject).collect(Collectors.toSet());
        List<Alarm> known = context.state().conditions().all().stream()
                .filter(alarm -> subjects.contains(alarm.getSubject()))
                .toList();
        List<Alarm> begun = new ConditionChanges(known, seen, context.loop().wallUs())
                .news().stream().filter(alarm -> alarm.getConditionId() == 0).toList();
        record(begun, List.of(), List.of());
    }

    void tick() {
        if (context.steadyUs() - lookedUs >= LOOK_EVERY_US) {
            look();
        } else if (!context.state().excursions().all().isEmpty()) {
            keepTime();
        }
    }

    /** Those that are committed. */
    List<Shelving> shelvings() {
        return committed.shelvings;
    }

    /** Gives the answer if it refuses. */
    @Nullable
    ShardReply shelve(Shelve order) {
        look();
        ShardReply refusal = ShelveOrders.obey(context, order, find(order.getAlarm()));
        keepTime();
        return refusal;
    }

    /** Gives the alarms as they are now, once that is committed. */
    void list(Consumer<List<Alarm>> reply) {
        look();
        if (committed.changes == proposed.changes) {
            reply.accept(shown());
            return;
        }
        AtomicBoolean isAnswered = new AtomicBoolean();
        Runnable answer = () -> {
            if (!isAnswered.getAndSet(true)) {
                reply.accept(shown());
            }
        };
        context.log().afterCommit(answer);
        context.log().hurry();
        context.agenda().after(COMMIT_PATIENCE_US, answer);
    }

    List<Alarm> shown() {
        return committed.alarms.values().stream()
                .map(alarm -> isUnconfirmed(alarm.getConditionId())
                        ? alarm.toBuilder().setUnconfirmed(true).build()
                        : alarm)
                .toList();
    }

    /** Gives the answer if it refuses. */
    @Nullable
    ShardReply acknowledge(Acknowledge request) {
        look();
        ShardReply.Builder refusal = ShardReply.newBuilder();
        Alarm alarm = find(request);
        if (request.getBy().length() > Limits.NAME_CHARS) {
            return refusal.setMistake("a name has at most " + Limits.NAME_CHARS + " characters")
                    .build();
        }
        if (alarm == null) {
            return refusal.setNotFound("no alarm " + AlarmIds.text(request) + " is open in " + context.building()
                            + "; it may have cleared, or somebody may have acknowledged it already")
                    .build();
        }

        if (!alarm.hasAcknowledged()) {
            if (request.hasShown() && !request.getShown().equals(AlarmIds.stamp(alarm))) {
                return refusal.setMistake(
                                Stamps.CHANGED + "it has been raised again. Look at it, and acknowledge it anew")
                        .build();
            }
            Acknowledge.Builder order = request.toBuilder().clearWhy().clearShown();
            context.log()
                    .record(Fact.newBuilder()
                            .setAcknowledged(order.setAtUs(context.loop().wallUs())));
            context.recordAction(
                    request.getBy(),
                    request.getWhy(),
                    "acknowledge",
                    alarm.getSubject(),
                    "alarm " + context.building() + ":" + AlarmIds.text(request)
                            + (alarm.getCount() > 1 ? ", raised " + alarm.getCount() + " times" : "") + ": "
                            + alarm.getText());
            showOnceCommitted();
        }
        return null;
    }

    private @Nullable Alarm find(Acknowledge order) {
        return order.getCondition() != 0
                ? context.state().conditions().find(order.getCondition())
                : context.state().alarms().find(order.getAlarm());
    }

    private void keepTime() {
        timers.run(changes(context));
        showOnceCommitted();
    }

    private void look() {
        lookedUs = context.steadyUs();
        context.log().latestVersion();
        ConditionChanges changes = new ConditionChanges(
                context.state().conditions().all(),
                conditions.get(),
                context.loop().wallUs());
        unnoticed.retainAll(idsOf(changes.unseen(), this::mayYetBeNoticed));
        hidden = idsOf(changes.unseen(), new HiddenConditions(context)::mayLast);
        List<Long> cleared = changes.unseen().stream()
                .map(Alarm::getConditionId)
                .filter(id -> !isUnconfirmed(id))
                .toList();
        record(changes.news(), cleared, endedCauses());
        context.state().shelvedAlarms().all().stream()
                .filter(shelving -> !shelving.hasDetail())
                .toList()
                .forEach(wide -> ShelveOrders.narrow(context, wide));
        keepTime();
    }

    private static Set<Long> idsOf(List<Alarm> conditions, Predicate<Alarm> wanted) {
        return conditions.stream().filter(wanted).map(Alarm::getConditionId).collect(Collectors.toSet());
    }

    private boolean isUnconfirmed(long conditionId) {
        return unnoticed.contains(conditionId) || hidden.contains(conditionId);
    }

    private void record(List<Alarm> news, List<Long> cleared, List<Long> ended) {
        if (!cleared.isEmpty() || !ended.isEmpty()) {
            record(AlarmsChanged.newBuilder().addAllCleared(cleared).addAllEnded(ended));
        }
        for (int from = 0; from < news.size(); from += MOST_IN_A_FACT) {
            record(AlarmsChanged.newBuilder()
                    .addAllNoticed(news.subList(from, Math.min(news.size(), from + MOST_IN_A_FACT))));
        }
    }

    private void record(AlarmsChanged.Builder changed) {
        context.log().recordLazily(Fact.newBuilder().setAlarmsChanged(changed));
    }

    private boolean mayYetBeNoticed(Alarm condition) {
        long withinUs = NOTICED_WITHIN_US.getOrDefault(condition.getKind(), 0L);
        long ledUs = context.steadyUs() - tookOverUs;
        return ledUs < withinUs && (ledUs < SOON_US || isInTheSite(condition.getSubject()));
    }

    private boolean isInTheSite(String deviceOrCell) {
        return context.plan().devices().containsKey(deviceOrCell)
                || !context.plan().namesIn(deviceOrCell).isEmpty();
    }

    /** No cause ends in a pause, where a restore may have brought back only some of the site and its state. */
    private List<Long> endedCauses() {
        List<Alarm> lasting = context.state().alarms().all().stream()
                .filter(alarm -> RaisedAlarms.lasts(alarm) && !alarm.getKind().equals(Excursions.ALARM_KIND))
                .toList();
        return lasting.isEmpty() || context.isPaused()
                ? List.of()
                : lasting.stream()
                        .filter(lastingCauses.get().negate())
                        .map(Alarm::getId)
                        .toList();
    }

    private void showOnceCommitted() {
        if (changes(context) != proposed.changes) {
            Listing next = listing();
            proposed = next;
            context.log().afterCommit(() -> committed = next);
        }
    }

    /** A listing waits for all that is in the log when it is made, which may be much more than the entry that a client has been told of. */
    private void showWithItsEntry(@Nullable Alarm before, @Nullable Alarm after) {
        Alarm next = after == null ? null : described(after);
        context.log().afterCommit(() -> {
            if (before != null && (next == null || !Id.of(next).equals(Id.of(before)))) {
                committed.alarms.remove(Id.of(before));
            }
            if (next != null) {
                committed.alarms.put(Id.of(next), next);
            }
        });
    }

    private static long changes(LeaderContext context) {
        return context.state().conditions().changes()
                + context.state().alarms().changes()
                + context.plan().source().getVersion();
    }

    private Listing listing() {
        Map<Id, Alarm> alarms = new LinkedHashMap<>();
        context.state().conditions().all().forEach(alarm -> alarms.put(Id.of(alarm), described(alarm)));
        context.state().alarms().all().forEach(alarm -> alarms.put(Id.of(alarm), described(alarm)));
        return new Listing(
                changes(context),
                alarms,
                context.state().shelvedAlarms().all().stream()
                        .map(shelving -> dated(context, shelving))
                        .toList());
    }

    private Alarm described(Alarm alarm) {
        boolean isOfAnEarlierVersion =
                alarm.getConditionId() == 0 && !alarm.getCauseEnded() && !RaisedAlarms.lasts(alarm);
        Alarm.Builder described = AlarmPolicies.described(
                isOfAnEarlierVersion ? alarm.toBuilder().setCauseEnded(true).build() : alarm, context.state());
        described.addAllAlsoRoutes(wideRoutes.of(described.build(), context.plan()));
        return (described.hasShelved() ? described.setShelved(dated(context, described.getShelved())) : described)
                .build();
    }

    private static Shelving dated(LeaderContext context, Shelving shelving) {
        return shelving.toBuilder()
                .setUntilUs(context.wallUs(shelving.getUntilSteadyUs()))
                .build();
    }
}
