package org.rouse.shard.home;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Op;
import org.rouse.shard.leading.Invariants;
import org.rouse.shard.participant.WorkKind;
import org.rouse.shard.proto.Advance;
import org.rouse.shard.proto.Conclusion;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.Progress;
import org.rouse.shard.state.CompiledLines;

/** The home's view of one shard's branch in a round. It has at most one request outstanding, or two sent as one, which it repeats until it is answered. */
final class BranchHandle {
    private static final long REPEAT_AFTER_US = 100_000;
    private static final long SILENT_AFTER_US = 450_000;
    private static final int TRIPS_UNTIL_SILENT = 3;
    private static final long NOT_SENT = Long.MAX_VALUE;

    final String building;
    Advance request = Advance.getDefaultInstance();

    /** The index of the step that the request binds, or -1. */
    int step = -1;

    /** The index of the step that the first of two joined requests binds, or -1. */
    int firstStep = -1;

    Progress progress = Progress.getDefaultInstance();

    /** What its early steps will take. */
    List<Op> takes = List.of();

    boolean awaited;
    boolean holds;

    /** Whether the branch has sensors whose values go to actuators. */
    boolean pins;

    /** Whether a sensor has vouched for a newer value since its lines were bound. */
    boolean outdated;

    /** Whether the branch has been sent the failed rounds that this round rests on. */
    boolean rechecks;

    private final Home home;
    private final WorkKind kind;

    /** The branches that its own was prepared on top of, and that are not known to have committed. */
    private final List<Conclusion> after = new ArrayList<>(0);

    private long sentUs;
    private long heardUs;

    /** When the request first left, and how long the last one and its answer spent on their way. */
    private long requestedUs;

    private long tripUs;

    BranchHandle(Home home, WorkKind kind, String building) {
        this.kind = kind;
        this.home = home;
        this.building = building;
    }

    boolean isHome() {
        return building.equals(home.context.building());
    }

    long token() {
        return progress.getToken();
    }

    boolean isPrepared() {
        return !awaited && request.getGoal() == Advance.Goal.PREPARE && progress.getStatus() == Progress.Status.DONE;
    }

    long tripUs() {
        return tripUs;
    }

    long voteAgeUs() {
        return answerAgeUs()
                + progress.getVoteAgeUs()
                + home.context.suspendDetector().lostSinceUs(requestedUs);
    }

    /** Whether an event that the branch reads may have expired by the time of its commit. Its shard would say so, but may not be heard in time. */
    boolean mayHaveAnExpiredEvent() {
        long committedUs = home.context.steadyUs()
                + home.context.log().commitUs().orElse(0)
                + home.context.suspendDetector().lostSinceUs(requestedUs);
        return eventsLastUntilUs().orElse(Long.MAX_VALUE) <= committedUs;
    }

    /** The steady time until which all events that the branch reads surely last, if any can expire. */
    OptionalLong eventsLastUntilUs() {
        return progress.hasEventsLastUs()
                ? OptionalLong.of(home.context.steadyUs() - answerAgeUs() + progress.getEventsLastUs())
                : OptionalLong.empty();
    }

    /** The greatest age that the last answer can have. The request arrived after it left, so this needs no two clocks to agree. */
    private long answerAgeUs() {
        return home.context.steadyUs() - requestedUs - progress.getTookUs();
    }

    /** Whether the news is of the first of two requests that are outstanding together. */
    boolean isOnFirst(Progress news) {
        return awaited
                && request.hasFirst()
                && news.getRequest() == request.getFirst().getRequest();
    }

    /** A request for another shard leaves only at {@link #send}. */
    void ask(Advance next, int forStep, CompiledLines lines) {
        Invariants.check(!awaited, "a branch is asked again only after it has answered");
        request = next;
        step = forStep;
        awaited = true;
        requestedUs = home.context.steadyUs();
        if (isHome()) {
            home.participant.advance(request, kind, lines);
        } else {
            sentUs = NOT_SENT;
        }
    }

    void send() {
        if (sentUs == NOT_SENT) {
            requestedUs = home.context.steadyUs();
            sentUs = requestedUs;
            heardUs = requestedUs;
            repeat();
        }
    }

    void repeat() {
        if (sentUs != NOT_SENT) {
            home.peers.send(building, PeerMessage.newBuilder().setAdvance(request));
        }
    }

    /** Sends the request again if its answer is late. Returns false if the shard has been silent for too long. */
    boolean repeatIfUnanswered() {
        long nowUs = home.context.steadyUs();
        if (!awaited || isHome() || nowUs - REPEAT_AFTER_US < sentUs) {
            return true;
        }
        long answerUs = home.peers.answerUs(building);
        if (nowUs - sentUs < REPEAT_AFTER_US + answerUs) {
            return true;
        }
        // A stage cannot abort for good, so it gives a slow shard more time with each longer attempt.
        long leastUs = kind == WorkKind.STAGE ? request.getLeftUs() / 2 : 0;
        if (nowUs - heardUs >= Math.max(leastUs, SILENT_AFTER_US + TRIPS_UNTIL_SILENT * answerUs)) {
            return false;
        }
        if (heardUs <= sentUs && isOverdue()) {
            home.peers.sendAgain(building, PeerMessage.newBuilder().setAdvance(request));
        } else {
            repeat();
        }
        sentUs = nowUs;
        return true;
    }

    boolean hasJustAskedToBind() {
        return awaited
                && request.getGoalValue() < Advance.Goal.VOTE_VALUE
                && home.context.steadyUs() - requestedUs < 2 * REPEAT_AFTER_US;
    }

    boolean isOverdue() {
        return sentUs != NOT_SENT
                && home.context.steadyUs() - heardUs > 2 * (REPEAT_AFTER_US + home.peers.answerUs(building));
    }

    void heard() {
        heardUs = home.context.steadyUs();
    }

    /** {@code resume} runs whenever a round that this one must come after has ended. */
    void done(Runnable resume) {
        awaited = false;
        pins = progress.getPinnedCount() > 0;
        tripUs = Math.max(0, home.context.steadyUs() - requestedUs - progress.getTookUs());
        for (Conclusion earlier : progress.getAfterList()) {
            after.add(earlier);
            // A commit is forgotten once it is applied, so it has to be noted when it happens.
            Runnable note = () -> after.removeIf(each -> home.deliveries.hasCommitted(building, each));
            note.run();
            if (home.isRunning(earlier)) {
                home.context.wakeups().add(Protos.text(earlier.getTxn()), () -> {
                    note.run();
                    resume.run();
                });
            }
        }
    }

    boolean awaitsEarlierRounds() {
        return !after.isEmpty();
    }

    boolean restsOnARoundThatLetGo() {
        return after.stream().anyMatch(earlier -> !home.isRunning(earlier));
    }
}
