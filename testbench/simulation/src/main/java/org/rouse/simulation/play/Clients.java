package org.rouse.simulation.play;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.rouse.platform.Loop;
import org.rouse.record.ClientAnswer;
import org.rouse.record.Outcome;
import org.rouse.record.Recorder;
import org.rouse.scenario.Request;

/** Sends a scenario's requests on time, and asks again by key until each has an outcome or the run ends. */
final class Clients {
    private static final long PATIENCE_PAST_DEADLINE_US = 2_000_000;
    private static final long FIRST_PAUSE_US = 50_000;
    private static final long LONGEST_PAUSE_US = 500_000;

    private final Loop loop;
    private final Cluster cluster;
    private final Recorder recorder;
    private final Set<Call> open = new LinkedHashSet<>();
    private int unsent;
    private boolean stopped;

    Clients(Loop loop, Cluster cluster, Recorder recorder) {
        this.loop = loop;
        this.cluster = cluster;
        this.recorder = recorder;
    }

    void play(long zeroUs, List<Request> requests) {
        unsent = requests.size();
        sendNext(zeroUs, requests.iterator());
    }

    boolean areDone() {
        return unsent == 0 && open.isEmpty();
    }

    void stop() {
        stopped = true;
        new ArrayList<>(open).forEach(call -> call.end(new Cluster.Reply(Outcome.UNANSWERED, null, null)));
    }

    private void sendNext(long zeroUs, Iterator<Request> requests) {
        if (!requests.hasNext()) {
            return;
        }
        Request request = requests.next();
        loop.after(zeroUs + request.atUs() - loop.nowUs(), () -> {
            if (!stopped) {
                unsent--;
                send(request);
                sendNext(zeroUs, requests);
            }
        });
    }

    private void send(Request request) {
        Call call = new Call(request);
        open.add(call);
        call.send();
    }

    private final class Call {
        private final Request request;
        private final long sentUs = loop.wallUs();
        private int tries;

        Call(Request request) {
            this.request = request;
        }

        void send() {
            if (!stopped) {
                long patienceUs = request.deadline().toNanos() / 1000 + PATIENCE_PAST_DEADLINE_US;
                TimedQuestion.await(loop, cluster.submit(request, tries++), patienceUs, this::end, this::sendLater);
            }
        }

        void sendLater() {
            loop.after(Math.min(LONGEST_PAUSE_US, FIRST_PAUSE_US * tries), this::send);
        }

        void end(Cluster.Reply reply) {
            if (open.remove(this)) {
                recorder.write(new ClientAnswer(
                        request.key(), sentUs, loop.wallUs(), reply.outcome(), reply.reason(), reply.txn()));
                cluster.answered(request, reply, Clients.this::send);
            }
        }
    }
}
