package org.rouse.gateway.cell;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.rouse.platform.Loop;

/**
 * Limits the frames that a gateway which is short of processor time opens in one turn of its loop. Devices repeat what is not answered, so
 * one that opened them all would soon do nothing else. A frame that is passed over is as good as lost on the air.
 *
 * <p>Devices whose votes or acknowledgements are awaited, and those of {@code safety} rules, each have their own ration. All others share one.
 */
final class FrameQuota {
    private static final int OF_AN_AWAITED_DEVICE = 2;
    private static final int OF_ALL_OTHERS = 4;
    private static final int OF_ALL_OTHERS_IF_BEHIND = 1;

    private final Loop loop;
    private final BooleanSupplier strained;
    private final BooleanSupplier behind;
    private final List<Peer> awaited = new ArrayList<>();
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
        return isAwaited(peer)
                ? Collections.frequency(awaited, peer) < OF_AN_AWAITED_DEVICE && awaited.add(peer)
                : ++others <= (behind.getAsBoolean() ? OF_ALL_OTHERS_IF_BEHIND : OF_ALL_OTHERS);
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
