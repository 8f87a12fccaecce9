package org.rouse.sequences;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.device.Reading;
import org.rouse.device.Uptime;
import org.rouse.device.commit.Notice;
import org.rouse.device.commit.Start;
import org.rouse.device.commit.Verdict;
import org.rouse.device.commit.Voter;
import org.rouse.device.firmware.HoldTimers;
import org.rouse.device.firmware.LateHolds;
import org.rouse.device.memory.Change;
import org.rouse.device.memory.Lock;
import org.rouse.device.memory.Memory;
import org.rouse.device.sensing.OwedReadings;
import org.rouse.device.sensing.Sampler;
import org.rouse.gateway.cell.MessageTranslator;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Commit;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ValueData;
import org.rouse.messages.proto.Vote;
import org.rouse.messages.proto.Welcome;
import org.rouse.platform.Loop;
import org.rouse.wire.Uplink;

/** The firmware's own voter, sampler and hold timers from one power-on, with the shard's items in place of a radio. */
final class BenchFirmware {
    private final BenchChassis chassis;
    private final Memory memory;
    private final Loop loop;
    private final Consumer<GatewayItem.Builder> shard;
    private final Voter voter;
    private final Sampler sampler;
    private final HoldTimers holdTimers;
    private final LateHolds lateHolds;
    private final NavigableMap<Long, Prepare> asked = new TreeMap<>();
    private long reported;
    private Loop.@Nullable Timer timer;

    BenchFirmware(BenchChassis chassis, Loop loop, Consumer<GatewayItem.Builder> shard) {
        this.chassis = chassis;
        this.loop = loop;
        this.shard = shard;
        memory = chassis.memory;
        chassis.powerOn();
        OwedReadings owed = new OwedReadings();
        voter = new Voter(memory, chassis, ops -> chassis.isFit(), owed::has);
        sampler = new Sampler(chassis, memory, chassis, voter, owed);
        holdTimers = new HoldTimers(chassis, memory, chassis, sampler);
        lateHolds = new LateHolds(chassis, memory, sampler);
        reported = memory.backlog().newest();
    }

    void boot() {
        if (memory.isBlank()) {
            shard.accept(GatewayItem.newBuilder().setJoin(1).setNameplate(nameplate()));
            return;
        }
        sampler.start();
        memory.holds().all().stream().filter(memory.holds()::isRunning).forEach(sampler::interrupted);
        endTurn();
    }

    void cancelTimer() {
        if (timer != null) {
            timer.cancel();
        }
    }

    void sampled(Reading reading) {
        sampler.sampled(reading);
        endTurn();
    }

    void conditionChanged() {
        sampler.fitnessChanged();
        endTurn();
    }

    void take(ShardItem item) {
        if (item.hasWelcome() && memory.isBlank()) {
            Welcome welcome = item.getWelcome();
            chassis.write(new Change.Joined(
                    item.getDevice(), welcome.getIncarnation(), item.getFloor(), MessageTranslator.tuples(welcome)));
            sampler.start();
        }
        if (memory.isBlank()) {
            return;
        }
        voter.raiseFloor(item.getFloor());
        if (item.hasPrepare() && !item.getPrepare().getTentative()) {
            asked.put(item.getPrepare().getNumber(), item.getPrepare());
        } else if (item.hasCommit()) {
            commit(item.getCommit());
        } else if (item.hasRelease()) {
            voter.release(item.getRelease());
        } else if (item.hasProbe()) {
            shard.accept(GatewayItem.newBuilder().setReachableMs(0).setFirsthand(true));
        }
        endTurn();
    }

    private void commit(Commit commit) {
        Start start = commit.hasStart()
                ? new Start(
                        commit.getStart().getShared(),
                        () -> (loop.nowUs() - commit.getStart().getAtUs()) / 1000)
                : null;
        if (!voter.commit(commit.getNumber(), commit.hasValue() ? Protos.value(commit.getValue()) : null, start)) {
            throw new IllegalStateException(chassis.provisioning().name() + " was told to commit what it never locked");
        }
    }

    /** Samples go before the votes that rest on them. */
    private void endTurn() {
        if (memory.isBlank()) {
            return;
        }
        lateHolds.tick();
        holdTimers.tick();
        sampler.tick();
        report();
        for (Notice notice : voter.takeNotices()) {
            if (notice instanceof Notice.Applied applied) {
                acknowledge(applied.number());
            } else if (notice instanceof Notice.Withdrawn withdrawn) {
                voteOn(withdrawn.number());
            }
        }
        asked.values().removeIf(this::answer);
        cancelTimer();
        long nextUs = Math.min(holdTimers.nextUs(), sampler.nextUs());
        if (nextUs != Uptime.NEVER) {
            timer = loop.after(Math.max(1, nextUs - chassis.uptimeUs()), this::endTurn);
        }
    }

    /** Nothing is lost on the way, so no sample need be kept. */
    private void report() {
        while (reported < memory.backlog().newest()) {
            for (Sample sample : MessageTranslator.samples(memory.backlog().report(reported, 0, sampler.nowMs()))) {
                boolean isBoot = sample.getKind() == Sample.Kind.BOOT;
                shard.accept(GatewayItem.newBuilder()
                        .setSample(
                                isBoot
                                        ? sample.toBuilder()
                                                .setValue(nameplate())
                                                .build()
                                        : sample));
                reported = sample.getNumber();
            }
            chassis.note(new Change.Logged(reported));
        }
    }

    /** False if the part must be judged again. */
    private boolean answer(Prepare prepare) {
        Verdict verdict =
                voter.prepare(prepare.getNumber(), prepare.getAsk(), MessageTranslator.ops(prepare.getOpsList()), true);
        if (!(verdict instanceof Verdict.Declined declined)) {
            voteOn(prepare.getNumber());
        } else if (declined.answer() == Uplink.Answer.RETRY) {
            return false;
        } else {
            vote(prepare.getNumber(), Vote.Answer.valueOf(declined.answer().name()), prepare.getAsk(), reported);
        }
        return true;
    }

    private void voteOn(long number) {
        Lock lock = memory.lock(number);
        if (lock != null && lock.basis() instanceof Lock.Asked basis) {
            vote(number, lock.withdrawn() ? Vote.Answer.WITHDRAWN : Vote.Answer.OK, basis.ask(), lock.sample());
        }
    }

    private void vote(long number, Vote.Answer answer, int ask, long sample) {
        shard.accept(GatewayItem.newBuilder()
                .setVote(Vote.newBuilder()
                        .setNumber(number)
                        .setAnswer(answer)
                        .setAsk(ask)
                        .setSample(sample)));
    }

    private void acknowledge(long number) {
        GatewayItem.Builder item = GatewayItem.newBuilder().setApplied(number);
        Change.Began began = memory.began(number);
        if (began != null) {
            item.getBeganBuilder()
                    .setHoldsMs(began.afterMs())
                    .setCommandsMs(began.afterMs())
                    .setDropped(began.dropped());
        }
        shard.accept(item);
    }

    private ValueData nameplate() {
        return Protos.data(chassis.provisioning().nameplate().toValue());
    }
}
