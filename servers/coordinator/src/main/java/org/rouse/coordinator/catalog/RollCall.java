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
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.TokenRoll;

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
        return edited.toBuilder().setRevokedIn(edited.getVersion() + 1).build();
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
            if (confirmed.of(building) < wanted && host.siteHiding(building) == null && asking.add(building)) {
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

    /** The shards, and the coordinators, through which something that this version has revoked may still act, but for those of sites that are out of reach. */
    List<String> unreached(long version) {
        Directory directory = state.directory();
        List<String> unreached = new ArrayList<>();
        for (Placement shard : directory.getShardsList()) {
            if (confirmed.of(shard.getGroup()) < version && host.siteHiding(shard.getGroup()) == null) {
                unreached.add(shard.getGroup());
            }
        }
        for (Seat seat : directory.getCoordinatorsList()) {
            Heartbeat beat = host.heartbeat(seat.getNode());
            if (beat != null && !beat.getDiskHangs() && beat.getDirectoryVersion() < version) {
                unreached.add(seat.getNode());
            }
        }
        return unreached;
    }

    private void answered(String building, Directory sent, Result result, LongConsumer confirm) {
        if (result.getShard().getRolled() >= sent.getVersion()) {
            confirm.accept(sent.getVersion());
        }
        asking.remove(building);
    }
}
