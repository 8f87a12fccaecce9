package org.rouse.device.firmware;

import static org.rouse.device.Uptime.NEVER;

import java.util.List;
import org.rouse.device.Board;
import org.rouse.device.Firmware;
import org.rouse.device.Reading;
import org.rouse.device.battery.EnergyAccount;
import org.rouse.device.commit.Voter;
import org.rouse.device.flash.Journal;
import org.rouse.device.link.RadioLink;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Memory;
import org.rouse.device.sensing.OwedReadings;
import org.rouse.device.sensing.Sampler;
import org.rouse.wire.Downlink;
import org.rouse.wire.Drops;
import org.rouse.wire.Frame;

/**
 * Rouse's firmware: a device that takes part in transactions.
 *
 * <p>Each call from the board is one turn. A turn changes {@link Memory}, and ends with at most one flash record, the
 * frames that wait for that record, the receiver on or off, and the timers set.
 */
public final class VotingFirmware implements Firmware {
    private static final int TIMER = 0;
    private static final int HEARTBEAT_TIMER = 1;

    private final Board board;
    private final Memory memory;
    private final Journal journal;
    private final EnergyAccount energyAccount;
    private final Sampler sampler;
    private final HoldTimers holdTimers;
    private final LateHolds lateHolds;
    private final RadioLink link;

    private long timerAtUs = NEVER;
    private long heartbeatAtUs = NEVER;

    /** Reads the board's flash, and changes nothing before {@link #boot}. */
    public VotingFirmware(Board board) {
        this.board = board;
        journal = Journal.onFlash(board, board);
        memory = journal.memory();
        energyAccount = new EnergyAccount(board, memory, journal);
        OwedReadings owed = new OwedReadings();
        Voter voter = new Voter(memory, journal, ops -> board.isFit(), owed::has);
        sampler = new Sampler(board, memory, journal, voter, owed);
        holdTimers = new HoldTimers(board, memory, journal, sampler);
        lateHolds = new LateHolds(board, memory, sampler);
        link = new RadioLink(board, memory, journal, energyAccount, sampler, voter, this::takeTimeLeft);
    }

    /** The frames dropped since power came on. */
    public Drops drops() {
        return link.drops();
    }

    @Override
    public void boot() {
        turn(() -> {
            List<Long> inDoubt = journal.momentariesInDoubt();
            journal.redoLastRecord();
            Change.Installed stamp = new Change.Installed(board.provisioning().unitDigest());
            if (!stamp.equals(memory.installed())) {
                journal.note(stamp);
            }
            link.boot(inDoubt);
            memory.holds().all().stream().filter(memory.holds()::isRunning).forEach(sampler::interrupted);
        });
    }

    @Override
    public void sampled(Reading reading) {
        turn(() -> {
            long before = memory.backlog().newest();
            sampler.sampled(reading);
            if (memory.backlog().newest() == before + 1) {
                link.numbered(reading);
            }
        });
    }

    @Override
    public void received(Frame frame) {
        if (!journal.isBusy()) {
            turn(() -> link.received(frame));
        }
    }

    @Override
    public void wakeCall() {
        turn(!link.awaitsCallForReport(), link::wakeCall);
    }

    @Override
    public void timer(int timer) {
        if (timer == HEARTBEAT_TIMER) {
            heartbeatAtUs = NEVER;
        } else {
            timerAtUs = NEVER;
        }
        turn(link.isDueForTransactions(), () -> {});
    }

    @Override
    public void sent(Frame frame, boolean left) {
        turn(() -> link.sent(frame, left));
    }

    @Override
    public void flashWritten() {
        turn(journal::written);
    }

    @Override
    public void fitnessChanged() {
        turn(sampler::fitnessChanged);
    }

    private void takeTimeLeft(Downlink.TimeLeft left) {
        for (Change.Holding hold : memory.holds().all()) {
            if (hold.id() == left.hold() && hold.op().lastsMs() > 0) {
                holdTimers.endWithin(hold, left.ms());
            }
        }
    }

    private void turn(Runnable work) {
        turn(false, work);
    }

    private void turn(boolean wokenForTransactions, Runnable work) {
        energyAccount.settle(wokenForTransactions || link.wasOnTransactions());
        link.turnBegins();
        work.run();
        link.tick();
        lateHolds.tick();
        holdTimers.tick();
        if (!memory.isBlank()) {
            sampler.tick();
        }
        link.speak();
        energyAccount.record();
        if (journal.leavesAMomentaryInDoubt()) {
            journal.write(new Change.Spent(memory.spentMs()));
        }
        journal.flush();
        setTimers(Math.min(link.rest(), Math.min(sampler.nextUs(), holdTimers.nextUs())));
    }

    private void setTimers(long nextUs) {
        // Samples only put the heartbeat off, so its timer is left to run out instead of being set at each of them.
        if (heartbeatAtUs == NEVER && !memory.isBlank() && sampler.heartbeatUs() != NEVER) {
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
}
