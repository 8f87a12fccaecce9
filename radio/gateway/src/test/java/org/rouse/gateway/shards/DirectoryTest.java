package org.rouse.gateway.shards;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.platform.VirtualClock;

class DirectoryTest implements Transport {
    private final VirtualClock clock = new VirtualClock(0);
    private final Set<String> asked = new HashSet<>();
    private final Directory directory = new Directory(
            clock,
            this,
            new SplittableRandom(1),
            IntStream.rangeClosed(1, 129)
                    .mapToObj(number -> "coordinator-" + number)
                    .toList(),
            changed -> {});
    private String ignorant = "";
    private Predicate<String> answers = node -> true;
    private GatewayDirectory answer = GatewayDirectory.getDefaultInstance();

    @Test
    void aGatewayThatWaitsForTheFirstSiteStaysWithTheFewCoordinatorsThatAnswered() {
        directory.keepAsking();
        clock.advance(60_000_000);

        assertThat(asked).hasSizeBetween(1, 3);
    }

    @Test
    void aGatewayDoesNotStayWithACoordinatorThatNeverLearnsOfItsCell() {
        GatewayDirectory known = GatewayDirectory.newBuilder().setVersion(3).build();
        answers = node -> {
            ignorant = ignorant.isEmpty() ? node : ignorant;
            directory.receive(node, node.equals(ignorant) ? answer : known);
            return false;
        };
        directory.keepAsking();
        clock.advance(7_000_000);

        assertThat(directory.current()).isEqualTo(known);
    }

    @Test
    void aGatewayFindsTheOneCoordinatorOfManyThatItCanReach() {
        answers = "coordinator-77"::equals;
        answer = GatewayDirectory.newBuilder().setVersion(3).build();
        directory.keepAsking();
        clock.advance(6_000_000);

        assertThat(directory.current()).isEqualTo(answer);
    }

    @Override
    public String self() {
        return "b1/gw";
    }

    @Override
    public void send(String node, String mailbox, byte[] message) {
        asked.add(node);
        if (answers.test(node)) {
            clock.after(500_000, () -> directory.receive(node, answer));
        }
    }

    @Override
    public void listen(String mailbox, Loop loop, Receiver receiver) {}
}
