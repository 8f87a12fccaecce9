package org.rouse.proxy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rouse.device.BoardCondition;
import org.rouse.device.Uptime;
import org.rouse.device.commit.Notice;
import org.rouse.device.commit.Verdict;
import org.rouse.device.commit.Voter;
import org.rouse.device.firmware.HoldTimers;
import org.rouse.device.flash.Journal;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Memory;
import org.rouse.device.memory.StoredTuple;
import org.rouse.device.sensing.OwedReadings;
import org.rouse.device.sensing.Sampler;
import org.rouse.gateway.cell.MessageTranslator;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.KnownOutput;
import org.rouse.messages.proto.LostCommand;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.Welcome;
import org.rouse.platform.Loop;
import org.rouse.tuples.Value;
import org.rouse.wire.Op;
import org.rouse.wire.Uplink.Answer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One piece of equipment as a participant: a radio device's {@link Voter} and journal, between a shard and a {@link Driver}.
 *
 * <pre>
 * a prepare --readings that began after it--> judged, locked on disk, "ok"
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
    private final Commits commits;
    private final SampleLanes lanes;
    private final ShardTalk talk;
    private final TreeMap<Long, Asked> asked = new TreeMap<>();
    /** By point. A lost command is still wanted while the part that replaces it waits for the disk. */
    private final Map<Integer, StoredTuple> toldAsLost = new HashMap<>();

    private final SensorFeed sensors;
    private long nonce;
    /** A hand-back waits for a reading after this request, so it cannot outlast a silence that has just begun. */
    private @Nullable Long handBackAfter;

    private long complainUs = Long.MIN_VALUE;
    private Loop.@Nullable Timer holdTimer;

    private record Asked(Prepare prepare, long cameUs, long afterRequest) {
        List<Integer> points() {
            return prepare.getOpsList().stream().map(DeviceOp::getPoint).toList();
        }
    }

    WiredDevice(
            Equipment equipment,
            Loop loop,
            RandomGenerator random,
            Port port,
            EquipmentStore files,
            List<KnownOutput> logged,
            SamplePacer.Share share,
            Consumer<GatewayItem.Builder> shard) {
        this.loop = loop;
        this.random = random;
        store = new WatchedStore(files, loop, this::diskHangs);
        this.equipment = equipment;
        outputs = new Outputs(equipment, store, logged, loop, () -> turn(() -> {}));
        lease = new WriteLease(loop, shard);
        driver = new Driver(equipment, loop, port, outputs, lease, round -> turn(() -> surveyed(round)));
        board = new WiredBoard(equipment, loop, driver, store, this::flashWritten);
        journal = Journal.onDisk(board);
        memory = journal.memory();
        OwedReadings owed = new OwedReadings();
        voter = new Voter(
                memory,
                journal,
                ops -> board.isFit()
                        || getsPastTheOverride(ops)
                        || getsPastWithheldOutputs(ops)
                        || stopsWhatIsInDoubt(ops),
                owed::has);
        sampler = new Sampler(board, memory, journal, voter, owed);
        holdTimers = new HoldTimers(board, memory, journal, sampler);
        holdTimers.reportEveryEnd();
        lanes = new SampleLanes(loop, memory, share);
        sampler.follow(lanes);
        talk = new ShardTalk(board, memory, journal, sampler, driver, lanes, shard);
        sensors = new SensorFeed(equipment, loop, port.reports(), board, memory, sampler, talk, lanes);
        board.show(point -> sensors.shown(point, driver.reading(point), owed.has(point)));
        commits = new Commits(
                equipment,
                loop,
                memory,
                journal,
                voter,
                holdTimers,
                outputs,
                driver,
                talk::acknowledge,
                () -> turn(() -> {}));
        nonce = random.nextLong();
    }

    void boot(Member member) {
        if (member.getOutputsCount() > 0) {
            outputs.doubtStarts(member.getMoved() || (!memory.isBlank() && isAnOldCopy(member)));
        }
        if (memory.installed() == null) {
            journal.note(new Change.Installed(board.provisioning().flashDigest()));
        }
        if (memory.isBlank() || isBehind(member)) {
            startOver(member);
            if (member.getOverridden()) {
                outputs.adoptIfUnknown(true);
            }
        } else {
            holdTimers.goOn(member.getBriefHoldsLeftMsMap());
            talk.holdsGoOn = member.getBriefHoldsLeftMsCount() > 0;
            List<Long> mayBeLongOver = member.getBriefHoldsInDoubtList();
            outputs.onLoss(point -> endHolds(point, mayBeLongOver));
            commits.resume(Math.max(memory.floor(), member.getFloor()));
            sampler.start();
        }
        enrol(member);
    }

    private void endHolds(int point, List<Long> ids) {
        memory.holds().all().stream()
                .filter(hold -> hold.op().point() == point && ids.contains(hold.id()))
                .forEach(hold -> holdTimers.endWithin(hold, 0));
    }

    /** A new session, in which the shard asks again for all that it still wants. */
    void enrol(Member member) {
        turn(() -> {
            asked.clear();
            lease.sessionOpened();
            if (isBehind(member)) {
                startOver(member);
            } else if (!memory.isBlank() && memory.incarnation() == member.getIncarnation()) {
                voter.raiseFloor(member.getFloor());
                logged(member.getLoggedSample());
                commits.endHoldsBy(member);
            }
            if (memory.isBlank()
                    && member.getIncarnation() > 1
                    && member.getOutputsIn() == 0
                    && !member.getNeverJoined()) {
                // A new cluster has it from a backup, which does not say who has had the equipment since.
                outputs.adoptIfUnknown(false);
            }
            talk.startOver();
        });
    }

    void alwaysPoll(List<String> points) {
        driver.alwaysPoll(
                equipment.where(point -> points.contains(point.rating().name())));
    }

    void neededForSafety(List<String> points) {
        lanes.neededForSafety(equipment.where(
                point -> !point.isActuator() && points.contains(point.rating().name())));
    }

    void take(ShardItem item) {
        turn(() -> {
            if (item.hasProbe() || item.hasPrepare()) {
                talk.sought(item.hasProbe());
            }
            if (item.hasLease()) {
                lease.granted(item.getLease());
                outputs.noteInterlocked(outputs.points().stream()
                        .filter(point -> item.getLease().getInterlockedList().contains(equipment.nameOf(point)))
                        .toList());
            } else if (!memory.isBlank()) {
                obey(item);
            } else if (item.hasWelcome() && item.getWelcome().getNonce() == nonce) {
                join(item.getDevice(), item.getWelcome(), item.getFloor());
            }
        });
    }

    void stop() {
        commits.stop();
        driver.stop();
        outputs.handOver();
        store.close();
        cancelHoldTimer();
    }

    private void obey(ShardItem item) {
        voter.raiseFloor(item.getFloor());
        switch (item.getKindCase()) {
            case PREPARE -> {
                Prepare prepare = item.getPrepare();
                if (!prepare.getTentative() && asked.size() < MOST_ASKED) {
                    Asked part = new Asked(prepare, loop.nowUs(), driver.requestsBegun());
                    asked.put(prepare.getNumber(), part);
                    driver.lookAt(part.points(), part.afterRequest);
                }
            }
            case COMMIT -> {
                if (!commits.take(item.getCommit())) {
                    forget();
                }
            }
            case RELEASE -> {
                asked.remove(item.getRelease());
                voter.release(item.getRelease());
            }
            case LOGGED -> logged(item.getLogged());
            case HAND_BACK -> {
                handBackAfter = driver.requestsBegun();
                handBackOnceRead();
            }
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
        commits.forget();
        asked.clear();
        nonce = random.nextLong();
        talk.forget();
    }

    private void join(int address, Welcome welcome, long floor) {
        journal.write(new Change.Joined(address, welcome.getIncarnation(), floor, MessageTranslator.tuples(welcome)));
        commits.joined();
        talk.startOver();
        sensors.joined();
    }

    private void surveyed(Driver.Round round) {
        if (asked.values().stream()
                .anyMatch(part ->
                        part.prepare.getEffort().getUrgency() == Effort.Lane.SAFETY && readsWhatIsBehind(part))) {
            sensors.skipAFlood();
        }
        sensors.surveyed(round, driver.answers());
        handBackOnceRead();
        if (driver.answers()) {
            judgeWhatIsRead();
        }
    }

    private void judgeWhatIsRead() {
        asked.values()
                .removeIf(part -> canBeJudged(part) && driver.lookAt(part.points(), part.afterRequest) && judge(part));
    }

    /** While a write is owed or a report waits, the equipment is not yet as the bag says, so only a refusal can be given. */
    private boolean canBeJudged(Asked part) {
        List<Op> ops = MessageTranslator.ops(part.prepare.getOpsList());
        if (readsWhatIsBehind(part)) {
            return false;
        }
        return getsPastWithheldOutputs(ops)
                ? outputs.owesOnlyWhatIsWithheld() && !commits.isBusy()
                : !(outputs.isBusy() || commits.isBusy()) || !board.isFit();
    }

    private boolean readsWhatIsBehind(Asked part) {
        return part.points().stream()
                .anyMatch(point -> !equipment.point(point).isActuator()
                        && sensors.isBehindAt(point, driver.reading(point).orElse(null)));
    }

    /** Whether an interlock's wait is all that is amiss, and the part reads no output that waits. So a stop is taken. */
    private boolean getsPastWithheldOutputs(List<Op> ops) {
        return outputs.lost().hasWithheld()
                && driver.isFitButForInterlocks()
                && ops.stream()
                        .filter(op -> op instanceof Op.Rd || op instanceof Op.None)
                        .noneMatch(op -> outputs.lost().isWithheld(op.point()));
    }

    /** The lost commands as the shard is to judge them. One that has never been the top of its priority array goes without its value. */
    private List<LostCommand> lostCommands() {
        List<LostCommand> commands = new ArrayList<>();
        for (int point : outputs.lost().points()) {
            LostCommand.Builder lost = LostCommand.newBuilder().setPoint(equipment.nameOf(point));
            StoredTuple top = memory.output(point);
            Actuator.Command wanted = outputs.at(point).wanted();
            StoredTuple told =
                    top != null && wanted != null && top.id() == wanted.tuple() ? top : toldAsLost.get(point);
            if (told != null && wanted != null && told.id() == wanted.tuple()) {
                toldAsLost.put(point, told);
                lost.setValue(Protos.data(told.value()));
            }
            commands.add(lost.build());
        }
        return commands;
    }

    /** Whether each of the part's commands outranks whoever else has the equipment, and it reads no output that is not as commanded. */
    private boolean getsPastTheOverride(List<Op> ops) {
        return driver.answers()
                && driver.fitness() == BoardCondition.OVERRIDE
                && outputs.yieldsTo(equipment.rankOf(ops))
                && ops.stream()
                        .filter(op -> op instanceof Op.Rd || op instanceof Op.None)
                        .allMatch(op -> outputs.standsAsWanted(op.point()));
    }

    /** Whether no other writer has been seen, and the part can start nothing and reads no output that is not as commanded. */
    private boolean stopsWhatIsInDoubt(List<Op> ops) {
        return driver.answers()
                && driver.fitness() == BoardCondition.OVERRIDE
                && outputs.isOnlyPresumedTakenOver()
                && ops.stream().allMatch(op -> op.writes() ? onlyStops(op) : outputs.standsAsWanted(op.point()));
    }

    private boolean onlyStops(Op op) {
        Value value = commandOf(op);
        return value != null
                && Actuator.Command.of(
                                equipment.point(op.point()).readbackCheck().target(value, 0))
                        .isStop();
    }

    private static @Nullable Value commandOf(Op op) {
        return op instanceof Op.Put put ? put.value() : op instanceof Op.Hold hold ? hold.value() : null;
    }

    private boolean isBase(int point, Actuator.Command command) {
        StoredTuple top = memory.output(point);
        return top != null && top.id() == command.tuple() && memory.holds().highest(point) == null;
    }

    private void handBackOnceRead() {
        if (handBackAfter != null && (driver.isSilent() || driver.lookAt(List.of(), handBackAfter))) {
            handBackAfter = null;
            handBack();
        }
    }

    private void handBack() {
        String name = equipment.provisioning().name();
        if (driver.isSilent() || outputs.signals().isLocal()) {
            LOG.warn(
                    "{} is not taken back, because it is {}",
                    name,
                    driver.isSilent() ? "silent" : "under local control");
        } else if (outputs.isTakenOver() || outputs.reports().showForeignValues()) {
            LOG.info("{} is handed back", name);
            outputs.handBack();
            driver.lookAgain();
        }
    }

    /** False if it is to be judged again. */
    private boolean judge(Asked part) {
        Prepare prepare = part.prepare;
        List<Op> ops = MessageTranslator.ops(prepare.getOpsList());
        if (ops.stream().anyMatch(Op::writes)) {
            outputs.concedeSlotsBelow(equipment.rankOf(ops));
        }
        Answer answer = answerOfTheEquipment(prepare, ops);
        Verdict verdict = answer != Answer.OK
                ? new Verdict.Declined(answer)
                : voter.prepare(prepare.getNumber(), prepare.getAsk(), ops, true);
        if (verdict instanceof Verdict.Declined declined) {
            if (declined.answer() == Answer.RETRY) {
                return false;
            }
            talk.decline(prepare, declined.answer());
        } else {
            talk.vote(prepare, Math.max(0, driver.readSinceUs(part.points()) - part.cameUs) / Uptime.MS);
        }
        return true;
    }

    /** What the voter cannot know. */
    private Answer answerOfTheEquipment(Prepare prepare, List<Op> ops) {
        if (readsWhatCannotStand(ops) || ops.stream().anyMatch(this::cannotBeCarriedOut)) {
            return Answer.NOK;
        }
        if (stopsWhatIsInDoubt(ops)) {
            return prepare.getEffort().getUrgency() != Effort.Lane.SAFETY
                    ? Answer.REFUSED
                    : (commits.isBusy() || !outputs.lines().isEmpty()) ? Answer.RETRY : Answer.OK;
        }
        if (!getsPastTheOverride(ops)) {
            return Answer.OK;
        }
        boolean isLesserRead =
                ops.stream().noneMatch(Op::writes) && prepare.getEffort().getUrgency() != Effort.Lane.SAFETY;
        if (isLesserRead) {
            return Answer.REFUSED;
        }
        boolean followsALesserPart = memory.locks().stream()
                .anyMatch(lock -> lock.writes() && !outputs.yieldsTo(equipment.rankOf(lock.ops())));
        return followsALesserPart || commits.isBusy() || (outputs.isBusy() && !driver.isStalled())
                ? Answer.RETRY
                : Answer.OK;
    }

    /** Whether the part reads an actuator's tuple from before its range was narrowed, which the register never held. */
    private boolean readsWhatCannotStand(List<Op> ops) {
        return ops.stream()
                .filter(op -> !op.writes() && equipment.point(op.point()).isActuator())
                .anyMatch(op -> memory.bag().of(op.point()).stream()
                        .anyMatch(tuple -> !memory.points().get(op.point()).takes(tuple.value())));
    }

    private boolean cannotBeCarriedOut(Op op) {
        Value value = commandOf(op);
        if (value != null
                && !(equipment.point(op.point()).readbackCheck().isMeaningful(value)
                        && driver.canWrite(op.point(), value))) {
            return true;
        }
        return op.writes() && outputs.reports().isPinnedAgainst(op.point(), equipment.rankOf(op), value);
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
        lanes.beginTurn();
        work.run();
        if (!memory.isBlank() && driver.answers()) {
            outputs.adoptStops(this::isBase);
            if (sensors.tick()) {
                // A restless sensor is behind again by the next reading.
                judgeWhatIsRead();
            }
        }
        heedInterlocks();
        do {
            for (Notice notice : voter.takeNotices()) {
                if (notice instanceof Notice.Applied applied) {
                    commits.applied(applied.number());
                } else if (notice instanceof Notice.Withdrawn withdrawn) {
                    talk.vote(withdrawn.number());
                }
            }
            commits.timeHolds();
            outputs.file().flush();
        } while (commits.advance());
        heedInterlocks();
        asked.headMap(memory.floor()).clear();
        Set<Integer> watched = new HashSet<>();
        memory.locks().forEach(lock -> lock.ops().forEach(op -> watched.add(op.point())));
        asked.values().forEach(part -> watched.addAll(part.points()));
        lanes.askedAbout(watched);
        // The log has what was written before it has that a part is applied.
        if (driver.answers()) {
            boolean mayWriteSoon = !watched.isEmpty() || (outputs.isBusy() && !outputs.isTakenOver());
            lease.speak(
                    memory.incarnation(),
                    outputs::known,
                    mayWriteSoon,
                    !outputs.lines().isEmpty());
        }
        if (store.hangs()) {
            commits.refillWithoutTheDisk();
        } else {
            talk.speak(nonce);
        }
        journal.flush();
        cancelHoldTimer();
        long lapseUs = Long.MAX_VALUE;
        if (holdTimers.nextUs() != Uptime.NEVER) {
            long delayUs = Math.max(0, holdTimers.nextUs() - board.uptimeUs());
            holdTimer = loop.after(delayUs, () -> turn(() -> {}));
            lapseUs = loop.nowUs() + delayUs;
        }
        boolean forSafety = commits.isForSafety()
                || asked.values().stream()
                        .anyMatch(part -> part.prepare.getEffort().getUrgency() == Effort.Lane.SAFETY);
        driver.attend(new Driver.Attention(watched, forSafety, lapseUs));
    }

    private void heedInterlocks() {
        lease.mustRewrite(lostCommands());
        outputs.withhold(point -> lease.withholds(equipment.nameOf(point)));
    }

    private void cancelHoldTimer() {
        if (holdTimer != null) {
            holdTimer.cancel();
        }
    }
}
