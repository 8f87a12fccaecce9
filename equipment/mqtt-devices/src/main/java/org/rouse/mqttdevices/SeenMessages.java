package org.rouse.mqttdevices;

import java.util.Arrays;
import java.util.Map;
import org.rouse.tuples.Value;

/** Digests of the last messages of one device, as many as a broker sends again after a break. */
final class SeenMessages {
    private static final int MOST = TopicInbox.MOST_WAITING;
    private static final long MIX = 0x9e3779b97f4a7c15L;

    private long[] digests = new long[0];
    private long count;

    /** False if a message with this stamp and these values has come before. */
    boolean add(long stampMs, Map<Integer, Value> values) {
        long digest = digest(stampMs, values);
        for (int index = 0; index < Math.min(count, MOST); index++) {
            if (digests[index] == digest) {
                return false;
            }
        }
        if (count == digests.length && count < MOST) {
            digests = Arrays.copyOf(digests, Math.min(MOST, 2 * digests.length + 4));
        }
        digests[(int) (count++ % MOST)] = digest;
        return true;
    }

    private static long digest(long stampMs, Map<Integer, Value> values) {
        long sum = 0;
        for (Map.Entry<Integer, Value> each : values.entrySet()) {
            long field = mix(each.getKey() + 1L);
            for (char letter : each.getValue().toString().toCharArray()) {
                field = mix(field + letter);
            }
            sum += field;
        }
        return mix(sum + mix(stampMs));
    }

    private static long mix(long bits) {
        return Long.rotateLeft(bits * MIX, 29) * MIX;
    }
}
