package org.rouse.coordinator;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.coordinator.proto.KeptPast;
import org.rouse.coordinator.proto.Question;
import org.rouse.messages.proto.Pause;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.Vouched;
import org.rouse.rules.Names;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator's word for the disk of a site's only coordinator, which goes into the building's audit. It stands in for a witness until that
 * node stops. It overrules only a witness that has already spoken, and then the building begins a new epoch before anything else.
 */
final class OperatorsWord {
    private static final Logger LOG = LoggerFactory.getLogger(OperatorsWord.class);
    private static final long ASK_AGAIN_US = 1_000_000;

    private final HostedGroups node;
    private final String building;
    private final CompletableFuture<Boolean> done = new CompletableFuture<>();

    private OperatorsWord(HostedGroups node, String building) {
        this.node = node;
        this.building = building;
    }

    /** Gives whether the building is paused. */
    static CompletableFuture<Boolean> give(HostedGroups node, String building, Vouched word, OrderKey order) {
        OperatorsWord given = new OperatorsWord(node, building);
        node.loop().execute(() -> given.take(word, order));
        return given.done;
    }

    /** There is no audit yet, so this word goes to the node's log. */
    static void allowFounding(HostedGroups node, String by) {
        if (node.directory().getVersion() == 0) {
            LOG.info("{} has the word of {} that no cluster exists", node.self(), by);
            node.tellToFound(by);
            node.peers().announce();
        }
    }

    private void take(Vouched word, OrderKey order) {
        String objection = objection();
        if (!objection.isEmpty()) {
            done.completeExceptionally(new MistakeException(objection));
            return;
        }
        LoneLog log = requireNonNull(node.group(building)).loneLog();
        if (log.isFirstTryOf(order)) {
            log.giveUpLostCommits(Pause.newBuilder()
                    .setBy(word.getBy())
                    .setWhy("vouched for an old disk: " + log.accusation())
                    .build());
        } else if (!log.accusation().isEmpty()) {
            done.completeExceptionally(new MistakeException("since this order was first given, " + log.accusation()
                    + ". Start the coordinator on its latest disk, or vouch anew to give that up"));
            return;
        }
        node.testimony().noteAnOperatorsWord(building);
        record(ShardRequest.newBuilder()
                .setVouched(word)
                .setOrderId(node.randomId())
                .build());
    }

    private String objection() {
        Group group = building.equals(Directories.CATALOG) ? null : node.group(building);
        if (group == null) {
            return node.self() + " knows no building " + Names.quoted(building)
                    + Names.suggestion(building, node.directory().getBuildingsList());
        }
        List<String> holders = group.placement().getHoldersList();
        boolean isInQuestion =
                !group.loneLog().accusation().isEmpty() || node.testimony().hasAnOperatorsWord(building);
        if (!isInQuestion
                && (holders.size() > 1
                        || new Witnesses(node.shared(), node.peers().census())
                                .areOthersAt(group.placement().getSite()))) {
            return building
                    + " is not kept by a site's only coordinator, so other coordinators must vouch for it; 'rouse status' says which";
        }
        if (!holders.contains(node.self())) {
            return building + " is kept by " + holders.get(0) + "; give that coordinator's URL with --server";
        }
        KeptPast.Departure departure = node.shared().past().departureOf(building);
        return departure == null
                ? ""
                : "the gateway " + departure.getGateway() + " knows that " + building
                        + " has been given to other coordinators, so this disk is old; bring the line back";
    }

    /** The word has taken effect, so this goes on though its caller has been told to ask again. */
    private void record(ShardRequest request) {
        node.call(building, Question.newBuilder().setShard(request).build(), result -> {
            ShardReply reply = CoordinatorNode.shardReply(result);
            if (!reply.hasUnavailable()) {
                done.complete(reply.getMended().hasPause());
                return;
            }
            done.completeExceptionally(new UnavailableException(reply.getUnavailable()));
            if (objection().isEmpty()) {
                node.loop().after(ASK_AGAIN_US, () -> record(request));
            }
        });
    }
}
