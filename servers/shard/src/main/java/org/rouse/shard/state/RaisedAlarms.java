package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.AlarmOrBuilder;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.rules.AlarmText;
import org.rouse.rules.Names;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.StateImage;

/**
 * The alarms that wait for a person, oldest first. One closes when it has been acknowledged and its cause has ended, in either order.
 *
 * <pre>
 * raised --acknowledged--> marked --its cause ends--> closed
 * raised --its cause ends--> ended --acknowledged--> closed
 * marked --raised by another match--> raised;   ended --raised again--> raised
 * </pre>
 *
 * <p>Most kinds tell of something that is over, and so begin as ended. Before cluster version 4 all did.
 */
public final class RaisedAlarms {
    /** The kind of those that committed {@code alarm} lines have raised. */
    public static final String KIND = "raised";

    /** The kind of those that tell of an internal error. */
    public static final String ERROR = "error";

    /** The kind of those that tell of a {@code safety} rule that is due and cannot commit. */
    public static final String BLOCKED = "blocked";

    /** The kind of those that tell of a rule whose {@code when} cannot be worked out. */
    public static final String UNWORKABLE = "unworkable";

    /** The cluster version from which the log holds the whole life of every alarm. */
    public static final int LIVES_VERSION = 4;

    private static final Set<String> LASTING_KINDS = Set.of(KIND, BLOCKED, UNWORKABLE);
    private static final int MOST = 2_000;
    private static final Cause OVERFLOW =
            new Cause(KIND, Names.ALARMS, "more alarms were raised than can be kept; the history has them all");

    private record Cause(String kind, String subject, String text) {}

    private final Map<Cause, Alarm> open = new LinkedHashMap<>();
    private long lastId;
    private long changes;

    /** Whether the log has the alarm's cause as lasting. Its subject is then a rule. */
    public static boolean lasts(Alarm alarm) {
        return !alarm.getCauseEnded() && LASTING_KINDS.contains(alarm.getKind());
    }

    public Collection<Alarm> all() {
        return Collections.unmodifiableCollection(open.values());
    }

    /** A count that rises with each change. It is not stored. */
    public long changes() {
        return changes;
    }

    public @Nullable Alarm find(long id) {
        return open.values().stream()
                .filter(alarm -> alarm.getId() == id)
                .findAny()
                .orElse(null);
    }

    /** A rule has one match at a time, so what a firing raises takes over the cause from what its earlier firings did. */
    void raise(Decided decided, int factVersion, ShardState.Listener listener) {
        Decision commit = decided.getDecision();
        String subject = commit.hasRule() ? commit.getRule() : commit.getKey();
        boolean isOfAMatch = decided.getMark().getMatching();
        List<Long> raised = new ArrayList<>(0);
        for (Op op : commit.getOpsList()) {
            if (op.getBag().equals(Names.ALARMS)) {
                Alarm.Builder alarm = Alarm.newBuilder()
                        .setKind(KIND)
                        .setSubject(subject)
                        .setText(AlarmText.of(Protos.tuple(op.getEntry().getTuple())))
                        .setSinceUs(commit.getProposedUs())
                        .setCauseEnded(!isOfAMatch)
                        .setMatchSteadyUs(decided.getMark().getSinceSteadyUs());
                raised.add(count(alarm.build(), MOST, factVersion));
            }
        }
        if (isOfAMatch && !raised.isEmpty() && factVersion >= LIVES_VERSION) {
            end(
                    alarm -> alarm.getKind().equals(KIND)
                            && alarm.getSubject().equals(subject)
                            && !raised.contains(alarm.getId()),
                    listener);
        }
    }

    /** A flood of {@code alarm} lines leaves room for the failures of rules, and one of those for internal errors. Gives its id. */
    long raise(Alarm alarm, int factVersion) {
        return count(alarm, (factVersion >= 3 && alarm.getKind().equals(ERROR) ? 3 : 2) * MOST, factVersion);
    }

    void startAbove(long id) {
        lastId = Math.max(lastId, id);
    }

    /** The first acknowledgement is the one that is shown. */
    void acknowledge(Acknowledge order, int factVersion, ShardState.Listener listener) {
        Alarm alarm = find(order.getAlarm());
        if (alarm == null) {
            return;
        }
        if (factVersion < LIVES_VERSION || !lasts(alarm)) {
            close(alarm, listener);
        } else {
            put(OpenConditions.marked(alarm, order));
        }
    }

    void end(Set<Long> ids, ShardState.Listener listener) {
        end(alarm -> ids.contains(alarm.getId()), listener);
    }

    private void end(Predicate<Alarm> hasEnded, ShardState.Listener listener) {
        for (Alarm alarm : open.values().stream()
                .filter(RaisedAlarms::lasts)
                .filter(hasEnded)
                .toList()) {
            if (alarm.hasAcknowledged()) {
                close(alarm, listener);
            } else {
                put(alarm.toBuilder().setCauseEnded(true).build());
            }
        }
    }

    private void put(Alarm alarm) {
        open.put(causeOf(alarm), alarm);
        changes++;
    }

    private void close(Alarm alarm, ShardState.Listener listener) {
        open.remove(causeOf(alarm));
        changes++;
        listener.alarmClosed(alarm);
    }

    void writeTo(StateImage.Builder image) {
        image.addAllRaised(open.values()).setAlarmsRaised(lastId);
    }

    void readFrom(StateImage image) {
        image.getRaisedList().forEach(this::put);
        lastId = image.getAlarmsRaised();
    }

    void writeTo(BuildingImage.Oversight.Builder backup) {
        backup.setAlarmsRaised(lastId);
        for (Alarm alarm : open.values()) {
            BuildingImage.Raised.Builder saved = backup.addAlarmsBuilder()
                    .setKind(alarm.getKind())
                    .setSubject(alarm.getSubject())
                    .setText(alarm.getText())
                    .setSinceUs(alarm.getSinceUs())
                    .setId(alarm.getId())
                    .setCount(alarm.getCount())
                    .setCauseEnded(alarm.getCauseEnded());
            if (alarm.hasAcknowledged()) {
                saved.setAcknowledgedBy(alarm.getAcknowledged().getBy())
                        .setAcknowledgedUs(alarm.getAcknowledged().getAtUs());
            }
        }
    }

    /** Those that are open stay so. One from the backup keeps its id, unless this shard has given that out. */
    void restore(BuildingImage.Oversight backup) {
        long givenOut = lastId;
        lastId = Math.max(lastId, backup.getAlarmsRaised());
        for (BuildingImage.Raised saved : backup.getAlarmsList()) {
            if (open.containsKey(new Cause(saved.getKind(), saved.getSubject(), saved.getText()))) {
                continue;
            }
            Alarm.Builder alarm = Alarm.newBuilder()
                    .setKind(saved.getKind())
                    .setSubject(saved.getSubject())
                    .setText(saved.getText())
                    .setSinceUs(saved.getSinceUs())
                    .setId(saved.getId() > givenOut ? saved.getId() : ++lastId)
                    .setCount(saved.getCount())
                    .setCauseEnded(saved.getCauseEnded());
            if (saved.hasAcknowledgedBy()) {
                alarm.getAcknowledgedBuilder().setBy(saved.getAcknowledgedBy()).setAtUs(saved.getAcknowledgedUs());
            }
            put(alarm.build());
        }
    }

    private static Cause causeOf(Alarm alarm) {
        return new Cause(alarm.getKind(), alarm.getSubject(), alarm.getText());
    }

    private long count(Alarm given, int room, int factVersion) {
        boolean fits = open.size() < room || open.containsKey(causeOf(given));
        Cause cause = fits ? causeOf(given) : OVERFLOW;
        Alarm known = open.get(cause);
        Alarm.Builder alarm = known != null
                ? known.toBuilder()
                : Alarm.newBuilder()
                        .setKind(cause.kind)
                        .setId(++lastId)
                        .setSubject(cause.subject)
                        .setText(cause.text)
                        .setSinceUs(given.getSinceUs());
        if (factVersion >= LIVES_VERSION) {
            if (!isOfTheSameCause(given, alarm)) {
                alarm.clearAcknowledged();
            }
            alarm.setCauseEnded(!fits || !lasts(given)).setMatchSteadyUs(given.getMatchSteadyUs());
        }
        put(alarm.setCount(alarm.getCount() + 1).build());
        return alarm.getId();
    }

    /** Each leader raises a rule's lasting failure anew, and one match fires again for each new value. Neither is news. */
    private static boolean isOfTheSameCause(Alarm given, AlarmOrBuilder known) {
        return lasts(given)
                && (!given.getKind().equals(KIND)
                        || (given.getMatchSteadyUs() != 0 && given.getMatchSteadyUs() == known.getMatchSteadyUs()));
    }
}
