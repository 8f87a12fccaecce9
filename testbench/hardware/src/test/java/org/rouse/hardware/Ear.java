package org.rouse.hardware;

import java.util.ArrayList;
import java.util.List;
import org.rouse.platform.Loop;
import org.rouse.wire.Frame;
import org.rouse.wire.GatewayRadio;

/** Notes when a gateway's radio reported what. */
final class Ear implements GatewayRadio.Listener {
    final List<Long> frames = new ArrayList<>();
    final List<Integer> hops = new ArrayList<>();
    final List<Long> left = new ArrayList<>();
    final List<Long> dropped = new ArrayList<>();

    private final Loop loop;

    Ear(Loop loop) {
        this.loop = loop;
    }

    @Override
    public void received(Frame frame, int hopCount) {
        frames.add(loop.nowUs());
        hops.add(hopCount);
    }

    @Override
    public void frameSent(long ticket, boolean hasLeft, long tookUs) {
        (hasLeft ? left : dropped).add(loop.nowUs());
    }

    @Override
    public void callSent(long ticket, boolean hasLeft, long tookUs) {
        frameSent(ticket, hasLeft, tookUs);
    }
}
