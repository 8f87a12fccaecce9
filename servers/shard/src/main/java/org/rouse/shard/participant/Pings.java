package org.rouse.shard.participant;

import java.util.HashMap;
import java.util.Map;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.tuples.BatteryBudget;

/** The pings that time the path to a device which answers, but whose vote came too late. All rules share them. */
final class Pings {
    /** A path on which one exchange takes longer is unlikely to carry a round. */
    static final long PROMPT_US = 1_000_000;

    /** One slow answer may be bad luck, so the second ping follows this soon. */
    private static final long SECOND_AFTER_US = 2_000_000;

    private static final long UNANSWERED = Long.MAX_VALUE;

    enum Result {
        PROMPT,
        SLOW,
        AWAITED,
        /** A new ping is to be sent now. */
        DUE
    }

    private record Ping(long sentUs, long answeredUs, int slowBefore) {}

    private final Map<String, Ping> byDevice = new HashMap<>();

    /** Looks at the device's last ping. Only a prompt answer from after {@code sinceUs} counts. */
    Result test(DeviceSpec device, long sinceUs, long nowUs) {
        Ping last = byDevice.get(device.getName());
        int slow = 0;
        if (last != null && last.answeredUs == UNANSWERED) {
            return Result.AWAITED;
        } else if (last != null && last.answeredUs - last.sentUs > PROMPT_US) {
            if (nowUs - last.answeredUs < gapUs(device, last.slowBefore)) {
                return Result.SLOW;
            }
            slow = last.slowBefore + 1;
        } else if (last != null && last.answeredUs >= sinceUs) {
            return Result.PROMPT;
        }
        byDevice.put(device.getName(), new Ping(nowUs, UNANSWERED, slow));
        return Result.DUE;
    }

    void heard(String device, long nowUs) {
        Ping last = byDevice.isEmpty() ? null : byDevice.get(device);
        if (last != null && last.answeredUs == UNANSWERED) {
            byDevice.put(device, new Ping(last.sentUs, nowUs, last.slowBefore));
        }
    }

    void forget(String device) {
        byDevice.remove(device);
    }

    /** A ping over a poor path costs up to four usual ones. */
    private static long gapUs(DeviceSpec device, int slowBefore) {
        return slowBefore == 0
                ? SECOND_AFTER_US
                : BatteryBudget.pingEveryUs(device.getAllowanceUa()) << Math.min(slowBefore - 1, 2);
    }
}
