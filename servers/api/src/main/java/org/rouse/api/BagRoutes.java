package org.rouse.api;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.rouse.coordinator.Coordinator;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.BagContents;
import org.rouse.messages.proto.ReadBag;
import org.rouse.messages.proto.ShardReply;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.rules.Names;
import org.rouse.rules.RuleText;

/** Reading bags, which takes no lock and wakes no device. */
final class BagRoutes {
    private static final int FIRST_BYTES = 64 << 10;

    private final Coordinator coordinator;

    BagRoutes(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    void read(Call call) {
        String bag = RequestFields.name(call.path("bag"));
        RequestFields query = call.query(List.of("pattern", "limit"));
        ReadBag.Builder read = ReadBag.newBuilder().setBag(bag).setLimit((int)
                query.number("limit", ApiLimits.DEFAULT_TUPLES, ApiLimits.TUPLES));
        String pattern = query.optionalText("pattern");
        if (pattern != null) {
            read.addAllPattern(Protos.data(RuleText.parsePattern(pattern)));
        }
        List<String> buildings =
                bag.equals(Names.HEALTH) ? Buildings.allForSure(coordinator) : Buildings.all(coordinator);
        if (bag.equals(Names.HEALTH)) {
            readHealth(
                    call, read.build(), buildings, BagContents.Bag.newBuilder().setName(bag));
            return;
        }
        ask(
                call,
                bag.equals(Names.CLOCK) ? buildings.get(0) : Names.building(bag),
                ShardRequest.newBuilder().setRead(read),
                contents -> call.reply(200, json -> Views.bag(json, contents.getBags(0))));
    }

    void dump(Call call) {
        ask(
                call,
                call.query(List.of("building")).text("building"),
                ShardRequest.newBuilder().setDump(true),
                contents -> call.reply(
                        200,
                        json -> JsonWriter.objects(json, "bags", contents.getBagsList(), bag -> Views.bag(json, bag))));
    }

    /** Gathers each building's share in turn, so the whole is not of one moment. */
    private void readHealth(Call call, ReadBag read, List<String> buildings, BagContents.Bag.Builder all) {
        if (buildings.isEmpty()) {
            call.reply(200, json -> Views.bag(json, all.build()));
            return;
        }
        ask(
                call,
                buildings.get(0),
                ShardRequest.newBuilder().setRead(read.toBuilder().setBag(Names.health(buildings.get(0)))),
                contents -> {
                    BagContents.Bag share = contents.getBags(0);
                    all.setSize(all.getSize() + share.getSize())
                            .addAllEntries(share.getEntriesList().stream()
                                    .limit((long) read.getLimit() - all.getEntriesCount())
                                    .toList());
                    readHealth(call, read, buildings.subList(1, buildings.size()), all);
                });
    }

    private void ask(Call call, String building, ShardRequest.Builder request, Consumer<BagContents> then) {
        new ScatterGather(coordinator, call, List.of(building), request, FIRST_BYTES).then(replies -> {
            ShardReply reply = Objects.requireNonNull(replies.get(building));
            if (!reply.hasContents()) {
                throw Rejection.of(reply);
            }
            then.accept(reply.getContents());
        });
    }
}
