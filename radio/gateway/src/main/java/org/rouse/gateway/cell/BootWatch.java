package org.rouse.gateway.cell;

import java.util.List;
import org.rouse.wire.GatewayLink;
import org.rouse.wire.Uplink;

/**
 * Tells whether a device can have booted since it last heard this gateway. A boot takes a sample number, and is reported in every
 * frame until it is logged. So there was none if every sample since is known to be something else, and the frame hides no later one.
 */
final class BootWatch {
    /** The device has heard this gateway since the last boot among the samples up to this one. */
    private long clearedThrough = -1;

    private long newestSample;
    private long lastCount = -1;
    private boolean lastWasComplete;

    /** The newest frame can hide no boot that its samples' numbers do not show. */
    private boolean isComplete;

    /** True if that rules out a boot which was in doubt. */
    boolean heardUsAfter(long sample) {
        boolean isNews = sample > clearedThrough;
        clearedThrough = Math.max(clearedThrough, sample);
        return isNews;
    }

    /** Before the frame's votes are judged. */
    void heard(GatewayLink.Received frame) {
        List<Uplink.Sample> samples = frame.items().stream()
                .filter(Uplink.Sample.class::isInstance)
                .map(Uplink.Sample.class::cast)
                .toList();
        for (Uplink.Sample sample : samples) {
            newestSample = Math.max(newestSample, sample.number());
            if (sample.number() == clearedThrough + 1 && sample.kind() != Uplink.Sample.Kind.BOOT) {
                clearedThrough++;
            }
        }
        boolean endsSinceBoot =
                samples.isEmpty() || !samples.get(samples.size() - 1).beforeCut();
        // A long report is cut into frames, so one without samples may be the rest of the frame before it.
        isComplete = samples.isEmpty() ? frame.count() == lastCount + 1 && lastWasComplete : endsSinceBoot;
        lastWasComplete = endsSinceBoot;
        lastCount = frame.count();
    }

    boolean rulesOutBoot(Uplink.Vote vote) {
        return isComplete && Math.max(vote.sample(), newestSample) <= clearedThrough;
    }
}
