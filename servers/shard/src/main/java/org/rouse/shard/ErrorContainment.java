package org.rouse.shard;

import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Reason;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.shard.clients.Replies;
import org.rouse.shard.firing.Firings;
import org.rouse.shard.home.Home;
import org.rouse.shard.leading.ErrorSource;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.Quarantine;
import org.rouse.shard.leading.ShardSender;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.Progress;

/**
 * Keeps an internal error of a leader to the input that met it.
 *
 * <pre>
 * in a request that only reads --> that is answered, and the leader goes on
 * in anything else --> the leader ends with a {@link LeaderError}, and its successor finds the input in {@link Quarantine}
 * in a duty --> the same, and if it repeats, {@link org.rouse.shard.leading.DutyGuard} leaves that out for a while
 * in another shard's transaction --> the same, and its home aborts it and sets it aside
 * </pre>
 */
final class ErrorContainment {
    private final LeaderContext context;
    private final ShardHost host;
    private final ShardSender peers;
    private final Home home;
    private final Firings firings;

    ErrorContainment(LeaderContext context, ShardHost host, ShardSender peers, Home home, Firings firings) {
        this.context = context;
        this.host = host;
        this.peers = peers;
        this.home = home;
        this.firings = firings;
    }

    void serve(ShardRequest request, Consumer<ShardReply> reply, Runnable work) {
        switch (request.getKindCase()) {
            case STATUS, LOOK_UP, READ, EXPLAIN, INSPECT, DUMP, ACTIONS -> {
                try {
                    work.run();
                } catch (RuntimeException | StackOverflowError error) {
                    host.contained(context.building(), error);
                    readFailed(request, error, reply);
                }
            }
            default -> context.agenda().actFor(() -> new ErrorSource.Request(kind(request), reply), work);
        }
    }

    void readFailed(ShardRequest request, Throwable error, Consumer<ShardReply> reply) {
        Alarm alarm = ofRequest(kind(request), Quarantine.cause(error));
        context.quarantine().raise(alarm);
        reply.accept(Replies.unavailable(alarm.getText()));
    }

    /** The leader's tasks have stopped. The suspects are what it was working on, the innermost first. */
    LeaderError leaderFailed(List<ErrorSource> suspects, Throwable error) {
        host.contained(context.building(), error);
        String cause = Quarantine.cause(error);
        ErrorSource culprit = identified(suspects);
        Alarm alarm = alarmFor(culprit, cause);
        if (culprit instanceof ErrorSource.Request request) {
            // Not "unavailable", which would have the client bring it to the next leader.
            request.reply()
                    .accept(ShardReply.newBuilder().setMistake(alarm.getText()).build());
        } else if (culprit instanceof ErrorSource.Branch branch) {
            Progress.Builder failed = Progress.newBuilder()
                    .setTxn(branch.txn())
                    .setRound(branch.round())
                    .setStatus(Progress.Status.FAILED)
                    .setReason(Reason.NOK)
                    .setDetail("it met an internal error in " + context.building() + " (" + cause + ")")
                    .setInternalError(cause);
            peers.sendAlone(branch.txn().getHome(), PeerMessage.newBuilder().setProgress(failed));
        }
        return new LeaderError(
                alarm,
                culprit instanceof ErrorSource.Client client ? client.cause() : null,
                home.nextId(),
                context.steadyUs());
    }

    /** Another shard's leader has ended on a transaction of this one, whose own state is sound. */
    void branchFailed(String building, Progress progress) {
        ErrorSource culprit = home.culprit(progress.getTxn());
        home.progress(building, progress);
        if (culprit != null) {
            context.quarantine().raise(alarmFor(culprit, progress.getInternalError() + ", in " + building));
            firings.followPlan();
        }
    }

    private @Nullable ErrorSource identified(List<ErrorSource> suspects) {
        for (ErrorSource suspect : suspects) {
            ErrorSource culprit = suspect instanceof ErrorSource.Branch branch
                            && branch.txn().getHome().equals(context.building())
                    ? home.culprit(branch.txn())
                    : suspect;
            if (culprit != null) {
                return culprit;
            }
        }
        return null;
    }

    private Alarm alarmFor(@Nullable ErrorSource culprit, String cause) {
        if (culprit instanceof ErrorSource.Input input) {
            return Quarantine.alarm(input, cause);
        } else if (culprit instanceof ErrorSource.Client client) {
            return Quarantine.alarm(client.lines(), cause);
        } else if (culprit instanceof ErrorSource.Duty duty) {
            return context.duties().alarm(duty, cause);
        } else if (culprit instanceof ErrorSource.Request request) {
            return ofRequest(request.kind(), cause);
        } else if (culprit instanceof ErrorSource.Branch branch) {
            return Quarantine.alarm(
                    context.building(), "a transaction of " + branch.txn().getHome(), cause);
        }
        return Quarantine.alarm(context.building(), "the leader", cause);
    }

    private Alarm ofRequest(String kind, String cause) {
        return Quarantine.alarm(context.building(), "a request (" + kind + ")", cause);
    }

    private static String kind(ShardRequest request) {
        return request.getKindCase().name().toLowerCase(Locale.ROOT);
    }
}
