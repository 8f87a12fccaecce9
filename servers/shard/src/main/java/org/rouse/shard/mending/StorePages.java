package org.rouse.shard.mending;

import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Mend;
import org.rouse.messages.proto.Mended;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.StorePage;
import org.rouse.shard.clients.Replies;
import org.rouse.shard.leading.Tenure;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.Mending;
import org.rouse.shard.state.BuildingImages;

/** Hands the store bags to a backup, and takes them from a restore, in pages. */
final class StorePages {
    private static final long KEPT_IDLE_US = 30_000_000;

    private final Tenure tenure;
    private final Supplier<List<Iterator<Decided>>> answers;
    private @Nullable FrozenStores frozen;
    private long ticket;
    private long askedUs;

    StorePages(Tenure tenure, Supplier<List<Iterator<Decided>>> answers) {
        this.answers = answers;
        this.tenure = tenure;
    }

    void tick() {
        if (tenure.steadyUs() - askedUs > KEPT_IDLE_US) {
            frozen = null;
        }
    }

    /** Takes the building's image, and keeps its store bags of the same moment in place of any earlier backup's. */
    void freeze(Mended.Builder answer) {
        BuildingImages.Moment now = BuildingImages.of(tenure.state(), tenure.steadyUs(), tenure::uniqueId);
        // A backup from the middle of an upgrade must be one that the same cluster can load.
        boolean isWhole = tenure.log().latestVersion() >= 3;
        frozen = new FrozenStores(tenure.building(), now.stores(), isWhole ? answers.get() : List.of());
        ticket = tenure.uniqueId();
        askedUs = tenure.steadyUs();
        answer.setImage(now.image()).setTicket(ticket);
        if (isWhole) {
            answer.getImageBuilder().setOversight(BuildingImages.oversight(tenure.state(), tenure.steadyUs()));
        }
    }

    /** Null if the page is in the answer. */
    @Nullable
    ShardReply fetch(Mend.Fetch wanted, Mended.Builder answer) {
        StorePage page = frozen != null && wanted.getTicket() == ticket ? frozen.page(wanted.getNumber()) : null;
        if (page == null || page.getNumber() != wanted.getNumber()) {
            return Replies.unavailable(
                    "another backup, or a failover, disturbed the backup of " + tenure.building() + "; ask again");
        }
        askedUs = tenure.steadyUs();
        answer.setPage(page);
        return null;
    }

    /** Null if the page is in the log. */
    @Nullable
    ShardReply load(Mend order) {
        ShardReply refusal = Overhaul.refusal(
                order, tenure.building(), tenure.state(), tenure.loop().wallUs());
        if (refusal == null) {
            tenure.log()
                    .record(Fact.newBuilder().setMending(Mending.newBuilder().setOrder(order)));
        }
        return refusal;
    }
}
