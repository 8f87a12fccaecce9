package org.rouse.shard.state;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Acknowledgement;
import org.rouse.messages.proto.Alarm;
import org.rouse.shard.proto.AlarmsChanged;
import org.rouse.shard.proto.StateImage;

/**
 * The alarms that clear by themselves, oldest first. An acknowledgement only marks one, and a cause that returns is a new alarm.
 */
public final class OpenConditions {
    private final Map<Long, Alarm> open = new LinkedHashMap<>();
    private long lastId;
    private long changes;
    private AlarmObserver observer = (before, after) -> {};

    public void observe(AlarmObserver newObserver) {
        observer = newObserver;
    }

    public Collection<Alarm> all() {
        return Collections.unmodifiableCollection(open.values());
    }

    public @Nullable Alarm find(long id) {
        return open.get(id);
    }

    /** A count that rises with each change. It is not stored. */
    public long changes() {
        return changes;
    }

    void follow(AlarmsChanged changed) {
        changed.getClearedList().stream()
                .map(open::remove)
                .filter(Objects::nonNull)
                .forEach(alarm ->
                        observer.changed(alarm.toBuilder().setCauseEnded(true).build(), null));
        for (Alarm order : changed.getEscalatedList()) {
            Alarm known = open.get(order.getConditionId());
            if (known != null) {
                Alarm escalated =
                        known.toBuilder().setEscalatedTo(order.getEscalatedTo()).build();
                observer.changed(open.put(order.getConditionId(), escalated), escalated);
            }
        }
        for (Alarm noticed : changed.getNoticedList()) {
            if (noticed.getConditionId() == 0) {
                lastId++;
                open.put(lastId, noticed.toBuilder().setConditionId(lastId).build());
                observer.changed(null, open.get(lastId));
            } else {
                open.computeIfPresent(noticed.getConditionId(), (id, known) -> reworded(known, noticed));
            }
        }
        changes++;
    }

    private static Alarm reworded(Alarm known, Alarm noticed) {
        Alarm.Builder alarm = known.toBuilder().setText(noticed.getText());
        return (noticed.hasDetail() ? alarm.setDetail(noticed.getDetail()) : alarm).build();
    }

    /** Those that are open stay as they are. One from the backup keeps its id, unless this shard has given that out. */
    void restore(List<Alarm> saved) {
        Set<AlarmKey> own = open.values().stream().map(AlarmKey::ofCondition).collect(Collectors.toSet());
        long givenOut = lastId;
        saved.forEach(alarm -> startAbove(alarm.getConditionId()));
        for (Alarm alarm : saved) {
            if (!own.contains(AlarmKey.ofCondition(alarm))) {
                long id = alarm.getConditionId() > givenOut ? alarm.getConditionId() : ++lastId;
                open.put(id, alarm.toBuilder().setConditionId(id).build());
                observer.changed(null, open.get(id));
                changes++;
            }
        }
    }

    void rename(AlarmRenames renames) {
        open.replaceAll((id, alarm) -> renames.renamed(alarm));
    }

    void acknowledge(Acknowledge order) {
        open.computeIfPresent(order.getCondition(), (id, alarm) -> marked(alarm, order));
        changes++;
    }

    static Alarm marked(Alarm alarm, Acknowledge order) {
        return alarm.hasAcknowledged()
                ? alarm
                : alarm.toBuilder()
                        .setAcknowledged(Acknowledgement.newBuilder()
                                .setBy(order.getBy())
                                .setAtUs(order.getAtUs()))
                        .build();
    }

    void startAbove(long id) {
        lastId = Math.max(lastId, id);
    }

    void writeTo(StateImage.Builder image) {
        image.addAllConditions(open.values()).setConditionsNoticed(lastId);
    }

    void readFrom(StateImage image) {
        image.getConditionsList().forEach(alarm -> open.put(alarm.getConditionId(), alarm));
        lastId = image.getConditionsNoticed();
    }
}
