package org.rouse.modbus;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.rouse.device.DevicePoint;
import org.rouse.device.Reading;
import org.rouse.device.Uptime;
import org.rouse.device.commit.Notice;
import org.rouse.device.commit.Start;
import org.rouse.device.commit.Verdict;
import org.rouse.device.commit.Voter;
import org.rouse.device.firmware.HoldTimers;
import org.rouse.device.flash.FlashImage;
import org.rouse.device.flash.Journal;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.Stored;
import org.rouse.device.sensing.OwedReadings;
import org.rouse.device.sensing.Sampler;
import org.rouse.gateway.cell.Translation;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Commit;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.KnownOutput;
import org.rouse.messages.proto.Lease;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.Welcome;
import org.rouse.platform.Loop;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Value;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink.Answer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One piece of equipment as a participant: a radio device's {@link Voter} and journal, between a shard and a {@link Driver}.
 *
 * <pre>
 * a prepare --a survey that began after it--> judged, locked on disk, "ok"
 * a commit --on disk--> written --read back--> acknowledged
 * joined --a roster shows that the log is ahead of this state, or a commit finds no lock--> blank --a welcome--> joined
 * </pre>
 */
final class WiredDevice {
    private static final Logger LOG = LoggerFactory.getLogger(WiredDevice.class);
    private static final long COMPLAIN_EVERY_US = 60_000_000;
    /** Far more than a device can lock. */
    private static final int MOST_ASKED = 1_024;

    private final Equipment equipment;
    private final Loop loop;
    private final RandomGenerator random;
    private final WatchedStore store;
    private final Outputs outputs;
    private final WriteLease lease;
    private final Driver driver;
    private final WiredBoard board;
    private final Memory memory;
    private final Journal journal;
    private final Voter voter;
    private final Sampler sampler;
    private final HoldTimers holdTimers;
    private final PartHolds partHolds;
    private final ShardTalk talk;
    private final TreeMap<Long, Asked> asked = new TreeMap<>();
    private final Map<Integer, Reading> sensed = new HashMap<>();
    private long nonce;
    /** A part that the shard has not seen the end of was applied here before this process began, and is not all written yet. */
    private boolean resumesPart;

    private long resumedFloor;
    private long complainUs = Long.MIN_VALUE;
    private Loop.@Nullable Timer holdTimer;

    private record Asked(Prepare prepare, long afterRound) {}

    WiredDevice(
            Equipment equipment,
            Loop loop,
            RandomGenerator random,
            Bus bus,
            EquipmentStore files,
            List<KnownOutput> logged,
            SamplePacer.Share share,
            Consumer<GatewayItem.Builder> shard) {
        this.loop = loop;
        this.random = random;
        store = new WatchedStore(files, loop, this::diskHangs);
        this.equipment = equipment;
        outputs = new Outputs(equipment, store, logged, () -> turn(() -> {}));
        lease = new WriteLease(loop, shard);
        driver = new Driver(
                equipment.provisioning().name(),
                loop,
                bus,
                equipment,
                outputs,
                lease,
                this::open,
                () -> turn(this::surveyed));
        board = new WiredBoard(equipment, loop, driver, outputs, store, this::flashWritten);
        FlashImage image = new FlashImage(equipment.provisioning(), board::readFlash);
        memory = image.memory();
        journal = new Journal(board, image);
        OwedReadings owed = new OwedReadings();
        voter = new Voter(memory, journal, board::isFit, owed::has);
        sampler = new Sampler(board, memory, journal, voter, owed);
        holdTimers = new HoldTimers(board, memory, journal, sampler);
        holdTimers.reportEveryEnd();
        partHolds = new PartHolds(memory, outputs, holdTimers, this::awaitsWrites);
        talk = new ShardTalk(board, memory, journal, sampler, driver, outputs, share, shard);
        nonce = random.nextLong();
    }

    void boot(Member member) {
        if (memory.installed() == null) {
            journal.note(new Change.Installed(board.provisioning().flashDigest()));
        }
        if (memory.isBlank() || isBehind(member)) {
            startOver(member);
            if (member.getOverridden()) {
                outputs.adoptIfUnknown();
            }
        } else {
            resumedFloor = Math.max(memory.floor(), member.getFloor());
            resumesPart = LongStream.range(resumedFloor, memory.nextNumber())
                    .limit(MOST_ASKED)
                    .anyMatch(memory::isOver);
            holdTimers.goOn(member.getBriefHoldsLeftMsMap());
            talk.holdsGoOn = member.getBriefHoldsLeftMsCount() > 0;
            resumeWrites();
            sampler.start();
        }
        driver.hurry();
        enrol(member);
    }

    /** A new session, in which the shard asks again for all that it still wants. */
    void enrol(Member member) {
        turn(() -> {
            asked.clear();
            lease.sessionOpened(member.getLeased());
            if (isBehind(member)) {
                startOver(member);
            } else if (!memory.isBlank() && memory.incarnation() == member.getIncarnation()) {
                voter.raiseFloor(member.getFloor());
                logged(member.getLoggedSample());
            }
            talk.startOver();
        });
    }

    void take(ShardItem item) {
        turn(() -> {
            if (item.hasProbe() || item.hasPrepare()) {
                talk.sought(driver.hurry(), item.hasProbe());
            }
            if (item.hasLease()) {
                leased(item.getLease());
            } else if (!memory.isBlank()) {
                obey(item);
            } else if (item.hasWelcome() && item.getWelcome().getNonce() == nonce) {
                join(item.getDevice(), item.getWelcome(), item.getFloor());
            }
        });
    }

    void stop() {
        driver.stop();
        store.close();
        cancelHoldTimer();
    }

    /** The flash may be ahead of the list of what is owed. A tuple's id grows with its part and its line, which gives the order. */
    private void resumeWrites() {
        Map<Integer, Stored> wanted = new TreeMap<>();
        equipment.actuators().forEach(point -> wanted.compute(point, (same, none) -> memory.output(point)));
        wanted.entrySet().stream()
                .sorted(Comparator.comparingLong(each -> each.getValue().id()))
                .forEach(each -> {
                    int point = each.getKey();
                    Value value = equipment
                            .registers()
                            .get(point)
                            .clamp(each.getValue().value());
                    if (!outputs.position(point).equals(Optional.of(value))) {
                        driver.drive(point, value);
                    }
                });
        outputs.stopAdopting();
        outputs.resume();
        holdTimers.startAfresh(hold -> resumesPart
                && outputs.owes(hold.op().point())
                && hold.tuple().equals(wanted.get(hold.op().point())));
    }

    private void leased(Lease granted) {
        boolean waited = outputs.owes() && !lease.permits(open());
        lease.granted(granted);
        if (waited) {
            driver.hurry();
        }
    }

    private Outputs.Open open() {
        if (resumesPart || talk.owesAcknowledgement()) {
            return Outputs.Open.COMMITTED;
        }
        return memory.locks().isEmpty() ? Outputs.Open.NOTHING : Outputs.Open.LOCKED;
    }

    private void obey(ShardItem item) {
        voter.raiseFloor(item.getFloor());
        switch (item.getKindCase()) {
            case PREPARE -> {
                Prepare prepare = item.getPrepare();
                if (!prepare.getTentative() && asked.size() < MOST_ASKED) {
                    asked.put(prepare.getNumber(), new Asked(prepare, driver.hurry()));
                }
            }
            case COMMIT -> {
                Commit commit = item.getCommit();
                talk.commitCame(commit.getNumber());
                Start start = commit.hasStart()
                        ? new Start(
                                commit.getStart().getShared(),
                                () -> (loop.nowUs() - commit.getStart().getAtUs()) / Uptime.MS)
                        : null;
                if (!voter.commit(
                        commit.getNumber(), commit.hasValue() ? Protos.value(commit.getValue()) : null, start)) {
                    forget();
                }
            }
            case RELEASE -> {
                asked.remove(item.getRelease());
                voter.release(item.getRelease());
            }
            case LOGGED -> logged(item.getLogged());
            default -> {}
        }
    }

    /** As after a wipe, a new epoch, or a disk that was put back. */
    private boolean isBehind(Member member) {
        return !memory.isBlank() && (member.getIncarnation() > memory.incarnation() || isAnOldCopy(member));
    }

    /** Whether the log has a sample or a part of this very incarnation that the files lack. */
    private boolean isAnOldCopy(Member member) {
        return (member.getIncarnation() == memory.incarnation()
                        && member.getLoggedSample() > memory.backlog().newest())
                || (member.getAppliedIn() == memory.incarnation() && !memory.isOver(member.getApplied()));
    }

    /** No later incarnation has told the log of a write, so where the two differ it is the log that has lost its end. */
    private boolean knowsBetterThanTheLog(Member member) {
        return !memory.isBlank()
                && member.getOutputsIn() > 0
                && member.getOutputsIn() <= memory.incarnation()
                && !isAnOldCopy(member);
    }

    private void startOver(Member member) {
        if (!knowsBetterThanTheLog(member)) {
            outputs.prefer(member.getOutputsList());
        }
        keepUnseenReadings(member);
        forget();
    }

    private void keepUnseenReadings(Member member) {
        if (!memory.isBlank() && member.getFormerIncarnation() > 0) {
            logged(member.getFormerIncarnation() == memory.incarnation() ? member.getFormerSample() : 0);
            sampler.keepReadings();
        }
    }

    private void logged(long sample) {
        if (sample > memory.backlog().logged() && sample <= memory.backlog().newest()) {
            journal.note(new Change.Logged(sample));
        }
    }

    private void forget() {
        journal.write(Change.Joined.BLANK);
        driver.forget();
        journal.afterWrites(driver::forget);
        resumesPart = false;
        asked.clear();
        nonce = random.nextLong();
        talk.forget();
    }

    private void join(int address, Welcome welcome, long floor) {
        journal.write(new Change.Joined(address, welcome.getIncarnation(), floor, Translation.tuples(welcome)));
        journal.afterWrites(outputs::stopAdopting);
        talk.startOver();
        sampler.start();
    }

    private void surveyed() {
        resumesPart &= outputs.owes();
        talk.surveyed();
        for (int point = 0; point < memory.points().size(); point++) {
            if (memory.points().get(point).role() == DevicePoint.Role.SENSOR) {
                board.sense(point)
                        .filter(reading -> !reading.equals(sensed.put(reading.point(), reading)))
                        .ifPresent(sampler::sampled);
            }
        }
        sampler.fitnessChanged();
        // While a write is owed the equipment is not yet as the bag says, so only a refusal can be given.
        if (driver.answers() && (!outputs.owes() || !board.isFit())) {
            asked.values().removeIf(part -> part.afterRound <= driver.roundsEnded() && judge(part.prepare));
        }
    }

    /** False if it is to be judged again. */
    private boolean judge(Prepare prepare) {
        List<Op> ops = Translation.ops(prepare.getOpsList());
        Verdict verdict = readsWhatCannotStand(ops)
                ? new Verdict.Declined(Answer.NOK)
                : voter.prepare(prepare.getNumber(), prepare.getAsk(), ops, true);
        if (verdict instanceof Verdict.Declined declined) {
            if (declined.answer() == Answer.RETRY) {
                return false;
            }
            talk.decline(prepare, declined.answer());
        } else {
            talk.vote(prepare.getNumber());
        }
        return true;
    }

    /** Whether the part reads an actuator's tuple from before its range was narrowed, which the register never held. */
    private boolean readsWhatCannotStand(List<Op> ops) {
        return ops.stream()
                .filter(op -> !op.writes() && equipment.actuators().contains(op.point()))
                .anyMatch(op -> memory.bag().of(op.point()).stream()
                        .anyMatch(tuple -> !memory.points().get(op.point()).takes(tuple.value())));
    }

    private void diskHangs() {
        if (loop.nowUs() >= complainUs) {
            complainUs = loop.nowUs() + COMPLAIN_EVERY_US;
            LOG.error(
                    "{} is silent, because the disk that has its state does not answer",
                    equipment.provisioning().name());
        }
        talk.sayDiskHangs();
    }

    private void flashWritten() {
        turn(journal::written);
    }

    private void turn(Runnable work) {
        work.run();
        for (Notice notice : voter.takeNotices()) {
            if (notice instanceof Notice.Applied applied) {
                talk.applied(applied.number());
            } else if (notice instanceof Notice.Withdrawn withdrawn) {
                talk.vote(withdrawn.number());
            }
        }
        timeHolds();
        if (!memory.isBlank() && driver.answers()) {
            sampler.tick();
        }
        asked.headMap(memory.floor()).clear();
        boolean takesPart = !memory.locks().isEmpty() || !asked.isEmpty();
        // The log has what was written before it has that a part is applied.
        if (driver.answers()) {
            lease.speak(
                    memory.incarnation(), outputs.known(), takesPart || (outputs.owes() && !outputs.isOverridden()));
        }
        if (!store.hangs()) {
            talk.speak(nonce);
        }
        journal.flush();
        driver.setWatchful(takesPart);
        cancelHoldTimer();
        if (holdTimers.nextUs() != Uptime.NEVER) {
            holdTimer = loop.after(Math.max(0, holdTimers.nextUs() - board.uptimeUs()), () -> turn(() -> {}));
        }
    }

    /** A hold's time begins when its register has it. Its end waits for another part's writes only if it uncovers that part's value. */
    private void timeHolds() {
        Map<Integer, Stored> held = new HashMap<>();
        memory.holds().all().forEach(hold -> held.computeIfAbsent(hold.op().point(), memory::output));
        partHolds.tick();
        held.forEach((point, before) -> {
            Stored now = memory.output(point);
            if (now != null && !now.equals(before) && !awaitsWrites(now.id())) {
                journal.afterWrites(() -> outputs.markEndOfHold(
                        point, equipment.registers().get(point).clamp(now.value())));
            }
        });
    }

    private boolean awaitsWrites(long tupleId) {
        long number = DeviceTupleIds.partNumber(tupleId);
        return talk.awaitsWrites(number) || (resumesPart && outputs.owes() && number >= resumedFloor);
    }

    private void cancelHoldTimer() {
        if (holdTimer != null) {
            holdTimer.cancel();
        }
    }
}
