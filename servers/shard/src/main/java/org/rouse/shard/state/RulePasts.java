package org.rouse.shard.state;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.shard.proto.RulePast;
import org.rouse.shard.proto.StateImage;

/** The recent past of each rule on several bags, so that one leader can hold a late reading against those that another had. */
public final class RulePasts {
    private final Map<Long, RulePast> byRule = new LinkedHashMap<>();

    /** It has no lines if nothing is known. */
    public RulePast of(long rule) {
        return byRule.getOrDefault(rule, RulePast.getDefaultInstance());
    }

    void extend(RulePast news) {
        RulePast before = of(news.getRule());
        RulePast.Builder past = news.toBuilder().clearLines();
        for (int index = 0; index < news.getLinesCount(); index++) {
            RulePast.Line line = news.getLines(index);
            List<RulePast.Step> earlier =
                    index < before.getLinesCount() ? before.getLines(index).getStepsList() : List.of();
            past.addLines(line.toBuilder()
                    .clearKept()
                    .clearSteps()
                    .addAllSteps(earlier.subList(Math.max(0, earlier.size() - line.getKept()), earlier.size()))
                    .addAllSteps(line.getStepsList()));
        }
        byRule.put(news.getRule(), past.build());
    }

    void keepOnly(Collection<Long> rules) {
        byRule.keySet().retainAll(rules);
    }

    /** The next leader still owes the verdicts that were waiting in them. */
    void noteOutage() {
        byRule.replaceAll((rule, past) -> past.toBuilder().setBeforeOutage(true).build());
    }

    /** The bags were replaced, so later readings cannot be set beside these. */
    void forgetAll() {
        byRule.clear();
    }

    void writeTo(StateImage.Builder image) {
        image.addAllPasts(byRule.values());
    }

    void readFrom(StateImage image) {
        image.getPastsList().forEach(past -> byRule.put(past.getRule(), past));
    }
}
