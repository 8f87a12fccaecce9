package org.rouse.hardware;

import static org.rouse.hardware.Physics.BAD_STATE_LOSS;
import static org.rouse.hardware.Physics.GOOD_STATE_LOSS;

import java.util.random.RandomGenerator;
import org.rouse.scenario.Link;

/**
 * The losses between one device and its gateway. With bursts the path is a two-state Markov process in continuous time.
 * Its state is drawn only when a frame needs it, from the exact distribution given the last state seen.
 */
final class RadioPath {
    private final Link link;
    private final RandomGenerator random;
    private final boolean bursty;
    private final double badShare;
    private final double memoryUs;
    private boolean bad;
    private long seenAtUs;

    RadioPath(Link link, long burstUs, long nowUs, RandomGenerator random) {
        this.link = link;
        this.random = random;
        this.bursty = burstUs > 0 && link.loss() > GOOD_STATE_LOSS && link.loss() < BAD_STATE_LOSS;
        this.badShare = (link.loss() - GOOD_STATE_LOSS) / (BAD_STATE_LOSS - GOOD_STATE_LOSS);
        this.memoryUs = burstUs * (1 - badShare);
        this.bad = bursty && random.nextDouble() < badShare;
        this.seenAtUs = nowUs;
    }

    int hops() {
        return link.hops();
    }

    boolean losesHop(long nowUs) {
        return random.nextDouble() < hopLoss(nowUs);
    }

    boolean losesOverAllHops(long nowUs) {
        for (int hop = 0; hop < link.hops(); hop++) {
            if (losesHop(nowUs)) {
                return true;
            }
        }
        return false;
    }

    private double hopLoss(long nowUs) {
        if (!bursty) {
            return link.loss();
        }
        if (nowUs > seenAtUs) {
            double remembered = StrictMath.exp(-(nowUs - seenAtUs) / memoryUs);
            bad = random.nextDouble() < badShare + ((bad ? 1 : 0) - badShare) * remembered;
            seenAtUs = nowUs;
        }
        return bad ? BAD_STATE_LOSS : GOOD_STATE_LOSS;
    }
}
