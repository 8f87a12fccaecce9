package org.rouse.shard.tracing;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.shard.proto.Tallied;
import org.rouse.shard.proto.Tally;
import org.rouse.shard.state.RunningTally;

/** What this leader has counted, and has yet to hand to the log. A change of leader loses about a minute of it. */
final class UnloggedTallies {
    private static final long EVERY_US = 60_000_000;
    private static final int MOST_IN_A_FACT = 64;

    final Map<String, RunningTally> devices = new LinkedHashMap<>();
    final Map<String, RunningTally> rules = new LinkedHashMap<>();
    long sinceUs;
    /** How many of each were there when the minute ended, and are not logged yet. */
    private int devicesDue;

    private int rulesDue;

    UnloggedTallies(long nowUs) {
        sinceUs = nowUs;
    }

    boolean isHandingOver() {
        return devicesDue + rulesDue > 0;
    }

    /** The next few, once a minute has passed. */
    Tallied.@Nullable Builder take(long nowUs) {
        if (!isHandingOver() && (nowUs - sinceUs < EVERY_US || (devices.isEmpty() && rules.isEmpty()))) {
            return null;
        }
        Tallied.Builder fact = Tallied.newBuilder();
        if (!isHandingOver()) {
            fact.setCountedUs(nowUs - sinceUs);
            sinceUs = nowUs;
            devicesDue = devices.size();
            rulesDue = rules.size();
        }
        devicesDue = move(devices, devicesDue, fact::addDevices);
        rulesDue = move(rules, rulesDue, fact::addRules);
        return fact;
    }

    private static int move(Map<String, RunningTally> from, int due, Consumer<Tally.Builder> to) {
        Iterator<Map.Entry<String, RunningTally>> oldest = from.entrySet().iterator();
        int count = Math.min(due, MOST_IN_A_FACT);
        for (int moved = 0; moved < count; moved++) {
            Map.Entry<String, RunningTally> next = oldest.next();
            to.accept(next.getValue().tally().setName(next.getKey()));
            next.getValue().clear();
            oldest.remove();
        }
        return due - count;
    }
}
