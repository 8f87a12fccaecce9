package org.rouse.shard.participant;

import java.util.Set;
import org.rouse.messages.Protos;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.Commit;
import org.rouse.messages.proto.DeviceOp;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.PartId;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.Prepare;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.TupleData;
import org.rouse.messages.proto.TxnId;
import org.rouse.messages.proto.Urgency;
import org.rouse.messages.proto.Verb;
import org.rouse.messages.proto.Welcome;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Holding;
import org.rouse.shard.proto.Numbered;
import org.rouse.shard.proto.PendingPart;
import org.rouse.shard.state.ActuatorHolds;
import org.rouse.shard.state.ConfigurationCheck;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.Plan;
import org.rouse.tuples.DeviceTupleIds;
import org.rouse.tuples.Entry;
import org.rouse.tuples.HoldTerms;
import org.rouse.tuples.Nameplate;
import org.rouse.tuples.Value;

/** What the shard tells devices. Whatever rests on a fact, a floor included, leaves only once that is committed. */
final class DeviceOrders {
    /**
     * A gateway takes a commit that it inherits for delivered, and waits seconds for its acknowledgement. One this old has had that
     * chance, and each further change of gateway would give it another.
     */
    private static final long UNDELIVERED_AFTER_US = 4_000_000;

    private final LeaderContext context;
    private final Cells cells;
    private final BagClaims claims;

    DeviceOrders(LeaderContext context, Cells cells, BagClaims claims) {
        this.context = context;
        this.cells = cells;
        this.claims = claims;
    }

    /**
     * A device may be called before the log has its number, and the lock that it takes at the call may be counted. That
     * lock is of the device's own making, so it binds no later leader. A second ask under a logged number waits for nothing.
     */
    void ask(NumberedPart part) {
        cells.send(part.device, ShardItem.newBuilder().setExpect(part.effort));
        ShardItem.Builder item = prepare(part);
        if (part.logged) {
            cells.send(part.device, item);
            return;
        }
        if (part.ask() == 0) {
            cells.send(
                    part.device,
                    ShardItem.newBuilder()
                            .setPrepare(item.getPrepare().toBuilder().setTentative(true)));
        }
        onceLogged(part, item);
    }

    void probe(DeviceSpec device, Urgency urgency) {
        cells.send(device, ShardItem.newBuilder().setProbe(alone(urgency)));
    }

    /** For work on one device that is no transaction's. */
    static Effort.Builder alone(Urgency urgency) {
        return Effort.newBuilder().setUrgency(lane(urgency)).setWidth(1);
    }

    void prepareOnceLogged(NumberedPart part) {
        onceLogged(part, prepare(part));
    }

    void commit(DeviceSpec device, long number, Effort effort) {
        afterCommit(device, commitItem(device, number, effort));
    }

    /**
     * The home's log has the decision and this one has the promise, so the device need not wait for this log to have the
     * decision too. The second copy is for a session that opens meanwhile.
     */
    void commitAsHomeHas(DeviceSpec device, long number, Effort effort) {
        send(device, commitItem(device, number, effort));
        ShardItem.Builder again = commitItem(device, number, effort).setFloor(claims.floor(device.getName()));
        context.log().afterCommit(() -> {
            if (context.state().device(device.getName()).pending().containsKey(number)) {
                send(device, again);
            }
        });
    }

    void commitAgain(DeviceSpec device, PendingPart part) {
        if (part.getInSnapshot() && !context.state().device(device.getName()).hasTakenItsSnapshot()) {
            return;
        }
        int width =
                context.state().pending().getOrDefault(part.getTxn(), Set.of()).size();
        boolean awaited = context.steadyUs() - part.getSinceSteadyUs() >= UNDELIVERED_AFTER_US
                || !context.state().staged().on(device.getName()).isEmpty();
        commit(device, part.getNumber(), effort(part.getTxn(), part.getUrgency(), width, awaited));
    }

    /** Makes sure that no part is ever given a number that the device has taken by itself. */
    void spend(DeviceSpec device, long number) {
        if (number >= context.state().device(device.getName()).nextNumber()) {
            context.log()
                    .record(Fact.newBuilder()
                            .setNumbered(Numbered.newBuilder()
                                    .addParts(PartId.newBuilder()
                                            .setDevice(device.getName())
                                            .setNumber(number))));
        }
    }

    void outdateWelcome(DeviceSpec device) {
        afterCommit(device, ShardItem.newBuilder().setWelcomeIsStale(true));
    }

    void release(DeviceSpec device, long number) {
        afterCommit(device, ShardItem.newBuilder().setRelease(number));
    }

    /** Releases a number that the device took unasked, and that served no part. */
    void decline(DeviceSpec device, long number) {
        afterCommit(device, ShardItem.newBuilder().setRelease(number).setUnused(true));
    }

    /** A board cannot tell how long it was without power. Wired equipment has that from its roster. */
    void logged(DeviceSpec device, boolean hasBooted) {
        DeviceState state = context.state().device(device.getName());
        ShardItem.Builder item = ShardItem.newBuilder().setLogged(state.loggedSample());
        if (hasBooted
                && !WiredSpecs.isWired(device)
                && ConfigurationCheck.hasRevision(context.state(), device, Nameplate.TAKES_TIMES_LEFT)) {
            item.putAllLongHoldsLeftMs(
                    ActuatorHolds.timesLeft(state.holds(), context.steadyUs()).getLongHoldsLeftMsMap());
        }
        afterCommit(device, item);
    }

    /** No part can commit until the device has accepted this, so every repeat of it has the same tuples, with what is left of their time. */
    void welcome(DeviceSpec device) {
        DeviceState state = context.state().device(device.getName());
        Welcome.Builder welcome = Welcome.newBuilder()
                .setNonce(state.nonce())
                .setMarked(state.isMarked())
                .setIncarnation(state.incarnation());
        if (state.fits()) {
            addSnapshot(device, state, welcome);
        }
        afterCommit(device, ShardItem.newBuilder().setWelcome(welcome));
    }

    private void addSnapshot(DeviceSpec device, DeviceState state, Welcome.Builder welcome) {
        for (Entry entry : context.state().shardBags().entries(device.getName())) {
            int point = Plan.pointIndex(device, entry.tuple().get(0));
            PointSpec.Role role = context.plan().role(device.getName(), entry.tuple());
            boolean isKeptEvent =
                    role == PointSpec.Role.EVENT && DeviceTupleIds.incarnation(entry.id()) != state.incarnation();
            if (role == PointSpec.Role.ACTUATOR || role == PointSpec.Role.SLOT || isKeptEvent) {
                welcome.addTuples(Welcome.Held.newBuilder()
                        .setPoint(state.indexOnDevice(point))
                        .setId(entry.id())
                        .setValue(Protos.data(entry.tuple().get(1))));
            }
        }
        for (Holding hold : state.holds()) {
            long leftMs = (ActuatorHolds.endsUs(hold, context.steadyUs()) - context.steadyUs()) / 1000;
            // A log of release 0.2.0 can have a hold on a point that is gone.
            if (Plan.pointIndex(device, Value.of(ActuatorHolds.point(hold))) < 0) {
                continue;
            }
            if (!ActuatorHolds.isTimed(hold) || leftMs > 0) {
                Op op = hold.getOp();
                TupleData tuple = op.getEntry().getTuple();
                welcome.addTuples(Welcome.Held.newBuilder()
                        .setPoint(state.indexOnDevice(Plan.pointIndex(device, Protos.value(tuple.getFields(0)))))
                        .setId(op.getEntry().getId())
                        .setValue(tuple.getFields(1))
                        .setLevel(DeviceLines.level(op.getPriority()))
                        .setOwner(HoldTerms.digest(op.getOwner()))
                        .setLastsMs(ActuatorHolds.isTimed(hold) ? asTold(device, leftMs) : 0));
            }
        }
    }

    private int asTold(DeviceSpec device, long leftOfLongMs) {
        return ConfigurationCheck.hasRevision(context.state(), device, Nameplate.TAKES_SHORT_REMAINDERS)
                ? HoldTerms.markedLeftOfLong(leftOfLongMs)
                : HoldTerms.leftOfLong(leftOfLongMs);
    }

    static Effort effort(Branch branch) {
        return effort(
                branch.txn,
                branch.urgency,
                Math.max(1, branch.request.getWidth()),
                branch.request.getStaged() || branch.kind.isFollowUp() || branch.kind == WorkKind.REQUEST);
    }

    /** For the commit of a held part, which the gateway knows as its first decision's. */
    static Effort effort(Branch followUp, HeldParts.HeldFor held) {
        return effort(held.stage().getTxn(), followUp.urgency, followUp.request.getWidth(), held.isAwaited());
    }

    private static DeviceOp pinning(DeviceOp op, NumberedPart part) {
        return part.pins && op.getVerb() == Verb.RD && op.getEvent() == 0
                ? op.toBuilder().setPins(true).build()
                : op;
    }

    private ShardItem.Builder prepare(NumberedPart part) {
        DeviceState state = context.state().device(part.device.getName());
        Prepare.Builder prepare = Prepare.newBuilder()
                .setNumber(part.number)
                .setAsk(part.ask())
                .setEffort(part.effort)
                .setKept(part.kept);
        part.effects.forEach(effect ->
                prepare.addOps(state.onDevice(pinning(DeviceLines.op(part.device, effect, part.urgency), part))));
        return ShardItem.newBuilder().setPrepare(prepare);
    }

    private static Effort effort(TxnId txn, Urgency urgency, int width, boolean awaited) {
        long id = ((long) txn.getHome().hashCode() << 32) ^ (txn.getTerm() << 56) ^ txn.getCounter();
        return Effort.newBuilder()
                .setTransaction(id)
                .setUrgency(lane(urgency))
                .setWidth(width)
                .setAwaited(awaited)
                .build();
    }

    private static Effort.Lane lane(Urgency urgency) {
        return switch (urgency) {
            case SAFETY -> Effort.Lane.SAFETY;
            case COMFORT -> Effort.Lane.COMFORT;
            default -> Effort.Lane.NORMAL;
        };
    }

    /** The gateway counts a vote's wait from the first copy of the prepare that it gets. */
    private void onceLogged(NumberedPart part, ShardItem.Builder prepare) {
        int ask = part.ask();
        prepare.setFloor(claims.floor(part.device.getName()));
        context.log().afterCommit(() -> {
            if (part.ask() == ask) {
                part.askedUs = part.logged || ask == 0 ? part.askedUs : context.steadyUs();
                cells.send(part.device, prepare);
            }
            part.logged = true;
        });
        if (prepare.getPrepare().getEffort().getUrgency() == Effort.Lane.SAFETY) {
            context.log().hurryForSafety();
        }
    }

    private ShardItem.Builder commitItem(DeviceSpec device, long number, Effort effort) {
        Commit.Builder commit = Commit.newBuilder().setNumber(number).setEffort(effort);
        PendingPart part = context.state().device(device.getName()).pending().get(number);
        if (part != null && part.hasValue()) {
            commit.setValue(part.getValue());
        }
        if (part != null && part.hasTimed()) {
            // Of firmware that cannot say when it acted, only a prompt acknowledgement shows that it was in time.
            commit.setStart(TimedParts.start(part.getTimed()))
                    .getEffortBuilder()
                    .setAwaited(true);
        }
        return ShardItem.newBuilder().setCommit(commit);
    }

    private void afterCommit(DeviceSpec device, ShardItem.Builder item) {
        item.setFloor(claims.floor(device.getName()));
        context.log().afterCommit(() -> send(device, item));
    }

    private void send(DeviceSpec device, ShardItem.Builder item) {
        if (item.hasCommit()) {
            context.trace().toldToCommit(device.getName(), item.getCommit().getNumber());
        } else if (item.hasRelease()) {
            context.trace().released(device.getName(), item.getRelease());
        }
        cells.send(device, item);
    }
}
