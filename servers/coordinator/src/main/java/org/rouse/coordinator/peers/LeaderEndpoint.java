package org.rouse.coordinator.peers;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.Call;
import org.rouse.coordinator.proto.Result;
import org.rouse.coordinator.proto.Return;
import org.rouse.platform.Loop;

/** The leader's end of a {@link LeaderCaller}. It runs on the group's loop. */
public final class LeaderEndpoint {
    static final String CALLS = "calls/";
    static final String RETURNS = "returns/";
    private static final int MOST_CALLS = 200_000;

    private final String group;
    private final Loop loop;

    private final Set<Origin> open = new HashSet<>();
    private @Nullable Service service;

    public LeaderEndpoint(String group, Loop loop, GuardedTransport transport) {
        this.group = group;
        this.loop = loop;
        PeerMailbox<Return> returns = new PeerMailbox<>(transport, RETURNS + group, Return.parser());
        new PeerMailbox<>(transport, CALLS + group, Call.parser())
                .listen(loop, (from, call) -> called(from, call, reply -> returns.send(from, reply)));
    }

    public void startServing(Service leader) {
        service = leader;
    }

    /** Open calls are forgotten: their callers ask the next leader. */
    public void stopServing() {
        service = null;
        open.clear();
    }

    void called(String from, Call call, Consumer<Return> back) {
        Origin origin = new Origin(from, call.getId());
        Return.Builder reply = Return.newBuilder().setId(call.getId());
        if (open.contains(origin)) {
            back.accept(reply.setWorking(true).build());
        } else if (service == null || !service.isLeading()) {
            back.accept(reply.setAgain(true).setStampUs(loop.nowUs()).build());
        } else if (!call.hasQuestion() || isStale(call)) {
            back.accept(reply.setAgain(true)
                    .setLeading(true)
                    .setStampUs(loop.nowUs())
                    .build());
        } else {
            open.add(origin);
            if (open.size() > MOST_CALLS) {
                finish(origin, LeaderCaller.unavailable("the leader of " + group + " is too busy; ask again"), back);
            } else {
                service.answer(call.getQuestion(), result -> finish(origin, result, back));
            }
        }
    }

    /** Its caller may have given it up. */
    private boolean isStale(Call call) {
        return call.hasStampUs() && Math.abs(loop.nowUs() - call.getStampUs()) >= LeaderCaller.PATIENCE_US;
    }

    private void finish(Origin origin, Result result, Consumer<Return> back) {
        if (open.remove(origin)) {
            back.accept(Return.newBuilder().setId(origin.id).setResult(result).build());
        }
    }

    private record Origin(String node, long id) {}
}
