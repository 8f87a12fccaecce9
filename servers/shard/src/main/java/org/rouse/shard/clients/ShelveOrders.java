package org.rouse.shard.clients;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.AlarmIds;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.Shelve;
import org.rouse.messages.proto.Shelving;
import org.rouse.rules.Durations;
import org.rouse.shard.inspect.Stamps;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.AlarmsChanged;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.state.AlarmKey;
import org.rouse.shard.state.ShelvedAlarms;

/** Shelves alarms, and takes them off the shelf. Each goes into the audit. */
final class ShelveOrders {
    private static final int MOST_SHELVED = 2_000;

    private ShelveOrders() {}

    /** The alarm is null if it is not open. Gives the answer if it refuses. */
    static @Nullable ShardReply obey(LeaderContext context, Shelve order, @Nullable Alarm alarm) {
        ShardReply.Builder refusal = ShardReply.newBuilder();
        Acknowledge asker = order.getAlarm();
        String id = AlarmIds.text(asker);
        ShelvedAlarms shelved = context.state().shelvedAlarms();
        Shelving known = alarm != null
                ? shelved.of(alarm)
                : shelved.all().stream()
                        .filter(one -> one.getId().equals(id))
                        .findFirst()
                        .orElse(null);

        if (alarm == null && known == null) {
            return refusal.setNotFound(
                            "no alarm " + id + " is open or shelved in " + context.building() + "; it may have cleared")
                    .build();
        }
        if (asker.hasShown()
                && !asker.getShown().equals(AlarmIds.stamp(known))
                && (known != null || order.getForMs() > 0)) {
            return refusal.setMistake(Stamps.CHANGED + standing(known, context)).build();
        }
        if (order.getForMs() == 0) {
            if (known != null) {
                end(context, known, asker);
            }
            return null;
        }
        if (asker.getWhy().isBlank()) {
            return refusal.setMistake("an alarm is shelved only with a reason; give --why")
                    .build();
        }
        if (known == null && shelved.all().size() >= MOST_SHELVED) {
            return refusal.setMistake(context.building() + " has " + MOST_SHELVED
                            + " shelved alarms, which is the most; unshelve some")
                    .build();
        }
        Shelving.Builder shelving = alarm == null
                ? requireNonNull(known).toBuilder()
                : Shelving.newBuilder()
                        .setKind(alarm.getKind())
                        .setSubject(alarm.getSubject())
                        .setId(id);
        if (alarm != null) {
            shelving.setDetail(AlarmKey.of(alarm).detail());
        }
        record(
                context,
                shelving.setBy(asker.getBy())
                        .setWhy(asker.getWhy())
                        .setUntilSteadyUs(context.steadyUs() + order.getForMs() * 1000),
                asker,
                "shelve",
                ", for " + Durations.print(Duration.ofMillis(order.getForMs())));
        return null;
    }

    private static String standing(@Nullable Shelving shelving, LeaderContext context) {
        if (shelving == null) {
            return "it is no longer shelved";
        }
        Duration left = Duration.ofSeconds(Math.max(1, (shelving.getUntilSteadyUs() - context.steadyUs()) / 1_000_000));
        return shelving.getBy() + " has shelved it for another " + Durations.print(left);
    }

    /** A shelving from before an upgrade comes to cover only the alarm that was chosen. */
    static void narrow(LeaderContext context, Shelving wide) {
        String detail = Stream.concat(
                        context.state().alarms().all().stream(), context.state().conditions().all().stream())
                .filter(alarm -> wide.getId().equals(AlarmIds.text(alarm)))
                .map(alarm -> AlarmKey.of(alarm).detail())
                .findFirst()
                .orElse("");
        context.log()
                .record(Fact.newBuilder()
                        .setAlarmsChanged(AlarmsChanged.newBuilder()
                                .addShelved(wide.toBuilder().clearUntilSteadyUs())
                                .addShelved(wide.toBuilder().setDetail(detail))));
    }

    static void end(LeaderContext context, Shelving shelving, Acknowledge asker) {
        record(context, shelving.toBuilder().clearUntilSteadyUs(), asker, "unshelve", "");
    }

    private static void record(
            LeaderContext context, Shelving.Builder shelving, Acknowledge asker, String verb, String time) {
        context.log()
                .record(Fact.newBuilder()
                        .setAlarmsChanged(AlarmsChanged.newBuilder().addShelved(shelving)));
        context.recordAction(
                asker.getBy(),
                asker.getWhy(),
                verb,
                shelving.getSubject(),
                "alarm " + context.building() + ":" + shelving.getId() + ", " + shelving.getKind() + time);
    }
}
