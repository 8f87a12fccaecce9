package org.rouse.benchmark;

import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.rouse.benchmark.proto.AskStatus;
import org.rouse.benchmark.proto.Found;
import org.rouse.benchmark.proto.Guard;
import org.rouse.benchmark.proto.MemberStatus;
import org.rouse.benchmark.proto.Pair;
import org.rouse.benchmark.proto.Read;
import org.rouse.benchmark.proto.Step;
import org.rouse.benchmark.proto.Swap;
import org.rouse.benchmark.proto.Swapped;
import org.rouse.benchmark.proto.Write;

/**
 * Three etcd members, used in the quickest way that is still exact: gRPC straight to the leader, and a client that
 * remembers each counter, so that an increment is one compare-and-swap. One that fails brings the new value with it.
 */
final class Etcd implements Store {
    private static final int MEMBERS = 3;
    private static final int BY_MODIFICATION = 2;
    private static final Pair ABSENT = Pair.newBuilder().setValue("0").build();
    private static final MethodDescriptor<Swap, Swapped> TXN =
            method("KV/Txn", Swap.getDefaultInstance(), Swapped.getDefaultInstance());
    private static final MethodDescriptor<Read, Found> RANGE =
            method("KV/Range", Read.getDefaultInstance(), Found.getDefaultInstance());
    private static final MethodDescriptor<AskStatus, MemberStatus> STATUS =
            method("Maintenance/Status", AskStatus.getDefaultInstance(), MemberStatus.getDefaultInstance());

    private final String version;
    private final int backOffMs;
    private final List<ManagedChannel> connections = new ArrayList<>();
    private final List<Map<String, Pair>> lastSeen = new ArrayList<>();

    private Etcd(String leader, String version, int clients, int connectionCount, int backOffMs) {
        this.backOffMs = backOffMs;
        this.version = version;
        IntStream.range(0, connectionCount).forEach(each -> connections.add(connect(leader)));
        IntStream.range(0, clients).forEach(each -> lastSeen.add(new HashMap<>()));
    }

    static Etcd start(Processes processes, int clients, int connections, int backOffMs)
            throws IOException, InterruptedException {
        List<String> addresses = Processes.freeAddresses(2 * MEMBERS);
        String cluster = IntStream.range(0, MEMBERS)
                .mapToObj(member -> "etcd-" + member + "=http://" + addresses.get(MEMBERS + member))
                .collect(Collectors.joining(","));
        for (int member = 0; member < MEMBERS; member++) {
            String name = "etcd-" + member;
            processes.start(
                    name,
                    "etcd",
                    "--name=" + name,
                    "--data-dir=" + processes.folder().resolve(name),
                    "--listen-client-urls=http://" + addresses.get(member),
                    "--advertise-client-urls=http://" + addresses.get(member),
                    "--listen-peer-urls=http://" + addresses.get(MEMBERS + member),
                    "--initial-advertise-peer-urls=http://" + addresses.get(MEMBERS + member),
                    "--initial-cluster=" + cluster,
                    "--logger=zap",
                    "--log-level=error");
        }
        for (int tries = 0; tries < 300; tries++, Thread.sleep(100)) {
            String address = addresses.get(tries % MEMBERS);
            ManagedChannel probe = connect(address);
            try {
                CallOptions patient = CallOptions.DEFAULT.withWaitForReady().withDeadlineAfter(30, TimeUnit.SECONDS);
                MemberStatus status =
                        ClientCalls.blockingUnaryCall(probe, STATUS, patient, AskStatus.getDefaultInstance());
                if (status.getLeader() == status.getHeader().getMember()) {
                    return new Etcd(address, status.getVersion(), clients, connections, backOffMs);
                }
            } finally {
                probe.shutdownNow();
            }
        }
        throw new IOException("etcd elected no leader");
    }

    @Override
    public String name() {
        return "etcd " + version;
    }

    /** A key that is absent compares as modified at revision zero, and counts as zero. */
    @Override
    public void create(String counter) {}

    @Override
    public void increment(int client, String counter, long amount) {
        Map<String, Pair> seen = lastSeen.get(client);
        Pair known = seen.getOrDefault(counter, ABSENT);
        while (true) {
            String next = Long.toString(Long.parseLong(known.getValue()) + amount);
            Swap swap = Swap.newBuilder()
                    .addGuards(Guard.newBuilder()
                            .setTarget(BY_MODIFICATION)
                            .setKey(counter)
                            .setModified(known.getModified()))
                    .addThen(Step.newBuilder()
                            .setWrite(Write.newBuilder().setKey(counter).setValue(next)))
                    .addOtherwise(Step.newBuilder().setRead(Read.newBuilder().setKey(counter)))
                    .build();
            Swapped result = ClientCalls.blockingUnaryCall(
                    connections.get(client % connections.size()), TXN, CallOptions.DEFAULT, swap);
            if (result.getSucceeded()) {
                seen.put(
                        counter,
                        Pair.newBuilder()
                                .setModified(result.getHeader().getRevision())
                                .setValue(next)
                                .build());
                return;
            }
            known = result.getResults(0).getFound().getPairs(0);
            if (backOffMs > 0) {
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(backOffMs * 1_000_000L));
                known = pair(counter);
            }
        }
    }

    @Override
    public long read(String counter) {
        return Long.parseLong(pair(counter).getValue());
    }

    private Pair pair(String counter) {
        Found found = ClientCalls.blockingUnaryCall(
                connections.get(0),
                RANGE,
                CallOptions.DEFAULT,
                Read.newBuilder().setKey(counter).build());
        return found.getPairsCount() == 0 ? ABSENT : found.getPairs(0);
    }

    private static ManagedChannel connect(String address) {
        return ManagedChannelBuilder.forTarget(address)
                .proxyDetector(target -> null)
                .usePlaintext()
                .directExecutor()
                .build();
    }

    private static <Q extends Message, A extends Message> MethodDescriptor<Q, A> method(
            String name, Q asked, A answer) {
        return MethodDescriptor.newBuilder(ProtoUtils.marshaller(asked), ProtoUtils.marshaller(answer))
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName("etcdserverpb." + name)
                .build();
    }
}
