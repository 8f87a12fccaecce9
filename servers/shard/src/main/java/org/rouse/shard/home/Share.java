package org.rouse.shard.home;

import java.util.ArrayList;
import org.rouse.shard.proto.Conclusion;
import java.util.List;
import org.rouse.messages.proto.Op;
import org.rouse.shard.proto.Advance;
import org.rouse.shard.proto.Progress;

/** The home's view of one shard's branch in a round. It has at most one request outstanding. */
final class Share {
    final String building;
    Advance request = Advance.getDefaultInstance();
    /** The index of the step that the request binds, or -1. */
    int step = -1;

    Progress progress = Progress.getDefaultInstance();
    /** What its early steps will take. */
    List<Op> takes = List.of();

    /** The branches that its own was prepared on top of, and that are not known to have committed. */
final List<Conclusion> after = new ArrayList<>(0);

boolean awaited;
    boolean holds;
    /** Whether it has sensors whose values go to actuators. */
    boolean pins;

    long sentUs;
    long heardUs;

    /** When the request first left, and how long the last one and its answer spent on their way. */
    long requestedUs;

    long tripUs;

    Share(String building) {
        this.building = building;
    }

    long token() {
        return progress.getToken();
    }

    /** At most. The request arrived after it left, so this needs no two clocks to agree. */
    long voteAgeUs(long nowUs) {
        return nowUs - requestedUs - progress.getTookUs() + progress.getVoteAgeUs();
    }
}
