package org.rouse.shard.clients;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.rouse.messages.proto.Alarm;
import org.rouse.shard.state.AlarmKey;

/**
 * How the conditions that a leader sees differ from those in the log. A condition is known by its {@link AlarmKey}, so it keeps its id
 * and its acknowledgement when its text changes.
 */
final class ConditionChanges {

    private final Map<AlarmKey, Alarm> fresh = new LinkedHashMap<>();
    private final List<Alarm> news = new ArrayList<>();
    private final List<Alarm> unseen;

    ConditionChanges(Collection<Alarm> logged, List<Alarm> seen, long wallUs) {

        seen.forEach(alarm -> fresh.putIfAbsent(AlarmKey.ofCondition(alarm), alarm));
        unseen = new ArrayList<>(logged);
        unseen.removeIf(known -> known.hasDetail() && pair(known, AlarmKey.ofCondition(known)));
        if (unseen.stream().anyMatch(known -> !known.hasDetail())) {
            pairOlder(alarm -> List.of(alarm.getKind(), alarm.getSubject(), alarm.getText()));
            pairOlder(alarm -> List.of(alarm.getKind(), alarm.getSubject()));
        }
        fresh.values()
                .forEach(alarm ->
                        news.add(forTheLog(alarm, 0).setUnacknowledgedUs(wallUs).build()));
    }

    /** Those that have begun, and, with their ids, those that have a new text. */
    List<Alarm> news() {
        return news;
    }

    /** Those that only the log has. */
    List<Alarm> unseen() {
        return unseen;
    }

    /** One that was logged before cluster version 5 has no detail to go by. */
    private void pairOlder(Function<Alarm, List<String>> likeness) {
        Map<List<String>, Deque<AlarmKey>> alike = new HashMap<>();
        fresh.forEach((key, alarm) -> alike.computeIfAbsent(likeness.apply(alarm), any -> new ArrayDeque<>())
                .add(key));
        unseen.removeIf(known -> {
            Deque<AlarmKey> keys = known.hasDetail() ? null : alike.get(likeness.apply(known));
            return keys != null && !keys.isEmpty() && pair(known, keys.remove());
        });
    }

    private boolean pair(Alarm known, AlarmKey key) {
        Alarm now = fresh.remove(key);
        if (now != null && (!now.getText().equals(known.getText()) || !known.hasDetail())) {
            news.add(forTheLog(now, known.getConditionId()).build());
        }
        return now != null;
    }

    private Alarm.Builder forTheLog(Alarm seen, long id) {
        return seen.toBuilder().setConditionId(id).setDetail(seen.getDetail());
    }
}
