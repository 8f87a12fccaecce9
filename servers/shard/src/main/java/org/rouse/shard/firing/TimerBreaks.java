package org.rouse.shard.firing;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.shard.firing.Hindsight.Break;
import org.rouse.shard.proto.Mark;

/**
 * The breaks that late readings have shown in a match whose timer runs. Each is provisional, since a reading that is later still may fill
 * it, and the timer then has its earlier time back.
 */
final class TimerBreaks {
    private final Hindsight hindsight;
    private List<Break> open = List.of();
    private @Nullable Mark unbroken;
    /** What the timer counts from, unless something else has started it again. */
    private long sinceUs;

    TimerBreaks(Hindsight hindsight) {
        this.hindsight = hindsight;
    }

    /** The mark as it would be without the breaks. */
    Mark without(Mark mark) {
        if (mark.getSinceSteadyUs() != sinceUs) {
            forget();
        }
        return unbroken != null ? unbroken : mark;
    }

    /** Adds the new breaks and drops what has been filled. It gives the time from which the timer counts. */
    long follow(Mark withoutThem, List<Break> news) {
        List<Break> gaps = new ArrayList<>(open);
        gaps.addAll(news);
        open = gaps.stream()
                .map(gap -> new Break(gap.fromUs(), hindsight.unfilledUntilUs(gap), gap.isDated()))
                .filter(gap -> gap.untilUs() > Math.max(gap.fromUs(), withoutThem.getSinceSteadyUs()))
                .distinct()
                .toList();
        unbroken = open.isEmpty() ? null : withoutThem;
        sinceUs = open.stream().mapToLong(Break::untilUs).max().orElse(withoutThem.getSinceSteadyUs());
        return sinceUs;
    }

    void forget() {
        open = List.of();
        unbroken = null;
    }
}
