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
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.WaitRow;
import org.rouse.platform.Loop;

/**
 * Notes each step of each device's part. It is on the path of every firing, so a step costs a look-up or two and a
 * reading of the clock, and nothing is formatted until somebody asks. It sets no timer and logs no fact.
 */
public final class Trace {
    static final int MOST_PARTS = 8_192;
    static final int MOST_PARTS_OF_ONE = 1_024;
    private static final int MOST_OPEN_PARTS_OF_A_DEVICE = 64;
    private static final Usage UNUSED = new Usage();

    private final String building;
    private final Loop loop;
    private final long startedUs;
    private final Map<TxnId, Timeline> timelines = new LinkedHashMap<>();
    private final Map<String, Usage> usages = new HashMap<>();
    private final Map<String, Attempts> attempts = new HashMap<>();
    private final Waits waits = new Waits();
    private int parts;

    /** How a rule's firings have ended, and when the last did. */
    public record Attempts(long committed, long aborted, long decidedUs) {}

    public Trace(String building, Loop loop) {
        this.building = building;
        this.loop = loop;
        startedUs = loop.nowUs();
    }

    /** Asking a part again leaves its first time as it is. */
    public void called(TxnId txn, String device, long number) {
        if (open(device, number) != null) {
            return;
        }
        Usage usage = usages.computeIfAbsent(device, any -> new Usage());
        usage.parts++;
        if (!txn.getHome().equals(building)) {
            usage.charge("transactions of " + txn.getHome());
        }
        Timeline timeline = timelines.computeIfAbsent(txn, Timeline::new);
        if (timeline.parts.size() < MOST_PARTS_OF_ONE) {
            Timeline.Part part = new Timeline.Part(timeline, device, usage, number);
            part.times.setCalledUs(loop.wallUs());
            timeline.parts.add(part);
            timeline.unfinished++;
            usage.open.add(part);
            if (usage.open.size() > MOST_OPEN_PARTS_OF_A_DEVICE) {
                usage.open.remove();
            }
            parts++;
            forgetOldest();
        }
    }

    public void voted(String device, long number, boolean inReport) {
        Timeline.Part part = open(device, number);
        if (part != null) {
            part.times.setVotedUs(loop.wallUs()).setVotedInReport(inReport);
        }
    }

    public void toldToCommit(String device, long number) {
        Timeline.Part part = open(device, number);
        if (part != null && part.times.getToldUs() == 0) {
            told(part);
        }
    }

    public void released(String device, long number) {
        Timeline.Part part = open(device, number);
        if (part != null) {
            part.times.setReleased(true);
            told(part);
            finish(part);
        }
    }

    public void acted(String device, long number) {
        Timeline.Part part = open(device, number);
        if (part != null) {
            part.times.setActedUs(loop.wallUs());
            finish(part);
        }
    }

    public void sampled(String device) {
        Usage usage = usages.computeIfAbsent(device, any -> new Usage());
        usage.samples++;
        usage.sampleLoggedUs = loop.wallUs();
    }

    /** At the home, before any device is told. */
    public void decided(Decision decision) {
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
        Timeline timeline = timelines.get(decision.getTxn());
        if (timeline != null) {
            timeline.decision = decision;
            // A later stage is not a firing of its own.
            timeline.waitCounted = decision.hasFollows();
            String cause = payer(decision);
            for (Timeline.Part part : timeline.parts) {
                part.usage.charge(cause);
            }
            if (!committed) {
                waits.aborted(loop.wallUs());
            }
        }
    }

    /** Forgets the devices and rules that the site no longer has. */
    public void keepOnly(Set<String> devices, Set<String> rules) {
        attempts.keySet().retainAll(rules);
        usages.entrySet()
                .removeIf(usage -> !devices.contains(usage.getKey())
                        && usage.getValue().open.isEmpty());
    }

    public Collection<Timeline> timelines() {
        return Collections.unmodifiableCollection(timelines.values());
    }

    public List<WaitRow> waits() {
        return waits.rows();
    }

    public Usage usage(String device) {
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
        for (Timeline.Part part : usage(device).open) {
            if (part.number == number) {
                return part;
            }
        }
        return null;
    }

    /** The wait ends here and not at the acknowledgement, which a device holds back for over a second to save a frame. */
    private void told(Timeline.Part part) {
        long nowUs = loop.wallUs();
        part.times.setToldUs(nowUs);
        Timeline timeline = part.timeline;
        if (timeline.isCommitted() && !timeline.waitCounted) {
            timeline.waitCounted = true;
            waits.done(nowUs, nowUs - timeline.begunUs());
        }
    }

    private void finish(Timeline.Part part) {
        part.usage.open.remove(part);
        if (--part.timeline.unfinished == 0 && part.timeline.isCommitted()) {
            part.timeline.doneUs = loop.wallUs();
        }
    }

    private void forgetOldest() {
        while (parts > MOST_PARTS) {
            Iterator<Timeline> oldest = timelines.values().iterator();
            parts -= oldest.next().parts.size();
            oldest.remove();
        }
    }
}
