package org.rouse.shard.clients;

import java.util.function.Consumer;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.TokenRoll;
import org.rouse.messages.proto.Warrant;
import org.rouse.shard.ShardHost;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Fact;

/**
 * Keeps revoked tokens from changing a shard. The node that took a request may be behind, and so may the next leader's, so the
 * tokens that are left after a revocation are in the shard's own log.
 */
public final class Warrants {
    public static final ShardReply REVOKED =
            ShardReply.newBuilder().setRevoked(true).build();

    /** The first cluster version whose logs can hold a revocation. */
    private final Tenure tenure;

    private final ShardHost host;

    public Warrants(Tenure tenure, ShardHost host) {
        this.tenure = tenure;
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
        return voids(tenure.state().tokens(), warrant) || voids(host.tokens(), warrant);
    }

    /** It waits for this node to have the roll's directory, which also shuts out the certificates that were revoked. */
    public void follow(TokenRoll roll, Submissions submissions, Consumer<ShardReply> reply) {
        if (host.tokens().getDirectoryVersion() < roll.getDirectoryVersion()) {
            reply.accept(Replies.unavailable("the leader of " + tenure.building() + " has yet to get the directory"));
            return;
        }
        if (roll.getDirectoryVersion() > tenure.state().tokens().getDirectoryVersion()) {
            tenure.log().record(Fact.newBuilder().setRolled(roll));
        }
        submissions.abortRevoked();
        ShardReply rolled = ShardReply.newBuilder()
                .setRolled(tenure.state().tokens().getDirectoryVersion())
                .build();
        tenure.log().afterBarrier(() -> reply.accept(rolled));
    }
}
