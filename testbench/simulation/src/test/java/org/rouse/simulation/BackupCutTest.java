package org.rouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.coordinator.Coordinator;
import org.rouse.coordinator.UnavailableException;
import org.rouse.coordinator.recovery.Backups;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Outcome;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.StorePage;
import org.rouse.messages.proto.Urgency;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.simulation.play.Play;

/** A backup that is taken while messages are lost and leaders change either fails, or is whole. */
class BackupCutTest {
    private static final int BACKUPS = 40;
    private static final String PAIR = "put %s/notes (\"pair\"); put %s/notes (\"pair\")";

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void noBackupHoldsHalfOfACommitWhileLeadersChangeAndMessagesAreLost(int seed, @TempDir Path folder)
            throws IOException {
        Workshop shop = new Workshop(folder);
        Random dice = new Random(seed);
        keepMoving(shop);
        shop.campus.network().degrade(5_000, 0.02);

        int whole = 0;
        for (int taken = 0; taken < BACKUPS; taken++) {
            if (taken % 2 == 0) {
                strikeACoordinator(shop, dice);
            }
            List<StorePage> pages = new ArrayList<>();
            Throwable failure = shop.await(new Backups(unevenlySlow(shop, dice))
                    .take(shop.clock.wallUs(), page -> {
                        pages.add(page);
                        return CompletableFuture.completedFuture(null);
                    })
                    .handle((backup, thrown) -> thrown));
            if (failure == null) {
                assertWhole(pages);
                whole++;
            } else {
                assertThat(failure).hasCauseInstanceOf(UnavailableException.class);
            }
        }
        assertThat(whole).isBetween(BACKUPS / 4, BACKUPS - 1);
    }

    private static void keepMoving(Workshop shop) {
        shop.commit("put b1/notes (0); put b1/notes (1)");
        for (int tuple = 0; tuple < 2; tuple++) {
            for (String lines : List.of(
                    "get b1/notes (%d); put b2/notes (%<d)",
                    "put b1/notes (%d); get b2/notes (%<d)", "get b2/notes (%d); then; put b1/notes (%<d)")) {
                shop.keepSubmitting(lines.formatted(tuple), Urgency.NORMAL, reply -> {});
            }
        }
        shop.keepSubmitting(PAIR.formatted("b1", "b2"), Urgency.SAFETY, reply -> {});
        shop.keepSubmitting(PAIR.formatted("b2", "b1"), Urgency.NORMAL, reply -> {});
    }

    private static void strikeACoordinator(Workshop shop, Random dice) {
        String node = Play.coordinator(1 + dice.nextInt(3));
        Action action = dice.nextBoolean() || node.equals(Play.coordinator(1)) ? Action.ISOLATE : Action.PAUSE;
        long atUs = dice.nextLong(400_000);
        shop.clock.after(atUs, () -> shop.campus.fault(Target.COORDINATOR, node, action, true));
        shop.clock.after(atUs + 600_000, () -> shop.campus.fault(Target.COORDINATOR, node, action, false));
    }

    /** Some orders wait for long enough that a leader is elected between two buildings' moments. */
    private static Coordinator unevenlySlow(Workshop shop, Random dice) {
        Coordinator node = shop.node();
        return (Coordinator) Proxy.newProxyInstance(
                Coordinator.class.getClassLoader(), new Class<?>[] {Coordinator.class}, (proxy, method, arguments) -> {
                    if (!method.getName().equals("request")) {
                        return method.invoke(node, arguments);
                    }
                    @SuppressWarnings("unchecked")
                    Consumer<ShardReply> reply = (Consumer<ShardReply>) arguments[2];
                    shop.clock.after(
                            dice.nextLong(dice.nextInt(6) == 0 ? 800_000 : 40_000),
                            () -> node.request((String) arguments[0], (ShardRequest) arguments[1], reply));
                    return null;
                });
    }

    private static void assertWhole(List<StorePage> pages) {
        long pairsAnswered = pages.stream()
                .flatMap(page -> page.getAnswersList().stream())
                .map(answer -> answer.getDecision())
                .filter(BackupCutTest::isACommittedPair)
                .map(Decision::getKey)
                .distinct()
                .count();
        for (String bag : List.of("b1/notes", "b2/notes")) {
            assertThat(tuples(pages, bag)
                            .filter(tuple -> tuple.contains("pair"))
                            .count())
                    .as("pairs in " + bag)
                    .isEqualTo(pairsAnswered);
        }
        assertThat(Stream.concat(tuples(pages, "b1/notes"), tuples(pages, "b2/notes"))
                        .filter(tuple -> !tuple.contains("pair")))
                .containsExactlyInAnyOrder("(0)", "(1)");
    }

    private static boolean isACommittedPair(Decision decision) {
        return decision.getOutcome() == Outcome.COMMITTED
                && decision.getOpsList().stream()
                        .anyMatch(op -> op.getEntry().getTuple().getFields(0).hasText());
    }

    private static Stream<String> tuples(List<StorePage> pages, String bag) {
        return pages.stream()
                .flatMap(page -> page.getBagsList().stream())
                .filter(share -> share.getName().equals(bag))
                .flatMap(share -> share.getEntriesList().stream())
                .map(entry -> Protos.tuple(entry.getTuple()).toString());
    }
}
