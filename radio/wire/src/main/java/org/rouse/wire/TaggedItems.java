package org.rouse.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What a downlink frame holds. The whole cell has the key that hides it, so that proves nothing of its sender. It therefore has a
 * tag for each address that it names, made with that device's own key over all the items. The first is the link header's, and
 * the others follow the items.
 *
 * @param tags in the order of {@link #addresses}
 */
record TaggedItems(List<Downlink> items, Bytes encoded, List<Integer> tags) {
    /** Those that the items name, {@link Downlink#EVERYONE} too, in the order in which they first do. */
    static List<Integer> addresses(List<Downlink> items) {
        List<Integer> addresses = new ArrayList<>();
        for (Downlink item : items) {
            if (!addresses.contains(item.device())) {
                addresses.add(item.device());
            }
        }
        return addresses;
    }

    /** What the tags add to the payload. */
    static int tagBytes(List<Downlink> items) {
        return FrameCipher.TAG_BYTES * Math.max(0, addresses(items).size() - 1);
    }

    /** Nothing has vouched for the bytes yet. */
    static TaggedItems read(int firstTag, byte[] plain) {
        ByteReader in = new ByteReader(plain);
        List<Downlink> items = DownlinkParser.parse(in, TaggedItems::tagBytes);
        Bytes encoded = new Bytes(Arrays.copyOf(plain, plain.length - in.remaining()));
        List<Integer> tags = new ArrayList<>(List.of(firstTag));
        for (int left = addresses(items).size() - 1; left > 0; left--) {
            tags.add((int) in.fixed(FrameCipher.TAG_BYTES));
        }
        return new TaggedItems(items, encoded, tags);
    }

    Frame seal(FrameCipher cell, int version, long epoch, long counter) {
        ByteWriter out = new ByteWriter().bytes(encoded.toArray());
        tags.stream().skip(1).forEach(tag -> out.fixed(tag, FrameCipher.TAG_BYTES));
        byte[] payload = cell.mask(Nonces.downlink(version, epoch, counter), out.toArray());
        return new Frame(epoch, counter, tags.isEmpty() ? 0 : tags.get(0), payload);
    }

    boolean hasTag(int address, int tag) {
        int place = addresses(items).indexOf(address);
        return place >= 0 && tags.get(place) == tag;
    }
}
