package org.rouse.coordinator.peers;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.Call;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.coordinator.proto.Return;
import org.rouse.platform.Loop;
import org.rouse.rules.Limits;

/**
 * Puts questions to one group's leader, wherever it is. It runs on the group's loop.
 *
 * <pre>
 * unsent --a leader is known--> sent --result--> answered
 * sent --"again", or a new leader--> unsent
 * sent --no word for a while--> sent, with a reminder that draws "working" or "again"
 * either --no sign of a leader for 3 s, or the call's own limit--> answered "unavailable"
 * </pre>
 *
 * Every question is safe to repeat, so a call may reach several leaders. The first result is the answer. An operator's order is
 * not safe to carry out late, so it begins with a reminder, and goes with the stamp that this draws.
 */
public final class LeaderCaller {
    private static final int MOST_CALLS = 50_000;
    private static final long LEAST_DEADLINE_MS = 1_000;
    private static final long TICK_US = 50_000;
    private static final long REMIND_US = 500_000;
    static final long PATIENCE_US = 3_000_000;
    private static final long STALE_LEADER_US = 1_000_000;

    private final String group;
    private final Loop loop;
    private final PeerMailbox<Call> calls;
    private final GuardedTransport transport;
    private final String self;
    private final LeaderEndpoint own;
    private final Supplier<String> whyLeaderless;
    private final Map<Long, Waiting> waiting = new LinkedHashMap<>();
    private volatile @Nullable String leader;
    private volatile long leaderTerm;
    private volatile long leaderHeardUs;
    private long nextId;
    private boolean ticking;

    /** {@code firstId} must be random, so that a result meant for this node's last life is not taken for another. */
    public LeaderCaller(
            String group,
            Loop loop,
            GuardedTransport transport,
            LeaderEndpoint own,
            long firstId,
            Supplier<String> whyLeaderless) {
        this.self = transport.self();
        this.own = own;
        this.transport = transport;
        this.group = group;
        this.loop = loop;
        this.nextId = firstId;
        this.whyLeaderless = whyLeaderless;
        calls = new PeerMailbox<>(transport, LeaderEndpoint.CALLS + group, Call.parser());
        new PeerMailbox<>(transport, LeaderEndpoint.RETURNS + group, Return.parser()).listen(loop, this::returned);
    }

    /** The node that last said it leads. Any thread may ask. */
    public @Nullable String leader() {
        return leader;
    }

    /** That node's term, or zero. Any thread may ask. */
    public long leaderTerm() {
        return leaderTerm;
    }

    /** Takes the word in if it is no news, and tells whether it was none. Any thread may call it. */
    public boolean confirms(String node, long term) {
        boolean isKnown = term == leaderTerm && node.equals(leader);
        if (isKnown) {
            leaderHeardUs = loop.nowUs();
        }
        return isKnown;
    }

    public void heardLeader(String node, long term) {
        if (term < leaderTerm && loop.nowUs() - leaderHeardUs < STALE_LEADER_US) {
            return;
        }
        leaderHeardUs = loop.nowUs();
        if (term != leaderTerm || !node.equals(leader)) {
            leader = node;
            leaderTerm = term;
            waiting.values().forEach(this::send);
        }
    }

    public void call(Question question, long limitUs, Consumer<Result> answer) {
        if (waiting.size() >= MOST_CALLS) {
            answer.accept(unavailable("this node has too many requests waiting for " + group + "; ask again"));
            return;
        }
        Waiting call = new Waiting(nextId++, question, loop.nowUs(), loop.nowUs() + limitUs, answer);
        waiting.put(call.id, call);
        send(call);
        keepTicking();
    }

    public static Result unavailable(String why) {
        return Result.newBuilder().setUnavailable(why).build();
    }

    private void send(Waiting call) {
        String to = leader;
        call.sent = to != null;
        call.askedUs = loop.nowUs();
        if (to != null && isOrder(call.question)) {
            call.awaitsStamp = true;
            send(to, Call.newBuilder().setId(call.id).build());
        } else if (to != null) {
            send(to, Call.newBuilder().setId(call.id).setQuestion(aged(call)).build());
        }
    }

    private static boolean isOrder(Question question) {
        return switch (question.getKindCase()) {
            case SHARD ->
                question.getShard().hasDisable()
                        || question.getShard().hasMend()
                        || question.getShard().hasHandBack()
                        || question.getShard().hasService()
                        || question.getShard().hasAcknowledge();
            case CATALOG ->
                !question.getCatalog().hasVersions()
                        && !question.getCatalog().hasSource()
                        && !question.getCatalog().hasActions();
            case INSTALL, RUNNING_PLAN, KIND_NOT_SET -> false;
        };
    }

    /** Encoding and parsing its calls to itself took a quarter of a busy leader's loop. */
    private void send(String to, Call call) {
        if (to.equals(self)) {
            loop.execute(() -> own.called(self, call, reply -> loop.execute(() -> returned(self, reply))));
        } else {
            calls.send(to, call);
        }
    }

    /**
     * A leader that has not heard of a transaction starts it afresh, so it is given only what is left of the deadline. It
     * always gets enough for one honest try.
     */
    private Question aged(Waiting call) {
        long deadlineMs = call.question.getShard().getSubmit().getDeadlineMs();
        long leftMs = Math.max(LEAST_DEADLINE_MS, deadlineMs - (loop.nowUs() - call.receivedUs) / 1000);
        if (leftMs >= deadlineMs || deadlineMs > Limits.DEADLINE.toMillis()) {
            return call.question;
        }
        Question.Builder aged = call.question.toBuilder();
        aged.getShardBuilder().getSubmitBuilder().setDeadlineMs((int) leftMs);
        return aged.build();
    }

    private void returned(String from, Return reply) {
        Waiting call = waiting.get(reply.getId());
        if (call == null) {
            return;
        }
        if (reply.hasResult()) {
            waiting.remove(call.id);
            call.answer.accept(reply.getResult());
        } else if (isOrder(call.question) && isOver(call)) {
            // This node has stood still, and the next tick gives the call up.
            call.awaitsStamp = false;
        } else if (reply.hasWorking()) {
            call.encouragedUs = loop.nowUs();
        } else if (from.equals(leader)) {
            call.sent = call.awaitsStamp;
            if (call.awaitsStamp) {
                call.awaitsStamp = false;
                Call.Builder order = Call.newBuilder().setId(call.id).setQuestion(call.question);
                send(from, (reply.hasStampUs() ? order.setStampUs(reply.getStampUs()) : order).build());
            }
            if (reply.getLeading()) {
                call.encouragedUs = loop.nowUs();
            }
        }
    }

    private void keepTicking() {
        if (!ticking && !waiting.isEmpty()) {
            ticking = true;
            loop.after(TICK_US, this::tick);
        }
    }

    private void tick() {
        ticking = false;
        long nowUs = loop.nowUs();
        String to = leader;
        for (Waiting call : new ArrayList<>(waiting.values())) {
            if (isOver(call)) {
                waiting.remove(call.id);
                call.answer.accept(unavailable(whyUnanswered(call)));
            } else if (!call.sent) {
                send(call);
            } else if (to != null && nowUs - call.askedUs >= REMIND_US) {
                call.askedUs = nowUs;
                send(to, Call.newBuilder().setId(call.id).build());
            }
        }
        keepTicking();
    }

    private boolean isOver(Waiting call) {
        String to = leader;
        long patienceUs = PATIENCE_US + (to == null ? 0 : transport.delays(to).answerUs());
        return loop.nowUs() >= call.limitUs || loop.nowUs() - call.encouragedUs >= patienceUs;
    }

    private String whyUnanswered(Waiting call) {
        if (leader != null && call.sent && loop.nowUs() - leaderHeardUs < STALE_LEADER_US) {
            return leader + " leads " + group + " but has not answered in time; ask again";
        }
        String why = whyLeaderless.get();
        return group + " has no leader that this node can reach" + (why.isEmpty() ? "; ask again" : ": " + why);
    }

    private static final class Waiting {
        final long id;
        final Question question;
        final long receivedUs;
        final long limitUs;
        final Consumer<Result> answer;
        long encouragedUs;
        long askedUs;
        boolean sent;
        boolean awaitsStamp;

        Waiting(long id, Question question, long nowUs, long limitUs, Consumer<Result> answer) {
            this.id = id;
            this.question = question;
            this.receivedUs = nowUs;
            this.encouragedUs = nowUs;
            this.limitUs = limitUs;
            this.answer = answer;
        }
    }
}
