package org.rouse.hardware;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.rouse.record.DeviceLine;
import org.rouse.tuples.Tuple;

/**
 * What an earlier process recorded of a device. That process may have died between a flash write and its lines, so when
 * firmware finishes its last batch at boot, only this can tell which lines are new.
 */
final class EarlierLife {
    static final EarlierLife NONE = new EarlierLife(List.of());

    private final Set<Fact> facts = new HashSet<>();
    private final List<DeviceLine> unpublished = new ArrayList<>();

    private record Fact(DeviceLine.Event event, long number, long id) {
        Fact(DeviceLine line) {
            this(line.event(), line.number(), line.id());
        }
    }

    EarlierLife(List<DeviceLine> lines) {
        Set<Integer> published = new HashSet<>();
        for (DeviceLine line : lines) {
            facts.add(new Fact(line));
            if (line.event() == DeviceLine.Event.PUBLISH) {
                published.add(line.row());
            }
        }
        lines.stream()
                .filter(line -> line.event() == DeviceLine.Event.SAMPLE && !published.contains(line.row()))
                .forEach(unpublished::add);
    }

    boolean recorded(DeviceLine line) {
        return facts.contains(new Fact(line));
    }

    /** The row of a sample that was held in flash, or zero. */
    int takeRow(Tuple sample) {
        for (int at = 0; at < unpublished.size(); at++) {
            if (sample.equals(unpublished.get(at).tuple())) {
                return unpublished.remove(at).row();
            }
        }
        return 0;
    }
}
