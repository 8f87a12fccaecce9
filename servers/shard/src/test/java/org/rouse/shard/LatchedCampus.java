package org.rouse.shard;

import java.util.List;
import java.util.stream.Stream;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Inspect;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Urgency;

/** A {@link TestCampus} for the tests of latches. A single quote stands for a double one. */
final class LatchedCampus {
    final TestCampus campus;
    private int keys;

    LatchedCampus(int clusterVersion, String... rules) {
        campus = new TestCampus(0, 0, clusterVersion, quoted(rules));
    }

    void install(String... rules) {
        campus.install(quoted(rules));
        campus.pass(1_000);
    }

    Decision run(Urgency urgency, String lines) {
        List<ShardReply> reply = campus.submit("key" + ++keys, lines.replace('\'', '"'), urgency);
        campus.pass(500);
        return TestCampus.decision(reply);
    }

    /** Gives the id of the {@code safety} commit. */
    String latch(String lines) {
        return Protos.text(run(Urgency.SAFETY, lines).getTxn());
    }

    void sample(String device, long value) {
        campus.gateway(device.substring(0, 1)).sample(device, value);
        campus.pass(1_000);
    }

    /** Each as its device, its value, and its rule or else its commit. */
    List<String> latches(String building) {
        List<ShardReply> reply = campus.ask(
                building,
                ShardRequest.newBuilder()
                        .setInspect(Inspect.newBuilder()
                                .setView(Inspect.View.LATCHES)
                                .setLimit(50)));
        campus.pass(10);
        return reply.get(0).getInspection().getLatchesList().stream()
                .map(row -> row.getDevice() + " " + Protos.value(row.getValue()) + " "
                        + (row.getRule().isEmpty() ? row.getTxn() : row.getRule()) + (row.getOwed() ? " owed" : ""))
                .toList();
    }

    static List<String> latchedBy(Decision decision) {
        return decision.getLatchedByList().stream().map(Protos::text).toList();
    }

    private static String[] quoted(String... rules) {
        return Stream.of(rules).map(rule -> rule.replace('\'', '"')).toArray(String[]::new);
    }
}
