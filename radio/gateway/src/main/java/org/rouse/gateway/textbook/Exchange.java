package org.rouse.gateway.textbook;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.cell.Air;
import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.Part.Stage;
import org.rouse.gateway.cell.Peer;
import org.rouse.platform.Loop;
import org.rouse.wire.Downlink;
import org.rouse.wire.DownlinkPacker;
import org.rouse.wire.Hints;
import org.rouse.wire.Pacing;
import org.rouse.wire.Uplink;
import org.rouse.wire.WakeAddress;

/**
 * The textbook protocol with one device.
 *
 * <pre>
 * idle --work, and it may be asleep--> calling --> sending --> waiting --an answer--> idle
 * idle --work, and it is listening--> sending;     waiting --the timeout--> idle, with the work still due
 * </pre>
 */
final class Exchange {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long LISTENS_AFTER_VOTE_US = Hints.PLAIN.listenMs() * 900L;
    private static final long LISTENS_AFTER_CALL_US = Pacing.AFTER_CALL_US - 12_000;
    /** A frame that waited longer than this shows a channel on which the answer may well have been dropped. */
    private static final long CONGESTED_US = 40_000;

    private static final long PAUSE_AFTER_DROP_US = 250_000;
    private static final long LOCKED_LISTENS_FOR_US = 60_000_000;
    private static final long OVERDUE_US = 2_000_000;
    private static final int MOST_ASKED = 8;
    /** A device with a backlog of parts must not fill the channel by itself. */
    private static final int PARTS_A_TRY = 4;

    private static final double RELEASE_MISSED = 0.2;
    /** A device that has fallen asleep on its lock asks only once a second. */
    private static final double SLEEPERS_RELEASE_MISSED = 0.01;

    private final Peer peer;
    private final Loop loop;
    private final Air air;
    private final Timeout timeout;
    private final CallQueue calls;
    private long expectedUntilUs;
    private Loop.@Nullable Timer timer;
    private long timerUs = NEVER;
    private int onAir;
    /** A call is good for two tries, since a silent device has more often missed a frame than the call. */
    private boolean repeatsCall;

    private long notBeforeUs;
    private long calledUntilUs;
    private long votedUntilUs;
    private long errandDueUs;
    private long askedUs = NEVER;
    private long judgeUs = NEVER;

    Exchange(Peer peer, Loop loop, Air air, Timeout timeout, CallQueue calls) {
        this.calls = calls;
        this.peer = peer;
        this.loop = loop;
        this.air = air;
        this.timeout = timeout;
    }

    void expect() {
        long nowUs = loop.nowUs();
        expectedUntilUs = nowUs + LISTENS_AFTER_CALL_US;
        if (peer.hearsCalls()
                && onAir == 0
                && !isAwake(nowUs)
                && nowUs >= peer.silence().nextTryUs()) {
            call();
        }
    }

    void heard(List<Uplink> items) {
        long nowUs = loop.nowUs();
        judgeUs = NEVER;
        for (Uplink item : items) {
            if (item instanceof Uplink.Vote vote) {
                Part part = peer.part(vote.number());
                if (part != null && part.stage() == Stage.RELEASING && askedUs == NEVER) {
                    // It asks, so it has missed every release so far, and listens now.
                    part.missed();
                    part.setDueUs(nowUs);
                }
                if (part != null && part.stage() == Stage.COMMITTING && nowUs - part.sinceUs() > OVERDUE_US) {
                    answerAtOnce(part);
                }
                calledUntilUs = 0;
                votedUntilUs = nowUs + (askedUs == NEVER ? LISTENS_AFTER_CALL_US : LISTENS_AFTER_VOTE_US);
            } else if (item instanceof Uplink.Applied && peer.parts().size() <= 1) {
                votedUntilUs = 0;
            }
        }
        if (askedUs != NEVER && !(items.isEmpty() || items.get(0) instanceof Uplink.Sample)) {
            timeout.answered(nowUs - askedUs, peer.path().hops());
            askedUs = NEVER;
        }
    }

    /** A device whose battery account is empty listens only just after it asks, which tries on a timer can miss for long. */
    private void answerAtOnce(Part commit) {
        for (int copy = 0; copy < peer.path().hops(); copy++) {
            send(commit.items(peer.floor(), Hints.PLAIN, false), left -> {});
        }
    }

    void stepSoon() {
        stepAt(loop.nowUs());
    }

    private void stepAt(long atUs) {
        if (atUs < timerUs) {
            if (timer != null) {
                timer.cancel();
            }
            timerUs = atUs;
            timer = loop.after(atUs - loop.nowUs(), this::step);
        }
    }

    private void step() {
        timerUs = NEVER;
        if (!peer.isServed()) {
            return;
        }
        peer.packReplies(reply -> {
            send(List.of(reply), left -> {});
            return true;
        });
        long nowUs = loop.nowUs();
        if (onAir > 0) {
            if (isOwedOutcome()) {
                calls.hurry(this);
            }
            return;
        }
        if (judgeUs <= nowUs) {
            judgeUs = NEVER;
            peer.unanswered(nowUs, StrictMath.pow(peer.path().worstDelivery(), 3));
        }
        long dueUs = Math.max(dueUs(nowUs), Math.max(notBeforeUs, peer.silence().nextTryUs()));
        if (dueUs > nowUs) {
            stepAt(dueUs);
        } else if (isAwake(nowUs)) {
            sendDue(nowUs);
        } else if (peer.hearsCalls()) {
            call();
        } else if (!mayBeWaiting(nowUs) && peer.nextListensUs(nowUs) > nowUs) {
            stepAt(peer.nextListensUs(nowUs));
        } else {
            sendDue(nowUs);
        }
    }

    private long dueUs(long nowUs) {
        long dueUs = peer.hasErrand(nowUs) ? errandDueUs : NEVER;
        for (Part part : sendable()) {
            dueUs = Math.min(dueUs, dueUs(part));
        }
        return dueUs;
    }

    private long dueUs(Part part) {
        return part.isOutcome() ? part.dueUs() : Math.max(part.dueUs(), timeout.congestedUntilUs());
    }

    /** A long chain asked all at once would fill the channel until its first votes were stale, again and again. */
    private List<Part> sendable() {
        List<Part> parts = new ArrayList<>();
        int asked = 0;
        for (Part part : peer.parts()) {
            if (peer.maySend(part) && (part.stage() != Stage.ASKING || asked++ < MOST_ASKED)) {
                parts.add(part);
            }
        }
        return parts;
    }

    /** After a vote, silence may mean a lost commit or a lost acknowledgement, so every other repeat has a call. */
    private boolean isAwake(long nowUs) {
        boolean callsAgain = peer.hearsCalls()
                && peer.silence().tries() > 0
                && peer.silence().tries() % 2 == 0;
        return nowUs < calledUntilUs || (nowUs < votedUntilUs && !callsAgain);
    }

    /** A locked device listens for some of every second, so a late outcome is repeated outside its windows too. */
    private boolean mayBeWaiting(long nowUs) {
        return peer.parts().stream()
                .anyMatch(part -> part.isOutcome() && nowUs - part.sinceUs() < LOCKED_LISTENS_FOR_US);
    }

    private void call() {
        onAir++;
        calls.add(this, isOwedOutcome());
    }

    private boolean isOwedOutcome() {
        return peer.parts().stream().anyMatch(Part::isOutcome);
    }

    /** Its turn on the wake channel has come. */
    boolean callIfStillWanted() {
        if (!peer.isServed() || (dueUs(loop.nowUs()) == NEVER && loop.nowUs() >= expectedUntilUs)) {
            onAir--;
            stepSoon();
            return false;
        }
        air.wake(List.of(new WakeAddress.Device(peer.hardwareId())), left -> {
            onAir--;
            notBeforeUs = loop.nowUs() + (left ? Air.WAKING_US : PAUSE_AFTER_DROP_US);
            calledUntilUs = left ? loop.nowUs() + LISTENS_AFTER_CALL_US : 0;
            repeatsCall = false;
            calls.called();
            stepSoon();
        });
        return true;
    }

    /** The floor releases every number below it, so one item does for a run of aborts. */
    private void sendFloor() {
        List<Part> below = peer.parts().stream()
                .filter(part -> part.stage() == Stage.RELEASING && part.number() < peer.floor())
                .toList();
        if (below.size() > 1) {
            below.subList(0, below.size() - 1).forEach(peer::released);
            send(List.of(new Downlink.Floor(peer.address(), peer.floor())), left -> {});
        }
    }

    private void sendDue(long nowUs) {
        sendFloor();
        calledUntilUs = repeatsCall ? 0 : calledUntilUs;
        repeatsCall = true;
        List<Part> due = sendable().stream()
                .filter(part -> dueUs(part) <= nowUs)
                .sorted(Comparator.comparing(part -> !part.isOutcome()))
                .limit(PARTS_A_TRY)
                .toList();
        due.forEach(this::sendPart);
        if (peer.hasErrand(nowUs) && errandDueUs <= nowUs) {
            ask(peer.errands(nowUs), true, () -> errandDueUs = askAgainUs());
        }
    }

    private void sendPart(Part part) {
        Stage stage = part.stage();
        Hints hints = new Hints(part.isSafety(), 1, Hints.PLAIN.listenMs());
        boolean listens = loop.nowUs() < votedUntilUs;
        boolean hasRoom = timeout.congestedUntilUs() <= loop.nowUs();
        // An estimate that is too kind compounds with each copy, so a long series of them goes by the worst.
        double delivery =
                listens || !hasRoom ? peer.path().delivery() : peer.path().worstDelivery();
        part.sent(loop.nowUs(), listens ? delivery : delivery * delivery);
        for (Downlink item : part.items(peer.floor(), hints, false)) {
            ask(List.of(item), stage != Stage.RELEASING, () -> {
                if (part.stage() == stage) {
                    part.setDueUs(stage == Stage.ASKING ? askAgainUs() : repeatUs());
                }
            });
        }
        if (part.missedChance() <= (listens || !hasRoom ? RELEASE_MISSED : SLEEPERS_RELEASE_MISSED)) {
            peer.released(part);
        }
    }

    private void ask(List<Downlink> items, boolean wantsAnswer, Runnable setRepeat) {
        long handedUs = loop.nowUs();
        onAir++;
        send(items, left -> {
            onAir--;
            long nowUs = loop.nowUs();
            timeout.frameLeft(nowUs - handedUs, nowUs);
            boolean canAnswer = peer.hearsCalls() || peer.windows().attentiveForUs(nowUs) > 0;
            if (wantsAnswer) {
                askedUs = nowUs;
                judgeUs = left && canAnswer && nowUs - handedUs < CONGESTED_US ? repeatUs() : NEVER;
            }
            notBeforeUs = left ? notBeforeUs : nowUs + PAUSE_AFTER_DROP_US;
            setRepeat.run();
            stepSoon();
        });
    }

    /** A window can be shorter than the timeout, and a try that just misses one would miss them all. */
    private long askAgainUs() {
        long nowUs = loop.nowUs();
        return peer.hearsCalls() ? repeatUs() : nowUs + peer.windows().spacingUs(nowUs);
    }

    private long repeatUs() {
        long nowUs = loop.nowUs();
        long afterUs = timeout.afterUs(peer.path().hops());
        return nowUs
                + (peer.hearsCalls()
                        ? afterUs
                        : Math.max(afterUs, peer.windows().spacingUs(nowUs)));
    }

    private void send(List<Downlink> items, Air.Sent sent) {
        DownlinkPacker frame = air.newFrame();
        items.forEach(frame::add);
        air.send(frame, List.of(peer), sent);
    }
}
