package org.rouse.simulation.search;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.FromGateway;
import org.rouse.messages.proto.ToGateway;
import org.rouse.platform.mesh.Mesh;
import org.rouse.shard.proto.PeerBatch;
import org.rouse.shard.proto.PeerMessage;
import org.rouse.shard.proto.Progress;

/** Says what a message is about, as in {@code shard/b1 from-b2 peer-PROGRESS-DONE-PREPARED}. */
final class MessageWords {
    /** A Raft message that is no longer carries no entry. */
    private static final int MOST_HEARTBEAT_BYTES = 130;

    private final Map<String, Long> firstTerms = new HashMap<>();

    static boolean hasAll(String about, String words) {
        return Arrays.stream(words.split(" ", -1)).allMatch(about::contains);
    }

    /** Null for heartbeats and the like. */
    @Nullable
    String of(String from, String to, String mailbox, byte[] sent) {
        if (mailbox.startsWith("raft/b")) {
            return sent.length > MOST_HEARTBEAT_BYTES ? mailbox + " append" : null;
        }
        if (!mailbox.startsWith("shard/") && !mailbox.startsWith("cells/") && !mailbox.equals("gateway")) {
            return null;
        }
        try {
            List<String> words = words(mailbox, from.equals(to) ? sent : Mesh.unstamped(sent));
            return words.isEmpty() ? null : mailbox + " " + String.join(" ", words);
        } catch (InvalidProtocolBufferException unreadable) {
            throw new IllegalStateException("a message to " + mailbox + " cannot be read", unreadable);
        }
    }

    private List<String> words(String mailbox, byte[] bytes) throws InvalidProtocolBufferException {
        if (mailbox.startsWith("cells/")) {
            return FromGateway.parseFrom(bytes).getItemsList().stream()
                    .map(item -> "up-" + item.getKindCase())
                    .toList();
        }
        return mailbox.equals("gateway") ? words(ToGateway.parseFrom(bytes)) : words(PeerBatch.parseFrom(bytes));
    }

    private static List<String> words(ToGateway message) {
        List<String> words = new ArrayList<>();
        if (!message.hasStandby() && !message.hasBatch()) {
            words.add("down-" + message.getKindCase());
        }
        message.getBatch()
                .getItemsList()
                .forEach(item -> words.add(
                        "down-" + item.getKindCase() + (item.getPrepare().getTentative() ? "-TENTATIVE" : "")));
        if (!words.isEmpty()) {
            words.add(0, "from-" + message.getBuilding());
        }
        return words;
    }

    private List<String> words(PeerBatch batch) {
        List<String> words = new ArrayList<>(List.of("from-" + batch.getBuilding()));
        if (batch.getTerm() > firstTerms.computeIfAbsent(batch.getBuilding(), building -> batch.getTerm())) {
            words.add("new-leader");
        }
        batch.getMessagesList().forEach(message -> words.add("peer-" + message.getKindCase() + detail(message)));
        return words;
    }

    private static String detail(PeerMessage message) {
        if (message.hasConclusion()) {
            return message.getConclusion().getCommit() ? "-COMMIT" : "-ABORT";
        }
        Progress progress = message.getProgress();
        return !message.hasProgress()
                ? ""
                : "-" + progress.getStatus() + (progress.getOpsCount() > 0 ? "-PREPARED" : "")
                        + (progress.getAfterCount() > 0 ? "-CHAINED" : "");
    }
}
