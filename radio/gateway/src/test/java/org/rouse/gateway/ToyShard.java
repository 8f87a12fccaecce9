package org.rouse.gateway;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.rouse.messages.proto.Began;
import org.rouse.messages.proto.Commit;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Offer;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.Sample;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.Start;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.messages.proto.Vote;
import org.rouse.messages.proto.Welcome;
import org.rouse.platform.Loop;
import org.rouse.wire.GatewayLink;

/** As much of a shard as a gateway can see: it numbers parts, counts votes and logs samples, with no rules or Raft. */
final class ToyShard {
    private static final long LOG_US = 2_000;

    int listedVersion = GatewayLink.VERSION;

    /** Whether commits have a start, and the acknowledgements that have said when their parts began, by address. */
    boolean timesCommits;

    final Map<Integer, Began> began = new HashMap<>();

    final ShardFront front;
    final Map<String, Device> devices = new LinkedHashMap<>();
    BiConsumer<Device, Sample> onSample = (device, sample) -> {};

    /** How many votes have come with no prepare. */
    int covered;

    private final Loop loop;
    private final List<Device> byAddress = new ArrayList<>();
    private long transactions;

    static final class Device {
        DeviceSpec spec;
        final TreeMap<Long, Piece> pieces = new TreeMap<>();
        final TreeMap<Long, Sample> early = new TreeMap<>();
        final List<Long> silentAtUs = new ArrayList<>();
        final List<Integer> reachableMs = new ArrayList<>();
        int incarnation;
        long nonce;
        boolean marked;
        long next = 1;
        long logged;

        Device(DeviceSpec spec) {
            this.spec = spec;
        }

        long floor() {
            return pieces.isEmpty() ? next : pieces.firstKey();
        }
    }

    static final class Piece {
        final Transaction transaction;
        final Device device;
        final long number;
        final List<DeviceOp> ops;
        boolean ok;
        long votedUs;
        long appliedUs = -1;

        Piece(Transaction transaction, Device device, List<DeviceOp> ops) {
            this.transaction = transaction;
            this.device = device;
            this.number = device.next++;
            this.ops = ops;
        }

        boolean writes() {
            return ops.stream().anyMatch(op -> op.getVerb() == Verb.PUT || op.getVerb() == Verb.GET);
        }
    }

    static final class Transaction {
        final List<Piece> pieces = new ArrayList<>();
        Effort effort = Effort.getDefaultInstance();
        Consumer<Transaction> onDecision = decided -> {};
        long begunUs;
        long decidedUs = -1;
        boolean held;
        boolean committed;
        Vote.Answer answer = Vote.Answer.OK;

        boolean isApplied() {
            return committed && pieces.stream().allMatch(piece -> !piece.writes() || piece.appliedUs >= 0);
        }
    }

    ToyShard(Loop loop, Wires wires, List<DeviceSpec> specs) {
        this.loop = loop;
        this.front = new ShardFront(loop, wires, this);
        specs.forEach(spec -> byAddress.add(new Device(spec)));
        byAddress.forEach(device -> devices.put(device.spec.getName(), device));
    }

    Device device(String name) {
        return Objects.requireNonNull(devices.get(name), name);
    }

    Transaction begin(Map<String, List<DeviceOp>> parts, Urgency urgency) {
        Transaction transaction = new Transaction();
        transaction.begunUs = loop.nowUs();
        transaction.effort = Effort.newBuilder()
                .setTransaction(++transactions)
                .setUrgency(Effort.Lane.valueOf(urgency.name()))
                .setWidth(parts.size())
                .build();
        new TreeMap<>(parts).forEach((name, ops) -> {
            Piece piece = new Piece(transaction, device(name), ops);
            transaction.pieces.add(piece);
            piece.device.pieces.put(piece.number, piece);
            send(piece.device, ShardItem.newBuilder().setExpect(transaction.effort));
        });
        loop.after(LOG_US, () -> transaction.pieces.forEach(this::tell));
        return transaction;
    }

    void probe(String name) {
        send(device(name), ShardItem.newBuilder().setProbe(Effort.getDefaultInstance()));
    }

    void decide(Transaction transaction, boolean commits) {
        if (transaction.decidedUs >= 0) {
            return;
        }
        transaction.decidedUs = loop.nowUs() + LOG_US;
        loop.after(LOG_US, () -> {
            transaction.committed = commits;
            for (Piece piece : transaction.pieces) {
                if (!commits || !piece.writes()) {
                    piece.device.pieces.remove(piece.number);
                }
                tell(piece);
            }
            transaction.onDecision.accept(transaction);
        });
    }

    List<Member> members() {
        return byAddress.stream()
                .map(device -> Member.newBuilder()
                        .setSpec(device.spec)
                        .setIncarnation(device.incarnation)
                        .setFloor(device.floor())
                        .setLoggedSample(device.logged)
                        .setRadioVersion(listedVersion)
                        .setNonce(device.nonce)
                        .setMarked(device.marked)
                        .build())
                .toList();
    }

    void sendAgain() {
        byAddress.forEach(device -> device.pieces.values().forEach(this::tell));
    }

    void receive(GatewayItem item) {
        Device device = byAddress.get(item.getDevice() - 1);
        switch (item.getKindCase()) {
            case SAMPLE -> sample(device, item.getSample());
            case VOTE -> vote(device, item.getVote());
            case OFFER -> offered(device, item.getOffer());
            case APPLIED -> {
                Piece piece = device.pieces.remove(item.getApplied());
                if (item.hasBegan()) {
                    began.put(item.getDevice(), item.getBegan());
                }
                if (piece != null) {
                    piece.appliedUs = loop.nowUs();
                }
            }
            case ORPHAN -> {
                if (item.getOrphan() < device.next) {
                    decline(device, item.getOrphan());
                }
            }
            case JOIN -> join(device, item.getJoin(), item.getMarked());
            case REACHABLE_MS -> device.reachableMs.add(item.getReachableMs());
            case SILENT -> device.silentAtUs.add(loop.nowUs());
            case PATH, RADIO_VERSION, SPENDING -> {}
            case OVER -> {}
            case LEASE_REQUEST -> throw new AssertionError("the radio needs no lease");
            case KIND_NOT_SET -> throw new AssertionError("an empty item");
        }
    }

    private void sample(Device device, Sample sample) {
        device.early.put(sample.getNumber(), sample);
        while (device.early.containsKey(device.logged + 1)) {
            onSample.accept(device, Objects.requireNonNull(device.early.get(++device.logged)));
        }
        device.early.headMap(device.logged, true).clear();
        long logged = device.logged;
        loop.after(LOG_US, () -> send(device, ShardItem.newBuilder().setLogged(logged)));
    }

    private void vote(Device device, Vote vote) {
        Piece piece = device.pieces.get(vote.getNumber());
        if (piece == null) {
            send(device, ShardItem.newBuilder().setRelease(vote.getNumber()));
        } else if (vote.getAnswer() != Vote.Answer.OK) {
            piece.transaction.answer = vote.getAnswer();
            decide(piece.transaction, false);
        } else if (!piece.ok) {
            piece.ok = true;
            piece.votedUs = loop.nowUs();
            commitIfReady(piece.transaction);
        }
    }

    private void offered(Device device, Offer offer) {
        if (offer.getKind() == Offer.Kind.COVERS) {
            covered++;
            vote(device, Vote.newBuilder().setNumber(offer.getNumber()).build());
        } else {
            decline(device, offer.getNumber());
        }
    }

    private void decline(Device device, long offered) {
        if (!device.pieces.containsKey(offered)) {
            device.next = Math.max(device.next, offered + 1);
            send(device, ShardItem.newBuilder().setRelease(offered));
        }
    }

    private void commitIfReady(Transaction transaction) {
        boolean ready = transaction.pieces.stream()
                .allMatch(piece -> piece.ok
                        && piece.device.pieces.headMap(piece.number).values().stream()
                                .allMatch(earlier -> earlier.transaction.decidedUs >= 0));
        if (ready && !transaction.held && transaction.decidedUs < 0) {
            decide(transaction, true);
            for (Piece piece : transaction.pieces) {
                Map.Entry<Long, Piece> later = piece.device.pieces.higherEntry(piece.number);
                if (later != null) {
                    commitIfReady(later.getValue().transaction);
                }
            }
        }
    }

    private void join(Device device, long nonce, boolean marked) {
        if (device.nonce != nonce) {
            device.nonce = nonce;
            device.marked = marked;
            device.incarnation++;
            device.logged = 0;
            device.pieces.clear();
        }
        Welcome.Builder welcome =
                Welcome.newBuilder().setNonce(nonce).setMarked(device.marked).setIncarnation(device.incarnation);
        for (int point = 0; point < device.spec.getPointsCount(); point++) {
            if (device.spec.getPoints(point).hasInitial()) {
                welcome.addTuplesBuilder()
                        .setPoint(point)
                        .setValue(device.spec.getPoints(point).getInitial());
            }
        }
        send(device, ShardItem.newBuilder().setWelcome(welcome));
    }

    private void tell(Piece piece) {
        Transaction transaction = piece.transaction;
        ShardItem.Builder item = ShardItem.newBuilder();
        if (transaction.committed && piece.writes()) {
            Commit.Builder commit = Commit.newBuilder().setNumber(piece.number).setEffort(transaction.effort);
            piece.ops.stream().filter(op -> op.getVerb() == Verb.PUT).forEach(op -> commit.setValue(op.getValue()));
            if (timesCommits) {
                commit.setStart(Start.getDefaultInstance());
            }
            item.setCommit(commit);
        } else if (!piece.device.pieces.containsKey(piece.number)) {
            item.setRelease(piece.number);
        } else if (!piece.ok) {
            item.setPrepare(Prepare.newBuilder()
                    .setNumber(piece.number)
                    .addAllOps(piece.ops)
                    .setEffort(transaction.effort));
        } else {
            return;
        }
        send(piece.device, item);
    }

    private void send(Device device, ShardItem.Builder item) {
        front.send(item.setDevice(device.spec.getAddress())
                .setFloor(device.floor())
                .build());
    }
}
