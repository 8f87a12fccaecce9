package org.rouse.shard.state;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.rules.AlarmText;
import org.rouse.rules.Names;
import org.rouse.shard.proto.StateImage;

/** The alarms that wait for a person and that nobody has acknowledged, oldest first. */
public final class RaisedAlarms {
    /** The kind of those that committed {@code alarm} lines have raised. */
    public static final String KIND = "raised";

    /** The kind of those that tell of an internal error. */
    public static final String ERROR = "error";

    private static final int MOST = 2_000;
    private static final Cause OVERFLOW =
            new Cause(KIND, Names.ALARMS, "more alarms were raised than can be kept; the history has them all");

    private record Cause(String kind, String subject, String text) {}

    private final Map<Cause, Alarm> open = new LinkedHashMap<>();
    private long lastId;

    public Collection<Alarm> all() {
        return Collections.unmodifiableCollection(open.values());
    }

    public long lastId() {
        return lastId;
    }

    public @Nullable Alarm find(long id) {
        return open.values().stream()
                .filter(alarm -> alarm.getId() == id)
                .findAny()
                .orElse(null);
    }

    void raise(Decision commit) {
        for (Op op : commit.getOpsList()) {
            if (op.getBag().equals(Names.ALARMS)) {
                Cause cause = new Cause(
                        KIND,
                        commit.hasRule() ? commit.getRule() : commit.getKey(),
                        AlarmText.of(Protos.tuple(op.getEntry().getTuple())));
                count(cause, commit.getProposedUs(), MOST);
            }
        }
    }

    /** A flood of {@code alarm} lines leaves room for the failures of rules, and one of those for internal errors. Gives its id. */
    long raise(Alarm alarm, int factVersion) {
        return count(
                causeOf(alarm),
                alarm.getSinceUs(),
                (factVersion >= 3 && alarm.getKind().equals(ERROR) ? 3 : 2) * MOST);
    }

    void startAbove(long id) {
        lastId = Math.max(lastId, id);
    }

    void acknowledge(long id) {
        open.values().removeIf(alarm -> alarm.getId() == id);
    }

    void writeTo(StateImage.Builder image) {
        image.addAllRaised(open.values()).setAlarmsRaised(lastId);
    }

    void readFrom(StateImage image) {
        image.getRaisedList().forEach(alarm -> open.put(causeOf(alarm), alarm));
        lastId = image.getAlarmsRaised();
    }

    void writeTo(BuildingImage.Oversight.Builder backup) {
        backup.setAlarmsRaised(lastId);
        open.values().forEach(alarm -> backup.addAlarmsBuilder()
                .setKind(alarm.getKind())
                .setSubject(alarm.getSubject())
                .setText(alarm.getText())
                .setSinceUs(alarm.getSinceUs())
                .setId(alarm.getId())
                .setCount(alarm.getCount()));
    }

    /** Those that are open stay so. One from the backup keeps its id, unless this shard has given that out. */
    void restore(BuildingImage.Oversight backup) {
        long givenOut = lastId;
        lastId = Math.max(lastId, backup.getAlarmsRaised());
        for (BuildingImage.Raised saved : backup.getAlarmsList()) {
            open.computeIfAbsent(
                    new Cause(saved.getKind(), saved.getSubject(), saved.getText()), cause -> Alarm.newBuilder()
                            .setKind(cause.kind)
                            .setSubject(cause.subject)
                            .setText(cause.text)
                            .setSinceUs(saved.getSinceUs())
                            .setId(saved.getId() > givenOut ? saved.getId() : ++lastId)
                            .setCount(saved.getCount())
                            .build());
        }
    }

    private static Cause causeOf(Alarm alarm) {
        return new Cause(alarm.getKind(), alarm.getSubject(), alarm.getText());
    }

    private long count(Cause given, long wallUs, int room) {
        Cause cause = open.size() < room || open.containsKey(given) ? given : OVERFLOW;
        Alarm known = open.get(cause);
        Alarm.Builder alarm = known != null
                ? known.toBuilder()
                : Alarm.newBuilder()
                        .setKind(cause.kind)
                        .setId(++lastId)
                        .setSubject(cause.subject)
                        .setText(cause.text)
                        .setSinceUs(wallUs);
        open.put(cause, alarm.setCount(alarm.getCount() + 1).build());
        return alarm.getId();
    }
}
