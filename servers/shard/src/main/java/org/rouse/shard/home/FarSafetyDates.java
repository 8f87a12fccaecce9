package org.rouse.shard.home;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.HeldUp;
import org.rouse.messages.proto.TxnId;
import org.rouse.rules.Names;
import org.rouse.shard.leading.LeaderContext;
import org.rouse.shard.leading.ShardSender;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.SafetyAges;

/**
 * Logs, beside a waiting match, the latest time of each {@code safety} command that stands on its rule's outputs in other buildings.
 * Each shard's clock misses its own share of an outage, so afterward only times from one clock can be compared.
 */
public final class FarSafetyDates {
    /** Most matches have committed by then. */
    private static final long ASKS_AFTER_US = 300_000;

    private static final long ASKS_AGAIN_US = 1_000_000;

    private final LeaderContext context;
    private final ShardSender peers;

    /** For each rule, its bags in each building that has yet to answer. */
    private final Map<Long, Map<String, List<String>>> unanswered = new HashMap<>();

    FarSafetyDates(LeaderContext context, ShardSender peers) {
        this.context = context;
        this.peers = peers;
    }

    public void seek(long rule, List<String> bags) {
        Map<String, List<String>> byBuilding =
                bags.stream().collect(Collectors.groupingBy(Names::building, TreeMap::new, Collectors.toList()));
        if (unanswered.put(rule, byBuilding) == null) {
            context.agenda().after(ASKS_AFTER_US, () -> ask(rule));
        }
    }

    private void ask(long rule) {
        Map<String, List<String>> byBuilding = unanswered.getOrDefault(rule, Map.of());
        if (byBuilding.isEmpty() || comparableWait(rule) == null) {
            unanswered.remove(rule);
            return;
        }
        byBuilding.forEach((building, bags) -> peers.sendAgain(
                building,
                PeerMessage.newBuilder()
                        .setAskSafetyAges(SafetyAges.newBuilder().setRule(rule).addAllBags(bags))));
        context.agenda().after(ASKS_AGAIN_US, () -> ask(rule));
    }

    public void answer(String building, SafetyAges question) {
        SafetyAges.Builder answer = SafetyAges.newBuilder().setRule(question.getRule());
        // A later stage commands under the same id, and so must not inherit a date.
        Set<TxnId> unfinished = question.getBagsList().stream()
                .flatMap(bag -> context.state().staged().on(bag).stream())
                .map(part -> part.getStage().getTxn())
                .collect(Collectors.toSet());
        question.getBagsList().stream()
                .filter(context.plan().devices()::containsKey)
                .flatMap(bag -> context.state().device(bag).safetyCommands().stream())
                .filter(command -> !unfinished.contains(command.getTxn()))
                .forEach(command -> answer.addCommandsBuilder()
                        .setTxn(command.getTxn())
                        .setAgeUs(context.steadyUs() - command.getSteadyUs()));
        peers.send(building, PeerMessage.newBuilder().setSafetyAges(answer));
    }

    public void heard(String building, SafetyAges answer) {
        Map<String, List<String>> byBuilding = unanswered.get(answer.getRule());
        HeldUp wait = comparableWait(answer.getRule());
        if (byBuilding == null || byBuilding.remove(building) == null || wait == null) {
            return;
        }
        HeldUp.Builder dated = wait.toBuilder().clearFarCommands();
        wait.getFarCommandsList().stream()
                .filter(command -> !command.getBuilding().equals(building))
                .forEach(dated::addFarCommands);
        answer.getCommandsList().forEach(command -> dated.addFarCommandsBuilder()
                .setBuilding(building)
                .setTxn(command.getTxn())
                .setSteadyUs(context.steadyUs() - command.getAgeUs()));
        if (!dated.build().equals(wait)) {
            context.log().record(Fact.newBuilder().setHeldUp(dated));
        }
    }

    private @Nullable HeldUp comparableWait(long rule) {
        HeldUp wait = context.state().heldUp(rule);
        return wait != null && wait.hasSinceSteadyUs() && !wait.getCrossedOutage() ? wait : null;
    }
}
