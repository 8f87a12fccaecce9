package org.rouse.textbook;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.gateway.cell.Air;
import org.rouse.gateway.cell.OutgoingFrame;
import org.rouse.gateway.cell.Part;
import org.rouse.gateway.cell.Part.Stage;
import org.rouse.gateway.cell.Peer;
import org.rouse.gateway.cell.RadioTiming;
import org.rouse.platform.Loop;
import org.rouse.wire.Brief;
import org.rouse.wire.Downlink;
import org.rouse.wire.Hints;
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
    private static final long LISTENS_AFTER_VOTE_US = 1_000L * Brief.NONE.listenMs() * Brief.NONE.asks();
    private static final long LISTENS_AFTER_CALL_US = Brief.AFTER_CALL_MS * 1_000L - 12_000;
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
    private final Map<Part, Tries> tries = new LinkedHashMap<>();
    private long expectedUntilUs;
    private boolean owesLogged;

    /** Its last frame said that it does not listen for the answer. */
    private boolean sleeps;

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
                && nowUs >= peer.retryBackoff().nextTryUs()) {
            call();
        }
    }

    void heard(List<Uplink> items) {
        long nowUs = loop.nowUs();
        judgeUs = NEVER;
        sleeps = items.stream().anyMatch(item -> item instanceof Uplink.Manner manner && manner.asleep());
        for (Uplink item : items) {
            if (item instanceof Uplink.Vote vote) {
                Part part = peer.part(vote.number());
                if (part != null && part.stage() == Stage.ASKING && vote.answer() == Uplink.Answer.RETRY) {
                    triesOf(part).dueUs = peer.retryUs(part, nowUs);
                }
                if (part != null && part.stage() == Stage.RELEASING && askedUs == NEVER) {
                    // It asks, so it has missed every release so far, and listens now.
                    triesOf(part).missed = 1;
                    triesOf(part).dueUs = nowUs;
                }
                if (part != null
                        && part.stage() == Stage.COMMITTING
                        && !sleeps
                        && nowUs - part.sinceUs() > OVERDUE_US) {
                    answerAtOnce(part);
                }
                calledUntilUs = 0;
                votedUntilUs = sleeps ? 0 : nowUs + (askedUs == NEVER ? LISTENS_AFTER_CALL_US : LISTENS_AFTER_VOTE_US);
            } else if (item instanceof Uplink.Over && items.stream().noneMatch(Uplink.Vote.class::isInstance)) {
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
            send(frame -> frame.addOutcome(peer, commit, Downlink.Ack.NOW), left -> {});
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
        tries.keySet().removeIf(part -> peer.part(part.number()) != part);
        while (peer.hasReplies()) {
            send(frame -> peer.packReplies(frame, 1), left -> {});
        }
        owesLogged |= peer.takeLoggedNews();
        if (!sleeps) {
            sendLogged();
        }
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
        long dueUs =
                Math.max(dueUs(nowUs), Math.max(notBeforeUs, peer.retryBackoff().nextTryUs()));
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
        long dueUs = owesLogged ? nowUs : peer.hasErrand(nowUs) ? errandDueUs : NEVER;
        for (Part part : sendable()) {
            dueUs = Math.min(dueUs, dueUs(part));
        }
        return dueUs;
    }

    private long dueUs(Part part) {
        if (part.stage() == Stage.VOTED || (part.stage() == Stage.ASKING && part.isTentative())) {
            return NEVER;
        }
        long dueUs = triesOf(part).dueUs;
        return part.isOutcome() ? dueUs : Math.max(dueUs, timeout.congestedUntilUs());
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
                && peer.retryBackoff().tries() > 0
                && peer.retryBackoff().tries() % 2 == 0;
        return nowUs < calledUntilUs || (nowUs < votedUntilUs && !callsAgain);
    }

    /** A locked device listens for some of every second, so a late outcome is repeated outside its windows too. */
    private boolean mayBeWaiting(long nowUs) {
        return Arrays.stream(peer.parts())
                .anyMatch(part -> part.isOutcome() && nowUs - part.sinceUs() < LOCKED_LISTENS_FOR_US);
    }

    private void call() {
        onAir++;
        calls.add(this, isOwedOutcome());
    }

    private boolean isOwedOutcome() {
        return peer.hasPart(Part::isOutcome);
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
            notBeforeUs = loop.nowUs() + (left ? RadioTiming.WAKING_US : PAUSE_AFTER_DROP_US);
            calledUntilUs = left ? loop.nowUs() + LISTENS_AFTER_CALL_US : 0;
            repeatsCall = false;
            calls.called();
            stepSoon();
        });
        return true;
    }

    /** The floor releases every number below it, so one item does for a run of aborts. */
    private void sendFloor() {
        List<Part> below = Arrays.stream(peer.parts())
                .filter(part -> part.stage() == Stage.RELEASING && part.number() < peer.floor())
                .toList();
        if (below.size() > 1) {
            below.subList(0, below.size() - 1).forEach(peer::released);
            send(frame -> frame.add(peer, new Downlink.Floor(peer.address(), peer.floor())), left -> {});
        }
    }

    private void sendDue(long nowUs) {
        sendLogged();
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
            ask(
                    frame -> peer.errands(nowUs).forEach(item -> frame.add(peer, item)),
                    true,
                    () -> errandDueUs = askAgainUs());
        }
    }

    private void sendPart(Part part) {
        Stage stage = part.stage();
        Tries soFar = triesOf(part);
        boolean listens = loop.nowUs() < votedUntilUs;
        boolean hasRoom = timeout.congestedUntilUs() <= loop.nowUs();
        // An estimate that is too kind compounds with each copy, so a long series of them goes by the worst.
        double delivery =
                listens || !hasRoom ? peer.path().delivery() : peer.path().worstDelivery();
        part.sent(soFar.missed == 1, loop.nowUs());
        soFar.missed *= 1 - (listens ? delivery : delivery * delivery);
        Runnable setRepeat = () -> soFar.dueUs = stage == Stage.ASKING ? askAgainUs() : repeatUs();
        if (part.isOutcome()) {
            ask(
                    frame -> frame.addOutcome(
                            peer, part, stage == Stage.COMMITTING ? Downlink.Ack.NOW : Downlink.Ack.LAZY),
                    stage != Stage.RELEASING,
                    setRepeat);
        }
        for (AtomicBoolean whole = new AtomicBoolean(part.isOutcome()); !whole.get(); ) {
            ask(frame -> whole.set(frame.addPrepare(peer, part, new Hints(part.isSafety(), 1, 0))), true, setRepeat);
        }
        if (soFar.missed <= (listens || !hasRoom ? RELEASE_MISSED : SLEEPERS_RELEASE_MISSED)) {
            peer.released(part);
        }
    }

    private void ask(Consumer<OutgoingFrame> items, boolean wantsAnswer, Runnable setRepeat) {
        long handedUs = loop.nowUs();
        onAir++;
        send(items, left -> {
            onAir--;
            long nowUs = loop.nowUs();
            timeout.frameLeft(nowUs - handedUs, nowUs);
            boolean canAnswer = peer.hearsCalls() || peer.listenWindows().attentiveForUs(nowUs) > 0;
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
        return peer.hearsCalls() ? repeatUs() : nowUs + peer.listenWindows().spacingUs(nowUs);
    }

    private long repeatUs() {
        long nowUs = loop.nowUs();
        long afterUs = timeout.afterUs(peer.path().hops());
        return nowUs
                + (peer.hearsCalls()
                        ? afterUs
                        : Math.max(afterUs, peer.listenWindows().spacingUs(nowUs)));
    }

    private void sendLogged() {
        if (owesLogged) {
            owesLogged = false;
            send(frame -> frame.add(peer, peer.logged()), left -> {});
        }
    }

    private void send(Consumer<OutgoingFrame> items, Air.Sent sent) {
        OutgoingFrame frame = air.newFrame();
        items.accept(frame);
        air.send(frame, sent);
    }

    private Tries triesOf(Part part) {
        return tries.compute(part, (same, known) -> known != null && known.isOf(part) ? known : new Tries(part));
    }

    /** A part's tries in its present stage. */
    private static final class Tries {
        private final Stage stage;
        private final long enteredUs;
        long dueUs;
        double missed = 1;

        Tries(Part part) {
            stage = part.stage();
            enteredUs = part.enteredUs();
        }

        boolean isOf(Part part) {
            return part.stage() == stage && part.enteredUs() == enteredUs;
        }
    }
}
