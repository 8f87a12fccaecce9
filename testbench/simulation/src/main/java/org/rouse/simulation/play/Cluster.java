package org.rouse.simulation.play;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BagContents;
import org.rouse.record.FaultLine;
import org.rouse.record.Outcome;
import org.rouse.record.RecordLine;
import org.rouse.scenario.Fault;
import org.rouse.scenario.Request;

/**
 * A started cluster, as a {@link Play} needs it. It is called on the play's loop and should not block. Its futures may
 * complete on any thread, fail, or never complete: the play then asks again.
 */
public interface Cluster {
    /** Fails unless every building's leader answers. */
    CompletableFuture<Survey> survey();

    /** Has the hardware play its stimuli, counting from this time 0, which is a little ahead. */
    void playStimuli(long zeroWallUs);

    /** Keeps each coordinator's disk as it is now, for a later rollback. */
    void copyDisks();

    /**
     * Begins or ends a fault. One action never overlaps itself on one name, but different actions may.
     *
     * @param name {@code coordinator-N}, or a gateway's or device's name
     */
    void fault(FaultLine.Target target, String name, Fault.Action action, boolean begins);

    /** Null if nobody is known to lead just now. */
    @Nullable
    String leaderOf(String building);

    List<String> membersOf(String building);

    /** Sends a request, and fails if that brings no outcome. {@code tries} counts its earlier sendings. */
    CompletableFuture<Reply> submit(Request request, int tries);

    /** Hears a request's outcome, and may have others sent. */
    default void answered(Request request, Reply reply, Consumer<Request> send) {}

    /** Stops the hardware, which then records its energy and bags. It is called once, and waited for. */
    CompletableFuture<Void> stopHardware();

    CompletableFuture<List<RecordLine.Bag>> storeBags(String building);

    /** A shard's dump, as {@link #storeBags} gives it. */
    static List<RecordLine.Bag> bags(BagContents dump) {
        return dump.getBagsList().stream()
                .map(bag -> new RecordLine.Bag(
                        bag.getName(),
                        bag.getEntriesList().stream()
                                .map(entry -> Protos.tuple(entry.getTuple()))
                                .toList()))
                .toList();
    }

    /** What a client is told; see {@link org.rouse.record.ClientAnswer}. */
    record Reply(
            Outcome outcome,
            @Nullable String reason,
            @Nullable String txn,
            List<String> latchedBy) {
        public Reply(Outcome outcome, @Nullable String reason, @Nullable String txn) {
            this(outcome, reason, txn, List.of());
        }
    }
}
