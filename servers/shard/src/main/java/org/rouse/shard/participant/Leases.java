package org.rouse.shard.participant;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.rouse.messages.WiredSpecs;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.KnownOutput;
import org.rouse.messages.proto.Lease;
import org.rouse.messages.proto.LeaseRequest;
import org.rouse.messages.proto.LostCommand;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.PointSpec;
import org.rouse.messages.proto.ShardItem;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.interlock.RewriteOrder;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Leased;
import org.rouse.shard.state.ActuatorPositions;
import org.rouse.shard.state.DeviceState;

/**
 * Lets one gateway at a time write to a piece of wired equipment, and logs what it has written. By that, a gateway without its
 * files tells an override from a commit that is still to be made.
 *
 * <p>A lease counts from before its request was sent, and is granted only after a barrier. So all of a gateway's leases began before
 * the equipment was taken from it, and its successor need only wait for the length of one.
 */
public final class Leases implements Cells.Listener {
    private static final int LASTS_MS = 10_000;
    /** A write that is begun at the end of a lease has to connect, wait for busy equipment, and be answered. */
    private static final int LAST_WRITE_MS = 3_000;

    static final long OUTLASTED_US = (LASTS_MS + LAST_WRITE_MS) * 1_000L;

    /** A BACnet object has a slot of Rouse's for the base value and for each level of hold. */
    private static final int MOST_COVERED = 5;

    private static final int WORDS_A_REGISTER = 4;

    private final LeaderContext context;
    private final Cells cells;
    private final ReturningDevices returning;
    private final Cells.Listener next;
    private final RewriteOrder rewrites;

    /** By device, the request that waits for other equipment, as {@link RewriteOrder} says. */
    private final Map<String, Request> withheld = new TreeMap<>();

    /** It was {@code askedUs} on the gateway's clock. */
    private record Request(long askedUs, long cameUs, List<LostCommand> lost, Set<String> readSince) {}

    public Leases(LeaderContext context, Cells cells, ReturningDevices returning, Cells.Listener next) {
        this.returning = returning;
        this.context = context;
        this.cells = cells;
        this.next = next;
        rewrites = new RewriteOrder(context);
    }

    public RewriteOrder rewrites() {
        return rewrites;
    }

    @Override
    public Member member(DeviceSpec device) {
        Member member = next.member(device);
        if (!WiredSpecs.isWired(device)) {
            return member;
        }
        FormerGateways.noteMove(context, device);
        DeviceState state = context.state().device(device.getName());
        Leased leased = state.leased();
        return member.toBuilder()
                .setLeased(true)
                .setNeverJoined(state.nonce() == 0 && !state.mayDiffer())
                .setMoved(!leased.getGateway().isEmpty() && !leased.getGateway().equals(device.getCell()))
                .setApplied(leased.getApplied())
                .setAppliedIn(leased.getAppliedIn())
                .setOutputsIn(leased.getOutputsIn())
                .addAllOutputs(leased.getOutputsList())
                .build();
    }

    @Override
    public void sessionOpened(DeviceSpec device) {
        withheld.remove(device.getName());
        next.sessionOpened(device);
    }

    @Override
    public void heard(DeviceSpec device, GatewayItem item) {
        if (item.hasApplied() && WiredSpecs.isWired(device)) {
            noteApplied(device, item.getIncarnation(), item.getApplied());
        }
        if (!item.hasLeaseRequest()) {
            next.heard(device, item);
        } else if (WiredSpecs.isWired(device)) {
            requested(device, item.getIncarnation(), item.getLeaseRequest());
        }
        if (!withheld.isEmpty()
                && item.hasReachableMs()
                && context.plan().interlocks().names(device.getName())) {
            wasRead(device);
        }
    }

    /** The floor passes aborted parts too, so it cannot show a gateway that its files have missed a commit. */
    private void noteApplied(DeviceSpec device, int incarnation, long number) {
        DeviceState state = context.state().device(device.getName());
        Leased leased = state.leased();
        if (!leased.getGateway().isEmpty()
                && incarnation == state.incarnation()
                && state.pending().containsKey(number)
                && (leased.getAppliedIn() != incarnation || leased.getApplied() < number)) {
            context.log()
                    .recordLazily(Fact.newBuilder()
                            .setLeased(leased.toBuilder()
                                    .setDevice(device.getName())
                                    .setApplied(number)
                                    .setAppliedIn(incarnation)));
        }
    }

    private void requested(DeviceSpec device, int incarnation, LeaseRequest request) {
        FormerGateways.forget(context, device, cells::ownGatewayHasItsRoster);
        DeviceState state = context.state().device(device.getName());
        Leased.Builder leased = state.leased().toBuilder();
        if (!leased.getGateway().isEmpty() && !leased.getGateway().equals(device.getCell())) {
            leased.setFromSteadyUs(context.steadyUs() + OUTLASTED_US);
        }
        leased.setGateway(device.getCell());
        if (incarnation == state.incarnation()) {
            leased.clearOutputs()
                    .addAllOutputs(sound(device, request.getOutputsList()))
                    .setOutputsIn(incarnation);
        }
        if (!leased.build().equals(state.leased())) {
            context.log().record(Fact.newBuilder().setLeased(leased.setDevice(device.getName())));
            context.trace().changed(device.getName());
        }
        List<LostCommand> lost = request.getLostList().stream()
                .limit(device.getPointsCount())
                .map(command -> SampleFilter.fitsADevice(command.getValue())
                        ? command
                        : command.toBuilder().clearValue().build())
                .toList();
        rewrites.told(device.getName(), lost);
        Request earlier = withheld.remove(device.getName());
        if (context.steadyUs() >= leased.getFromSteadyUs()) {
            Request asked = new Request(request.getAskedUs(), context.steadyUs(), lost, new HashSet<>());
            Map<String, Set<String>> awaited = rewrites.awaitedBy(device.getName(), any -> false);
            answer(device, asked, awaited.keySet());
            if (!awaited.isEmpty()) {
                withheld.put(
                        device.getName(),
                        earlier == null || isStale(earlier) || !earlier.lost.equals(lost) ? asked : earlier);
                awaited.values().stream().flatMap(Set::stream).distinct().forEach(this::readAnew);
            }
        }
    }

    /** Silent equipment tells of its return by itself. */
    private void readAnew(String name) {
        DeviceSpec device = context.plan().devices().get(name);
        if (device != null && WiredSpecs.isWired(device) && ActuatorPositions.areCurrent(context.state(), device)) {
            cells.send(
                    device, ShardItem.newBuilder().setProbe(Effort.newBuilder().setWidth(1)));
        }
    }

    private void wasRead(DeviceSpec read) {
        new TreeMap<>(withheld).forEach((name, request) -> {
            DeviceSpec device = context.plan().devices().get(name);
            if (device == null
                    || isStale(request)
                    || !context.state().device(name).leased().getGateway().equals(device.getCell())) {
                withheld.remove(name);
            } else if (rewrites.awaitedBy(name, any -> false).values().stream()
                    .anyMatch(others -> others.contains(read.getName()))) {
                request.readSince.add(read.getName());
                Set<String> points =
                        rewrites.awaitedBy(name, request.readSince::contains).keySet();
                answer(device, request, points);
                if (points.isEmpty()) {
                    withheld.remove(name);
                }
            }
        });
    }

    private boolean isStale(Request request) {
        return context.steadyUs() - request.cameUs > (LASTS_MS - LAST_WRITE_MS) * 1_000L;
    }

    private void answer(DeviceSpec device, Request request, Set<String> withheldPoints) {
        Lease.Builder lease = Lease.newBuilder()
                .setAskedUs(request.askedUs)
                .setLastsMs(LASTS_MS)
                .addAllWithheld(withheldPoints);
        request.lost.stream()
                .filter(lost -> !withheldPoints.contains(lost.getPoint()) && returning.withholds(device, lost))
                .map(LostCommand::getPoint)
                .forEach(lease::addWithheld);
        device.getPointsList().stream()
                .map(PointSpec::getName)
                .filter(point -> context.plan().interlocks().names(device.getName(), point))
                .forEach(lease::addInterlocked);
        context.log()
                .afterBarrier(() -> cells.send(device, ShardItem.newBuilder().setLease(lease)));
    }

    /** Copies, since a parsed message also carries any fields that this release does not know. */
    private List<KnownOutput> sound(DeviceSpec device, List<KnownOutput> outputs) {
        Set<String> points =
                device.getPointsList().stream().map(PointSpec::getName).collect(Collectors.toSet());
        return outputs.stream()
                .limit(device.getPointsCount())
                .filter(output -> points.contains(output.getPoint()) && output.getInsteadCount() <= WORDS_A_REGISTER)
                .map(this::sound)
                .filter(output -> output.hasValue() || output.hasSeen())
                .toList();
    }

    private KnownOutput sound(KnownOutput told) {
        KnownOutput.Builder output = KnownOutput.newBuilder()
                .setPoint(told.getPoint())
                .setPlace(told.getPlace())
                .setOverridden(told.getOverridden())
                .addAllInstead(told.getInsteadList());
        if (SampleFilter.fitsADevice(told.getValue())) {
            output.setValue(told.getValue());
        }
        if (SampleFilter.fitsADevice(told.getSeen())) {
            output.setSeen(told.getSeen());
        }
        told.getCoveredList().stream()
                .limit(MOST_COVERED)
                .filter(SampleFilter::fitsADevice)
                .forEach(output::addCovered);
        return output.build();
    }
}
