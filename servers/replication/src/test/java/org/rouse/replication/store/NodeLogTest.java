package org.rouse.replication.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.platform.VirtualClock;
import org.rouse.replication.disk.Disk.Lane;
import org.rouse.replication.disk.file.FileDisk;
import org.rouse.replication.disk.simulated.SimulatedDisk;
import org.rouse.replication.proto.SegmentHeader;

class NodeLogTest {
    private final VirtualClock clock = new VirtualClock(0);
    private final SimulatedDisk disk = new SimulatedDisk(clock, new SplittableRandom(1));
    private final List<String> fatals = new ArrayList<>();

    @Test
    void aLaterFormatIsRefusedByName() {
        List<ByteBuffer> bytes = new ArrayList<>();
        FileFrames.add(
                bytes, 0, SegmentHeader.newBuilder().setVersion(2).build().toByteArray());
        disk.append(Lane.LOG, Format.SEGMENT.file(1), bytes, failure -> {});
        open();
        assertThat(fatals).singleElement().asString().contains("log-000000000001 has format version 2");
    }

    @Test
    void aTornTailIsIgnoredAtEveryLaterStart() {
        new GroupStore("a", open(), clock::execute, clock::nowUs, List::of).open();
        disk.append(Lane.LOG, Format.SEGMENT.file(1), List.of(ByteBuffer.allocate(4096)), failure -> {});
        new GroupStore("b", open(), clock::execute, clock::nowUs, List::of).open();
        assertThat(open().groups()).containsExactly("a", "b");
        assertThat(fatals).isEmpty();
    }

    @Test
    void aBadRecordBeforeASoundOneInTheLastSegmentStopsTheNode() {
        List<ByteBuffer> bytes = new ArrayList<>();
        long offset = FileFrames.add(
                bytes, 0, SegmentHeader.newBuilder().setVersion(1).build().toByteArray());
        bytes.add(ByteBuffer.allocate(20));
        FileFrames.add(bytes, offset + 20, new byte[] {1});
        disk.append(Lane.LOG, Format.SEGMENT.file(1), bytes, failure -> {});
        open();
        assertThat(fatals).singleElement().asString().contains("has a corrupt record at byte " + offset);
    }

    @Test
    void aSegmentMissingFromTheMiddleStopsTheNode() {
        List.of("a", "b", "c")
                .forEach(group -> new GroupStore(group, open(), clock::execute, clock::nowUs, List::of).open());
        disk.delete(Lane.LOG, Format.SEGMENT.file(2), failure -> {});
        open();
        assertThat(fatals).singleElement().asString().contains("log-000000000002 has a corrupt or missing end");
    }

    @Test
    void aMissingNewestSegmentStopsTheNode() {
        List.of("a", "b")
                .forEach(group -> new GroupStore(group, open(), clock::execute, clock::nowUs, List::of).open());
        clock.advance(100_000);
        disk.delete(Lane.LOG, Format.SEGMENT.file(2), failure -> {});
        open();
        assertThat(fatals).singleElement().asString().contains("log-000000000002 is missing");
    }

    @Test
    void aDiskThatTakesNoWriteAtStartUpIsNotGivenUp(@TempDir Path folder) throws IOException {
        Files.write(folder.resolve(Format.SEGMENT.file(1)), new byte[0]);
        Files.createDirectories(folder.resolve("copy/in the way"));
        try (FileDisk blocked = new FileDisk(folder)) {
            assertThat(new NodeLog(blocked, new FatalErrorHandler(fatals::add), 1 << 20).groups())
                    .isEmpty();
        }
        assertThat(fatals)
                .singleElement()
                .asString()
                .contains("Free some space")
                .doesNotContain("aside");
    }

    @Test
    void whatIsReadAfterAFailedSyncSurvivesALaterPowerCut() {
        disk.failNextSync();
        new GroupStore("a", open(), clock::execute, clock::nowUs, List::of).open();
        NodeLog restarted = open();
        assertThat(fatals).singleElement().asString().contains("Input/output error");
        assertThat(restarted.groups()).containsExactly("a");
        new GroupStore("b", restarted, clock::execute, clock::nowUs, List::of).open();
        clock.advance(100_000);

        disk.crash();

        assertThat(open().groups()).containsExactly("a", "b");
        assertThat(fatals).hasSize(1);
    }

    private NodeLog open() {
        clock.advance(100_000);
        return new NodeLog(disk, new FatalErrorHandler(fatals::add), 1 << 20);
    }
}
