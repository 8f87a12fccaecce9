package org.rouse.shard.clients;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.messages.proto.Alarm;

/**
 * How the conditions that a leader sees differ from those in the log. A condition is known by its kind and subject, so it keeps its id
 * and its acknowledgement when its text changes. Where several have one kind and subject, equal texts are paired first.
 *
 * @param news those that have begun, and, with their ids, those that have a new text
 * @param unseen those that only the log has
 */
record ConditionChanges(List<Alarm> news, List<Alarm> unseen) {
    private record Topic(String kind, String subject) {
        Topic(Alarm alarm) {
            this(alarm.getKind(), alarm.getSubject());
        }
    }

    private record Wording(Topic topic, String text) {
        Wording(Alarm alarm) {
            this(new Topic(alarm), alarm.getText());
        }
    }

    static ConditionChanges between(Collection<Alarm> logged, List<Alarm> seen) {
        Map<Wording, Alarm> fresh = new LinkedHashMap<>();
        seen.forEach(alarm -> fresh.putIfAbsent(new Wording(alarm), alarm));
        Map<Topic, Deque<Alarm>> unpaired = new LinkedHashMap<>();
        for (Alarm alarm : logged) {
            if (fresh.remove(new Wording(alarm)) == null) {
                unpaired.computeIfAbsent(new Topic(alarm), any -> new ArrayDeque<>())
                        .add(alarm);
            }
        }
        List<Alarm> news = new ArrayList<>();
        fresh.forEach((wording, alarm) -> {
            Deque<Alarm> known = unpaired.get(wording.topic);
            long id = known == null || known.isEmpty() ? 0 : known.remove().getConditionId();
            news.add(alarm.toBuilder().setConditionId(id).build());
        });
        return new ConditionChanges(
                news, unpaired.values().stream().flatMap(Deque::stream).toList());
    }
}
