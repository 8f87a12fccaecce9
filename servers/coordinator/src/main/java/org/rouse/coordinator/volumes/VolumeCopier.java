package org.rouse.coordinator.volumes;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.peers.PeerMailbox;
import org.rouse.coordinator.proto.VolumeMessage;
import org.rouse.platform.Loop;

/**
 * Fetches the volumes that hold what this member lacks, and serves other members that do the same. It asks every one of them, since one that
 * takes itself for whole may be wrong, and goes round again while any is silent or anything is missing. It runs on the group's loop.
 */
final class VolumeCopier {
    private static final long FIRST_AFTER_US = 200_000;
    private static final long PATIENCE_US = 2_000_000;
    private static final long STEP_US = 20_000;
    private static final long AGAIN_AFTER_US = 2_000_000;
    private static final long SETTLED_AGAIN_AFTER_US = 30_000_000;
    private static final int MOST_WAITS = 100;
    /** A member that is behind may be replaying its log, or may have been voted out and stay where it is. */
    private static final int ROUNDS_FOR_THOSE_BEHIND = 10;

    private static final int PIECE_BYTES = 256 << 10;

    private final VolumeStore<?> store;
    private final VolumeFiles shelf;
    private final Loop loop;
    private final VolumeHost host;
    private final Supplier<List<String>> members;
    private final PeerMailbox<VolumeMessage> post;
    private final Map<Long, Consumer<VolumeMessage>> asked = new HashMap<>();
    private long nextId;
    private @Nullable Search search;

    VolumeCopier(
            String mailbox,
            VolumeStore<?> store,
            VolumeFiles shelf,
            Loop loop,
            VolumeHost host,
            Supplier<List<String>> members) {
        this.store = store;
        this.shelf = shelf;
        this.loop = loop;
        this.host = host;
        this.members = members;
        // So that an answer to this node's last life is not taken for another.
        nextId = loop.wallUs();
        post = new PeerMailbox<>(host.transport, mailbox, VolumeMessage.parser());
        post.listen(loop, this::receive);
    }

    /** Records up to this index may be missing. */
    void start(long index) {
        search = new Search(index);
        loop.after(FIRST_AFTER_US, search::goRound);
    }

    void stop() {
        search = null;
    }

    private void receive(String from, VolumeMessage message) {
        VolumeMessage.Builder reply = VolumeMessage.newBuilder().setId(message.getId());
        if (message.hasHoldings()) {
            post.send(from, reply.setOffer(offer(message.getHoldings())).build());
        } else if (message.hasFetch()) {
            VolumeMessage.Fetch fetch = message.getFetch();
            shelf.read(
                    shelf.volumes().stream()
                            .filter(volume -> volume.file().equals(fetch.getFile()))
                            .toList(),
                    found -> found.isEmpty() ? ByteString.EMPTY : piece(found.get(0), fetch.getOffset()),
                    piece -> post.send(
                            from,
                            reply.setPiece(piece == null ? ByteString.EMPTY : piece)
                                    .build()));
        } else {
            answered(message);
        }
    }

    private VolumeMessage.Offer offer(VolumeMessage.Holdings held) {
        return shelf.volumes().stream()
                .filter(volume -> volume.outline().getLastSteadyUs() >= held.getFromSteadyUs()
                        && !Coverage.contains(
                                held.getRangesList(), volume.outline().getRangesList()))
                .reduce((older, newer) -> newer)
                .map(volume -> VolumeMessage.Offer.newBuilder()
                        .setFile(volume.file())
                        .setOutline(volume.outline())
                        .build())
                .orElseGet(() -> store.standing(held.getRangesList()));
    }

    /** Damage must not spread, so a volume is checked before its first piece leaves. */
    private static ByteString piece(Volume volume, long offset) {
        long left = Volume.bodyBytes(volume.outline()) - offset;
        if (offset == 0) {
            volume.verify();
        }
        return offset < 0 || left <= 0
                ? ByteString.EMPTY
                : UnsafeByteOperations.unsafeWrap(volume.body(offset, (int) Math.min(PIECE_BYTES, left)));
    }

    /** Silence is an answer with nothing in it. */
    private void ask(String member, VolumeMessage.Builder question, Consumer<VolumeMessage> then) {
        long id = nextId++;
        Loop.Timer silence = loop.after(
                PATIENCE_US, () -> answered(VolumeMessage.newBuilder().setId(id).build()));
        asked.put(id, answer -> {
            silence.cancel();
            then.accept(answer);
        });
        post.send(member, question.setId(id).build());
    }

    private void answered(VolumeMessage answer) {
        Consumer<VolumeMessage> asker = asked.remove(answer.getId());
        if (asker != null) {
            asker.accept(answer);
        }
    }

    private void fetch(String member, VolumeMessage.Offer offer, ByteString soFar, Consumer<Boolean> done) {
        if (soFar.size() >= Volume.bodyBytes(offer.getOutline())) {
            shelf.write(
                    new Volume.Draft(
                            offer.getOutline().toBuilder().clearWholeThrough().build(), soFar),
                    (volume, failure) -> loop.execute(() -> {
                        if (failure == null) {
                            shelf.add(volume);
                        }
                        done.accept(failure == null);
                    }));
            return;
        }
        VolumeMessage.Builder question = VolumeMessage.newBuilder();
        question.getFetchBuilder().setFile(offer.getFile()).setOffset(soFar.size());
        ask(member, question, answer -> {
            if (answer.getPiece().isEmpty()) {
                done.accept(false);
            } else {
                loop.after(STEP_US, () -> fetch(member, offer, soFar.concat(answer.getPiece()), done));
            }
        });
    }

    /** One search for what is missing. It ends when another takes its place. */
    private final class Search {
        private final long index;
        private final ArrayDeque<String> unasked = new ArrayDeque<>();
        private int rounds;
        private int waits;
        private boolean mayLack;
        private boolean hasOthers;
        private boolean hasMetAWholeOne;

        Search(long index) {
            this.index = index;
        }

        void goRound() {
            List<String> all = members.get();
            all.stream().filter(member -> !member.equals(host.transport.self())).forEach(unasked::add);
            hasOthers = !unasked.isEmpty();
            mayLack = all.isEmpty();
            rounds++;
            waits = 0;
            hasMetAWholeOne = false;
            shelf.reviewRoom(this::proceed);
        }

        private void proceed() {
            String member = unasked.peek();
            if (!equals(search)) {
                return;
            }
            if (member != null) {
                VolumeMessage.Builder question = VolumeMessage.newBuilder();
                question.getHoldingsBuilder().addAllRanges(store.holdings()).setFromSteadyUs(shelf.keptFromSteadyUs());
                ask(member, question, answer -> {
                    if (equals(search)) {
                        hear(member, answer);
                    }
                });
            } else {
                endRound();
            }
        }

        private void endRound() {
            boolean isSettled = !mayLack || (hasMetAWholeOne && store.meetsLedger());
            if (isSettled) {
                store.copied(hasOthers);
            }
            if (mayLack || !store.isWhole()) {
                loop.after(isSettled || store.isWhole() ? SETTLED_AGAIN_AFTER_US : AGAIN_AFTER_US, this::goRound);
            }
        }

        private void hear(String member, VolumeMessage answer) {
            VolumeMessage.Offer offer = answer.getOffer();
            if (!offer.getFile().isEmpty()) {
                store.lacks();
                host.copies.take(
                        loop,
                        () -> fetch(member, offer, ByteString.EMPTY, isHere -> {
                            host.copies.end();
                            if (isHere) {
                                proceed();
                            } else {
                                passOn(true);
                            }
                        }));
            } else if (offer.getWriting() && ++waits < MOST_WAITS) {
                loop.after(STEP_US, this::proceed);
            } else if (!answer.hasOffer() || offer.getWriting()) {
                passOn(true);
            } else if (offer.getReached() < index) {
                passOn(rounds < ROUNDS_FOR_THOSE_BEHIND);
            } else {
                store.exhausted(offer);
                hasMetAWholeOne |= offer.getWhole();
                passOn(false);
            }
        }

        private void passOn(boolean mayHaveMore) {
            mayLack |= mayHaveMore;
            unasked.remove();
            proceed();
        }
    }
}
