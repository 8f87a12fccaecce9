package org.rouse.modbus;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.rouse.device.DevicePoint;
import org.rouse.device.Reading;
import org.rouse.device.Uptime;
import org.rouse.device.commit.Notice;
import org.rouse.device.commit.Verdict;
import org.rouse.device.commit.Voter;
import org.rouse.device.firmware.HoldTimers;
import org.rouse.device.flash.FlashImage;
import org.rouse.device.flash.Journal;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Memory;
import org.rouse.device.sensing.OwedReadings;
import org.rouse.device.sensing.Sampler;
import org.rouse.gateway.cell.Translation;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Commit;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.Welcome;
import org.rouse.platform.Loop;
import org.rouse.wire.Uplink.Answer;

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
    /** Far more than a device can lock. */
    private static final int MOST_ASKED = 1_024;

    private final Loop loop;
    private final RandomGenerator random;
    private final EquipmentStore store;
    private final Driver driver;
    private final WiredBoard board;
    private final Memory memory;
    private final Journal journal;
    private final Voter voter;
    private final Sampler sampler;
    private final HoldTimers holdTimers;
    private final ShardTalk talk;
    private final TreeMap<Long, Asked> asked = new TreeMap<>();
    private final Map<Integer, Reading> sensed = new HashMap<>();
    private long nonce;
    private Loop.@Nullable Timer holdTimer;

    private record Asked(Prepare prepare, long afterRound) {}

    WiredDevice(
            Equipment equipment,
            Loop loop,
            RandomGenerator random,
            Bus bus,
            EquipmentStore store,
            Consumer<GatewayItem.Builder> shard) {
        this.loop = loop;
        this.random = random;
        this.store = store;
        Outputs outputs = new Outputs(equipment.registers(), store, () -> turn(() -> {}));
        driver = new Driver(
                equipment.provisioning().name(), loop, bus, equipment.registers(), outputs, () -> turn(this::surveyed));
        board = new WiredBoard(equipment, loop, driver, store, this::flashWritten);
        FlashImage image = new FlashImage(equipment.provisioning(), board::readFlash);
        memory = image.memory();
        journal = new Journal(board, image);
        OwedReadings owed = new OwedReadings();
        voter = new Voter(memory, journal, board::isFit, owed::has);
        sampler = new Sampler(board, memory, journal, voter, owed);
        holdTimers = new HoldTimers(board, memory, journal, sampler);
        talk = new ShardTalk(board, memory, journal, sampler, driver, shard);
        nonce = random.nextLong();
    }

    void boot(Member member) {
        if (memory.installed() == null) {
            journal.note(new Change.Installed(board.provisioning().flashDigest()));
        }
        if (memory.isBlank() || isBehind(member)) {
            forget();
        } else {
            journal.redoLastRecord();
            sampler.start();
        }
        driver.hurry();
        enrol(member);
    }

    /** A new session, in which the shard asks again for all that it still wants. */
    void enrol(Member member) {
        turn(() -> {
            asked.clear();
            if (isBehind(member)) {
                forget();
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
            if (!memory.isBlank()) {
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
                if (!voter.commit(commit.getNumber(), commit.hasValue() ? Protos.value(commit.getValue()) : null)) {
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
        return !memory.isBlank()
                && (member.getIncarnation() > memory.incarnation()
                        || (member.getIncarnation() == memory.incarnation()
                                && member.getLoggedSample() > memory.backlog().newest()));
    }

    private void logged(long sample) {
        if (sample > memory.backlog().logged() && sample <= memory.backlog().newest()) {
            journal.note(new Change.Logged(sample));
        }
    }

    private void forget() {
        journal.write(Change.Joined.BLANK);
        journal.afterWrites(driver::forget);
        asked.clear();
        nonce = random.nextLong();
        talk.forget();
    }

    private void join(int address, Welcome welcome, long floor) {
        journal.write(new Change.Joined(address, welcome.getIncarnation(), floor, Translation.tuples(welcome)));
        talk.startOver();
        sampler.start();
    }

    private void surveyed() {
        for (int point = 0; point < memory.points().size(); point++) {
            if (memory.points().get(point).role() == DevicePoint.Role.SENSOR) {
                board.sense(point)
                        .filter(reading -> !reading.equals(sensed.put(reading.point(), reading)))
                        .ifPresent(sampler::sampled);
            }
        }
        sampler.fitnessChanged();
        // While a write is owed the equipment is not yet as the bag says, so only a refusal can be given.
        if (driver.answers() && (!driver.owesWrites() || !board.isFit())) {
            asked.values().removeIf(part -> part.afterRound <= driver.roundsEnded() && judge(part.prepare));
        }
    }

    /** False if it is to be judged again. */
    private boolean judge(Prepare prepare) {
        Verdict verdict =
                voter.prepare(prepare.getNumber(), prepare.getAsk(), Translation.ops(prepare.getOpsList()), true);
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

    private void flashWritten() {
        turn(journal::written);
    }

    private void turn(Runnable work) {
        work.run();
        holdTimers.tick();
        if (!memory.isBlank() && driver.answers()) {
            sampler.tick();
        }
        for (Notice notice : voter.takeNotices()) {
            if (notice instanceof Notice.Applied applied) {
                talk.applied(applied.number());
            } else if (notice instanceof Notice.Withdrawn withdrawn) {
                talk.vote(withdrawn.number());
            }
        }
        asked.headMap(memory.floor()).clear();
        talk.speak(nonce);
        journal.flush();
        driver.setWatchful(!memory.locks().isEmpty() || !asked.isEmpty());
        cancelHoldTimer();
        if (holdTimers.nextUs() != Uptime.NEVER) {
            holdTimer = loop.after(Math.max(0, holdTimers.nextUs() - board.uptimeUs()), () -> turn(() -> {}));
        }
    }

    private void cancelHoldTimer() {
        if (holdTimer != null) {
            holdTimer.cancel();
        }
    }
}
