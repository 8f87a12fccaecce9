package org.rouse.proxy;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.rouse.device.Board;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Commit;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Lease;
import org.rouse.messages.proto.LeaseRequest;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.Verb;
import org.rouse.messages.proto.Vote;
import org.rouse.messages.proto.Welcome;
import org.rouse.messages.proto.WrittenOutputs;
import org.rouse.platform.Loop;
import org.rouse.platform.VirtualClock;
import org.rouse.proxy.io.EquipmentFolder;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Value;

/** One {@link WiredDevice} on a virtual clock, between a pretend drive, disk and shard. Each point is the register of its index. */
final class WiredRig {
    static final int RUN = 0;
    static final int SPEED = 1;
    static final int PROBE = 2;

    private static final DeviceSpec SPEC = DeviceSpec.newBuilder()
            .setName("b1/fan")
            .setAddress(1)
            .setWakePeriodMs(1_000)
            .build();
    /** As in the names of the files that releases wrote. */
    private static final int RELEASED_MAPPING = 0x39560441;

    final VirtualClock clock = new VirtualClock(0);
    final int[] registers = new int[2];
    /** As "run 1" or "speed 80". */
    final List<String> writes = new ArrayList<>();

    final List<GatewayItem> said = new ArrayList<>();
    boolean answers = true;
    boolean refusesWrites;
    /** Whether it refuses a new speed while it runs. */
    boolean fixedWhileRunning;
    /** Whether it carries out a write, and answers too late. */
    boolean storesSlowly;

    /** Whether it neither carries out a write nor answers it. */
    boolean losesWrites;

    /** The point whose writes it loses, while it takes the others. */
    int deafAt = -1;

    /** Whether it has a sensor, in the register after the actuators. */
    boolean hasProbe;

    /** Whether it refuses any request that covers that register. */
    boolean probeIsBroken;

    Equipment.Signal signal = Equipment.Signal.NONE;
    Value probe = Value.of(0);
    final Equipment.Reading[] readings = {Equipment.Reading.DIRECT, Equipment.Reading.DIRECT};

    /** Whether each point takes a request of its own. */
    boolean isScattered;
    /** How long each write waits for a shared line. */
    long writesWaitUs;
    /** Of the writes. */
    final List<Port.Urgency> urgencies = new ArrayList<>();

    long dateAheadUs;
    boolean diskHangs;
    long syncUs = 5_000;
    int ceiling = Integer.MAX_VALUE;
    int requests;
    Runnable afterWrite = () -> {};

    /** Of both actuators. */
    Equipment.Recovery recovery = new Equipment.Recovery(false, null);

    int max = 100;
    /** As in the files that 0.3.0 wrote. */
    final long[] places = {728854833154L, 745552237058L};
    /** What the shard would give a device that joins. */
    final long[] snapshot = new long[2];

    final long[] snapshotTuples = {DeviceTupleIds.initial(RUN), DeviceTupleIds.initial(SPEED)};

    final Member.Builder member = Member.newBuilder().setFloor(1).setLeased(true);
    boolean grantsLeases = true;
    byte[] flash = new byte[Board.FLASH_BYTES];
    WrittenOutputs outputs = WrittenOutputs.getDefaultInstance();

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Long, Commit> committed = new HashMap<>();
    private @Nullable WiredDevice device;
    private int process;
    private long nonce;
    private long nextNumber = 1;

    /** A gateway that starts on files, with a shard that has given out the numbers below {@code nextNumber}. */
    WiredRig(Path folder, Member known, long nextNumber, int run, int speed) {
        EquipmentStore files = new EquipmentFolder(folder, clock, Runnable::run, why -> {
                    throw new AssertionError(why);
                })
                .open(SPEC, equipment().layout());
        flash = files.readFlash(0, Board.FLASH_BYTES);
        outputs = files.readOutputs();
        member.mergeFrom(known);
        this.nextNumber = nextNumber;
        registers[RUN] = run;
        registers[SPEED] = speed;
        restart();
    }

    WiredRig() {
        restart();
        pass(1_000);
        writes.clear();
    }

    void pass(long ms) {
        clock.advance(ms * 1_000);
    }

    /** Kills the gateway, with all that it had under way. */
    void kill() {
        process++;
    }

    void restart() {
        kill();
        said.clear();
        Loop loop = new Life();
        device = new WiredDevice(
                equipment(),
                loop,
                random,
                new FakePort(this, loop),
                new Disk(loop),
                member.getOutputsList(),
                new SamplePacer(loop, () -> 1).new Share(),
                item -> loop.execute(() -> hear(item.build())));
        device.boot(member.build());
        for (long number = member.getFloor(); number < nextNumber && member.getIncarnation() > 0; number++) {
            Commit commit = committed.get(number);
            if (commit != null) {
                tell(ShardItem.newBuilder().setCommit(commit));
            }
        }
    }

    /** A new session of the same process. */
    void reconnect() {
        requireNonNull(device).enrol(member.build());
    }

    void stop() {
        requireNonNull(device).stop();
    }

    /** As an edit of a range does. */
    void restartWithBlankFlash() {
        flash = new byte[Board.FLASH_BYTES];
        restart();
    }

    static DeviceOp put(int point, long value) {
        return DeviceOp.newBuilder()
                .setVerb(Verb.PUT)
                .setPoint(point)
                .setValue(Protos.data(Value.of(value)))
                .build();
    }

    static DeviceOp hold(int point, long value, long lastsMs) {
        return put(point, value).toBuilder()
                .setVerb(Verb.HOLD)
                .setLevel(3)
                .setLastsMs(lastsMs)
                .build();
    }

    long prepare(DeviceOp... ops) {
        return prepare(Prepare.newBuilder(), ops);
    }

    long prepareForSafety(DeviceOp... ops) {
        return prepare(Prepare.newBuilder().setEffort(Effort.newBuilder().setUrgency(Effort.Lane.SAFETY)), ops);
    }

    private long prepare(Prepare.Builder prepare, DeviceOp... ops) {
        long number = nextNumber++;
        tell(ShardItem.newBuilder().setPrepare(prepare.setNumber(number).addAllOps(List.of(ops))));
        pass(100);
        return number;
    }

    void commit(long number) {
        commit(Commit.newBuilder().setNumber(number));
    }

    void commit(Commit.Builder commit) {
        committed.put(commit.getNumber(), commit.build());
        tell(ShardItem.newBuilder().setCommit(commit));
    }

    /** Prepares and commits a part whose stage starts now. */
    long start(boolean shared, DeviceOp... ops) {
        Commit.Builder commit = Commit.newBuilder().setNumber(prepare(ops));
        commit.getStartBuilder().setAtUs(clock.nowUs()).setShared(shared);
        commit(commit);
        return commit.getNumber();
    }

    void handBack() {
        tell(ShardItem.newBuilder().setHandBack(true));
    }

    /** Starts again as after an edit of the site. */
    void declare(Equipment.Recovery declared) {
        recovery = declared;
        restart();
        pass(1_000);
    }

    /** Joins again with a sensor, as after an edit. */
    void fit(Equipment.Signal shows, Value reading) {
        hasProbe = true;
        signal = shows;
        probe = reading;
        restartWithBlankFlash();
        pass(2_000);
        writes.clear();
    }

    /** Prepares and commits a part, and lets a second pass. */
    long perform(DeviceOp... ops) {
        long number = prepare(ops);
        commit(number);
        pass(1_000);
        return number;
    }

    boolean isApplied(long number) {
        return said.stream().anyMatch(item -> item.hasApplied() && item.getApplied() == number);
    }

    GatewayItem acknowledgement(long number) {
        return said.stream()
                .filter(item -> item.hasApplied() && item.getApplied() == number)
                .findFirst()
                .orElseThrow();
    }

    Vote.Answer vote(long number) {
        return said.stream()
                .filter(item -> item.hasVote() && item.getVote().getNumber() == number)
                .findFirst()
                .orElseThrow()
                .getVote()
                .getAnswer();
    }

    private void tell(ShardItem.Builder item) {
        requireNonNull(device)
                .take(item.setDevice(1).setFloor(member.getFloor()).build());
    }

    private void hear(GatewayItem item) {
        said.add(item);
        if (item.hasJoin()) {
            welcome(item.getJoin());
        } else if (item.hasLeaseRequest()) {
            lease(item);
        } else if (item.hasApplied()) {
            member.setFloor(Math.max(member.getFloor(), item.getApplied() + 1));
        } else if (item.hasSample() && item.getSample().getNumber() > member.getLoggedSample()) {
            member.setLoggedSample(item.getSample().getNumber());
            if (item.getSample().getKind() != Sample.Kind.READING) {
                member.setOverridden(item.getSample().getKind() == Sample.Kind.OVERRIDDEN);
            }
            tell(ShardItem.newBuilder().setLogged(member.getLoggedSample()));
        }
    }

    private void lease(GatewayItem item) {
        LeaseRequest request = item.getLeaseRequest();
        if (item.getIncarnation() == member.getIncarnation()) {
            member.clearOutputs().addAllOutputs(request.getOutputsList()).setOutputsIn(item.getIncarnation());
        }
        if (grantsLeases) {
            tell(ShardItem.newBuilder()
                    .setLease(
                            Lease.newBuilder().setAskedUs(request.getAskedUs()).setLastsMs(10_000)));
        }
    }

    private void welcome(long joining) {
        if (joining != nonce) {
            nonce = joining;
            member.setIncarnation(member.getIncarnation() + 1)
                    .setLoggedSample(0)
                    .setOverridden(false)
                    .setFloor(nextNumber);
        }
        Welcome.Builder welcome = Welcome.newBuilder().setNonce(nonce).setIncarnation(member.getIncarnation());
        for (int point : List.of(RUN, SPEED)) {
            welcome.addTuplesBuilder()
                    .setPoint(point)
                    .setId(snapshotTuples[point])
                    .setValue(Protos.data(Value.of(snapshot[point])));
        }
        tell(ShardItem.newBuilder().setWelcome(welcome));
    }

    private Equipment equipment() {
        List<Equipment.Point> points = new ArrayList<>();
        for (int point : List.of(RUN, SPEED)) {
            PointSpec spec = PointSpec.newBuilder()
                    .setName(nameOf(point))
                    .setRole(PointSpec.Role.ACTUATOR)
                    .setMax(Protos.data(Value.of(max)))
                    .setInitial(Protos.data(Value.of(0)))
                    .build();
            points.add(point(spec, places[point], readings[point], Equipment.Signal.NONE));
        }
        if (hasProbe) {
            boolean isSwitch = signal == Equipment.Signal.LOCAL || signal == Equipment.Signal.REMOTE;
            PointSpec spec = PointSpec.newBuilder()
                    .setName("probe")
                    .setRole(PointSpec.Role.SENSOR)
                    .setType(isSwitch ? PointSpec.Type.BOOLEAN : PointSpec.Type.NUMBER)
                    .build();
            points.add(point(spec, 3, Equipment.Reading.DIRECT, signal));
        }
        return Equipment.of(SPEC, points, SPEC, RELEASED_MAPPING);
    }

    private Equipment.Point point(PointSpec spec, long place, Equipment.Reading reading, Equipment.Signal shows) {
        return new Equipment.Point(
                Equipment.rating(spec, null), place, reading, shows, new FakePort.WholeNumbers(max), recovery);
    }

    Value reading(int point) {
        return point == PROBE ? probe : Value.of(registers[point]);
    }

    static String nameOf(int point) {
        return point == RUN ? "run" : "speed";
    }

    /** Runs nothing once its gateway has been killed. */
    private final class Life implements Loop {
        private final int number = process;

        @Override
        public long nowUs() {
            return clock.nowUs();
        }

        @Override
        public long wallUs() {
            return clock.wallUs() + dateAheadUs;
        }

        @Override
        public void execute(Runnable task) {
            after(0, task);
        }

        @Override
        public Timer after(long delayUs, Runnable action) {
            return clock.after(delayUs, () -> {
                if (number == process) {
                    action.run();
                }
            });
        }
    }

    private final class Disk implements EquipmentStore {
        private final Loop loop;

        private final Queue<Runnable> syncs = new ArrayDeque<>();

        Disk(Loop loop) {
            this.loop = loop;
        }

        @Override
        public byte[] readFlash(int offset, int length) {
            return Arrays.copyOfRange(flash, offset, offset + length);
        }

        @Override
        public void writeFlash(int offset, byte[] bytes, Runnable done) {
            sync(() -> {
                System.arraycopy(bytes, 0, flash, offset, bytes.length);
                done.run();
            });
        }

        @Override
        public WrittenOutputs readOutputs() {
            return outputs;
        }

        @Override
        public void writeOutputs(WrittenOutputs written, Runnable done) {
            sync(() -> {
                outputs = written;
                done.run();
            });
        }

        @Override
        public void close() {}

        private void sync(Runnable done) {
            syncs.add(done);
            loop.after(syncUs, this::finishOldest);
        }

        private void finishOldest() {
            if (diskHangs) {
                loop.after(1_000_000, this::finishOldest);
            } else {
                syncs.remove().run();
            }
        }
    }
}
