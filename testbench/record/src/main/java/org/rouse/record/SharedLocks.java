package org.rouse.record;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.record.DeviceLine.Event;

/** A device writes one {@code lock} and one {@code unlock} for a vote that serves many. Each of those served gets its own pair. */
final class SharedLocks {
    private final Map<Part, Set<String>> joiners = new HashMap<>();

    private record Part(String device, long number) {}

    void add(RecordLine.Numbered joined) {
        joiners.computeIfAbsent(new Part(joined.device(), joined.number()), any -> new LinkedHashSet<>())
                .add(joined.txn());
    }

    Set<String> joinersOf(DeviceLine line) {
        return joiners.getOrDefault(new Part(line.device(), line.number()), Set.of());
    }

    /** The lines name the transaction that their number was first given to. */
    void repeatIn(List<DeviceLine> lines) {
        if (joiners.isEmpty()) {
            return;
        }
        List<DeviceLine> once = List.copyOf(lines);
        lines.clear();
        for (DeviceLine line : once) {
            lines.add(line);
            if (line.event() == Event.LOCK || line.event() == Event.UNLOCK) {
                for (String txn : joinersOf(line)) {
                    if (!txn.equals(line.txn())) {
                        lines.add(line.joined(0, txn));
                    }
                }
            }
        }
    }
}
