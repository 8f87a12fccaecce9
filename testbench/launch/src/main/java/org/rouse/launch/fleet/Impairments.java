package org.rouse.launch.fleet;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.rouse.launch.proto.Briefing;
import org.rouse.launch.proto.Impairment;
import org.rouse.network.TlsTransport;
import org.rouse.node.CoordinatorShell;
import org.rouse.node.Threads;
import org.rouse.platform.Transport;
import org.rouse.replication.disk.Disk;
import org.rouse.scenario.Wan;
import org.rouse.simulation.play.Slowness;

/** Plays the faults of a coordinator's network and disk inside its own process, which needs no rights over the machine. */
final class Impairments implements CoordinatorShell.Rigging {
    private final Wan wan;
    private final Threads threads;
    private volatile Impairment inForce;

    Impairments(Briefing briefing, Threads threads) {
        wan = Layouts.wan(briefing.getLayout());
        inForce = briefing.getImpairment();
        this.threads = threads;
    }

    void set(Impairment impairment) {
        inForce = impairment;
    }

    @Override
    public Transport around(TlsTransport transport) {
        transport.isolateFrom(node -> inForce.getIsolated()
                || !wan.joins(transport.self(), node, inForce.getLinesDownList())
                || (inForce.getCutFromGateways() && !Transport.isCoordinator(node)));
        return wan.isInstant() ? transport : new FarTransport(transport, threads.loop("wire"), wan);
    }

    @Override
    public Disk around(Disk disk) {
        return new Disk() {
            @Override
            public List<String> list() throws IOException {
                return disk.list();
            }

            @Override
            public long sizeBytes(String file) throws IOException {
                return disk.sizeBytes(file);
            }

            @Override
            public Space space() throws IOException {
                return disk.space();
            }

            @Override
            public byte[] read(String file) throws IOException {
                return disk.read(file);
            }

            @Override
            public byte[] read(String file, long offset, int length) throws IOException {
                return disk.read(file, offset, length);
            }

            @Override
            public byte[] secure(String file) throws IOException {
                return disk.secure(file);
            }

            @Override
            public void append(Lane lane, String file, List<ByteBuffer> bytes, Done done) {
                disk.append(lane, file, bytes, late(done));
            }

            @Override
            public void whenReady(Runnable task) {
                disk.whenReady(task);
            }

            @Override
            public void delete(Lane lane, String file, Done done) {
                disk.delete(lane, file, late(done));
            }

            @Override
            public String toString() {
                return disk.toString();
            }
        };
    }

    /** It waits on the lane's own thread, so the changes behind it wait too. */
    private Disk.Done late(Disk.Done done) {
        return failure -> {
            try {
                TimeUnit.MICROSECONDS.sleep(inForce.getSlowDisk() ? Slowness.SYNC_US : 0);
                done.finished(failure);
            } catch (InterruptedException ending) {
                Thread.currentThread().interrupt();
            }
        };
    }
}
