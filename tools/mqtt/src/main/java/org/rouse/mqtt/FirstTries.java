package org.rouse.mqtt;

import java.util.LinkedHashMap;
import java.util.Map;
import org.rouse.rules.Limits;

/** When each key that has no outcome yet was first published, so that a repeat does not pass for a new request. Any thread may call. */
final class FirstTries {
    private static final int MOST = 65_536;

    private final Map<String, Long> firstUs = new LinkedHashMap<>();

    /** Gives the time of the key's first try. */
    synchronized long note(String key, long triedUs) {
        if (key.length() > Limits.KEY_CHARS) {
            return triedUs;
        }
        long earliestUs = firstUs.merge(key, triedUs, Math::min);
        if (firstUs.size() > MOST) {
            firstUs.remove(firstUs.keySet().iterator().next());
        }
        return earliestUs;
    }

    synchronized void forget(String key) {
        firstUs.remove(key);
    }
}
