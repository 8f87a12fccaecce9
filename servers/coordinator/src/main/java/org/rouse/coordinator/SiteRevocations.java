package org.rouse.coordinator;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.rouse.coordinator.catalog.Directories;
import org.rouse.coordinator.catalog.Tokens;
import org.rouse.coordinator.proto.CatalogRequest;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.StoredToken;
import org.rouse.messages.proto.BarredToken;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.messages.proto.TokenRoll;
import org.rouse.messages.proto.Warrant;
import org.rouse.rules.Names;
import org.rouse.site.Place;

/**
 * Revokes tokens at a site that cannot reach the catalog.
 *
 * <p>Each of the site's shards logs the token as barred, and refuses it from then on. A node learns of that from its replicas, or by asking
 * while it is alone, and takes the revocation to the catalog once it can. A shard forgets it when its roll lacks the token anyway.
 */
final class SiteRevocations {
    private static final long LOOK_EVERY_US = 1_000_000;

    private final HostedGroups hostedGroups;
    private final Map<Long, BarredToken> barred = new ConcurrentHashMap<>();

    SiteRevocations(HostedGroups hostedGroups) {
        this.hostedGroups = hostedGroups;
    }

    /** Any thread may call it. */
    void learn(List<BarredToken> tokens) {
        tokens.forEach(token -> barred.putIfAbsent(token.getWarrant().getToken(), token));
    }

    /** Any thread may ask. */
    boolean bars(String hash) {
        return !barred.isEmpty() && barred.containsKey(Tokens.shortened(hash));
    }

    /** It always fails, since the rest of the cluster has yet to hear. The failure says where the revocation holds. */
    CompletableFuture<Void> revoke(String name, Predicate<String> hashes, String by, String why, Warrant asker) {
        Directory directory = hostedGroups.directory();
        List<StoredToken> others = directory.getTokensList().stream()
                .filter(token -> !token.getName().equals(name) && !bars(token.getHash()))
                .toList();
        List<StoredToken> targets = directory.getTokensList().stream()
                .filter(token -> token.getName().equals(name) && hashes.test(token.getHash()))
                .toList();
        String here = Place.describe(hostedGroups.reach().ownSite());
        List<String> buildings = ownBuildings();
        if (targets.isEmpty() || buildings.isEmpty()) {
            return CompletableFuture.failedFuture(new OutOfReachException("nothing was changed: " + here
                    + (targets.isEmpty() ? " knows no token named " + Names.quoted(name) : " keeps no building")
                    + ", and cannot reach the data centres"));
        }
        if (others.stream().noneMatch(Tokens::isLastingAdmin)) {
            return CompletableFuture.failedFuture(new MistakeException(
                    name + " is the last admin token at " + here + ", and none can be made until its line is back"));
        }
        ShardRequest.Builder order = ShardRequest.newBuilder().setWarrant(asker);
        targets.forEach(target -> order.getBarBuilder()
                .addBarredBuilder()
                .setWarrant(Tokens.warrant(target.getHash(), directory.getVersion()))
                .setBy(by)
                .setWhy(why));
        Map<String, CompletableFuture<ShardReply>> replies = new LinkedHashMap<>();
        buildings.forEach(building -> replies.put(building, ask(building, order)));
        return CompletableFuture.allOf(replies.values().toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> {
                    if (replies.values().stream().anyMatch(reply -> reply.join().getRevoked())) {
                        throw new RevokedException();
                    }
                    replies.values().removeIf(reply -> reply.join().hasBarred());
                    if (!replies.isEmpty()) {
                        throw new UnavailableException("the revocation may not hold yet in "
                                + String.join(", ", replies.keySet()) + "; ask again");
                    }
                    throw new OutOfReachException(
                            name + " is revoked at " + here
                                    + ", which cannot reach the data centres. Elsewhere it works until the line is back, or it is revoked there too");
                });
    }

    /** Runs on the node's first loop, for good. */
    void watch() {
        if (hostedGroups.isAlone()) {
            ownBuildings().stream().findFirst().ifPresent(building -> {
                var unused = ask(building, ShardRequest.newBuilder().setBar(TokenRoll.getDefaultInstance()));
            });
        } else if (!barred.isEmpty()) {
            hostedGroups.directory().getTokensList().forEach(this::reportIfBarred);
        }
        hostedGroups.loop().after(LOOK_EVERY_US, this::watch);
    }

    /** It asks with the barred token's own warrant, so it cannot hit a later token of that name. A revoked person also loses the sessions that the site never knew. */
    private void reportIfBarred(StoredToken token) {
        BarredToken known = barred.get(Tokens.shortened(token.getHash()));
        if (known != null) {
            CatalogRequest.Builder request = CatalogRequest.newBuilder()
                    .setId(hostedGroups.randomId())
                    .setBy(known.getBy())
                    .setWhy(known.getWhy())
                    .setWarrant(known.getWarrant());
            if (token.getPerson() && known.getBy().equals(token.getName())) {
                request.setSignOut(token.getName());
            } else {
                request.setRevokeToken(token.getName());
            }
            hostedGroups.call(
                    Directories.CATALOG,
                    Question.newBuilder().setCatalog(request).build(),
                    result -> {});
        }
    }

    private CompletableFuture<ShardReply> ask(String building, ShardRequest.Builder request) {
        CompletableFuture<ShardReply> reply = new CompletableFuture<>();
        hostedGroups.call(building, Question.newBuilder().setShard(request).build(), result -> {
            learn(result.getShard().getBarred().getBarredList());
            reply.complete(result.getShard());
        });
        return reply;
    }

    /** A building that is moving counts where it can be reached. */
    private List<String> ownBuildings() {
        return hostedGroups.directory().getShardsList().stream()
                .map(Placement::getGroup)
                .filter(building -> hostedGroups.siteHiding(building) == null)
                .toList();
    }
}
