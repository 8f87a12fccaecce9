package org.rouse.coordinator;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.rouse.messages.WorkMarks;
import org.rouse.messages.proto.AskDirectory;
import org.rouse.messages.proto.GatewayDirectory;
import org.rouse.messages.proto.WorkMark;

/** A gateway's part as a witness of one coordinator. It has its directory from coordinator-1, and then moves to that node's site. */
final class WitnessGateway {
    private static final String MAILBOX = "directory";

    private final String host;
    private final TestCluster.Life life;
    private final Map<String, WorkMark> seen = new TreeMap<>();
    private GatewayDirectory newest = GatewayDirectory.getDefaultInstance();
    boolean isUp = true;

    WitnessGateway(TestOperator operator, String name, int node) {
        host = TestCluster.name(node);
        life = operator.cluster.connect(name);
        life.listen(MAILBOX, life, (from, bytes) -> hear(bytes));
        askADataCentre();
        operator.waitS(1);
        Optional.ofNullable(operator.cluster.places.get(host))
                .ifPresent(place -> operator.cluster.places.put(name, place));
        remind();
        operator.waitS(4);
    }

    /** It needs the line. */
    void askADataCentre() {
        life.send(TestCluster.name(1), MAILBOX, new byte[0]);
    }

    private void hear(byte[] bytes) {
        if (!isUp) {
            return;
        }
        try {
            GatewayDirectory told = GatewayDirectory.parseFrom(bytes);
            newest = told.getVersion() > newest.getVersion() ? told : newest;
            told.getWorkList().stream()
                    .filter(mark -> WorkMarks.replaces(mark, seen.get(mark.getBuilding())))
                    .forEach(mark -> seen.put(mark.getBuilding(), mark));
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
    }

    private void remind() {
        if (isUp) {
            AskDirectory word = AskDirectory.newBuilder()
                    .setVersion(newest.getVersion())
                    .setNewest(newest)
                    .setKeepsWork(true)
                    .addAllSeenWork(seen.values())
                    .build();
            life.send(host, MAILBOX, word.toByteArray());
        }
        life.after(500_000, this::remind);
    }
}
