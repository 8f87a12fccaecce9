package org.rouse.shard.participant;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Urgency;
import org.rouse.rules.matching.Effect;
import org.rouse.shard.leading.LeaderContext;

/**
 * The sensors that are still reporting what they sampled during an outage. No vote of theirs counts until the log has it
 * all, so a round on one would only lock its actuators and keep the rest of the backlog off the channel.
 */
final class Backlogs {
    private static final long LATE_US = 10_000_000;
    private static final int LATE_IN_A_ROW = 3;

    /** A device does not say which of its samples is the last, so one that is quiet for so long is taken to be done. */
    private static final long NEXT_REPORT_US = 3_000_000;

    private final LeaderContext context;
    private final Map<String, Run> runs = new HashMap<>();

    private record Run(int lateSamples, long heardUs) {}

    Backlogs(LeaderContext context) {
        this.context = context;
    }

    void logged(String device, long takenUs) {
        long nowUs = context.steadyUs();
        if (nowUs - takenUs >= LATE_US) {
            runs.merge(device, new Run(1, nowUs), (run, one) -> new Run(run.lateSamples + 1, nowUs));
        } else if (!runs.isEmpty()) {
            runs.remove(device);
        }
    }

    void tick() {
        runs.values().removeIf(run -> context.steadyUs() - run.heardUs >= NEXT_REPORT_US);
    }

    /** The first sensor among these that the branch had better wait for. A {@code safety} one takes its chance. */
    @Nullable
    String firstBehind(Branch branch, List<Effect> effects) {
        for (Effect effect : runs.isEmpty() || branch.urgency == Urgency.SAFETY ? List.<Effect>of() : effects) {
            Run run = runs.get(effect.bag());
            if (run != null
                    && run.lateSamples >= LATE_IN_A_ROW
                    && BagClaim.looksAtASensor(context.plan().devices().get(effect.bag()), effect)) {
                return effect.bag();
            }
        }
        return null;
    }
}
