package org.rouse.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a downlink frame holds. The whole cell has the key that hides it, so that proves nothing of its sender. It therefore has a
 * tag for each address that it names, made with that device's own key over all the items. The first is the link header's, and
 * the others follow the items.
 *
 * @param tags in the order of {@link #addresses}, and then one for each bare outcome
 */
record TaggedItems(List<BareOutcome> bare, List<Downlink> items, Bytes encoded, List<Integer> tags) {
    TaggedItems(List<Downlink> items, Bytes encoded, List<Integer> tags) {
        this(List.of(), items, encoded, tags);
    }

    /** Those that the items name, {@link Downlink#EVERYONE} too, in the order in which they first do. */
    static List<Integer> addresses(List<Downlink> items) {
        List<Integer> addresses = new ArrayList<>();
        for (int place = 0; place < items.size(); place++) {
            int address = items.get(place).device();
            if (!names(items, place, address)) {
                addresses.add(address);
            }
        }
        return addresses;
    }

    static int countAddresses(List<Downlink> items) {
        int count = 0;
        for (int place = 0; place < items.size(); place++) {
            count += names(items, place, items.get(place).device()) ? 0 : 1;
        }
        return count;
    }

    /** Whether one of the first so many items names the address. */
    static boolean names(List<Downlink> items, int first, int address) {
        for (int place = first - 1; place >= 0; place--) {
            if (items.get(place).device() == address) {
                return true;
            }
        }
        return false;
    }

    /** What the tags add to the payload. */
    static int bytesOfTags(int tags) {
        return FrameCipher.TAG_BYTES * Math.max(0, tags - 1);
    }

    /** Nothing has vouched for the bytes yet. */
    static TaggedItems read(int firstTag, byte[] plain) {
        ByteReader in = new ByteReader(plain);
        List<BareOutcome> bare = BareOutcome.readRuns(in, plain);
        int start = plain.length - in.remaining();
        List<Downlink> items = DownlinkParser.parse(in, read -> bytesOfTags(bare.size() + countAddresses(read)));
        Bytes encoded = new Bytes(Arrays.copyOfRange(plain, start, plain.length - in.remaining()));
        List<Integer> tags = new ArrayList<>(List.of(firstTag));
        for (int left = bare.size() + countAddresses(items) - 1; left > 0; left--) {
            tags.add((int) in.fixed(FrameCipher.TAG_BYTES));
        }
        return new TaggedItems(bare, items, encoded, tags);
    }

    /** Equal bare outcomes must be next to each other. */
    Frame seal(FrameCipher cell, int version, long epoch, long counter) {
        ByteWriter out = new ByteWriter();
        for (int place = 0; place < bare.size(); ) {
            int devices = bare.lastIndexOf(bare.get(place)) + 1 - place;
            bare.get(place).writeRuns(out, devices);
            place += devices;
        }
        out.bytes(encoded.toArray());
        for (int place = 1; place < tags.size(); place++) {
            out.fixed(tags.get(place), FrameCipher.TAG_BYTES);
        }
        byte[] payload = cell.mask(Nonces.downlink(version, epoch, counter), out.toArray());
        return new Frame(epoch, counter, tags.isEmpty() ? 0 : tags.get(0), payload);
    }

    /** The bare outcome that has the tag which {@code tagOf} gives it. */
    @Nullable
    BareOutcome bareWith(ToIntFunction<BareOutcome> tagOf) {
        int first = tags.size() - bare.size();
        int tag = 0;
        for (int place = 0; place < bare.size(); place++) {
            BareOutcome outcome = bare.get(place);
            tag = place > 0 && outcome.equals(bare.get(place - 1)) ? tag : tagOf.applyAsInt(outcome);
            if (tags.get(first + place) == tag) {
                return outcome;
            }
        }
        return null;
    }

    boolean hasTag(int address, int tag) {
        int place = addresses(items).indexOf(address);
        return place >= 0 && tags.get(place) == tag;
    }
}
