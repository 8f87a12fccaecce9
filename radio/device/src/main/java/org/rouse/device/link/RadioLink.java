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
import org.rouse.device.memory.Memory;
import org.rouse.device.sensing.Sampler;
import org.rouse.wire.DeviceLink;
import org.rouse.wire.Downlink;
import org.rouse.wire.Drops;
import org.rouse.wire.Fragments;
import org.rouse.wire.Frame;
import org.rouse.wire.MalformedException;
import org.rouse.wire.Uplink;

/**
 * The device's end of the radio: it hands what it hears to the rest of the firmware, and works the receiver.
 *
 * <pre>
 * blank --its one welcome--> joined --told that its incarnation is stale, or out of frame counts--> blank
 * </pre>
 */
public final class RadioLink {
    private final Board board;
    private final Memory memory;
    private final Journal journal;
    private final Account account;
    private final Sampler sampler;
    private final DeviceLink link;
    private final Outbox outbox;
    private final Reporter reporter;
    private final Waiter waiter;
    private final Attention attention;
    private final IdleCalls idleCalls;
    private final Stamps stamps;
    private final Readiness readiness;
    private final Spokesman spokesman;
    private final Fragments fragments = new Fragments();

    private @Nullable Joiner joiner;
    private int epoch;
    /** Whether the battery account pays for the time until the next turn. */
    private boolean onTransactions;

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
        outbox = new Outbox(board, memory, journal, link);
        reporter = new Reporter(board, memory, outbox, account);
        stamps = new Stamps(board);
        waiter = new Waiter(board, memory, outbox, account, stamps);
        attention = new Attention(board, account);
        idleCalls = new IdleCalls(board, account);
        readiness = new Readiness(board, memory);
        spokesman = new Spokesman(memory, voter, outbox, waiter, attention, account, readiness);
    }

    public Drops drops() {
        return link.drops();
    }

    public void boot() {
        if (memory.isBlank()) {
            joiner = new Joiner(board, outbox, link);
        } else {
            board.setWakeGroups(memory.link().groups().groups());
            sampler.start();
        }
    }

    /** This reading has just become the newest sample. */
    public void numbered(Reading reading) {
        if (stamps.areInvited() && reporter.isPrompt()) {
            spokesman.offer(reading);
        }
    }

    public void received(Frame frame) {
        link.open(frame).ifPresent(this::take);
    }

    public void wakeCall() {
        idleCalls.called();
        if (readiness.heedsCall()) {
            attention.expect(Timing.AFTER_CALL_US);
        }
        reporter.called();
        if (joiner == null && stamps.answersCalls()) {
            spokesman.called(sampler.nowMs());
        }
    }

    public void sent() {
        outbox.sent();
    }

    /** Whether the awake time since the last turn went on what the gateway asked for. */
    public boolean wasOnTransactions() {
        return onTransactions;
    }

    /** Whether a timer that has just woken the board did so for something that the gateway asked for. */
    public boolean isDueForTransactions() {
        return attention.listens() || waiter.listensAsHinted() || outbox.isSpeaking();
    }

    public void turnBegins() {
        readiness.tick();
    }

    /** After the turn's own work. */
    public void tick() {
        spokesman.passOnNotices();
        if (!memory.isBlank() && outbox.isOutOfCounts()) {
            forget();
        }
        // What the gateway asked for is on the account; what the ticks add is the device's own business.
        answering = (answering && outbox.isSending()) || (outbox.isSpeaking() && account.mayAnswer());
        attention.tick();
        waiter.tick();
    }

    /** Sends what the turn has to say. */
    public void speak() {
        if (joiner != null) {
            joiner.tick(windowInMs());
            return;
        }
        reporter.tick();
        if (outbox.isSpeaking()) {
            List<Uplink.Sample> report = reporter.ride(sampler.nowMs());
            spokesman.offerWith(report);
            account.news().ifPresent(spending -> outbox.say(spending, 1));
            outbox.flush(report);
        }
    }

    /** Sets the receivers for the time until the next turn, and gives the uptime by which it needs one. */
    public long rest() {
        boolean asked = attention.listens() || waiter.listensAsHinted();
        boolean listens = asked
                || outbox.isSending()
                || waiter.listensAfterAsking()
                || (joiner != null ? joiner.listens() : reporter.listens());
        onTransactions = asked || answering;
        if (listens != listening) {
            listening = listens;
            if (listens) {
                board.listen();
            } else {
                board.sleep();
            }
        }
        if (hearsCalls != (account.mayListen() && !idleCalls.areMasked())) {
            hearsCalls = !hearsCalls;
            board.hearWakeCalls(hearsCalls);
        }
        long nextUs = Math.min(attention.nextUs(), Math.min(waiter.nextUs(), outbox.nextUs()));
        nextUs = Math.min(nextUs, Math.min(idleCalls.nextUs(), joiner != null ? joiner.nextUs() : reporter.nextUs()));
        if (asked) {
            return Math.min(nextUs, board.uptimeUs() + Math.min(Account.SETTLE_EVERY_US, account.listenableUs()));
        }
        return account.mayListen() ? nextUs : Math.min(nextUs, account.hearsAgainAtUs(Timing.AFTER_CALL_US));
    }

    private void take(DeviceLink.Received frame) {
        if (frame.epoch() != epoch) {
            if (epoch != 0) {
                reporter.startOver();
            }
            epoch = frame.epoch();
            stamps.forget();
        }
        idleCalls.answered();
        for (Downlink item : frame.items()) {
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
        if (item instanceof Downlink.Prepare prepare) {
            attention.served();
            spokesman.prepare(prepare);
        } else if (item instanceof Downlink.Commit commit) {
            attention.served();
            if (!spokesman.commit(commit)) {
                drops().add(Drops.Cause.MALFORMED);
            }
        } else if (item instanceof Downlink.Release release) {
            attention.served();
            spokesman.release(release);
        } else if (item instanceof Downlink.Floor floor) {
            spokesman.raiseFloor(floor.floor());
        } else if (item instanceof Downlink.Logged logged) {
            takeLogged(logged);
        } else if (item instanceof Downlink.Linger linger) {
            attention.served();
            attention.linger(linger.ms());
            if (linger.ms() == 0) {
                waiter.stopListening();
            }
        } else if (item instanceof Downlink.Attend attend) {
            attention.attend(attend);
            pong(0);
        } else if (item instanceof Downlink.Ping ping) {
            takePing(ping);
        } else if (item instanceof Downlink.Path path) {
            var own = new Downlink.Path(0, path.hops(), path.lossPercent(), path.reportCopies(), path.voteRetries());
            stamps.set(path);
            if (!own.equals(memory.link().path())) {
                journal.note(new Change.Tuned(own));
            }
        } else if (item instanceof Downlink.Groups groups) {
            takeGroups(groups.groups(), frame);
        } else if (item instanceof Downlink.Rejoin rejoin && rejoin.incarnation() == memory.incarnation()) {
            forget();
        }
    }

    private void gather(Downlink.Fragment fragment, DeviceLink.Received frame) {
        attention.expect(Timing.AFTER_FRAGMENT_US);
        try {
            fragments.gather(fragment).ifPresent(whole -> take(whole, frame));
        } catch (MalformedException e) {
            drops().add(Drops.Cause.MALFORMED);
        }
    }

    private void takeLogged(Downlink.Logged logged) {
        Backlog backlog = memory.backlog();
        if (logged.incarnation() == memory.incarnation()
                && logged.sample() > backlog.logged()
                && logged.sample() <= backlog.newest()) {
            journal.note(new Change.Logged(logged.sample()));
            reporter.logged();
        }
    }

    private void takePing(Downlink.Ping ping) {
        if (account.mayAnswer()) {
            pong(ping.token());
            if (!reporter.hasOnlyAHeartbeat()) {
                reporter.startOver();
            }
            memory.locks().forEach(lock -> waiter.askNow(lock.number()));
            attention.served();
        }
    }

    private void pong(int token) {
        if (account.mayAnswer()) {
            // Pings to a device that has been silent are rare, so a lost answer can cost its rules a minute.
            int copies = token == 0 ? 1 : Math.min(memory.link().path().hops(), Timing.MOST_PONG_COPIES);
            outbox.say(new Uplink.Pong(token, windowInMs(), attention.attentiveMs(), !account.admits(false)), copies);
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
        setGroups(welcome.groups(), frame);
        joiner = null;
        outbox.reset();
        reporter.reset();
        attention.served();
        sampler.start();
    }

    private void forget() {
        journal.write(Change.Joined.BLANK);
        board.setWakeGroups(List.of());
        outbox.reset();
        joiner = new Joiner(board, outbox, link);
    }

    private int windowInMs() {
        return (int) Math.min(Integer.MAX_VALUE, Math.max(0, board.nextWindowUs() - board.uptimeUs()) / MS);
    }
}
