package org.rouse.shard.firing;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import org.rouse.messages.Protos;
import org.rouse.rules.ClockFace;
import org.rouse.rules.Names;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.participant.Participant;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Ticked;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;

/** Keeps the bag {@code clock} at the site's local time. */
public final class ClockBag {
    private static final long MINUTE_US = 60_000_000;

    private final Tenure tenure;
    private final Participant participant;
    private long minute = Long.MIN_VALUE;

    public ClockBag(Tenure tenure, Participant participant) {
        this.tenure = tenure;
        this.participant = participant;
    }

    public void followPlan() {
        minute = Long.MIN_VALUE;
        tick();
    }

    public void tick() {
        long now = Math.floorDiv(tenure.loop().wallUs(), MINUTE_US);
        if (now == minute || tenure.state().shelves().bag(Names.CLOCK) == null) {
            return;
        }
        minute = now;
        String zone = tenure.plan().source().getTimeZone();
        ZonedDateTime time = Instant.ofEpochSecond(now * 60).atZone(ZoneId.of(zone.isEmpty() ? "UTC" : zone));
        List<Tuple> shown = tenure.state().shelves().entries(Names.CLOCK).stream()
                .map(Entry::tuple)
                .toList();
        Ticked.Builder ticked = Ticked.newBuilder();
        for (Tuple tuple : ClockFace.at(time.toLocalDateTime())) {
            if (!shown.contains(tuple)) {
                participant.sweeps().builtInShows(Names.CLOCK, tuple);
                ticked.addTuples(Protos.data(new Entry(tenure.uniqueId(), tuple)));
            }
        }
        tenure.log().record(Fact.newBuilder().setTicked(ticked));
    }
}
