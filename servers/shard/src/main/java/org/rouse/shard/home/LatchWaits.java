package org.rouse.shard.home;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Alarm;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Progress;

/** The rules and loops whose last attempt a latch has stopped. Each such device has the alarm {@code latched} while one is still due. */
public final class LatchWaits {
    public static final String ALARM_KIND = "latched";

    private final LeaderContext context;
    private final Map<TransactionSpec.Owner, Alarm> waits = new LinkedHashMap<>();

    LatchWaits(LeaderContext context) {
        this.context = context;
    }

    /** An attempt has a result. {@code latch} is what stopped it, if that was one. */
    void ended(TransactionSpec work, @Nullable Progress latch) {
        if (latch == null) {
            waits.remove(work.owner());
        } else if (work.owner().isDue()) {
            waits.put(
                    work.owner(),
                    Alarm.newBuilder()
                            .setKind(ALARM_KIND)
                            .setSubject(latch.getBag())
                            .setText("the rule " + work.cause().getDecision().getRule() + " waits, because "
                                    + latch.getDetail())
                            .setSinceUs(context.loop().wallUs())
                            .build());
        }
    }

    /** One for each device, which names the rule that has waited longest. */
    public List<Alarm> alarms() {
        waits.keySet().removeIf(owner -> !owner.isDue());
        Map<String, Alarm> byDevice = new LinkedHashMap<>();
        waits.values().forEach(alarm -> byDevice.putIfAbsent(alarm.getSubject(), alarm));
        return List.copyOf(byDevice.values());
    }
}
