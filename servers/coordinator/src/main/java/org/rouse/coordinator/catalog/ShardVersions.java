package org.rouse.coordinator.catalog;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/** The version of something that each shard has said it has. Its word lasts as long as its leader: the next may have been forced. */
final class ShardVersions {
    private final CatalogHost host;
    private final Map<String, Answer> answers = new HashMap<>();

    private record Answer(long version, long term) {}

    ShardVersions(CatalogHost host) {
        this.host = host;
    }

    /** Call it as the question leaves. It takes the answer. */
    LongConsumer asking(String building) {
        long term = host.leaderTerm(building);
        return version -> answers.put(building, new Answer(version, term));
    }

    /** Zero if it must be asked. */
    long of(String building) {
        Answer last = answers.get(building);
        return last != null && last.term == host.leaderTerm(building) ? last.version : 0;
    }
}
