package org.rouse.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.replication.disk.simulated.SimulatedDisk;

/** One machine of a test cluster, through all of its restarts. */
final class Host {
    final String name;
    final Map<String, CheckingMachine> machines = new TreeMap<>();
    final Map<String, Member> members = new TreeMap<>();
    final List<String> fatals = new ArrayList<>();
    SimulatedDisk disk;
    long wallSkewUs;
    private final SimulatedGroup cluster;
    private @Nullable Life life;
    private boolean busy;

    Host(String name, SimulatedGroup cluster) {
        this.name = name;
        this.cluster = cluster;
        disk = new SimulatedDisk(cluster.clock, cluster.random);
    }

    boolean isUp() {
        return life != null;
    }

    boolean isRunning() {
        return life != null && !life.paused;
    }

    Member member() {
        return member(SimulatedGroup.GROUP);
    }

    Member member(String group) {
        return Objects.requireNonNull(members.get(group));
    }

    CheckingMachine machine() {
        return Objects.requireNonNull(machines.get(SimulatedGroup.GROUP));
    }

    ReplicaNode node() {
        return Objects.requireNonNull(life).node;
    }

    void start() {
        if (life == null) {
            life = new Life();
            cluster.histories.keySet().forEach(this::startGroup);
        }
    }

    void startGroup(String group) {
        Life loop = Objects.requireNonNull(life);
        CheckingMachine machine = new CheckingMachine(name, cluster.history(group), cluster.snapshotBytes);
        machines.put(group, machine);
        members.put(
                group,
                cluster.founders.contains(name)
                        ? loop.node.start(group, cluster.founders, loop, machine)
                        : loop.node.join(group, cluster.founders, loop, machine));
    }

    void kill() {
        life = null;
        disk.crash();
    }

    void restart() {
        kill();
        start();
    }

    void wipe() {
        kill();
        disk.wipe();
    }

    void pause() {
        if (life != null) {
            life.paused = true;
        }
    }

    /** Like a pause, but of the members' loop alone. */
    void holdUp() {
        pause();
        busy = true;
    }

    void resume() {
        busy = false;
        if (life != null) {
            life.paused = false;
            life.held.forEach(life::execute);
            life.held.clear();
        }
    }

    void deliver(String from, String mailbox, byte[] message) {
        Life now = life;
        Transport.Receiver receiver = now == null ? null : now.receivers.get(mailbox);
        if (receiver != null) {
            receiver.receive(from, message);
        }
    }

    private final class Life implements Loop, Transport {
        final Map<String, Receiver> receivers = new HashMap<>();
        final List<Runnable> held = new ArrayList<>();
        final ReplicaNode node = new ReplicaNode(
                this,
                disk,
                new MemberServices(new Aside(), this::encodeSlowly),
                cluster.random,
                fatals::add,
                cluster.logSizes);
        boolean paused;

        private void encodeSlowly(Runnable task) {
            after(cluster.random.nextLong(20_000), task);
        }

        /** Another thread of the same process. */
        private final class Aside implements Loop {
            @Override
            public long nowUs() {
                return cluster.clock.nowUs();
            }

            @Override
            public long wallUs() {
                return cluster.clock.wallUs();
            }

            @Override
            public void execute(Runnable task) {
                after(0, task);
            }

            @Override
            public Timer after(long delayUs, Runnable task) {
                return cluster.clock.after(delayUs, () -> {
                    if (busy && life == Life.this) {
                        task.run();
                    } else {
                        Life.this.execute(task);
                    }
                });
            }
        }

        @Override
        public long nowUs() {
            return cluster.clock.nowUs();
        }

        @Override
        public long wallUs() {
            return cluster.clock.wallUs() + wallSkewUs;
        }

        @Override
        public void execute(Runnable task) {
            after(0, task);
        }

        @Override
        public Timer after(long delayUs, Runnable task) {
            return cluster.clock.after(delayUs, () -> {
                if (paused) {
                    held.add(task);
                } else if (life == this) {
                    task.run();
                }
            });
        }

        @Override
        public String self() {
            return name;
        }

        @Override
        public void send(String to, String mailbox, byte[] message) {
            cluster.send(name, to, mailbox, message);
        }

        @Override
        public boolean isGone(String other) {
            return cluster.refuses(other, name);
        }

        @Override
        public void listen(String mailbox, Loop loop, Receiver receiver) {
            receivers.put(mailbox, (from, message) -> loop.execute(() -> receiver.receive(from, message)));
        }
    }
}
