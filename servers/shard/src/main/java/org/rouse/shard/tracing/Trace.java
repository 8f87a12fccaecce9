package org.rouse.shard.tracing;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.Totals;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Verb;
import org.rouse.messages.proto.WaitRow;
import org.rouse.platform.Loop;
import org.rouse.shard.state.BagMap;
import org.rouse.shard.state.BagNumbers;

/**
 * Notes each step of each device's part. It is on the path of every firing, so a step costs a look-up or two and a
 * reading of the clock, and nothing is formatted until somebody asks. It sets no timer and logs no fact.
 */
public final class Trace {
    static final int MOST_PARTS = 8_192;
    static final int MOST_PARTS_OF_ONE = 1_024;
    /** A reading that was logged longer than this before a match first fired did not set it off: a timer or another bag did. */
    private static final long MATCHED_WITHIN_US = 50_000;

    private static final DeviceUsage UNUSED = new DeviceUsage();

    private final String building;
    private final Loop loop;
    private final long startedUs;
    private final Map<TxnId, Timeline> timelines = new LinkedHashMap<>();
    private final BagMap<DeviceUsage> usages = new BagMap<>();
    private final Map<String, Attempts> attempts = new HashMap<>();
    private final WaitHistograms waits = new WaitHistograms();
    private int parts;

    /** How a rule's firings have ended, and when the last did. */
    public record Attempts(long committed, long aborted, long decidedUs) {}

    public Trace(String building, Loop loop) {
        this.building = building;
        this.loop = loop;
        startedUs = loop.nowUs();
    }

    public long ageUs() {
        return loop.nowUs() - startedUs;
    }

    /** Asking a part again leaves its first time as it is. */
    public void called(TxnId txn, String device, long number) {
        DeviceUsage usage = usages.computeIfAbsent(device, any -> new DeviceUsage());
        if (usage.open(number) != null) {
            return;
        }
        usage.parts++;
        if (!txn.getHome().equals(building)) {
            usage.charge("transactions of " + txn.getHome());
        }
        Timeline timeline = timeline(txn);
        if (timeline.parts.size() < MOST_PARTS_OF_ONE) {
            Timeline.Part part = new Timeline.Part(timeline, device, usage, number);
            part.calledUs = loop.wallUs();
            parts += timeline.parts.isEmpty() ? 0 : 1;
            timeline.parts.add(part);
            timeline.unfinished++;
            usage.opened(part);
            forgetOldest();
        }
    }

    public void voted(String device, long number, boolean inReport) {
        Timeline.Part part = open(device, number);
        if (part != null) {
            part.votedUs = loop.wallUs();
            part.votedInReport = inReport;
        }
    }

    public void toldToCommit(String device, long number) {
        Timeline.Part part = open(device, number);
        if (part != null && part.toldUs == 0) {
            part.toldUs = loop.wallUs();
        }
    }

    public void released(String device, long number) {
        Timeline.Part part = open(device, number);
        if (part != null) {
            part.released = true;
            part.toldUs = loop.wallUs();
            finish(part);
        }
    }

    /** The acknowledgement itself may have been held back for seconds, so the gateway says when the outcome got there. */
    public void acted(String device, long number, long deliveredAfterUs) {
        Timeline.Part part = open(device, number);
        if (part != null) {
            part.actedUs = loop.wallUs();
            part.deliveredUs = part.toldUs == 0 ? part.actedUs : Math.min(part.actedUs, part.toldUs + deliveredAfterUs);
            finish(part);
        }
    }

    public void sampled(String device, long tupleId, long takenWallUs) {
        DeviceUsage usage = usages.computeIfAbsent(device, any -> new DeviceUsage());
        usage.sampled(new DeviceUsage.SampleTimes(tupleId, takenWallUs, loop.wallUs()));
        usage.changed(loop.nowUs());
    }

    /** What the device shows has changed with no sample: an event has expired, or an actuator stands elsewhere. */
    public void changed(String device) {
        usages.computeIfAbsent(device, any -> new DeviceUsage()).changed(loop.nowUs());
    }

    /** At the home, before any device is told. {@code sinceWallUs} is when its match first fired, or its client asked. */
    public void decided(Decision decision, long sinceWallUs, boolean reachedDevices) {
        boolean committed = decision.getOutcome() == Outcome.COMMITTED;
        if (decision.hasRule()) {
            Attempts before = attempts(decision.getRule());
            attempts.put(
                    decision.getRule(),
                    new Attempts(
                            before.committed + (committed ? 1 : 0),
                            before.aborted + (committed ? 0 : 1),
                            decision.getProposedUs()));
        }
        Timeline timeline = reachedDevices ? timeline(decision.getTxn()) : timelines.get(decision.getTxn());
        if (!committed && timeline != null && !decision.hasRule()) {
            waits.aborted(loop.wallUs());
        }
        if (timeline != null) {
            timeline.decided(decision);
            timeline.setOffUs = decision.hasRule() ? setOffUs(decision, sinceWallUs) : sinceWallUs;
            String cause = payer(decision);
            for (Timeline.Part part : timeline.parts) {
                part.usage.charge(cause);
            }
            endIfConfirmed(timeline);
            forgetOldest();
        } else if (committed && decision.hasRule()) {
            waits.done(loop.wallUs(), Math.max(0, decision.getProposedUs() - sinceWallUs));
        }
    }

    /** Hears of every decision, also those that no transaction of this leader made: refusals, and aborts by a failover. */
    public void logged(Decision decision) {
        if (decision.getOutcome() != Outcome.COMMITTED) {
            waits.countAbort(decision.getReason());
            if (decision.hasRule()) {
                waits.aborted(loop.wallUs());
            }
        }
    }

    public void renumber(BagNumbers numbers) {
        usages.renumber(numbers);
    }

    /** Forgets the devices and rules that the site no longer has. */
    public void keepOnly(Set<String> devices, Set<String> rules) {
        attempts.keySet().retainAll(rules);
        usages.entrySet()
                .removeIf(usage ->
                        !devices.contains(usage.getKey()) && !usage.getValue().hasOpenParts());
    }

    public Collection<Timeline> timelines() {
        return Collections.unmodifiableCollection(timelines.values());
    }

    public List<WaitRow> waits() {
        return waits.rows();
    }

    public Totals totals() {
        return waits.totals();
    }

    public DeviceUsage usage(String device) {
        return usages.getOrDefault(device, UNUSED);
    }

    public Attempts attempts(String rule) {
        return attempts.getOrDefault(rule, new Attempts(0, 0, 0));
    }

    public long countedUs() {
        return loop.nowUs() - startedUs;
    }

    /** The stages after {@code then} are charged to whatever started the first, if that is known here. */
    private String payer(Decision decision) {
        if (decision.hasFollows()) {
            Timeline first = timelines.get(decision.getFollows().getTxn());
            return first == null || first.decision == null ? "later stages" : payer(first.decision);
        }
        return decision.hasRule() ? decision.getRule() : "clients";
    }

    private Timeline.@Nullable Part open(String device, long number) {
        return usage(device).open(number);
    }

    private Timeline timeline(TxnId txn) {
        return timelines.computeIfAbsent(txn, first -> {
            parts++;
            return new Timeline(first);
        });
    }

    /** When the newest sample was taken among the events that it took and the readings that began its match. */
    private long setOffUs(Decision decision, long sinceWallUs) {
        long newestUs = Long.MIN_VALUE;
        for (Op op : decision.getOpsList()) {
            DeviceUsage.SampleTimes sample = op.getEntry().getId() < 0
                    ? usage(op.getBag()).sample(op.getEntry().getId())
                    : null;
            if (sample != null
                    && sample.loggedUs <= sinceWallUs
                    && (op.getVerb() == Verb.GET || sinceWallUs - sample.loggedUs <= MATCHED_WITHIN_US)) {
                newestUs = Math.max(newestUs, sample.takenUs);
            }
        }
        return newestUs == Long.MIN_VALUE ? sinceWallUs : newestUs;
    }

    private void finish(Timeline.Part part) {
        part.usage.closed(part);
        part.timeline.unfinished--;
        endIfConfirmed(part.timeline);
    }

    private void endIfConfirmed(Timeline timeline) {
        Decision decision = timeline.decision;
        if (timeline.unfinished > 0 || !timeline.isCommitted()) {
            return;
        }
        timeline.doneUs = timeline.parts.isEmpty() || timeline.callsOtherBuildings ? 0 : loop.wallUs();
        // A later stage is not a firing of its own.
        if (decision != null && !decision.hasFollows()) {
            waits.done(loop.wallUs(), Math.max(0, timeline.lastActUs() - timeline.setOffUs));
        }
    }

    private void forgetOldest() {
        while (parts > MOST_PARTS) {
            Iterator<Timeline> oldest = timelines.values().iterator();
            parts -= oldest.next().weight();
            oldest.remove();
        }
    }
}
