package org.rouse.coordinator.catalog;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.coordinator.proto.Seat;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.TokenRoll;
import org.rouse.shard.clients.Warrants;

/** Takes revocations to every shard, and knows which have yet to confirm them. One that does not answer is asked again at the next {@link #push}. */
final class RollCall {
    private final CatalogState state;
    private final CatalogHost host;
    private final ShardVersions confirmed;
    private final Set<String> asking = new HashSet<>();
    private long demanded;

    RollCall(CatalogState state, CatalogHost host) {
        this.state = state;
        this.host = host;
        confirmed = new ShardVersions(host);
    }

    /** Marks a change as one that every shard must hear of, whichever node leads the catalog by then. */
    static Directory withRevocation(Directory edited) {
        return isLogged(edited)
                ? edited.toBuilder().setRevokedIn(edited.getVersion() + 1).build()
                : edited;
    }

    static boolean isLogged(Directory directory) {
        return ClusterVersions.of(directory) >= Warrants.LOGGED_FROM_VERSION;
    }

    /** Has every shard confirm the present directory, and gives its version. */
    long demand() {
        demanded = state.directory().getVersion();
        return demanded;
    }

    void push() {
        Directory directory = state.directory();
        long wanted = Math.max(demanded, directory.getRevokedIn());
        for (Placement shard : directory.getShardsList()) {
            String building = shard.getGroup();
            if (confirmed.of(building) < wanted && asking.add(building)) {
                TokenRoll roll = Tokens.roll(directory);
                LongConsumer confirm = confirmed.asking(building);
                host.call(
                        building,
                        Question.newBuilder()
                                .setShard(ShardRequest.newBuilder().setRoll(roll))
                                .build(),
                        result -> answered(building, directory, result, confirm));
            }
        }
    }

    /**
     * The shards, and the coordinators, through which something that this version has revoked may still act. Until the shards
     * can log it, that includes a coordinator that is down, since it may lead on its old copy.
     */
    List<String> unreached(long version) {
        Directory directory = state.directory();
        List<String> unreached = new ArrayList<>();
        for (Placement shard : directory.getShardsList()) {
            if (confirmed.of(shard.getGroup()) < version) {
                unreached.add(shard.getGroup());
            }
        }
        for (Seat seat : directory.getCoordinatorsList()) {
            Heartbeat beat = host.heartbeat(seat.getNode());
            boolean mayLeadUnaware = !isLogged(directory)
                    && !Certificates.standing(directory, seat.getNode()).getRevoked();
            boolean isBehind = beat == null || beat.getDirectoryVersion() < version;
            if (isBehind && (mayLeadUnaware || (beat != null && !beat.getDiskHangs()))) {
                unreached.add(seat.getNode());
            }
        }
        return unreached;
    }

    private void answered(String building, Directory sent, Result result, LongConsumer confirm) {
        ShardReply reply = result.getShard();
        // A leader of release 0.2.0 takes the roll for an empty request.
        if (isLogged(sent) ? reply.getRolled() >= sent.getVersion() : reply.hasRolled() || reply.hasMistake()) {
            confirm.accept(sent.getVersion());
        }
        asking.remove(building);
    }
}
