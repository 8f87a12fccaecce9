package org.rouse.modbus;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.*;
import org.rouse.modbus.io.RealWiring;
import org.rouse.platform.VirtualClock;
import org.rouse.tuples.*;

/**
 * Wrote the folder "files" with the jars of 0.3.0, for ReleasedFilesTest. Part 1, speed 80, is applied. Parts 2 and 3, speed 30 and
 * then speed 50 and run 1, are committed. The drive has taken speed 30, and has answered no write since.
 */
public final class WriteOwedWrites implements Bus {
    private final VirtualClock clock = new VirtualClock(0);
    private final int[] registers = new int[2];
    private final WiredDevice device;
    private long logged;

    private WriteOwedWrites(Path folder) {
        DeviceSpec.Builder spec = DeviceSpec.newBuilder().setName("b1/fan").setAddress(1).setWakePeriodMs(1_000);
        for (String name : List.of("run", "speed")) {
            spec.getModbusBuilder().addRegistersBuilder().setPoint(name).setAddress(spec.getPointsCount()).setScale(number(1));
            spec.addPointsBuilder().setName(name).setRole(PointSpec.Role.ACTUATOR).setMax(number(100)).setInitial(number(0));
        }
        Equipment equipment = Equipment.of(spec.build());
        System.out.println("places " + equipment.place(0) + ", " + equipment.place(1));
        EquipmentStore store = new RealWiring(folder, clock, Runnable::run, System.err::println).open(spec.build(), equipment.layout());
        device = new WiredDevice(equipment, clock, new SplittableRandom(1), this, store, List.of(), new SamplePacer(clock, () -> 1).new Share(), item -> clock.execute(() -> hear(item.build())));
    }

    public static void main(String[] arguments) {
        new WriteOwedWrites(Path.of(arguments[0])).play();
    }

    private void play() {
        device.boot(Member.newBuilder().setFloor(1).build());
        clock.advance(1_000_000);
        prepare(1, op(Verb.PUT, 1, 80));
        commit(1);
        prepare(2, op(Verb.PUT, 1, 30));
        prepare(3, op(Verb.PUT, 1, 50), op(Verb.PUT, 0, 1));
        tell(ShardItem.newBuilder().setCommit(Commit.newBuilder().setNumber(2)));
        commit(3);
        System.out.println("registers " + Arrays.toString(registers) + ", logged " + logged);
    }

    private void hear(GatewayItem item) {
        if (item.hasJoin()) {
            Welcome.Builder welcome = Welcome.newBuilder().setNonce(item.getJoin()).setIncarnation(1);
            for (int point = 0; point < 2; point++) {
                welcome.addTuplesBuilder().setPoint(point).setId(DeviceTupleIds.initial(point)).setValue(number(0));
            }
            tell(ShardItem.newBuilder().setWelcome(welcome));
        } else if (item.hasSample()) {
            logged = item.getSample().getNumber();
            tell(ShardItem.newBuilder().setLogged(logged));
        }
    }

    private void prepare(long number, DeviceOp.Builder... ops) {
        Prepare.Builder prepare = Prepare.newBuilder().setNumber(number);
        Arrays.stream(ops).forEach(prepare::addOps);
        tell(ShardItem.newBuilder().setPrepare(prepare));
        clock.advance(1_000_000);
    }

    private void commit(long number) {
        tell(ShardItem.newBuilder().setCommit(Commit.newBuilder().setNumber(number)));
        clock.advance(1_000_000);
    }

    private void tell(ShardItem.Builder item) {
        device.take(item.setDevice(1).setFloor(1).build());
    }

    private static DeviceOp.Builder op(Verb verb, int point, long value) {
        return DeviceOp.newBuilder().setVerb(verb).setPoint(point).setValue(number(value));
    }

    private static ValueData number(long value) {
        return Protos.data(Value.of(value));
    }

    @Override
    public void read(RegisterSpec.Table table, int address, int count, Consumer<Reply> then) {
        clock.after(5_000, () -> then.accept(new Done(Arrays.stream(registers, address, address + count).boxed().toList())));
    }

    @Override
    public void write(RegisterSpec.Table table, int address, List<Integer> words, Consumer<Reply> then) {
        if (registers[1] != 30) {
            registers[address] = words.get(0);
            clock.after(5_000, () -> then.accept(new Done(words)));
        }
    }

    @Override
    public void close() {}
}
