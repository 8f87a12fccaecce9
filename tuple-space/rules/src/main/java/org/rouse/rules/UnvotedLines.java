package org.rouse.rules;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What may not be asked of an actuator that cannot vote. The check of a site and a shard's check of a client both ask here. */
public final class UnvotedLines {
    private UnvotedLines() {}

    /** Reading another bag does not count, since that cannot leave a transaction half done. */
    public static boolean changeSeveralBags(List<Line> lines) {
        String changed = null;
        for (Line line : lines) {
            if (line instanceof Line.Put || line.is(Line.Verb.GET) || line.is(Line.Verb.DROP)) {
                if (changed != null && !changed.equals(line.bag())) {
                    return true;
                }
                changed = line.bag();
            }
        }
        return false;
    }

    /**
     * What is wrong with a line that names such an actuator, or null.
     *
     * @param needsVotes whether its transaction changes several bags, and does not say {@code without votes}
     */
    public static @Nullable String objection(Line line, boolean isSafety, boolean needsVotes) {
        if (isSafety) {
            return "an actuator over MQTT cannot vote, so nothing of the priority safety may name it; command it by itself at a lower priority";
        }
        if (line instanceof Line.Put put && !put.lasts().isZero()) {
            return "an actuator over MQTT takes no timed hold, since nothing could promise to end it on time; leave out the time, and release it later";
        }
        return line instanceof Line.Put && needsVotes
                ? "an actuator over MQTT cannot vote, so the other bags may change while it never acts; command it by itself, or accept that by writing 'without votes' first"
                : null;
    }
}
