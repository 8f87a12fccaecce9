package org.rouse.coordinator.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.rouse.coordinator.plans.RuleMoves;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.messages.proto.Disable;
import org.rouse.messages.proto.DisabledRules;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.RenameNotice;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;

/**
 * Before a change of the site is logged, disables each rule that it {@link RuleMoves moves} under its new name and in its new home. A
 * shard is first told which rules are being renamed, so that it takes no order for them after it has listed those that it has.
 */
final class DisableCarrier {
    private final CatalogHost host;
    private final RuleMoves moves;
    private final RenameNotice notice;
    private final Set<String> involved = new TreeSet<>();
    private final Runnable done;
    private final Consumer<Result> refusal;
    private final Deque<String> unasked;
    private final Map<RuleMoves.Placed, DisabledRules.Order> toCarry = new LinkedHashMap<>();
    private final List<String> obstacles = new ArrayList<>();

    DisableCarrier(CatalogHost host, RuleMoves moves, RenameNotice notice, Runnable done, Consumer<Result> refusal) {
        this.host = host;
        this.moves = moves;
        this.notice = notice;
        this.done = done;
        this.refusal = refusal;
        unasked = new ArrayDeque<>(moves.buildings());
        // An order for a template is given to every building, so another can speak for one that is out of reach and
        // loses no rule.
        if (unasked.removeIf(building -> host.siteHiding(building) != null && !moves.losesARule(building))
                && unasked.isEmpty()) {
            host.directory().getBuildingsList().stream()
                    .filter(building -> host.siteHiding(building) == null)
                    .limit(1)
                    .forEach(unasked::add);
        }
    }

    /** Answers with the obstacles that there are now, and tells no shard of the change. */
    static void check(CatalogHost host, RuleMoves moves, Consumer<Result> answer) {
        Runnable clear = () -> answer.accept(CatalogLeader.mistakes(List.of()));
        new DisableCarrier(host, moves, RenameNotice.getDefaultInstance(), clear, answer).next();
    }

    void next() {
        boolean onlyChecks = notice.equals(RenameNotice.getDefaultInstance());
        if (!onlyChecks
                && !unasked.isEmpty()
                && !involved.contains(unasked.element())
                && !moves.outOfReach(unasked.element()).isEmpty()) {
            giveNotice(unasked.element());
        } else if (!unasked.isEmpty()) {
            collect(unasked.remove());
        } else if (!obstacles.isEmpty()) {
            refusal.accept(CatalogLeader.mistakes(obstacles));
        } else if (!onlyChecks && !toCarry.isEmpty()) {
            Map.Entry<RuleMoves.Placed, DisabledRules.Order> first =
                    toCarry.entrySet().iterator().next();
            carry(first.getKey(), first.getValue());
        } else {
            done.run();
        }
    }

    /** Once the change is installed, the orders under the old names end. Once it is sure not to be logged, the carried ones do. */
    void conclude(boolean installed) {
        Question ending = Question.newBuilder()
                .setShard(ShardRequest.newBuilder()
                        .setRenameNotice(notice.toBuilder().setInstalled(installed)))
                .build();
        involved.forEach(building -> host.call(building, ending, result -> {}));
    }

    private void giveNotice(String building) {
        involved.add(building);
        RenameNotice.Builder renaming = notice.toBuilder().addAllRules(moves.outOfReach(building));
        ask(building, ShardRequest.newBuilder().setRenameNotice(renaming), ShardReply::hasExplanation, reply -> {});
    }

    private void collect(String building) {
        ShardRequest.Builder request =
                ShardRequest.newBuilder().setInspect(Inspect.newBuilder().setView(Inspect.View.DISABLED));
        ask(building, request, ShardReply::hasInspection, reply -> {
            for (DisabledRules.Order order : reply.getInspection().getDisabled().getOrdersList()) {
                obstacles.addAll(moves.obstacles(building, order.getRule()));
                moves.escaping(building, order.getRule())
                        .forEach(rule -> toCarry.merge(
                                rule, order, (one, other) -> one.getLeftMs() >= other.getLeftMs() ? one : other));
            }
        });
    }

    private void carry(RuleMoves.Placed rule, DisabledRules.Order order) {
        Disable.Builder ahead = Disable.newBuilder()
                .setRule(rule.rule())
                .setForMs(order.getLeftMs())
                .setBy(order.getBy())
                .setEdit(notice.getEdit())
                .setCarried(true);
        involved.add(rule.home());
        ask(
                rule.home(),
                ShardRequest.newBuilder().setDisable(ahead),
                ShardReply::hasExplanation,
                reply -> toCarry.remove(rule));
    }

    private void ask(
            String building, ShardRequest.Builder request, Predicate<ShardReply> isAnswer, Consumer<ShardReply> then) {
        host.call(building, Question.newBuilder().setShard(request).build(), result -> {
            if (isAnswer.test(result.getShard())) {
                then.accept(result.getShard());
                next();
            } else {
                refusal.accept(CatalogLeader.unanswered(
                        host,
                        building,
                        building + " has no leader to keep its disabled rules disabled through this change"));
            }
        });
    }
}
