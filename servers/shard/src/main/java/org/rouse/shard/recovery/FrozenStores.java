package org.rouse.shard.recovery;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.EntryData;
import org.rouse.messages.proto.Parcel;
import org.rouse.messages.proto.StorePage;
import org.rouse.shard.proto.Decided;
import org.rouse.shard.proto.Settled;
import org.rouse.shard.state.BuildingMoment;
import org.rouse.shard.state.UnappliedParts;
import org.rouse.shard.state.UnfinishedParts;
import org.rouse.tuples.Entry;

/** The store bags and the answers for keys as they were at one moment, which a backup fetches a page at a time while the shard goes on. */
final class FrozenStores {
    /** A page is one message, and in a restore one entry of the log. Neither may hold up a firing. */
    private static final int PAGE_BYTES = 128 << 10;

    private final String building;
    private final List<Map.Entry<String, List<Entry>>> bags;
    private final Set<String> kept;
    private final List<Iterator<Decided>> answers;
    private final UnappliedParts unapplied;
    private final UnfinishedParts unfinished;
    private final Iterator<Parcel> parcels;
    private int bag;
    private int position;
    private StorePage latest;

    FrozenStores(
            String building, BuildingMoment.Saved saved, List<Iterator<Decided>> answers, UnappliedParts unapplied) {
        this.unapplied = unapplied;
        this.answers = answers;
        this.building = building;
        this.bags = List.copyOf(saved.stores().entrySet());
        kept = saved.kept();
        parcels = saved.parcels().iterator();
        unfinished = saved.unfinished();
        latest = next(0);
    }

    /** The page after the latest if that is asked for, and otherwise the latest again. */
    StorePage page(int number) {
        if (number == latest.getNumber() + 1) {
            latest = next(number);
        }
        return latest;
    }

    private StorePage next(int number) {
        StorePage.Builder page = StorePage.newBuilder().setBuilding(building).setNumber(number);
        int bytes = 0;
        while (bag < bags.size() && bytes < PAGE_BYTES) {
            String name = bags.get(bag).getKey();
            List<Entry> entries = bags.get(bag).getValue();
            StorePage.Bag.Builder share =
                    StorePage.Bag.newBuilder().setName(name).setKept(kept.contains(name));
            bytes += name.length();
            while (position < entries.size() && bytes < PAGE_BYTES) {
                EntryData entry = Protos.data(entries.get(position++));
                bytes += entry.getSerializedSize();
                share.addEntries(entry);
            }
            page.addBags(share);
            if (position == entries.size()) {
                bag++;
                position = 0;
            }
        }
        for (Iterator<Decided> some : answers) {
            while (bytes < PAGE_BYTES && some.hasNext()) {
                Decided answer = some.next();
                Settled parts = unapplied.of(answer.getDecision().getTxn());
                bytes += answer.getSerializedSize() + parts.getSerializedSize();
                page.addAnswersBuilder()
                        .setDecision(answer.getDecision())
                        .setLinesHash(answer.getLinesHash())
                        .addAllDropped(parts.getDroppedList())
                        .addAllSuperseded(parts.getSupersededList())
                        .addAllLeftOut(parts.getLeftOutList())
                        .addAllApart(parts.getApartList())
                        .setUnproven(parts.getUnproven())
                        .addAllPending(unfinished.devicesOf(answer.getDecision()));
            }
        }
        while (bytes < PAGE_BYTES && parcels.hasNext()) {
            Parcel parcel = parcels.next();
            bytes += parcel.getSerializedSize();
            page.addParcels(parcel);
        }
        return page.setLast(!parcels.hasNext()
                        && bag == bags.size()
                        && answers.stream().noneMatch(Iterator::hasNext))
                .build();
    }
}
