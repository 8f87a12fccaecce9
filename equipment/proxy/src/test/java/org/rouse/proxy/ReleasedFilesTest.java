package org.rouse.proxy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.proxy.WiredRig.SPEED;
import static org.rouse.proxy.WiredRig.put;

import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Vote;

/** Opens the files that earlier releases wrote for a fan. The programs beside them say what they hold. */
class ReleasedFilesTest {
    @Test
    void theOwedWriteTheLockAndTheHoldAreAllThere(@TempDir Path folder) throws IOException {
        WiredRig rig = started(folder);
        rig.commit(3);
        rig.pass(2_000);
        assertThat(rig.writes).containsExactly("speed 30");
        assertThat(rig.isApplied(3)).isTrue();
        assertThat(rig.vote(4)).isIn(Vote.Answer.OK, Vote.Answer.WITHDRAWN);

        rig.commit(4);
        rig.pass(1_000);
        long underTheHold = rig.perform(put(SPEED, 50));

        assertThat(rig.writes).containsExactly("speed 30", "run 1");
        assertThat(rig.isApplied(underTheHold)).isTrue();
        assertThat(rig.said).noneMatch(GatewayItem::hasJoin);
    }

    @Test
    void aRegisterThatSomebodyHasChangedMeanwhileIsNotWrittenOver(@TempDir Path folder) throws IOException {
        WiredRig rig = started(folder);
        rig.registers[WiredRig.RUN] = 7;
        rig.pass(5_000);

        assertThat(rig.registers).containsExactly(7, 20);
        assertThat(rig.member.getOverridden()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"80, true", "30, true", "10, false"})
    void theWritesThatFormat2OwedAreMadeOverItsOwnValuesAndNoOther(int speed, boolean isOwn, @TempDir Path folder)
            throws IOException {
        copy("0.3.0", folder);
        Member known = Member.newBuilder()
                .setIncarnation(1)
                .setFloor(2)
                .setLoggedSample(1)
                .build();
        WiredRig rig = new WiredRig(folder, known, 4, 0, speed);
        rig.commit(2);
        rig.commit(3);
        rig.pass(3_000);

        assertThat(rig.writes).isEqualTo(isOwn ? List.of("speed 50", "run 1") : List.of());
        assertThat(rig.isApplied(3)).isEqualTo(isOwn);
        assertThat(rig.said).noneMatch(GatewayItem::hasJoin);
    }

    @Test
    void equipmentAtRestIsStoredInTheFormatThatEarlierReleasesOpen() {
        WiredRig rig = new WiredRig();
        rig.perform(put(SPEED, 80));
        assertThat(rig.outputs.getFormat()).isOne();

        rig.refusesWrites = true;
        rig.perform(put(SPEED, 50));
        assertThat(rig.outputs.getFormat()).isEqualTo(3);
    }

    private static void copy(String release, Path folder) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(
                Path.of(URI.create(String.valueOf(ReleasedFilesTest.class.getResource("/" + release + "/files")))))) {
            for (Path file : files) {
                Files.copy(file, folder.resolve(file.getFileName()));
            }
        }
    }

    private static WiredRig started(Path folder) throws IOException {
        copy("0.2.0", folder);
        Member known = Member.newBuilder()
                .setIncarnation(1)
                .setFloor(3)
                .setLoggedSample(2)
                .build();
        return new WiredRig(folder, known, 5, 0, 20);
    }
}
