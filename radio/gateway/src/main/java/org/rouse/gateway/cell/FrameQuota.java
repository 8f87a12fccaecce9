package org.rouse.gateway.cell;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.rouse.platform.Loop;

/**
 * Limits the frames that a gateway which is short of processor time opens in one turn of its loop. Devices repeat what is not answered, so
 * one that opened them all would soon do nothing else. A frame that is passed over is as good as lost on the air.
 *
 * <p>Devices whose votes or acknowledgements are awaited, and those of {@code safety} rules, each have their own ration. All others share one.
 * That goes to whoever speaks first, so mostly to new reports. A device that asks for a lock's outcome speaks rarely, and so none is passed over for long.
 */
final class FrameQuota {
    private static final int OF_AN_AWAITED_DEVICE = 2;
    private static final int OF_ALL_OTHERS = 4;
    private static final int OF_ALL_OTHERS_IF_BEHIND = 1;
    private static final long LONGEST_PASSED_OVER_US = 2_500_000;

    private final Loop loop;
    private final BooleanSupplier strained;
    private final BooleanSupplier behind;
    private final List<Peer> awaited = new ArrayList<>();
    private final Map<Peer, Long> passedOverSinceUs = new HashMap<>();
    private int others;

    FrameQuota(Loop loop, BooleanSupplier strained, BooleanSupplier behind) {
        this.loop = loop;
        this.strained = strained;
        this.behind = behind;
    }

    boolean allows(Peer peer) {
        if (!strained.getAsBoolean() && !behind.getAsBoolean()) {
            return true;
        }
        if (others == 0 && awaited.isEmpty()) {
            loop.execute(this::renew);
        }
        if (isOverdue(peer)) {
            return true;
        }
        boolean allowed = isAwaited(peer)
                ? Collections.frequency(awaited, peer) < OF_AN_AWAITED_DEVICE && awaited.add(peer)
                : ++others <= (behind.getAsBoolean() ? OF_ALL_OTHERS_IF_BEHIND : OF_ALL_OTHERS);
        if (allowed) {
            passedOverSinceUs.remove(peer);
        } else {
            passedOverSinceUs.putIfAbsent(peer, loop.nowUs());
        }
        return allowed;
    }

    private boolean isOverdue(Peer peer) {
        Long sinceUs = passedOverSinceUs.get(peer);
        return sinceUs != null
                && loop.nowUs() - sinceUs >= LONGEST_PASSED_OVER_US
                && passedOverSinceUs.remove(peer, sinceUs);
    }

    private void renew() {
        awaited.clear();
        others = 0;
    }

    private static boolean isAwaited(Peer peer) {
        for (Part part : peer.parts()) {
            if (part.stage() == Part.Stage.ASKING || part.stage() == Part.Stage.COMMITTING) {
                return true;
            }
        }
        return peer.ofSafetyRule;
    }
}
