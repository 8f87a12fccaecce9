package org.rouse.gateway.shards;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.Verb;
import org.rouse.messages.proto.Vote;

/**
 * Knows which items a shard cannot use yet, so that they can share a message with the next that it can. A message costs the
 * leader and the network far more than an item does.
 *
 * <p>Those items are an actuator's {@code ok} while its transaction still needs another vote from this cell, and an
 * acknowledgement that nothing waits for. Neither has an age that holding it back would falsify.
 */
final class ItemBatcher {
    /** The shard follows the progress of a wider transaction, to time the renewal of its sensors' votes. */
    private static final int WIDEST = 16;

    /** It forgets all rather than keep more, which costs only messages. */
    private static final int MOST_PARTS = 4_096;

    private final Map<PartKey, Asked> unvoted = new HashMap<>();
    /** A prepare may cross its vote, and must not then count as missing again. */
    private final Set<PartKey> undecided = new HashSet<>();

    private final Map<Long, Integer> missingVotes = new HashMap<>();
    private final Set<PartKey> unawaited = new HashSet<>();

    private record PartKey(int device, long number) {}

    private record Asked(long transaction, boolean onlyCommands) {}

    void note(ShardItem item) {
        if (undecided.size() + unawaited.size() > MOST_PARTS) {
            clear();
        }
        if (item.hasPrepare() && item.getPrepare().getEffort().getWidth() <= WIDEST) {
            Prepare prepare = item.getPrepare();
            PartKey part = new PartKey(item.getDevice(), prepare.getNumber());
            if (undecided.add(part)) {
                Asked asked = new Asked(prepare.getEffort().getTransaction(), onlyCommands(prepare));
                unvoted.put(part, asked);
                missingVotes.merge(asked.transaction, 1, Integer::sum);
            }
        } else if (item.hasRelease()) {
            end(new PartKey(item.getDevice(), item.getRelease()));
        } else if (item.hasCommit()) {
            PartKey part = new PartKey(item.getDevice(), item.getCommit().getNumber());
            end(part);
            if (item.getCommit().getEffort().getAwaited()) {
                unawaited.remove(part);
            } else {
                unawaited.add(part);
            }
        }
    }

    /** To be told of every item that goes to the shard. */
    boolean canWait(GatewayItem item) {
        return switch (item.getKindCase()) {
            case APPLIED -> unawaited.remove(new PartKey(item.getDevice(), item.getApplied()));
            case VOTE ->
                strike(new PartKey(item.getDevice(), item.getVote().getNumber()))
                        && item.getVote().getAnswer() == Vote.Answer.OK;
            case OFFER ->
                item.getOffer().getKind() == Offer.Kind.COVERS
                        && strike(new PartKey(item.getDevice(), item.getOffer().getNumber()))
                        && item.getOffer().hasAgeMs();
            default -> false;
        };
    }

    void clear() {
        unvoted.clear();
        undecided.clear();
        missingVotes.clear();
        unawaited.clear();
    }

    private void end(PartKey part) {
        strike(part);
        undecided.remove(part);
    }

    /** Returns whether it was a command whose transaction still lacks a vote. */
    private boolean strike(PartKey part) {
        Asked asked = unvoted.remove(part);
        return asked != null
                && missingVotes.computeIfPresent(asked.transaction, (any, count) -> count > 1 ? count - 1 : null)
                        != null
                && asked.onlyCommands;
    }

    private static boolean onlyCommands(Prepare prepare) {
        for (DeviceOp op : prepare.getOpsList()) {
            if (op.getVerb() == Verb.RD || op.getVerb() == Verb.NONE) {
                return false;
            }
        }
        return true;
    }
}
