package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.rouse.gateway.cell.Air;
import org.rouse.gateway.scheduler.Job.Kind;
import org.rouse.gateway.scheduler.Job.Rank;
import org.rouse.platform.Loop;

/**
 * Runs the wake channel, one call at a time. Each call is made up at the last moment, from the devices that have work
 * and may still be asleep, so calls repeat back to back on a bad path and are shared when the cell is busy.
 */
final class Caller {
    /** A device is called while it is this likely to be asleep: for a firing, and for what can wait. */
    private static final double ASLEEP = 0.045;

    private static final double ASLEEP_NEAR = 0.1;
    private static final double ASLEEP_VOTER = 0.065;
    private static final double ASLEEP_WIDE = 0.5;
    private static final double ASLEEP_WIDE_SAFETY = 0.3;
    private static final double ASLEEP_SPARE = 0.5;
    /** A device listens only so long after a call, so nobody is woken whose frame would come later than this. */
    private static final long HORIZON_US = 100_000;

    private static final long WIDE_HORIZON_US = 15_000;
    private static final long WIDE_SAFETY_HORIZON_US = 35_000;
    private static final long SPARE_HORIZON_US = 10_000;
    /** A call that draws a vote is made only when the channel will be nearly clear for it. */
    private static final long VOTE_HORIZON_US = 30_000;
    /** From a call's end until the votes that it draws join the queue: waking, and a write to flash. */
    private static final long VOTES_AFTER_US = Air.WAKING_US + 1_200;
    /** A prepare that crosses a vote draws a second one, so it waits longer than a lone vote should take. */
    private static final double LONE_VOTE_MARGIN = 1.4;

    private static final int MAX_BYSTANDERS = 32;

    private final Loop loop;
    private final Air air;
    private final Backlog backlog;
    private final Groups groups;
    private final Runnable done;
    private List<Contact> bystanders = new ArrayList<>();
    private boolean calling;
    private long callUs = 14_000;

    Caller(Loop loop, Air air, Backlog backlog, Groups groups, Runnable done) {
        this.loop = loop;
        this.air = air;
        this.backlog = backlog;
        this.groups = groups;
        this.done = done;
    }

    /** Makes a call if the channel is free and one is wanted. The jobs are in order. */
    void call(List<Job> jobs, long nowUs) {
        if (calling) {
            return;
        }
        Set<Contact> wanted = new LinkedHashSet<>();
        Set<Contact> inUse = new HashSet<>();
        long aheadUs = Math.max(0, backlog.clearUs() - nowUs);
        boolean hurried = false;
        for (Job job : jobs) {
            // A search for a window fills every frame, so a device that was woken for spare work would listen in vain.
            hurried |= job.kind() == Kind.ERRAND && job.contact().isSought(nowUs) && job.dueUs() <= nowUs + HORIZON_US;
            Contact contact = job.contact();
            boolean spare = job.rank() == Rank.SPARE;
            // The call that a silent device would need can be made while its answer may still come.
            boolean repeats = job.kind() == Kind.ASK && contact.awaitsAnswer() && !spare;
            if (!job.mayNeedACall() || (job.dueUs() > nowUs && !repeats)) {
                continue;
            }
            boolean answers = contact.answersCall(nowUs + callUs);
            if (answers && aheadUs > VOTE_HORIZON_US + callUs) {
                inUse.add(contact);
                continue;
            }
            long horizonUs = horizonUs(job);
            if ((spare && hurried) || aheadUs > horizonUs + callUs) {
                break;
            }
            if (inUse.add(contact) && job.kind() != Kind.TELL && job.dueUs() <= nowUs) {
                aheadUs += contact.hops() * Round.ANSWER_HOP_US;
            }
            if (1 - contact.awake(job.kind(), nowUs + callUs) > (answers ? ASLEEP_VOTER : worthCalling(job, nowUs))) {
                wanted.add(contact);
                hurried |= !spare;
            }
        }
        if (!wanted.isEmpty()) {
            wake(groups.cover(wanted, inUse, nowUs), nowUs);
        }
    }

    /** The devices that group calls have woken in vain since this was last asked. */
    List<Contact> takeBystanders() {
        List<Contact> taken = bystanders;
        bystanders = new ArrayList<>();
        return taken;
    }

    private static long horizonUs(Job job) {
        Habits habits = job.contact().habits;
        if (job.rank() == Rank.SPARE) {
            return SPARE_HORIZON_US;
        }
        return !habits.servesWide() ? HORIZON_US : habits.servesSafety() ? WIDE_SAFETY_HORIZON_US : WIDE_HORIZON_US;
    }

    private static double worthCalling(Job job, long nowUs) {
        Contact contact = job.contact();
        if (job.rank() == Rank.SPARE
                || (job.kind() == Kind.POLL && job.rank() != Rank.SAFETY)
                || contact.habits.isHot(nowUs)) {
            return ASLEEP_SPARE;
        }
        // Those of a wide transaction sleep once they have answered, so a needless call is paid for in full.
        if (contact.habits.servesWide()) {
            return contact.habits.servesSafety() ? ASLEEP_WIDE_SAFETY : ASLEEP_WIDE;
        }
        return contact.hops() == 1 ? ASLEEP_NEAR : ASLEEP;
    }

    private void called(Set<Contact> reached, long endUs) {
        List<Contact> fresh = new ArrayList<>();
        for (Contact contact : reached) {
            if (!contact.answersCall(endUs)) {
                contact.called(endUs);
                continue;
            }
            if (contact.wakefulness.chance(endUs, false) == 0) {
                fresh.add(contact);
            }
            backlog.expect(endUs + VOTES_AFTER_US, contact.calledToAnswer(endUs));
        }
        for (Contact contact : fresh) {
            long aloneUs = (long) (contact.hops() * Round.ANSWER_HOP_US * LONE_VOTE_MARGIN);
            contact.readyByUs = Math.max(backlog.clearUs(), endUs + VOTES_AFTER_US + aloneUs);
        }
    }

    private void wake(Groups.Cover cover, long handedUs) {
        calling = true;
        air.wake(cover.addresses(), left -> {
            long nowUs = loop.nowUs();
            if (left) {
                called(cover.reached(), nowUs);
                callUs = cover.addresses().size() == 1 ? nowUs - handedUs : callUs;
            }
            if (bystanders.size() < MAX_BYSTANDERS) {
                bystanders.addAll(cover.bystanders());
            }
            calling = false;
            done.run();
        });
    }
}
