package org.rouse.device.link;

import static org.rouse.device.Uptime.MS;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.device.Board;
import org.rouse.device.Reading;
import org.rouse.device.battery.EnergyAccount;
import org.rouse.device.commit.Voter;
import org.rouse.device.flash.Journal;
import org.rouse.device.memory.Backlog;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Lock;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.RamBudget;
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
    /** A gateway that has been replaced falls silent sooner. */
    private static final long TELLS_EPOCH_AFTER_US = 5_000 * MS;

    private final Board board;
    private final Memory memory;
    private final Journal journal;
    private final EnergyAccount energyAccount;
    private final Sampler sampler;
    private final Consumer<Downlink.TimeLeft> onTimeLeft;
    private final DeviceLink link;
    private final Briefing briefing;
    private final Transmitter transmitter;
    private final Outbox outbox;
    private final RetransmitTimer retransmitTimer;
    private final RequestedListening requestedListening;
    private final IdleCalls idleCalls;
    private final PreparePredictor preparePredictor;
    private final RepeatedAcks repeatedAcks;
    private final VoteHandler voteHandler;
    private final Fragments fragments = new Fragments();

    private ShortNumbers.Receiver numbers = new ShortNumbers.Receiver();
    private @Nullable Joiner joiner;
    private int epoch;
    private long mayTellEpochUs;
    private long newestBeforeBoot;

    /** Whether the battery account pays for the time until the next turn. */
    private boolean onTransactions;

    /** It listens after a call that it takes for the answer to its own report, and no frame has come yet. */
    private boolean calledForReport;

    private boolean answering;
    private boolean listening;
    private boolean hearsCalls = true;

    public RadioLink(
            Board board,
            Memory memory,
            Journal journal,
            EnergyAccount energyAccount,
            Sampler sampler,
            Voter voter,
            Consumer<Downlink.TimeLeft> onTimeLeft) {
        this.board = board;
        this.memory = memory;
        this.journal = journal;
        this.energyAccount = energyAccount;
        this.sampler = sampler;
        this.onTimeLeft = onTimeLeft;
        link = new DeviceLink(
                board.provisioning().hardwareId(), board.provisioning().keys());
        briefing = new Briefing(board);
        transmitter = new Transmitter(board, journal);
        StageStarts starts = new StageStarts(board, memory);
        outbox = new Outbox(board, memory, journal, link, transmitter, briefing, starts);
        retransmitTimer = new RetransmitTimer(board, memory, outbox, energyAccount, briefing);
        requestedListening = new RequestedListening(board, energyAccount);
        idleCalls = new IdleCalls(board, energyAccount);
        preparePredictor = new PreparePredictor(board, memory);
        repeatedAcks = new RepeatedAcks(board, energyAccount, outbox, briefing);
        voteHandler = new VoteHandler(
                memory,
                voter,
                outbox,
                retransmitTimer,
                requestedListening,
                energyAccount,
                preparePredictor,
                repeatedAcks,
                starts);
    }

    public Drops drops() {
        return link.drops();
    }

    /** The parts {@code inDoubt} were applied as the power failed, and may not have acted. */
    public void boot(List<Long> inDoubt) {
        if (memory.isBlank()) {
            sampler.abandonBacklog();
            joiner = new Joiner(board, transmitter, link);
        } else {
            link.setMark(memory.link().mark());
            link.goOnFrom(memory.link().groups().epoch());
            board.setWakeGroups(memory.link().groups().groups());
            newestBeforeBoot = memory.backlog().newest();
            sampler.start();
            for (long number : inDoubt) {
                journal.write(Change.Began.inDoubt(number));
                outbox.acknowledge(number, Downlink.Ack.NOW);
            }
        }
    }

    /** This reading has just become the newest sample. */
    public void numbered(Reading reading) {
        if (briefing.brief().offers() && retransmitTimer.isPrompt()) {
            voteHandler.offer(reading);
        }
    }

    public void received(Frame frame) {
        Lock lowest =
                memory.locks().isEmpty() ? null : memory.locks().iterator().next();
        BareOutcome.Subject subject = lowest == null
                ? null
                : new BareOutcome.Subject(memory.address(), memory.incarnation(), lowest.number(), lowest.sample());
        link.open(frame, memory.address(), subject).ifPresent(this::take);
        link.aheadOfLastFrame().ifPresent(this::tellEpoch);
    }

    /** The frame is a recording, or its cluster has forgotten this device's epoch. Only the gateway knows which. */
    private void tellEpoch(Uplink.Ahead ahead) {
        if (joiner == null && board.uptimeUs() >= mayTellEpochUs && energyAccount.mayAnswer()) {
            mayTellEpochUs = board.uptimeUs() + TELLS_EPOCH_AFTER_US;
            outbox.say(ahead, 2);
        }
    }

    public void wakeCall() {
        idleCalls.called();
        boolean forReport = awaitsCallForReport();
        calledForReport = false;
        Brief brief = briefing.brief();
        if (joiner == null && retransmitTimer.called()) {
            return;
        }
        long ignoresUntilUs = preparePredictor.ignoresCallsUntilUs(brief);
        if (joiner == null && board.uptimeUs() < ignoresUntilUs) {
            idleCalls.ignoreUntil(ignoresUntilUs);
        } else if (joiner != null || !brief.answersCalls() || !voteHandler.answerCall(brief, sampler.nowMs())) {
            calledForReport = forReport;
            requestedListening.expect(AFTER_CALL_US);
        }
    }

    /** A report costs the same whether the device listens for its "logged" or is called for it, so neither is on the account. */
    public boolean awaitsCallForReport() {
        return joiner == null && retransmitTimer.awaitsCallForReport();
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
        return (requestedListening.listens() && !calledForReport)
                || retransmitTimer.listensForOutcome()
                || (outbox.isDue() && joiner == null);
    }

    public void turnBegins() {
        preparePredictor.tick();
        outbox.waitForTurn(0);
    }

    /** After the turn's own work. */
    public void tick() {
        voteHandler.passOnNotices();
        if (!memory.isBlank() && outbox.isOutOfCounts()) {
            forget();
        }
        repeatedAcks.tick();
        // What the gateway asked for is on the account; what the device repeats by itself is its own business.
        dropPiecesWithoutRoom();
        answering = (answering && outbox.isBusy()) || (outbox.isDue() && energyAccount.mayAnswer());
        requestedListening.tick();
    }

    /** Sends what the turn has to say. */
    public void speak() {
        if (joiner != null) {
            joiner.tick(windowInMs());
            return;
        }
        retransmitTimer.tick();
        if (outbox.isDue()) {
            energyAccount.news().ifPresent(spending -> outbox.say(spending, 1));
            retransmitTimer.speak(sampler.nowMs());
        }
    }

    /** Sets the receivers for the time until the next turn, and gives the uptime by which it needs one. */
    public long rest() {
        long nextUs = Math.min(repeatedAcks.nextUs(), Math.min(requestedListening.nextUs(), idleCalls.nextUs()));
        long ownUs = joiner != null ? joiner.nextUs() : Math.min(retransmitTimer.nextUs(), outbox.nextUs());
        if (joiner == null && retransmitTimer.hasBusiness() && ownUs == Long.MAX_VALUE && !transmitter.isSending()) {
            throw new IllegalStateException("a device with a lock or an unlogged sample has no timer");
        }
        boolean asked = requestedListening.listens() || retransmitTimer.listensForOutcome() || repeatedAcks.listens();
        boolean listens = asked
                || transmitter.isSending()
                || (joiner != null ? joiner.listens() : retransmitTimer.listens())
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
        if (hearsCalls != (energyAccount.mayListen() && !idleCalls.areMasked() && !retransmitTimer.wantsNoCall())) {
            hearsCalls = !hearsCalls;
            board.hearWakeCalls(hearsCalls);
        }
        if (asked && energyAccount.mayListen()) {
            return Math.min(
                    nextUs, board.uptimeUs() + Math.min(EnergyAccount.SETTLE_EVERY_US, energyAccount.listenableUs()));
        }
        return energyAccount.mayListen() ? nextUs : Math.min(nextUs, energyAccount.hearsAgainAtUs(AFTER_CALL_US));
    }

    private void take(DeviceLink.Received frame) {
        calledForReport = false;
        if (frame.proven()) {
            if (frame.epoch() != epoch) {
                epoch = frame.epoch();
                briefing.forget();
            }
            idleCalls.answered();
            mayTellEpochUs = board.uptimeUs() + TELLS_EPOCH_AFTER_US;
        }
        for (Downlink item : frame.items()) {
            if (joiner == null && item.device() == memory.address() && item.namedNumber() > 0) {
                numbers.heard(frame, item.namedNumber());
            }
            take(item, frame);
        }
        voteHandler.frameEnds();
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
        requestedListening.served();
        if (item instanceof Downlink.Prepare prepare) {
            voteHandler.prepare(prepare);
        } else if (item instanceof Downlink.Commit commit) {
            countUnless(voteHandler.commit(commit));
        } else if (item instanceof Downlink.ShortOutcome outcome) {
            numbers.resolve(frame, outcome.lowBits(), memory.nextNumber())
                    .ifPresent(number -> takeShort(outcome, number, frame));
        } else if (item instanceof Downlink.Release release) {
            voteHandler.release(release.number());
            if (release.confirmed() && memory.isOver(release.number()) && energyAccount.mayAnswer()) {
                outbox.acknowledge(release.number(), Downlink.Ack.NOW);
            }
        } else if (item instanceof Downlink.Floor floor) {
            voteHandler.raiseFloor(floor.floor());
        } else if (item instanceof Downlink.Logged logged && logged.incarnation() == memory.incarnation()) {
            takeLogged(logged.sample());
        } else if (item instanceof Downlink.TimeLeft left) {
            onTimeLeft.accept(left);
        } else if (item instanceof Downlink.Turn turn) {
            outbox.waitForTurn((long) turn.steps() * Downlink.Turn.STEP_US);
        } else if (item instanceof Downlink.Noted noted) {
            repeatedAcks.forgetBelow(noted.number() + 1);
        } else if (item instanceof Downlink.Nap nap) {
            retransmitTimer.nap(nap.ms() * MS);
        } else if (item instanceof Downlink.Spacing spacing) {
            briefing.space(spacing);
        } else if (item instanceof Downlink.Heed heed) {
            preparePredictor.heed(heed);
        } else if (item instanceof Downlink.Copies copies && outbox.hasCopiesLeft() && energyAccount.mayAnswer()) {
            outbox.speak(copies.count());
        } else if (item instanceof Downlink.Rest) {
            retransmitTimer.rest();
        } else if (item instanceof Downlink.Attend attend) {
            requestedListening.attend(attend);
            pong();
        } else if (item instanceof Downlink.Ping && energyAccount.mayAnswer()) {
            pong();
            retransmitTimer.pinged();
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
            countUnless(voteHandler.commit(
                    new Downlink.Commit(outcome.device(), number, Downlink.Ack.LAZY, outcome.value())));
        } else {
            voteHandler.release(number);
        }
        takeLogged(outcome.logged());
    }

    private void countUnless(boolean madeSense) {
        if (!madeSense) {
            drops().add(Drops.Cause.MALFORMED);
        }
    }

    private void gather(Downlink.Fragment fragment, DeviceLink.Received frame) {
        requestedListening.expect(AFTER_FRAGMENT_US);
        try {
            fragments.gather(fragment).ifPresent(whole -> take(whole, frame));
        } catch (MalformedException e) {
            drops().add(Drops.Cause.MALFORMED);
        }
    }

    /** The pieces of a long item lie in the pool's free room, and give way to anything else that needs it. */
    private void dropPiecesWithoutRoom() {
        if (fragments.bytes() > RamBudget.OWN_PIECES_BYTES
                && fragments.bytes() > RamBudget.OWN_PIECES_BYTES + RamBudget.POOL_BYTES - memory.poolBytes()) {
            fragments.clear();
        }
    }

    private void takeLogged(long sample) {
        Backlog backlog = memory.backlog();
        if (sample > backlog.logged() && sample <= backlog.newest()) {
            journal.note(new Change.Logged(sample));
            retransmitTimer.logged();
            if (idleCalls.wasJustCalled()) {
                preparePredictor.served();
            }
            if (sample > newestBeforeBoot) {
                briefing.confirmGateway();
            }
        }
    }

    /** A lost answer can cost the device's rules a wake period, or a minute if it has been silent. */
    private void pong() {
        if (energyAccount.mayAnswer()) {
            int copies = Math.min(briefing.brief().hops(), Brief.MOST_COPIES - 1);
            outbox.pong(
                    () -> new Uplink.Pong(windowInMs(), requestedListening.attentiveMs(), !energyAccount.admits(false)),
                    copies);
        }
    }

    /** Groups have no number, so their frame's epoch and counter keep an old frame from bringing old ones back. */
    private void takeGroups(List<Integer> groups, DeviceLink.Received frame) {
        Change.Grouped known = memory.link().groups();
        boolean newer =
                frame.epoch() != known.epoch() ? frame.epoch() > known.epoch() : frame.counter() > known.counter();
        if (newer && energyAccount.mayAnswer()) {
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
        journal.write(new Change.Marked(link.markOf(welcome.nonce())));
        link.setMark(memory.link().mark());
        setGroups(welcome.groups(), frame);
        joiner = null;
        numbers = new ShortNumbers.Receiver();
        briefing.forget();
        briefing.confirmGateway();
        outbox.reset();
        repeatedAcks.reset();
        retransmitTimer.reset();
        requestedListening.served();
        sampler.start();
    }

    private void forget() {
        sampler.becomeBlank();
        link.setMark(memory.link().mark());
        board.setWakeGroups(List.of());
        outbox.reset();
        repeatedAcks.reset();
        retransmitTimer.reset();
        joiner = new Joiner(board, transmitter, link);
    }

    private int windowInMs() {
        return (int) Math.min(Integer.MAX_VALUE, Math.max(0, board.nextWindowUs() - board.uptimeUs()) / MS);
    }
}
