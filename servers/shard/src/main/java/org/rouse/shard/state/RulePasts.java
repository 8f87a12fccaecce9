package org.rouse.shard.state;

import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.shard.proto.RulePast;
import org.rouse.shard.proto.RulePast.Step;
import org.rouse.shard.proto.StateImage;

/** The recent past of each rule on several bags, so that one leader can hold a late reading against those that another had. */
public final class RulePasts {
    private static final Step[][] NO_STEPS = {};

    private final Map<Long, Past> byRule = new LinkedHashMap<>();

    /** Every firing extends a past, and only a new leader or a snapshot reads it. So it is put together as a message only then. */
    private static final class Past {
        final RulePast latest;
        final Step[][] stepsByLine;

        Past(RulePast news, Step[][] before) {
            latest = news;
            stepsByLine = new Step[news.getLinesCount()][];
            for (int index = 0; index < stepsByLine.length; index++) {
                stepsByLine[index] =
                        extended(index < before.length ? before[index] : new Step[0], news.getLines(index));
            }
        }

        private static Step[] extended(Step[] earlier, RulePast.Line news) {
            int kept = Math.min(earlier.length, news.getKept());
            Step[] steps = Arrays.copyOfRange(earlier, earlier.length - kept, earlier.length + news.getStepsCount());
            for (int index = kept; index < steps.length; index++) {
                steps[index] = news.getSteps(index - kept);
            }
            return steps;
        }

        RulePast.Builder whole() {
            RulePast.Builder past = latest.toBuilder().clearLines();
            for (int index = 0; index < stepsByLine.length; index++) {
                past.addLines(latest.getLines(index).toBuilder()
                        .clearKept()
                        .clearSteps()
                        .addAllSteps(Arrays.asList(stepsByLine[index])));
            }
            return past;
        }
    }

    /** It has no lines if nothing is known. */
    public RulePast of(long rule) {
        Past past = byRule.get(rule);
        return past == null ? RulePast.getDefaultInstance() : past.whole().build();
    }

    public List<RulePast> all() {
        return byRule.values().stream().map(past -> past.whole().build()).toList();
    }

    void extend(RulePast news) {
        byRule.compute(
                news.getRule(), (rule, before) -> new Past(news, before == null ? NO_STEPS : before.stepsByLine));
    }

    void keepOnly(Collection<Long> rules) {
        byRule.keySet().retainAll(rules);
    }

    /** The next leader still owes the verdicts that were waiting in them. */
    void noteOutage() {
        byRule.replaceAll(
                (rule, past) -> new Past(past.whole().setBeforeOutage(true).build(), NO_STEPS));
    }

    /** The bags were replaced, so later readings cannot be set beside these. */
    void forgetAll() {
        byRule.clear();
    }

    void writeTo(StateImage.Builder image) {
        image.addAllPasts(all());
    }

    void readFrom(StateImage image) {
        image.getPastsList().forEach(past -> byRule.put(past.getRule(), new Past(past, NO_STEPS)));
    }
}
