package org.rouse.shard.state;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rouse.shard.proto.RulePast;
import org.rouse.shard.proto.RulePast.Step;

/**
 * The recent steps of a rule's lines, so that one leader can hold a late reading against those that another had. Every firing extends
 * them, and only a new leader or a snapshot reads them. So they are put together as a message only then.
 */
public final class LoggedPast {
    private static final Step[] NO_STEPS = {};

    private final RulePast latest;
    private final Step[][] stepsByLine;

    LoggedPast(RulePast news, @Nullable LoggedPast before) {
        latest = news;
        stepsByLine = new Step[news.getLinesCount()][];
        for (int index = 0; index < stepsByLine.length; index++) {
            boolean goesOn = before != null && index < before.stepsByLine.length;
            stepsByLine[index] =
                    extended(goesOn ? requireNonNull(before).stepsByLine[index] : NO_STEPS, news.getLines(index));
        }
    }

    public RulePast whole() {
        RulePast.Builder past = latest.toBuilder().clearLines();
        for (int index = 0; index < stepsByLine.length; index++) {
            past.addLines(latest.getLines(index).toBuilder()
                    .clearKept()
                    .clearSteps()
                    .addAllSteps(Arrays.asList(stepsByLine[index])));
        }
        return past.build();
    }

    private static Step[] extended(Step[] earlier, RulePast.Line news) {
        int kept = Math.min(earlier.length, news.getKept());
        Step[] steps = Arrays.copyOfRange(earlier, earlier.length - kept, earlier.length + news.getStepsCount());
        for (int index = kept; index < steps.length; index++) {
            steps[index] = news.getSteps(index - kept);
        }
        return steps;
    }
}
