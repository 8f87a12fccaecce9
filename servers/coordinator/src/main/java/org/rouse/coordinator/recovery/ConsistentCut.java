package org.rouse.coordinator.recovery;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.rouse.coordinator.UnavailableException;
import org.rouse.messages.proto.Cut;
import org.rouse.messages.proto.CutImage;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Mended;

/**
 * Gets an image of every building, such that each commit is wholly in them or not at all. No transaction waits for it.
 *
 * <pre>
 * make every shard ready -> have each take its moment -> tell each which of its branches the others had committed -> images
 * </pre>
 *
 * <p>A shard takes its moment before it reads anything that another sent after its own (Lai and Yang's snapshot). So a commit
 * that any moment has, its home's has. And where the home's has it, each other shard had applied or at least prepared its branch.
 * A home keeps its record of a branch until it hears that it was applied.
 */
record ConsistentCut(ShardBroadcast shards) {
    /** Takes the version of each building's plan in the catalog, which its shard installs only later. */
    CompletableFuture<Map<String, Mended>> imagesOf(Map<String, Long> planVersions) {
        return images().thenApply(images -> {
            images.forEach((building, saved) -> {
                long wanted = planVersions.getOrDefault(building, 0L);
                if (saved.getPlanVersion() < wanted) {
                    throw new UnavailableException(building + " has yet to install version " + wanted
                            + " of the site; ask again once 'rouse apply' has answered");
                }
            });
            return images;
        });
    }

    private CompletableFuture<Map<String, Mended>> images() {
        return shards.order(building -> Mend.newBuilder().setReadyCut(true)).thenCompose(this::atACut);
    }

    private CompletableFuture<Map<String, Mended>> atACut(Map<String, Mended> ready) {
        Cut.Builder tickets = Cut.newBuilder();
        ready.forEach((building, answer) -> tickets.putTickets(building, answer.getTicket()));
        Cut cut = tickets.build();
        return shards.order(building -> Mend.newBuilder().setCut(cut))
                .thenApply(ConsistentCut::undisturbed)
                .thenCompose(
                        taken -> shards.order(building -> Mend.newBuilder().setCutImage(imageOrder(building, taken))))
                .thenApply(ConsistentCut::undisturbed);
    }

    private static CutImage.Builder imageOrder(String building, Map<String, Mended> taken) {
        CutImage.Builder order = CutImage.newBuilder()
                .setTicket(requireNonNull(taken.get(building)).getTicket());
        taken.values().stream()
                .flatMap(home -> home.getCommittedList().stream())
                .filter(branch -> branch.getBuilding().equals(building))
                .forEach(branch -> order.addCommitted(branch.getToken()));
        return order;
    }

    private static Map<String, Mended> undisturbed(Map<String, Mended> answers) {
        answers.forEach((building, answer) -> {
            if (answer.getTicket() == 0) {
                throw new UnavailableException(
                        "another backup, or a failover, disturbed the backup of " + building + "; ask again");
            }
        });
        return answers;
    }
}
