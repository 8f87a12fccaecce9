package org.rouse.shard.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Acknowledge;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.AlarmOrBuilder;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.AlarmNumbers;
import org.rouse.rules.AlarmText;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.StateImage;
import org.rouse.tuples.Tuple;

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

    private static final Set<String> LASTING_KINDS = Set.of(KIND, BLOCKED, UNWORKABLE, Excursions.ALARM_KIND);
    private static final int MOST = 2_000;

    /** The cluster version from which no other kind of alarm takes the room of {@code safety}'s lines, or of Rouse's own kinds. */
    private static final int OWN_ROOM_VERSION = 7;

    private static final String NO_ROOM =
            "more alarms were raised than the building can keep; the history has them all";
    private static final Alarm OVERFLOW = Alarm.newBuilder()
            .setKind(KIND)
            .setSubject(Names.ALARMS)
            .setText("more alarms were raised than can be kept; the history has them all")
            .build();

    private final Map<AlarmKey, Alarm> open = new LinkedHashMap<>();
    private long lastId;
    private long changes;
    private AlarmObserver observer = (before, after) -> {};

    /** Whether the log has the alarm's cause as lasting. Its subject is then a rule. */
    public static boolean lasts(Alarm alarm) {
        return !alarm.getCauseEnded() && LASTING_KINDS.contains(alarm.getKind());
    }

    /** Whether it is the one alarm that counted all those for which there was no room, before cluster version 6. */
    public static boolean isOverflow(AlarmOrBuilder alarm) {
        return alarm.getSubject().equals(OVERFLOW.getSubject())
                && alarm.getText().equals(OVERFLOW.getText());
    }

    public void observe(AlarmObserver newObserver) {
        observer = newObserver;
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

    @Nullable
    Alarm find(AlarmKey key) {
        return open.get(key);
    }

    /** For a limit's alarm from before cluster version 5. It stays the same alarm, so no observer hears of this. */
    void giveSide(AlarmKey sideless) {
        Alarm older = open.remove(sideless);
        if (older != null) {
            open.put(AlarmKey.ofRaised(withSide(older)), withSide(older));
            changes++;
        }
    }

    /** An alarm that is about to open must find the one that it repeats, though either may be from before an upgrade. */
    private Alarm inThisVersion(Alarm alarm, int factVersion) {
        if (factVersion < AlarmKey.DETAILS_VERSION) {
            return alarm;
        }
        giveSide(LimitSide.EITHER.keyOf(alarm.getSubject()));
        return withSide(alarm);
    }

    static Alarm withSide(Alarm alarm) {
        return alarm.getKind().equals(Excursions.ALARM_KIND) && !alarm.hasDetail()
                ? alarm.toBuilder()
                        .setDetail(LimitSide.toldBy(alarm.getText()).detail)
                        .build()
                : alarm;
    }

    /** One keeps its old name if another alarm, which stays, has the new one. */
    void rename(AlarmRenames renames) {
        List<Alarm> before = List.copyOf(open.values());
        Set<AlarmKey> staying = before.stream()
                .filter(alarm -> renames.renamed(alarm).equals(alarm))
                .map(AlarmKey::ofRaised)
                .collect(Collectors.toSet());
        open.clear();
        for (Alarm alarm : before) {
            Alarm next = staying.contains(AlarmKey.ofRaised(renames.renamed(alarm))) ? alarm : renames.renamed(alarm);
            open.put(AlarmKey.ofRaised(next), next);
        }
    }

    void escalate(Alarm order) {
        Alarm known = order.getId() == 0 ? null : find(order.getId());
        if (known != null) {
            put(known.toBuilder().setEscalatedTo(order.getEscalatedTo()).build());
        }
    }

    /**
     * A firing ends only the alarm that an earlier match raised in the same words, or that its own did with another unclear number. It proves nothing
     * about another room's, whose cause the leader looks at. Cluster version 4 ended them all.
     */
    void raise(Decided decided, Plan plan, int factVersion, ShardState.Listener listener) {
        Decision commit = decided.getDecision();
        String subject = commit.hasRule() ? commit.getRule() : commit.getKey();
        boolean isOfAMatch = decided.getMark().getMatching();
        List<Long> raised = new ArrayList<>(0);
        List<String> told = new ArrayList<>(0);
        Set<Long> outgrown = new HashSet<>(0);
        for (Op op : commit.getOpsList()) {
            if (op.getBag().equals(Names.ALARMS)) {
                Alarm.Builder alarm = Alarm.newBuilder()
                        .setKind(KIND)
                        .setSubject(subject)
                        .setText(textOf(op))
                        .setSinceUs(commit.getProposedUs())
                        .setCauseEnded(!isOfAMatch)
                        .setMatchSteadyUs(decided.getMark().getSinceSteadyUs());
                if (isOfAMatch && factVersion >= LIVES_VERSION) {
                    Tuple values = Protos.tuple(op.getEntry().getTuple());
                    Rule rule = plan.rules().get(decided.getMark().getRule());
                    AlarmNumbers numbers = rule == null ? null : plan.alarmNumbers(rule, factVersion);
                    if (factVersion >= AlarmKey.DETAILS_VERSION) {
                        alarm.setWording(numbers == null ? alarm.getText() : numbers.wording(values));
                    }
                    String wording = alarm.hasWording() ? alarm.getWording() : AlarmText.wording(values, place -> true);
                    told.add(wording);
                    if (rule != null
                            && numbers != null
                            && !numbers.looseWording(values).equals(numbers.wording(values))) {
                        UnclearAlarms alike =
                                new UnclearAlarms(all(), rule, numbers, decided.getMark(), values, raised);
                        outgrown.addAll(alike.outgrown());
                        Alarm host = alike.hostFor(alarm.getWording());
                        if (host == null) {
                            takeForANewCause(alarm.build());
                        } else {
                            alarm.setLatestText(host.getText().equals(alarm.getText()) ? "" : alarm.getText())
                                    .setText(host.getText())
                                    .setWording(host.getWording());
                            if (decided.getIsForANewName() && host.hasAcknowledged()) {
                                takeForANewCause(host);
                            }
                        }
                    } else {
                        joinEarlierFiring(alarm, wording, decided, raised);
                        if (numbers != null
                                && alarm.hasWording()
                                && hasReturned(alarm.build(), values, numbers, decided, raised)) {
                            takeForANewCause(alarm.build());
                        }
                    }
                }
                raised.add(count(alarm.build(), roomFor(decided, plan, factVersion), commit.hasRule(), factVersion));
            }
        }
        if (isOfAMatch && !raised.isEmpty() && factVersion >= LIVES_VERSION) {
            end(
                    alarm -> alarm.getKind().equals(KIND)
                            && alarm.getSubject().equals(subject)
                            && !raised.contains(alarm.getId())
                            && (factVersion < AlarmKey.DETAILS_VERSION
                                    || outgrown.contains(alarm.getId())
                                    || told.stream()
                                            .anyMatch(wording -> AlarmText.hasWording(alarm.getText(), wording))),
                    listener);
        }
    }

    /** A flood of lesser alarms leaves room for those of {@code safety}. */
    private int roomFor(Decided decided, Plan plan, int factVersion) {
        if (open.size() >= MOST && factVersion >= OWN_ROOM_VERSION && decided.getUrgency() == Urgency.SAFETY) {
            return MOST
                    + MOST / 2
                    + count(alarm ->
                            !alarm.getKind().equals(KIND) || alarm.getText().equals(NO_ROOM));
        }
        boolean usesTheReserve = open.size() >= MOST
                && factVersion >= AlarmKey.DETAILS_VERSION
                && plan.rules().values().stream()
                        .anyMatch(rule -> rule.priority() == Priority.SAFETY
                                && rule.name().equals(decided.getDecision().getRule()));
        return usesTheReserve ? MOST + MOST / 2 : MOST;
    }

    private int count(Predicate<Alarm> counted) {
        return (int) open.values().stream().filter(counted).count();
    }

    /** A new reading in one match adds to its alarm. Other words, such as another device's name, tell of another cause. */
    private void joinEarlierFiring(Alarm.Builder alarm, String wording, Decided decided, List<Long> taken) {
        List<String> texts = decided.getDecision().getOpsList().stream()
                .filter(op -> op.getBag().equals(Names.ALARMS))
                .map(RaisedAlarms::textOf)
                .toList();
        List<Alarm> ofTheMatch = open.values().stream()
                .filter(known -> (decided.getContinuesAlarms() || known.getMatchSteadyUs() == alarm.getMatchSteadyUs())
                        && known.getKind().equals(KIND)
                        && known.getSubject().equals(alarm.getSubject())
                        && lasts(known))
                .toList();
        if (ofTheMatch.stream().noneMatch(known -> known.getText().equals(alarm.getText()))) {
            ofTheMatch.stream()
                    .filter(known -> !texts.contains(known.getText()) && !taken.contains(known.getId()))
                    .filter(known -> AlarmText.hasWording(known.getText(), wording))
                    .findFirst()
                    .ifPresent(known -> alarm.setLatestText(alarm.getText()).setText(known.getText()));
        }
    }

    /** A name that nobody watches may have gone and come back if the rule has told of another since, in its place. */
    private boolean hasReturned(Alarm given, Tuple values, AlarmNumbers numbers, Decided decided, List<Long> taken) {
        if (decided.getIsForANewName()) {
            return numbers.haveAName(values);
        }
        Alarm known = open.get(AlarmKey.ofRaised(given));
        return known != null
                && decided.getMark().getOthersCount() == 0
                && numbers.haveAnUnwatchedName(values)
                && open.values().stream()
                        .anyMatch(other -> other.getKind().equals(KIND)
                                && other.getSubject().equals(known.getSubject())
                                && !taken.contains(other.getId())
                                && other.getRaisedUs() > known.getRaisedUs());
    }

    /** If an alarm with that key is open, its next raising calls people again. */
    private void takeForANewCause(Alarm given) {
        open.computeIfPresent(
                AlarmKey.ofRaised(given),
                (key, known) -> known.toBuilder().clearMatchSteadyUs().build());
    }

    private static String textOf(Op op) {
        return AlarmText.of(Protos.tuple(op.getEntry().getTuple()));
    }

    /** A flood of {@code alarm} lines leaves room for the failures of rules, and one of those for internal errors. Gives its id. */
    long raise(Alarm given, int factVersion) {
        Alarm alarm = inThisVersion(given, factVersion);
        boolean isError = alarm.getKind().equals(ERROR);
        int room = (factVersion >= 3 && isError ? 3 : 2) * MOST;
        if (open.size() >= room && factVersion >= OWN_ROOM_VERSION) {
            // The first of a kind about its subject takes no more room than the alarm that would count it.
            boolean isFirst = !isError
                    && count(other -> other.getKind().equals(alarm.getKind())
                                    && other.getSubject().equals(alarm.getSubject()))
                            == 0;
            room = isFirst
                    ? Integer.MAX_VALUE
                    : MOST
                            + count(other -> isError
                                    ? !other.getKind().equals(ERROR)
                                    : other.getKind().equals(KIND)
                                            || other.getKind().equals(Excursions.ALARM_KIND));
        }
        return count(alarm, room, !isError, factVersion);
    }

    long lastId() {
        return lastId;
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

    void end(Predicate<Alarm> hasEnded, ShardState.Listener listener) {
        for (Alarm alarm : open.values().stream()
                .filter(RaisedAlarms::lasts)
                .filter(hasEnded)
                .toList()) {
            put(alarm.toBuilder().setCauseEnded(true).clearUnconfirmed().build());
            if (alarm.hasAcknowledged()) {
                close(alarm, listener);
            }
        }
    }

    private void put(Alarm alarm) {
        observer.changed(open.put(AlarmKey.ofRaised(alarm), alarm), alarm);
        changes++;
    }

    private void close(Alarm alarm, ShardState.Listener listener) {
        observer.changed(open.remove(AlarmKey.ofRaised(alarm)), null);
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

    /** Those that are open stay so. One from the backup keeps its id, unless this shard has given that out. */
    void restore(List<Alarm> saved, long savedLastId, int factVersion) {
        long givenOut = lastId;
        lastId = Math.max(lastId, savedLastId);
        for (Alarm each : saved) {
            Alarm alarm = inThisVersion(each, factVersion);
            if (!open.containsKey(AlarmKey.ofRaised(alarm))) {
                put(alarm.toBuilder()
                        .setUnconfirmed(alarm.hasDetail() && lasts(alarm))
                        .setId(alarm.getId() > givenOut ? alarm.getId() : ++lastId)
                        .build());
            }
        }
    }

    /** The first reading since a restore is beyond the limit too. Even an equal one may be of a new excursion, which calls people again. */
    void confirm(Alarm restored) {
        put(restored.toBuilder().clearUnconfirmed().clearAcknowledged().build());
    }

    /** The site bounds the number of its rules and devices, so each has an alarm of its own for those without room. Clients share one. */
    private static Alarm overflowFor(Alarm given, boolean isOfTheSite, int factVersion) {
        if (factVersion < AlarmKey.NAMES_VERSION) {
            return OVERFLOW;
        }
        return Alarm.newBuilder()
                .setKind(given.getKind())
                .setSubject(isOfTheSite ? given.getSubject() : Names.ALARMS)
                .setText(NO_ROOM)
                .build();
    }

    private long count(Alarm given, int room, boolean isOfTheSite, int factVersion) {
        boolean fits = given.getKind().equals(Excursions.ALARM_KIND)
                || open.size() < room
                || open.containsKey(AlarmKey.ofRaised(given));
        Alarm cause = fits ? given : overflowFor(given, isOfTheSite, factVersion);
        Alarm known = open.get(AlarmKey.ofRaised(cause));
        Alarm.Builder alarm = known != null
                ? known.toBuilder()
                : Alarm.newBuilder()
                        .setKind(cause.getKind())
                        .setId(++lastId)
                        .setSubject(cause.getSubject())
                        .setText(cause.getText())
                        .setSinceUs(given.getSinceUs())
                        .setUnacknowledgedUs(cause.getUnacknowledgedUs());
        if (cause.hasSetsAside()) {
            alarm.setSetsAside(cause.getSetsAside());
        }
        if (cause.hasWording()) {
            alarm.setWording(cause.getWording());
        }
        if (cause.hasDetail()) {
            alarm.setDetail(cause.getDetail());
        }
        if (factVersion >= LIVES_VERSION) {
            if (known == null || !lasts(known) || !isOfTheSameCause(given, alarm)) {
                alarm.setRaisedUs(given.getSinceUs());
            }
            if (fits) {
                alarm.setText(given.getText()).setLatestText(given.getLatestText());
            }
            if (alarm.hasAcknowledged() && !isOfTheSameCause(given, alarm)) {
                alarm.setUnacknowledgedUs(given.getSinceUs()).clearEscalatedTo();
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
