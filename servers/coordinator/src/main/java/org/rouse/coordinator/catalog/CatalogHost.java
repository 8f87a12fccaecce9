package org.rouse.coordinator.catalog;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Heartbeat;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.messages.Release;
import org.rouse.site.Place;

/** What the catalog needs from the node that hosts it. It is called, and answers, on the catalog's loop. */
public interface CatalogHost {
    /** A directory is on a majority of disks. It may be older than one that the node has heard of. */
    void offered(Directory directory);

    /** The leader has met an internal error, and is about to contain it. */
    void contained(String group, Throwable error);

    Release release();

    long heapBytes();

    /** The node's own copy, which another node may have supplied. */
    Directory directory();

    /** Where this node's cluster file puts that coordinator. */
    Place listedPlace(String node);

    /** The operator who has told this node that no cluster exists, or empty. */
    String toldToFoundBy();

    /** Never zero. */
    long randomId();

    /** The term of the building's leader that was last heard of, or zero. */
    long leaderTerm(String building);

    /** The node's last heartbeat, or null if it is down. */
    @Nullable
    Heartbeat heartbeat(String node);

    /** The site that is out of reach and keeps the building from this node, or null if none does. */
    @Nullable
    String siteHiding(String building);

    /** Those of which no coordinator is heard. */
    List<String> sitesOutOfReach();

    /** Since this node started. */
    boolean wasEverUp(String node);

    /** Asks a building's leader, and answers exactly once. */
    void call(String building, Question question, Consumer<Result> answer);

    /** Of the token that came with this node's credentials, revoked or not. */
    String firstTokenHash();

    /** The nodes that hold the building. */
    List<String> members(String building);
}
