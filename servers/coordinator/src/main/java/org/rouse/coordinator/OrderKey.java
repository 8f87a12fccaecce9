package org.rouse.coordinator;

import com.google.protobuf.Message;
import org.rouse.coordinator.proto.CatalogRequest;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.shard.state.Hashes;

/** A client's name for one order. It gives each step of the order an id that is the same at every node, or zero if there is no name. */
record OrderKey(String key) {
    static final OrderKey NONE = new OrderKey("");

    /** Each try draws its own secret for a token.  */
    long idOf(CatalogRequest request) {
        return idOfStep(
                request.hasCreateToken()
                        ? request.getCreateToken().toBuilder().clearHash().build()
                        : request);
    }

    long idOf(ShardRequest request) {
        return switch (request.getKindCase()) {
            case DISABLE, SHELVE, ACKNOWLEDGE, HAND_BACK, SERVICE -> idOfStep(request);
            // A restore's pause has to know of its load.
            case MEND -> idOfStep(ShardRequest.getDefaultInstance());
            default -> 0;
        };
    }

    private long idOfStep(Message step) {
        return key.isEmpty() ? 0 : (Hashes.of(key) ^ Hashes.of(step.toByteArray())) | 1;
    }
}
