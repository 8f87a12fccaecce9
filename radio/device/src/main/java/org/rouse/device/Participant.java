package org.rouse.device;

import static org.rouse.device.Timing.MS;
import static org.rouse.device.Timing.NEVER;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.wire.DeviceLink;
import org.rouse.wire.Downlink;
import org.rouse.wire.Drops;
import org.rouse.wire.Fragments;
import org.rouse.wire.Frame;
import org.rouse.wire.MalformedException;
import org.rouse.wire.Uplink;

/**
 * Rouse's firmware: a device that takes part in transactions.
 *
 * <pre>
 * blank --its one welcome--> joined --told that its incarnation is stale, or out of frame counts--> blank
 * </pre>
 *
 * Each call from the board is one turn. A turn changes {@link Memory}, and ends with at most one flash record, the
 * frames that wait for that record, the receiver on or off, and the timers set.
 */
public final class Participant implements Firmware {
    private static final int TIMER = 0;
    private static final int HEARTBEAT_TIMER = 1;

    private final Board board;
    private final Memory memory;
    private final Journal journal;
    private final DeviceLink link;
    private final Account account;
    private final Outbox outbox;
    private final Reporter reporter;
    private final Waiter waiter;
    private final Attention attention;
    private final IdleCalls idleCalls;
    private final Sampler sampler;
    private final Voter voter;
    private final Stamps stamps;
    private final Readiness readiness;
    private final HoldTimers holdTimers;
    private final Fragments fragments = new Fragments();

    private @Nullable Joiner joiner;
    private int epoch;
    /** Whether the battery account pays for the time until the next turn. */
    private boolean onTransactions;

    private boolean answering;
    private boolean listening;
    private boolean hearsCalls = true;
    private long timerAtUs = NEVER;
    private long heartbeatAtUs = NEVER;

    /** Reads the board's flash, and changes nothing before {@link #boot}. */
    public Participant(Board board) {
        this.board = board;
        Provisioning provisioning = board.provisioning();
        FlashImage image = new FlashImage(provisioning.points(), board::readFlash);
        memory = image.memory;
        journal = new Journal(board, image);
        link = new DeviceLink(provisioning.hardwareId(), provisioning.keys());
        account = new Account(board, memory, journal);
        outbox = new Outbox(board, memory, journal, link);
        reporter = new Reporter(board, memory, outbox, account);
        stamps = new Stamps(board);
        waiter = new Waiter(board, memory, outbox, account, stamps);
        attention = new Attention(board, account);
        idleCalls = new IdleCalls(board, account);
        sampler = new Sampler(board, memory, journal, waiter);
        readiness = new Readiness(board, memory);
        voter = new Voter(board, memory, journal, outbox, waiter, attention, account, sampler, readiness);
        holdTimers = new HoldTimers(board, memory, journal);
    }

    /** The frames dropped since power came on. */
    public Drops drops() {
        return link.drops();
    }

    @Override
    public void boot() {
        turn(() -> {
            journal.redoLastRecord();
            if (memory.isBlank()) {
                joiner = new Joiner(board, outbox, link);
            } else {
                board.setWakeGroups(memory.groups().groups());
                sampler.start();
            }
        });
    }

    @Override
    public void sampled(Reading reading) {
        turn(() -> {
            long before = memory.backlog().newest();
            sampler.sampled(reading);
            if (memory.backlog().newest() == before + 1 && stamps.areInvited() && reporter.isPrompt()) {
                voter.offer(reading);
            }
        });
    }

    @Override
    public void received(Frame frame) {
        if (!journal.isBusy()) {
            turn(() -> link.open(frame).ifPresent(this::take));
        }
    }

    @Override
    public void wakeCall() {
        onTransactions = true;
        turn(() -> {
            idleCalls.called();
            if (readiness.heedsCall()) {
                attention.expect(Timing.AFTER_CALL_US);
            }
            reporter.called();
            if (joiner == null && stamps.answersCalls()) {
                voter.called();
            }
        });
    }

    @Override
    public void timer(int timer) {
        if (timer == HEARTBEAT_TIMER) {
            heartbeatAtUs = NEVER;
        } else {
            timerAtUs = NEVER;
        }
        onTransactions |= attention.listens() || waiter.listensAsHinted() || outbox.isSpeaking();
        turn(() -> {});
    }

    @Override
    public void sent(Frame frame, boolean left) {
        turn(outbox::sent);
    }

    @Override
    public void flashWritten() {
        turn(journal::written);
    }

    @Override
    public void fitnessChanged() {
        turn(sampler::fitnessChanged);
    }

    private void turn(Runnable work) {
        account.settle(onTransactions);
        readiness.tick();
        work.run();
        if (!memory.isBlank() && outbox.isOutOfCounts()) {
            forget();
        }
        // What the gateway asked for is on the account; what the ticks below add is the device's own business.
        answering = (answering && outbox.isSending()) || (outbox.isSpeaking() && account.mayAnswer());
        attention.tick();
        waiter.tick();
        holdTimers.tick();
        if (joiner != null) {
            joiner.tick(windowInMs());
        } else {
            sampler.tick();
            reporter.tick();
            if (outbox.isSpeaking()) {
                List<Uplink.Sample> report = reporter.ride(sampler.nowMs());
                voter.offerWith(report);
                outbox.flush(report);
            }
        }
        account.record();
        journal.flush();
        rest();
    }

    private void rest() {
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
        nextUs = Math.min(nextUs, joiner != null ? joiner.nextUs() : Math.min(sampler.nextUs(), reporter.nextUs()));
        nextUs = Math.min(nextUs, Math.min(holdTimers.nextUs(), idleCalls.nextUs()));
        if (asked) {

            nextUs = Math.min(nextUs, board.uptimeUs() + Math.min(Account.SETTLE_EVERY_US, account.listenableUs()));
        } else if (!account.mayListen()) {
            nextUs = Math.min(nextUs, account.hearsAgainAtUs());
        }
        // Samples only put the heartbeat off, so its timer is left to run out instead of being set at each of them.
        if (heartbeatAtUs == NEVER && joiner == null && sampler.heartbeatUs() != NEVER) {
            heartbeatAtUs = sampler.heartbeatUs();
            board.setTimer(HEARTBEAT_TIMER, Math.max(heartbeatAtUs, board.uptimeUs()));
        }
        if (nextUs != timerAtUs) {
            timerAtUs = nextUs;
            if (nextUs == NEVER) {
                board.cancelTimer(TIMER);
            } else {
                board.setTimer(TIMER, Math.max(nextUs, board.uptimeUs()));
            }
        }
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
        voter.frameEnds();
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
            voter.prepare(prepare);
        } else if (item instanceof Downlink.Commit commit) {
            attention.served();
            if (!voter.commit(commit)) {
                drops().add(Drops.Cause.MALFORMED);
            }
        } else if (item instanceof Downlink.Release release) {
            attention.served();
            voter.release(release.number());
            if (release.confirmed() && memory.isOver(release.number()) && account.mayAnswer()) {
                outbox.say(new Uplink.Applied(release.number()), memory.path().reportCopies());
            }
        } else if (item instanceof Downlink.Floor floor) {
            voter.raiseFloor(floor.floor());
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
            if (!own.equals(memory.path())) {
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
            int copies = token == 0 ? 1 : Math.min(memory.path().hops(), Timing.MOST_PONG_COPIES);
            outbox.say(new Uplink.Pong(token, windowInMs(), attention.attentiveMs(), !account.admits(false)), copies);
        }
    }

    /** Groups have no number, so their frame's epoch and counter keep an old frame from bringing old ones back. */
    private void takeGroups(List<Integer> groups, DeviceLink.Received frame) {
        Change.Grouped known = memory.groups();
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
