package org.rouse.coordinator.volumes;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.rouse.coordinator.peers.GuardedTransport;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.platform.VirtualClock;
import org.rouse.replication.disk.simulated.SimulatedDisk;

/** One store on a simulated disk, whose log the test plays. */
public final class LoneStore<T> {
    public static final long START_US = 20_833 * 86_400_000_000L;

    public final VirtualClock clock = new VirtualClock(START_US);
    public final SimulatedDisk disk = new SimulatedDisk(clock, new SplittableRandom(1));
    public final List<String> stops = new ArrayList<>();
    public final VolumeStore<T> store;
    private long index;

    public LoneStore(VolumeFormat<T> format) {
        Transport alone = new Transport() {
            @Override
            public String self() {
                return "coordinator-1";
            }

            @Override
            public void send(String node, String mailbox, byte[] message) {
                throw new AssertionError("it has nobody to ask");
            }

            @Override
            public void listen(String mailbox, Loop loop, Receiver receiver) {}
        };
        VolumeHost host = new VolumeHost(
                disk, clock::execute, new GuardedTransport(alone, node -> true), stops::add, (group, error) -> {
                    throw new AssertionError(error);
                });
        host.unwritten().fitTo(64 << 20);
        store = new VolumeStore<>("b1", format, clock, host, () -> List.of(alone.self()));
        store.startAt(0, 0, 0, () -> {});
        clock.advance(1);
    }

    public void apply(List<T> records) {
        records.forEach(store::add);
        store.reached(0, ++index, clock.nowUs());
    }

    /** The member starts again, and its log gives the records of its last so many entries a second time. */
    public void replay(int entries, List<T> records) {
        if (entries > 0) {
            store.startAt(0, index - entries, clock.nowUs(), () -> {});
            records.forEach(store::add);
            store.reached(0, index, clock.nowUs());
        }
    }

    public void snapshot() {
        var unused = store.before(() -> "").get();
        clock.advance(100_000);
    }

    public <R> R read(Function<VolumeStore.Contents<T>, R> work) {
        List<R> answers = new ArrayList<>();
        store.read(work, answer -> answers.add(requireNonNull(answer)));
        clock.advance(1);
        return answers.get(0);
    }
}
