package org.rouse.shard.clients;

import java.util.List;
import java.util.function.Consumer;
import org.rouse.messages.proto.BarredToken;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.TokenRoll;
import org.rouse.messages.proto.Warrant;
import org.rouse.shard.ShardHost;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;

/**
 * Keeps revoked tokens from changing a shard. The node that took a request may be behind, and so may the next leader's, so the
 * tokens that are left after a revocation are in the shard's own log.
 */
public final class RevocationGuard {
    public static final ShardReply REVOKED =
            ShardReply.newBuilder().setRevoked(true).build();

    private final LeaderContext context;

    private final ShardHost host;

    public RevocationGuard(LeaderContext context, ShardHost host) {
        this.context = context;
        this.host = host;
    }

    /** A roll that is older than the warrant says nothing of it, since the token may be new. */
    public static boolean voids(TokenRoll roll, Warrant warrant) {
        return warrant.getToken() != 0
                && warrant.getDirectoryVersion() <= roll.getDirectoryVersion()
                && roll.getTokensCount() > 0
                && !roll.getTokensList().contains(warrant.getToken());
    }

    public boolean isVoid(Warrant warrant) {
        return isBarred(warrant) || voids(context.state().tokens(), warrant) || voids(host.tokens(), warrant);
    }

    /** It waits for this node to have the roll's directory, which also shuts out the certificates that were revoked. */
    public void follow(TokenRoll roll, Submissions submissions, Consumer<ShardReply> reply) {
        if (host.tokens().getDirectoryVersion() < roll.getDirectoryVersion()) {
            reply.accept(Replies.unavailable("the leader of " + context.building() + " has yet to get the directory"));
            return;
        }
        if (roll.getDirectoryVersion() > context.state().tokens().getDirectoryVersion()) {
            List<BarredToken> unheardOf = barred().stream()
                    .filter(token -> !voids(roll, token.getWarrant()))
                    .toList();
            context.log().record(Fact.newBuilder().setRolled(roll.toBuilder().addAllBarred(unheardOf)));
        }
        submissions.abortRevoked();
        ShardReply rolled = ShardReply.newBuilder()
                .setRolled(context.state().tokens().getDirectoryVersion())
                .build();
        context.log().afterBarrier(() -> reply.accept(rolled));
    }

    /** Revokes tokens without the catalog, and answers with all that have been so revoked. */
    public void bar(List<BarredToken> tokens, Submissions submissions, Consumer<ShardReply> reply) {
        for (BarredToken token : tokens) {
            if (!isBarred(token.getWarrant())) {
                context.log()
                        .record(Fact.newBuilder()
                                .setRolled(context.state().tokens().toBuilder().addBarred(token)));
                submissions.abortRevoked();
            }
        }
        ShardReply all = ShardReply.newBuilder()
                .setBarred(TokenRoll.newBuilder().addAllBarred(barred()))
                .build();
        context.log().afterCommit(() -> reply.accept(all));
    }

    private List<BarredToken> barred() {
        return context.state().tokens().getBarredList();
    }

    private boolean isBarred(Warrant warrant) {
        return !barred().isEmpty()
                && barred().stream().anyMatch(token -> token.getWarrant().getToken() == warrant.getToken());
    }
}
