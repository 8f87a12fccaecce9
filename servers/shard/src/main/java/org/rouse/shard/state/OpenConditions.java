package org.rouse.shard.state;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Acknowledgement;
import org.rouse.messages.proto.Alarm;
import org.rouse.shard.proto.AlarmsChanged;
import org.rouse.shard.proto.StateImage;

/**
 * The alarms that clear by themselves, oldest first. An acknowledgement only marks one, and a cause that returns is a new alarm.
 * A backup leaves them out, since the restored building looks at its plant afresh.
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
                open.computeIfPresent(noticed.getConditionId(), (id, known) -> known.toBuilder()
                        .setText(noticed.getText())
                        .build());
            }
        }
        changes++;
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
