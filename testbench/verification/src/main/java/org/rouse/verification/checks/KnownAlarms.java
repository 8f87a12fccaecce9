package org.rouse.verification.checks;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.rouse.record.RecordLine;
import org.rouse.rules.Names;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;
import org.rouse.verification.history.History;

/** The alarms that are open at the end of a run, or that a person acknowledged during it. */
final class KnownAlarms {
    /** The kind of those that {@code alarm} lines raise. */
    static final String RAISED = "raised";

    record Alarm(String building, String kind, String subject, String text) {}

    private final Map<Alarm, Long> counts = new LinkedHashMap<>();
    private final Set<String> answered = new HashSet<>();

    KnownAlarms(History history) {
        for (RecordLine.Bag bag : history.record().bags()) {
            String building = Names.building(bag.bag());
            if (history.device(bag.bag()) == null) {
                answered.add(building);
            }
            if (bag.bag().equals(Names.alarms(building))) {
                bag.tuples().forEach(tuple -> addOpen(building, tuple));
            }
        }
        history.record()
                .extras(RecordLine.Acknowledged.class)
                .forEach(line -> counts.merge(
                        new Alarm(line.building(), line.kind(), line.subject(), line.text()), line.count(), Long::sum));
    }

    /** How often each was raised. */
    Map<Alarm, Long> ofKind(String kind) {
        Map<Alarm, Long> found = new LinkedHashMap<>(counts);
        found.keySet().removeIf(alarm -> !alarm.kind.equals(kind));
        return found;
    }

    /** How often alarms of this kind were raised about the subject, in any words. */
    long raisings(String kind, String subject) {
        return counts.entrySet().stream()
                .filter(known -> known.getKey().kind.equals(kind)
                        && known.getKey().subject.equals(subject))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    /** Whether the building's shard told its bags at the end, and so would have told its alarms. */
    boolean answered(String building) {
        return answered.contains(building);
    }

    private void addOpen(String building, Tuple tuple) {
        if (tuple.size() >= 3
                && tuple.get(0) instanceof Value.Text subject
                && tuple.get(1) instanceof Value.Text text
                && tuple.get(2) instanceof Value.Decimal count) {
            String kind = tuple.size() > 3 && tuple.get(3) instanceof Value.Text named ? named.text() : RAISED;
            counts.merge(
                    new Alarm(building, kind, subject.text(), text.text()),
                    count.number().longValue(),
                    Long::sum);
        }
    }
}
