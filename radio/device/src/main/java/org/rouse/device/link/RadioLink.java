package org.rouse.device.link;

import static org.rouse.device.Uptime.MS;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.device.Board;
import org.rouse.device.Reading;
import org.rouse.device.battery.Account;
import org.rouse.device.commit.Voter;
import org.rouse.device.flash.Journal;
import org.rouse.device.memory.Backlog;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Lock;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.Room;
import org.rouse.device.sensing.Sampler;
import org.rouse.wire.BareOutcome;
import org.rouse.wire.Brief;
import org.rouse.wire.DeviceLink;
import org.rouse.wire.Downlink;
import org.rouse.wire.Drops;
import org.rouse.wire.Fragments;
import org.rouse.wire.Frame;
import org.rouse.wire.MalformedException;
import org.rouse.wire.ShortNumbers;
import org.rouse.wire.Uplink;

/**
 * The device's end of the radio: it hands what it hears to the rest of the firmware, and works the receiver.
 *
 * <pre>
 * blank --its one welcome--> joined --told that its incarnation is stale, or out of frame counts--> blank
 * </pre>
 */
public final class RadioLink {
    static final long AFTER_CALL_US = Brief.AFTER_CALL_MS * MS;
    private static final long AFTER_FRAGMENT_US = 150 * MS;

    private final Board board;
    private final Memory memory;
    private final Journal journal;
    private final Account account;
    private final Sampler sampler;
    private final DeviceLink link;
    private final Briefing briefing;
    private final Transmitter transmitter;
    private final Outbox outbox;
    private final Patience patience;
    private final Attention attention;
    private final IdleCalls idleCalls;
    private final Readiness readiness;
    private final RepeatedAcks repeatedAcks;
    private final Spokesman spokesman;
    private final Fragments fragments = new Fragments();

    private ShortNumbers.Receiver numbers = new ShortNumbers.Receiver();
    private @Nullable Joiner joiner;
    private int epoch;
    private long newestBeforeBoot;

    /** Whether the battery account pays for the time until the next turn. */
    private boolean onTransactions;

    /** It listens after a call that it takes for the answer to its own report, and no frame has come yet. */
    private boolean calledForReport;

    private boolean answering;
    private boolean listening;
    private boolean hearsCalls = true;

    public RadioLink(Board board, Memory memory, Journal journal, Account account, Sampler sampler, Voter voter) {
        this.board = board;
        this.memory = memory;
        this.journal = journal;
        this.account = account;
        this.sampler = sampler;
        link = new DeviceLink(
                board.provisioning().hardwareId(), board.provisioning().keys());
        briefing = new Briefing(board);
        transmitter = new Transmitter(board, journal);
        StageStarts starts = new StageStarts(board, memory);
        outbox = new Outbox(board, memory, journal, link, transmitter, briefing, starts);
        patience = new Patience(board, memory, outbox, account, briefing);
        attention = new Attention(board, account);
        idleCalls = new IdleCalls(board, account);
        readiness = new Readiness(board, memory);
        repeatedAcks = new RepeatedAcks(board, account, outbox, briefing);
        spokesman = new Spokesman(memory, voter, outbox, patience, attention, account, readiness, repeatedAcks, starts);
    }

    public Drops drops() {
        return link.drops();
    }

    public void boot() {
        if (memory.isBlank()) {
            joiner = new Joiner(board, transmitter, link);
        } else {
            board.setWakeGroups(memory.link().groups().groups());
            newestBeforeBoot = memory.backlog().newest();
            sampler.start();
        }
    }

    /** This reading has just become the newest sample. */
    public void numbered(Reading reading) {
        if (briefing.brief().offers() && patience.isPrompt()) {
            spokesman.offer(reading);
        }
    }

    public void received(Frame frame) {
        Lock lowest =
                memory.locks().isEmpty() ? null : memory.locks().iterator().next();
        BareOutcome.Subject subject = lowest == null
                ? null
                : new BareOutcome.Subject(memory.address(), memory.incarnation(), lowest.number(), lowest.sample());
        link.open(frame, memory.address(), subject).ifPresent(this::take);
    }

    public void wakeCall() {
        idleCalls.called();
        boolean forReport = awaitsCallForReport();
        calledForReport = false;
        Brief brief = briefing.brief();
        if (joiner == null && patience.called()) {
            return;
        }
        long ignoresUntilUs = readiness.servedUs() + brief.callMs() * MS + Board.WAKING_US;
        if (joiner == null && board.uptimeUs() < ignoresUntilUs) {
            idleCalls.ignoreUntil(ignoresUntilUs);
        } else if (joiner != null || !brief.answersCalls() || !spokesman.answerCall(brief, sampler.nowMs())) {
            calledForReport = forReport;
            attention.expect(AFTER_CALL_US);
        }
    }

    /** A report costs the same whether the device listens for its "logged" or is called for it, so neither is on the account. */
    public boolean awaitsCallForReport() {
        return joiner == null && patience.awaitsCallForReport();
    }

    public void sent(Frame frame, boolean left) {
        transmitter.sent(frame, left);
    }

    /** Whether the awake time since the last turn went on what the gateway asked for. */
    public boolean wasOnTransactions() {
        return onTransactions;
    }

    /** Whether a timer that has just woken the board did so for something that the gateway asked for. */
    public boolean isDueForTransactions() {
        return (attention.listens() && !calledForReport)
                || patience.listensForOutcome()
                || (outbox.isDue() && joiner == null);
    }

    public void turnBegins() {
        readiness.tick();
        outbox.waitForTurn(0);
    }

    /** After the turn's own work. */
    public void tick() {
        spokesman.passOnNotices();
        if (!memory.isBlank() && outbox.isOutOfCounts()) {
            forget();
        }
        repeatedAcks.tick();
        // What the gateway asked for is on the account; what the device repeats by itself is its own business.
        dropPiecesWithoutRoom();
        answering = (answering && outbox.isBusy()) || (outbox.isDue() && account.mayAnswer());
        attention.tick();
    }

    /** Sends what the turn has to say. */
    public void speak() {
        if (joiner != null) {
            joiner.tick(windowInMs());
            return;
        }
        patience.tick();
        if (outbox.isDue()) {
            account.news().ifPresent(spending -> outbox.say(spending, 1));
            patience.speak(sampler.nowMs());
        }
    }

    /** Sets the receivers for the time until the next turn, and gives the uptime by which it needs one. */
    public long rest() {
        long nextUs = Math.min(repeatedAcks.nextUs(), Math.min(attention.nextUs(), idleCalls.nextUs()));
        long ownUs = joiner != null ? joiner.nextUs() : Math.min(patience.nextUs(), outbox.nextUs());
        if (joiner == null && patience.hasBusiness() && ownUs == Long.MAX_VALUE && !transmitter.isSending()) {
            throw new IllegalStateException("a device with a lock or an unlogged sample has no timer");
        }
        boolean asked = attention.listens() || patience.listensForOutcome() || repeatedAcks.listens();
        boolean listens = asked
                || transmitter.isSending()
                || (joiner != null ? joiner.listens() : patience.listens())
                // It could not fall asleep and wake again in time.
                || ownUs - board.uptimeUs() <= Board.WAKING_US;
        nextUs = Math.min(nextUs, listens || ownUs == Long.MAX_VALUE ? ownUs : ownUs - Board.WAKING_US);
        onTransactions = (asked && !calledForReport) || answering;
        if (listens != listening) {
            listening = listens;
            if (listens) {
                board.listen();
            } else {
                board.sleep();
            }
        }
        if (hearsCalls != (account.mayListen() && !idleCalls.areMasked() && !patience.wantsNoCall())) {
            hearsCalls = !hearsCalls;
            board.hearWakeCalls(hearsCalls);
        }
        if (asked && account.mayListen()) {
            return Math.min(nextUs, board.uptimeUs() + Math.min(Account.SETTLE_EVERY_US, account.listenableUs()));
        }
        return account.mayListen() ? nextUs : Math.min(nextUs, account.hearsAgainAtUs(AFTER_CALL_US));
    }

    private void take(DeviceLink.Received frame) {
        calledForReport = false;
        if (frame.proven()) {
            if (frame.epoch() != epoch) {
                epoch = frame.epoch();
                briefing.forget();
            }
            idleCalls.answered();
        }
        for (Downlink item : frame.items()) {
            if (joiner == null && item.device() == memory.address() && item.namedNumber() > 0) {
                numbers.heard(frame, item.namedNumber());
            }
            take(item, frame);
        }
        spokesman.frameEnds();
    }

    private void take(Downlink item, DeviceLink.Received frame) {
        Joiner blank = joiner;
        if (item instanceof Downlink.Fragment fragment) {
            if (item.device() == (blank != null ? blank.address() : memory.address())) {
                gather(fragment, frame);
            }
        } else if (blank == null) {
            if (item.device() == memory.address()
                    || (item.device() == Downlink.EVERYONE && item instanceof Downlink.Attend)) {
                takeJoined(item, frame);
            }
        } else if (item instanceof Downlink.Challenge challenge) {
            blank.challenged(challenge);
        } else if (item instanceof Downlink.Welcome welcome && blank.accepts(welcome)) {
            join(welcome, frame);
        } else if (!(item instanceof Downlink.Welcome)) {
            blank.sought(item.device());
        }
    }

    private void takeJoined(Downlink item, DeviceLink.Received frame) {
        attention.served();
        if (item instanceof Downlink.Prepare prepare) {
            spokesman.prepare(prepare);
        } else if (item instanceof Downlink.Commit commit) {
            countUnless(spokesman.commit(commit));
        } else if (item instanceof Downlink.ShortOutcome outcome) {
            numbers.resolve(frame, outcome.lowBits(), memory.nextNumber())
                    .ifPresent(number -> takeShort(outcome, number, frame));
        } else if (item instanceof Downlink.Release release) {
            spokesman.release(release.number());
            if (release.confirmed() && memory.isOver(release.number()) && account.mayAnswer()) {
                outbox.acknowledge(release.number(), Downlink.Ack.NOW);
            }
        } else if (item instanceof Downlink.Floor floor) {
            spokesman.raiseFloor(floor.floor());
        } else if (item instanceof Downlink.Logged logged && logged.incarnation() == memory.incarnation()) {
            takeLogged(logged.sample());
        } else if (item instanceof Downlink.Turn turn) {
            outbox.waitForTurn((long) turn.steps() * Downlink.Turn.STEP_US);
        } else if (item instanceof Downlink.Noted noted) {
            repeatedAcks.forgetBelow(noted.number() + 1);
        } else if (item instanceof Downlink.Nap nap) {
            patience.nap(nap.ms() * MS);
        } else if (item instanceof Downlink.Rest) {
            patience.rest();
        } else if (item instanceof Downlink.Attend attend) {
            attention.attend(attend);
            pong();
        } else if (item instanceof Downlink.Ping && account.mayAnswer()) {
            pong();
            patience.pinged();
        } else if (item instanceof Downlink.Briefing brief) {
            briefing.set(brief);
        } else if (item instanceof Downlink.Groups groups) {
            takeGroups(groups.groups(), frame);
        } else if (item instanceof Downlink.Rejoin rejoin && rejoin.incarnation() == memory.incarnation()) {
            if (frame.items().stream()
                    .anyMatch(other -> other instanceof Downlink.Logged && other.device() == item.device())) {
                sampler.keepReadings();
            }
            forget();
        }
    }

    /** The lock shows that the frame is of this incarnation, which a short "logged" does not say. */
    private void takeShort(Downlink.ShortOutcome outcome, long number, DeviceLink.Received frame) {
        if (memory.lock(number) == null) {
            return;
        }
        numbers.heard(frame, number);
        if (outcome.commits()) {
            countUnless(spokesman.commit(
                    new Downlink.Commit(outcome.device(), number, Downlink.Ack.LAZY, outcome.value())));
        } else {
            spokesman.release(number);
        }
        takeLogged(outcome.logged());
    }

    private void countUnless(boolean madeSense) {
        if (!madeSense) {
            drops().add(Drops.Cause.MALFORMED);
        }
    }

    private void gather(Downlink.Fragment fragment, DeviceLink.Received frame) {
        attention.expect(AFTER_FRAGMENT_US);
        try {
            fragments.gather(fragment).ifPresent(whole -> take(whole, frame));
        } catch (MalformedException e) {
            drops().add(Drops.Cause.MALFORMED);
        }
    }

    /** The pieces of a long item lie in the pool's free room, and give way to anything else that needs it. */
    private void dropPiecesWithoutRoom() {
        if (fragments.bytes() > Room.OWN_PIECES_BYTES
                && fragments.bytes() > Room.OWN_PIECES_BYTES + Room.POOL_BYTES - memory.poolBytes()) {
            fragments.clear();
        }
    }

    private void takeLogged(long sample) {
        Backlog backlog = memory.backlog();
        if (sample > backlog.logged() && sample <= backlog.newest()) {
            journal.note(new Change.Logged(sample));
            patience.logged();
            if (idleCalls.wasJustCalled()) {
                readiness.served();
            }
            if (sample > newestBeforeBoot) {
                briefing.confirmGateway();
            }
        }
    }

    /** A lost answer can cost the device's rules a wake period, or a minute if it has been silent. */
    private void pong() {
        if (account.mayAnswer()) {
            int copies = Math.min(briefing.brief().hops(), Brief.MOST_COPIES - 1);
            outbox.pong(() -> new Uplink.Pong(windowInMs(), attention.attentiveMs(), !account.admits(false)), copies);
        }
    }

    /** Groups have no number, so their frame's epoch and counter keep an old frame from bringing old ones back. */
    private void takeGroups(List<Integer> groups, DeviceLink.Received frame) {
        Change.Grouped known = memory.link().groups();
        boolean newer =
                frame.epoch() != known.epoch() ? frame.epoch() > known.epoch() : frame.counter() > known.counter();
        if (newer && account.mayAnswer()) {
            setGroups(groups, frame);
            outbox.say(new Uplink.Grouped(), 1);
        }
    }

    private void setGroups(List<Integer> groups, DeviceLink.Received frame) {
        journal.write(new Change.Grouped(frame.epoch(), frame.counter(), groups));
        board.setWakeGroups(groups);
    }

    private void join(Downlink.Welcome welcome, DeviceLink.Received frame) {
        journal.write(new Change.Joined(welcome.device(), welcome.incarnation(), welcome.floor(), welcome.tuples()));
        // A log that has lost its end may give an incarnation twice, so each begins its count at a random place.
        journal.write(new Change.Reserved(welcome.nonce() & (DeviceLink.MAX_COUNT >>> 1)));
        setGroups(welcome.groups(), frame);
        joiner = null;
        numbers = new ShortNumbers.Receiver();
        briefing.forget();
        briefing.confirmGateway();
        outbox.reset();
        repeatedAcks.reset();
        patience.reset();
        attention.served();
        sampler.start();
    }

    private void forget() {
        sampler.abandonBacklog();
        journal.write(Change.Joined.BLANK);
        board.setWakeGroups(List.of());
        outbox.reset();
        repeatedAcks.reset();
        patience.reset();
        joiner = new Joiner(board, transmitter, link);
    }

    private int windowInMs() {
        return (int) Math.min(Integer.MAX_VALUE, Math.max(0, board.nextWindowUs() - board.uptimeUs()) / MS);
    }
}
