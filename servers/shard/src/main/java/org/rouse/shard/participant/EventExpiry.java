package org.rouse.shard.participant;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Expired;
import org.rouse.shard.proto.Fact;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Value;

/** Removes each event from its device's bag when its time is up. */
final class EventExpiry {
    private final LeaderContext context;
    private final VoteCounter voteCounter;

    /** The devices that have events which can expire, and a time before which none does. */
    private final Map<String, Long> withEvents = new LinkedHashMap<>();

    EventExpiry(LeaderContext context, VoteCounter voteCounter) {
        this.context = context;
        this.voteCounter = voteCounter;
    }

    /** Finds the events that can expire, some of which may now be under other names. */
    void followPlan() {
        for (String name : context.plan().devices().keySet()) {
            if (!context.state().device(name).expiries().isEmpty()) {
                withEvents.put(name, Long.MIN_VALUE);
            }
        }
    }

    boolean isTiming() {
        return !withEvents.isEmpty();
    }

    void tick() {
        long nowUs = context.steadyUs();
        List<String> due = new ArrayList<>();
        withEvents.forEach((name, firstUs) -> {
            if (firstUs <= nowUs) {
                due.add(name);
            }
        });
        due.forEach(name -> expire(name, context.steadyUs()));
    }

    /** Removes the device's events that are due by this time. */
    void expire(String name, long byUs) {
        Map<Long, Long> expiries = context.state().device(name).expiries();
        if (!expiries.isEmpty() && Collections.min(expiries.values()) <= byUs) {
            expiredEvents(name, expiries, byUs).forEach(id -> removeEvent(name, id));
        }
        if (expiries.isEmpty()) {
            withEvents.remove(name);
        } else {
            withEvents.put(name, Collections.min(expiries.values()));
        }
    }

    /** Oldest first. Ages are rounded and frames delayed, so an event also goes once a younger one of its point is due. */
    private Collection<Long> expiredEvents(String name, Map<Long, Long> expiries, long byUs) {
        ArrayDeque<Long> expired = new ArrayDeque<>();
        Set<Value> points = new HashSet<>();
        List<Entry> entries = context.state().shardBags().entries(name);
        for (int index = entries.size() - 1; index >= 0; index--) {
            Entry entry = entries.get(index);
            Long dueUs = expiries.get(entry.id());
            if (dueUs != null && (dueUs <= byUs || points.contains(entry.tuple().get(0)))) {
                points.add(entry.tuple().get(0));
                expired.addFirst(entry.id());
            }
        }
        return expired;
    }

    /** Events go one at a time, so that each is its rule's match in turn. */
    void removeEvent(String name, long id) {
        long dueUs = context.state().device(name).expiries().getOrDefault(id, context.steadyUs());
        voteCounter.expired(name, id);
        context.trace().changed(name);
        context.log()
                .recordAsOf(
                        dueUs,
                        Fact.newBuilder()
                                .setExpired(Expired.newBuilder().setDevice(name).setId(id)));
        context.agenda().matchNow();
    }
}
