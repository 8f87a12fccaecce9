package org.rouse.simulation.rooms;

import static java.util.Objects.requireNonNull;
import static org.rouse.record.FaultLine.Target.BUILDING;
import static org.rouse.record.FaultLine.Target.COORDINATOR;
import static org.rouse.record.FaultLine.Target.RULE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.recovery.RecoveryOrders;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.Mended;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.simulation.SimulatedCampus;
import org.rouse.simulation.play.Play;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

/** Pauses buildings, edits the site, disables rules and sets clocks wrong, amid the faults. It repeats each order until it is obeyed, and notes it in the record. */
final class RoomOperator {
    private static final long ASK_AGAIN_US = 2_000_000;
    private static final int COORDINATORS = 3;
    private static final String NAME = "operator";

    private final RoomSite site;
    private final List<Consumer<SimulatedCampus>> chores = new ArrayList<>();
    private int asked;

    RoomOperator(RoomSite site) {
        this.site = site;
    }

    /** Call at time 0. */
    void begin(SimulatedCampus campus) {
        chores.forEach(chore -> chore.accept(campus));
    }

    void pause(String building, RoomEvents.Spell spell) {
        List<String> buildings = List.of(building);
        at(spell.start(), campus -> {
            campus.note(BUILDING, building, "pause", true);
            insist(
                    campus,
                    () -> repair(campus, repairs -> repairs.pause(buildings, NAME, "a drill")),
                    paused -> after(campus, spell.length(), () -> resume(campus, building)));
        });
    }

    /** Sets a coordinator's date wrong, for good. */
    void misdate(int coordinator, int byS, RoomEvents.Spell spell) {
        String name = Play.coordinator(coordinator);
        at(spell.start(), campus -> {
            campus.note(COORDINATOR, name, "clock-jump", true);
            campus.jumpWallClock(name, byS * 1_000_000L);
        });
    }

    /** With no rule to change, it adds one that never matches. */
    void edit(@Nullable String rule, RoomEvents.Spell spell) {
        Map<String, Integer> editions = new HashMap<>();
        if (rule != null) {
            editions.put(rule, 1);
        }
        String unmet = "rule added; when; rd %s (\"v\", < 0); do; put a/mode (\"never\"); end\n";
        SiteFiles files = site.files(editions, rule == null ? unmet.formatted(site.sensors.get(0)) : "");
        at(spell.start(), campus -> {
            editions.keySet().forEach(name -> campus.note(RULE, name, "edit", true));
            insist(campus, () -> campus.apply(files, 1), applied -> editions.keySet()
                    .forEach(name -> campus.note(RULE, name, "edit", false)));
        });
    }

    void disable(String rule, RoomEvents.Spell spell) {
        Site loaded = SiteLoader.load(site.files(Map.of(), ""));
        String building = loaded.rules().stream()
                .filter(one -> one.name().equals(rule))
                .findFirst()
                .orElseThrow()
                .home();
        Disable.Builder order = Disable.newBuilder().setRule(rule).setBy(NAME);
        ShardRequest request = ShardRequest.newBuilder()
                .setDisable(order.setForMs(spell.length().toMillis()))
                .build();
        at(spell.start(), campus -> {
            campus.note(RULE, rule, "disable", true);
            insist(
                    campus,
                    () -> campus.request(building, request).thenApply(RoomOperator::obeyed),
                    reply -> after(campus, spell.length(), () -> campus.note(RULE, rule, "disable", false)));
        });
    }

    /** As {@code rouse resume} does. A building that is not paused has obeyed an earlier try. */
    private void resume(SimulatedCampus campus, String building) {
        insist(
                campus,
                () -> repair(campus, repairs -> repairs.compare(List.of(building), false)
                        .thenCompose(found -> {
                            Mended state = requireNonNull(found.get(building));
                            return state.hasPause()
                                    ? repairs.resume(building, state.getPause().getEpoch(), NAME)
                                    : CompletableFuture.completedFuture(found);
                        })),
                resumed -> campus.note(BUILDING, building, "pause", false));
    }

    private static ShardReply obeyed(ShardReply reply) {
        if (reply.hasUnavailable()) {
            throw new IllegalStateException(reply.getUnavailable());
        }
        return reply;
    }

    private <T> CompletableFuture<T> repair(
            SimulatedCampus campus, Function<RecoveryOrders, CompletableFuture<T>> order) {
        return campus.node(Play.coordinator(1 + asked++ % COORDINATORS))
                .map(node -> order.apply(new RecoveryOrders(node)))
                .orElseGet(CompletableFuture::new);
    }

    private static <T> void insist(SimulatedCampus campus, Supplier<CompletableFuture<T>> order, Consumer<T> then) {
        CompletableFuture<T> obeyed = new CompletableFuture<>();
        CompletableFuture<?> unused = obeyed.thenAccept(answer -> campus.loop().execute(() -> then.accept(answer)));
        askUntil(campus, order, obeyed);
    }

    private static <T> void askUntil(
            SimulatedCampus campus, Supplier<CompletableFuture<T>> order, CompletableFuture<T> obeyed) {
        if (!obeyed.isDone()) {
            CompletableFuture<?> unused = order.get().thenAccept(obeyed::complete);
            campus.loop().after(ASK_AGAIN_US, () -> askUntil(campus, order, obeyed));
        }
    }

    private void at(Duration time, Consumer<SimulatedCampus> chore) {
        chores.add(campus -> after(campus, time, () -> chore.accept(campus)));
    }

    private static void after(SimulatedCampus campus, Duration delay, Runnable task) {
        campus.loop().after(delay.toNanos() / 1000, task);
    }
}
