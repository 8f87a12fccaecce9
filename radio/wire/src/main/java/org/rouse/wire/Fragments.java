package org.rouse.wire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.zip.CRC32;

/** Splits an item that is too large for a frame, and puts it together again. An instance gathers one at a time. */
public final class Fragments {
    public static final int MAX_ITEM_BYTES = 4416;
    static final int PIECE_BYTES = Frame.LEAST_PAYLOAD_LIMIT_BYTES - 14;
    static final int MAX_COUNT = (MAX_ITEM_BYTES + PIECE_BYTES - 1) / PIECE_BYTES;

    private final TreeMap<Integer, Bytes> pieces = new TreeMap<>();
    private int digest;
    private int count;

    /**
     * The item itself if it fits every radio's frames, otherwise its fragments, or nothing if it is longer than {@link
     * #MAX_ITEM_BYTES}, which no device has room for. Pieces of two calls mix only if their items, hints included, are
     * equal.
     */
    public static List<Downlink> split(Downlink item) {
        DownlinkPacker packer = new DownlinkPacker(MAX_ITEM_BYTES);
        if (!packer.add(item)) {
            return List.of();
        }
        if (packer.sizeBytes() <= Frame.LEAST_PAYLOAD_LIMIT_BYTES) {
            return List.of(item);
        }
        byte[] whole = packer.payload();
        int digest = digestOf(whole);
        int count = (whole.length + PIECE_BYTES - 1) / PIECE_BYTES;
        List<Downlink> fragments = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            int from = index * PIECE_BYTES;
            byte[] piece = Arrays.copyOfRange(whole, from, Math.min(whole.length, from + PIECE_BYTES));
            fragments.add(new Downlink.Fragment(item.device(), digest, index, count, new Bytes(piece)));
        }
        return fragments;
    }

    /**
     * The whole item, once this was its last missing piece.
     *
     * @throws MalformedException if the pieces do not make one item for their device
     */
    public Optional<Downlink> gather(Downlink.Fragment fragment) {
        if (fragment.digest() != digest || fragment.count() != count) {
            pieces.clear();
            digest = fragment.digest();
            count = fragment.count();
        }
        pieces.put(fragment.index(), fragment.piece());
        if (pieces.size() < count) {
            return Optional.empty();
        }
        ByteWriter joined = new ByteWriter();
        pieces.values().forEach(piece -> joined.bytes(piece.toArray()));
        pieces.clear();
        byte[] whole = joined.toArray();
        List<Downlink> items = digestOf(whole) == digest ? DownlinkParser.parse(whole) : List.of();
        if (items.size() != 1
                || items.get(0).device() != fragment.device()
                || items.get(0) instanceof Downlink.Fragment) {
            throw new MalformedException("the fragments do not make one item for device " + fragment.device());
        }
        return Optional.of(items.get(0));
    }

    /** Of the pieces that wait for the rest. */
    public int bytes() {
        return pieces.size() * PIECE_BYTES;
    }

    public void clear() {
        pieces.clear();
    }

    private static int digestOf(byte[] whole) {
        CRC32 crc = new CRC32();
        crc.update(whole);
        return (int) crc.getValue();
    }
}
