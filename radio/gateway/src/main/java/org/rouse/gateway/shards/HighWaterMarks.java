package org.rouse.gateway.shards;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.rouse.messages.proto.HighWater;
import org.rouse.messages.proto.HighWaters;
import org.rouse.platform.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The highest epoch, term, part number and incarnation that this gateway has been given. A cluster that starts from a backup, or from nothing, has only
 * its clock to tell it what a lost one has used, and that may have been ahead. So a gateway tells it.
 *
 * <p>Nothing waits for the disk, and a gateway that has lost the marks serves as well as ever. A shard passes them by a margin, which covers
 * the part numbers that had yet to be written.
 */
public final class HighWaterMarks {
    private static final Logger LOG = LoggerFactory.getLogger(HighWaterMarks.class);
    private static final long NUMBERS_EVERY_US = 60_000_000;

    private final Loop loop;
    private final Consumer<byte[]> disk;
    /** By cell, and then by building. */
    private final Map<String, Map<String, HighWater>> marks = new HashMap<>();

    private long writtenUs;
    private int leastEpoch;

    /** @param stored what {@code disk} was last given, or no bytes */
    public HighWaterMarks(Loop loop, byte[] stored, Consumer<byte[]> disk) {
        this.loop = loop;
        this.disk = disk;
        writtenUs = loop.nowUs();
        try {
            HighWaters.parseFrom(stored).getBySessionMap().forEach((key, mark) -> {
                String[] names = key.split(" ", 2);
                if (names.length == 2) {
                    ofCell(names[0]).put(names[1], mark);
                }
            });
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("The file with this gateway's highest epochs is damaged, and is begun afresh");
        }
    }

    /** For a gateway with no disk. */
    public static HighWaterMarks inMemory(Loop loop) {
        return new HighWaterMarks(loop, new byte[0], unkept -> {});
    }

    /** For a gateway that cannot tell whether its secrets have been used. A new cluster then numbers by the date. */
    public void assumeAPast() {
        leastEpoch = 1;
    }

    /** Its epoch is the cell's, whichever building issued it. */
    HighWater of(String cell, String building) {
        HighWater own = own(cell, building);
        int epoch = leastEpoch;
        for (HighWater mark : ofCell(cell).values()) {
            epoch = Math.max(epoch, mark.getEpoch());
        }
        return epoch == own.getEpoch() ? own : own.toBuilder().setEpoch(epoch).build();
    }

    void raise(String cell, String building, int epoch, long term, long number) {
        HighWater was = own(cell, building);
        boolean isRare = epoch > was.getEpoch() || term > was.getTerm();
        if (!isRare && number <= was.getNumber()) {
            return;
        }
        ofCell(cell)
                .put(
                        building,
                        was.toBuilder()
                                .setEpoch(Math.max(epoch, was.getEpoch()))
                                .setTerm(Math.max(term, was.getTerm()))
                                .setNumber(Math.max(number, was.getNumber()))
                                .build());
        if (isRare || loop.nowUs() - writtenUs >= NUMBERS_EVERY_US) {
            write();
        }
    }

    void raiseIncarnation(String cell, String building, int incarnation) {
        HighWater was = own(cell, building);
        if (incarnation > was.getIncarnation()) {
            ofCell(cell)
                    .put(building, was.toBuilder().setIncarnation(incarnation).build());
            write();
        }
    }

    private void write() {
        writtenUs = loop.nowUs();
        Map<String, HighWater> bySession = new TreeMap<>();
        marks.forEach((name, ofCell) -> ofCell.forEach((shard, mark) -> bySession.put(name + " " + shard, mark)));
        disk.accept(HighWaters.newBuilder().putAllBySession(bySession).build().toByteArray());
    }

    private HighWater own(String cell, String building) {
        return ofCell(cell).getOrDefault(building, HighWater.getDefaultInstance());
    }

    private Map<String, HighWater> ofCell(String cell) {
        return marks.computeIfAbsent(cell, first -> new HashMap<>(2));
    }
}
