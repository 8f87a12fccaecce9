package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.cell.Air;
import org.rouse.gateway.cell.Peer;
import org.rouse.gateway.cell.RadioPolicy;
import org.rouse.messages.proto.Effort;
import org.rouse.platform.Loop;
import org.rouse.wire.Uplink;

/**
 * The wake-aware policy. Whenever something changes or a channel falls free, it lists what every device is owed, puts
 * the list in order, and lets the {@link Caller} and the {@link Framer} each take what they can from the top.
 */
public final class Scheduler implements RadioPolicy {
    /** Beliefs about who listens fade with time, so work that is due and stuck is looked at this often. */
    private static final long LOOK_EVERY_US = 5_000;

    private static final long SETS_OFF_WITHIN_US = 20_000;

    /** A firing whose report was slow counts as older, by up to this much. */
    private static final long OLDEST_REPORT_MS = 150;

    private final Loop loop;
    private final Backlog backlog = new Backlog();
    private final Bursts bursts = new Bursts();
    private final Groups groups = new Groups();
    private final Caller caller;
    private final Framer framer;
    private final Map<Integer, Contact> contacts = new HashMap<>();
    private final Set<Contact> active = new LinkedHashSet<>();
    private @Nullable Contact reporter;
    private long reportedUs;
    private long reportAgeUs;
    private Loop.@Nullable Timer timer;
    private long timerUs = Contact.NEVER;

    public Scheduler(Loop loop, Air air) {
        this.loop = loop;
        this.caller = new Caller(loop, air, backlog, groups, this::planSoon);
        this.framer = new Framer(loop, air, backlog, caller, this::planSoon);
    }

    @Override
    public void expected(Peer peer, Effort effort) {
        long nowUs = loop.nowUs();
        boolean followsReport = nowUs - reportedUs < SETS_OFF_WITHIN_US;
        contact(peer).expect(effort, nowUs, followsReport ? nowUs - reportAgeUs : nowUs);
        if (reporter != null && followsReport) {
            // The shard says nothing to a device whose offer it takes.
            reporter.habits.serves(effort);
        }
        reporter = null;
    }

    @Override
    public void changed(Peer peer) {
        Contact contact = contact(peer);
        groups.enter(contact);
        contact.idleUntilUs = 0;
        active.add(contact);
        planSoon();
    }

    @Override
    public void heard(Peer peer, List<Uplink> items) {
        Contact contact = contact(peer);
        long nowUs = loop.nowUs();
        if (!items.isEmpty() && items.get(0) instanceof Uplink.Sample sample) {
            reportAgeUs = Math.min(sample.ms(), OLDEST_REPORT_MS) * 1_000;
            reporter = contact;
            reportedUs = nowUs;
        }
        boolean awaited = contact.mayAnswerSoon(nowUs);
        contact.heard(items, nowUs);
        backlog.used(nowUs, contact.hops() * Round.ANSWER_HOP_US / contact.delivery());
        if (awaited && active.stream().noneMatch(other -> other.mayAnswerSoon(nowUs))) {
            backlog.answered(nowUs);
        }
    }

    private Contact contact(Peer peer) {
        return contacts.computeIfAbsent(peer.address(), address -> new Contact(peer, bursts));
    }

    private void planSoon() {
        planAt(loop.nowUs());
    }

    private void planAt(long atUs) {
        if (atUs < timerUs) {
            if (timer != null) {
                timer.cancel();
            }
            timerUs = atUs;
            timer = loop.after(atUs - loop.nowUs(), this::plan);
        }
    }

    private void plan() {
        timerUs = Contact.NEVER;
        long nowUs = loop.nowUs();
        List<Job> jobs = new ArrayList<>();
        long againUs = Contact.NEVER;
        for (Iterator<Contact> each = active.iterator(); each.hasNext(); ) {
            Contact contact = each.next();
            if (contact.idleUntilUs > nowUs) {
                againUs = Math.min(againUs, contact.idleUntilUs);
                continue;
            }
            int from = jobs.size();
            contact.review(nowUs);
            if (contact.peer.isServed()) {
                Jobs.list(contact, backlog.load(nowUs), nowUs, jobs);
            }
            long nextUs = contact.answerByUs();
            if (jobs.size() == from && nextUs == Contact.NEVER) {
                each.remove();
                continue;
            }
            boolean rests = nextUs == Contact.NEVER;
            for (Job job : jobs.subList(from, jobs.size())) {
                nextUs = Math.min(nextUs, job.dueUs() > nowUs ? job.dueUs() : nowUs + LOOK_EVERY_US);
                rests &= job.kind() == Job.Kind.POLL && job.dueUs() > nowUs;
            }
            contact.idleUntilUs = rests ? nextUs : 0;
            againUs = Math.min(againUs, nextUs);
        }
        RightOfWay.enforce(jobs, backlog.load(nowUs), nowUs);
        jobs.sort(Job.ORDER);
        caller.call(jobs, nowUs);
        planAt(Math.min(againUs, framer.send(jobs, nowUs)));
    }
}
