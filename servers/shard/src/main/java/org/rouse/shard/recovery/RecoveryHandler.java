package org.rouse.shard.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.Effort;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.HighWater;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Mended;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.ShardItem;
import org.rouse.messages.proto.ShardReply;
import org.rouse.rules.Names;
import org.rouse.shard.cells.Cells;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Fenced;
import org.rouse.shard.state.DeviceState;
import org.rouse.shard.state.Epoch;

/**
 * A leader's part in backups and new epochs. It stands between the cells and the rest of the leader.
 *
 * <pre>
 * serving --pause--> paused --load, compare--> paused --resume, or a {@link LapsingPause lapse}--> serving, and every device must join again
 * </pre>
 *
 * <p>While paused, the shard starts nothing and logs no sample or join, since the device may be ahead of the log. It still
 * delivers every commit that the log holds, and no floor passes one. After the pause a device counts for nothing until it has dropped its memory and taken the store's word for its bag.
 */
public final class RecoveryHandler implements Cells.Listener {
    private static final int LAPSES_VERSION = 7;
    private static final long SEEK_EVERY_US = 4_000_000;
    /** An incarnation has 20 bits on the radio. */
    private static final int HIGHEST_FENCE = (1 << 20) - 1_024;

    private final LeaderContext context;
    private final Cells cells;
    private final Cells.Listener serving;
    private final BiConsumer<DeviceSpec, GatewayItem> onUnlogged;
    private final @Nullable Pause pause;
    private final StorePages pages;
    private final LateComparisons late;
    private final LapsingPause lapsing;
    private List<DeviceSpec> toJoin = new ArrayList<>();
    private @Nullable DeviceComparison comparison;
    private long soughtUs = Long.MIN_VALUE / 2;

    public RecoveryHandler(
            LeaderContext context,
            Cells cells,
            Cells.Listener serving,
            StorePages pages,
            BiConsumer<DeviceSpec, GatewayItem> onUnlogged) {
        this.onUnlogged = onUnlogged;
        this.context = context;
        this.cells = cells;
        this.serving = serving;
        pause = context.state().epoch().pause();
        this.pages = pages;
        lapsing = new LapsingPause(context);
        late = new LateComparisons(context, cells, this::hasOpenParts);
    }

    public void followPlan() {
        comparison = null;
        toJoin = new ArrayList<>(context.plan().devices().values());
    }

    /** Whether a pause that begins now may end by itself. */
    public boolean mayLapse() {
        return context.log().latestVersion() >= LAPSES_VERSION
                && (pause == null ? context.halted() == null : pause.getLapses());
    }

    /** {@code orders} takes one that ends this leader. */
    public void tick(Consumer<RecoveryOrder> orders) {
        switch (lapsing.next(comparison != null && comparison.isOver())) {
            case WAIT -> {}
            case COMPARE -> compare(false, Mended.newBuilder());
            case RESUME ->
                orders.accept(RecoveryOrder.lapse(context.state().epoch().number()));
        }
        context.ticker().briskIf(comparison != null);
        if (!toJoin.isEmpty() && pause == null) {
            context.ticker().within(soughtUs + SEEK_EVERY_US - context.steadyUs());
        }
        pages.tick();
        late.tick();
        if (comparison != null) {
            comparison.tick();
        } else if (pause == null && context.steadyUs() - soughtUs >= SEEK_EVERY_US) {
            soughtUs = context.steadyUs();
            toJoin.removeIf(device -> !context.state().device(device.getName()).mustJoin());
            toJoin.forEach(this::seek);
        }
    }

    /**
     * A restore has only its file and its clock, and the cluster that an earlier restore made may have been further ahead. This gives the
     * order that passes what a gateway has been given, or null. Its word counts only until its cell's devices have joined the new epoch.
     */
    public @Nullable RecoveryOrder orderToPass(String cell, HighWater used) {
        Epoch epoch = context.state().epoch();
        if (epoch.number() == 0 || (pause == null && toJoin.isEmpty())) {
            return null;
        }
        List<DeviceState> devices = context.plan().namesIn(cell).stream()
                .map(context.state()::device)
                .toList();
        boolean isBehind = used.getTerm() > context.term()
                || devices.stream().allMatch(device -> device.nextNumber() < used.getNumber());
        int above =
                epoch.wellAbove(used.getTerm(), used.getNumber(), context.loop().wallUs());
        return isBehind && above > 0 && devices.stream().anyMatch(device -> pause != null || device.mustJoin())
                ? RecoveryOrder.passing(above)
                : null;
    }

    /** Answers the orders that are no {@link RecoveryOrder}. */
    public void request(Mend order, Consumer<ShardReply> reply) {
        Mended.Builder answer = Mended.newBuilder();
        switch (order.getKindCase()) {
            case COMPARE -> compare(order.getCompare(), answer);
            case READY_CUT -> answer.setTicket(pages.ready());
            case CUT -> pages.cut(order.getCut(), answer);
            case IMAGE, CUT_IMAGE -> {
                if (context.state().epoch().isHalfRestored()) {
                    reply.accept(RecoveryOrder.halfRestored(context.building()));
                    return;
                }
                if (order.hasImage()) {
                    pages.freezeNow(answer);
                } else {
                    pages.freeze(order.getCutImage(), answer);
                }
            }
            case FETCH, LOAD_PAGE, OWE_LOAD -> {
                ShardReply refusal = order.hasFetch() ? pages.fetch(order.getFetch(), answer) : pages.load(order);
                if (refusal != null) {
                    reply.accept(refusal);
                    return;
                }
            }
            case REPLACEMENTS_OF -> {
                String name = order.getReplacementsOf();
                DeviceSpec device = context.plan().devices().get(name);
                if (device == null) {
                    reply.accept(ShardReply.newBuilder()
                            .setNotFound("there is no device " + Names.quoted(name)
                                    + context.plan().suggestion(name))
                            .build());
                    return;
                }
                answer.setReplacements(device.getReplacements()).setListedHardware(device.getHardwareId() != 0);
            }
            default -> {}
        }
        answer(answer, reply);
    }

    @Override
    public Member member(DeviceSpec device) {
        return late.member(device, serving.member(device));
    }

    @Override
    public void sessionOpened(DeviceSpec device) {
        serving.sessionOpened(device);
        if (comparison != null) {
            comparison.sessionOpened(device);
        } else if (pause == null && context.state().device(device.getName()).mustJoin()) {
            seek(device);
        }
    }

    @Override
    public void heard(DeviceSpec device, GatewayItem item) {
        if (pause != null) {
            if (item.hasSample()) {
                onUnlogged.accept(device, item);
            }
            if (!item.hasOver()) {
                heardInPause(device, item);
            }
            return;
        }
        if (late.heard(device, item)) {
            return;
        }
        DeviceState state = context.state().device(device.getName());
        if (!state.mustJoin() || item.hasJoin() || item.hasSilent()) {
            serving.heard(device, item);
        } else if (item.getIncarnation() >= state.incarnation() && item.getIncarnation() < HIGHEST_FENCE) {
            // A gateway tells a device to join again only if the roster is ahead of it.
            context.log()
                    .record(Fact.newBuilder()
                            .setFenced(Fenced.newBuilder()
                                    .setDevice(device.getName())
                                    .setIncarnation(item.getIncarnation() + 1)));
            cells.reopen(device.getCell());
        }
    }

    /** A vote is repeated until its lock ends, so one for a part that is over is released again. */
    private void heardInPause(DeviceSpec device, GatewayItem item) {
        DeviceState state = context.state().device(device.getName());
        long number = item.hasVote() ? item.getVote().getNumber() : item.getApplied();
        boolean sameUnit = item.getIncarnation() == state.incarnation();
        if (sameUnit && state.pending().containsKey(number)) {
            serving.heard(device, item);
        } else if (comparison != null && (!item.hasVote() || comparison.isAsking(device, number))) {
            comparison.heard(device, item);
        } else if (item.hasVote() && !hasOpenParts(device)) {
            long floor = state.nextNumber() - 1;
            context.log()
                    .afterCommit(() -> cells.send(
                            device, ShardItem.newBuilder().setRelease(number).setFloor(floor)));
        }
    }

    /** Whether a part is committed and not yet applied, or promised to another shard. */
    private boolean hasOpenParts(DeviceSpec device) {
        return serving.member(device).getFloor()
                < context.state().device(device.getName()).nextNumber();
    }

    private void compare(boolean afresh, Mended.Builder answer) {
        if (pause != null) {
            if (afresh || comparison == null) {
                comparison = new DeviceComparison(
                        context, cells, context.plan().devices().values(), this::hasOpenParts);
            }
            comparison.writeTo(answer);
        }
    }

    /** Any answer, in an old incarnation, has the gateway tell the device to join again. */
    private void seek(DeviceSpec device) {
        if (!context.state().device(device.getName()).fits()) {
            return;
        }
        ShardItem.Builder probe =
                ShardItem.newBuilder().setProbe(Effort.newBuilder().setWidth(1));
        context.log().afterCommit(() -> cells.send(device, probe));
    }

    private void answer(Mended.Builder answer, Consumer<ShardReply> reply) {
        if (pause != null) {
            answer.setPause(pause);
        }
        context.log()
                .afterBarrier(() ->
                        reply.accept(ShardReply.newBuilder().setMended(answer).build()));
    }
}
