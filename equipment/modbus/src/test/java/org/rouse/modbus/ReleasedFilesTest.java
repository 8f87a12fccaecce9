package org.rouse.modbus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.rouse.modbus.WiredRig.SPEED;
import static org.rouse.modbus.WiredRig.put;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.messages.proto.GatewayItem;
import org.rouse.messages.proto.Member;
import org.rouse.messages.proto.Vote;

/** Opens the files that 0.2.0 wrote for a fan. The program beside them says what they hold. */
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

        assertThat(rig.registers).containsExactly(7, 30);
        assertThat(rig.member.getOverridden()).isTrue();
    }

    private static WiredRig started(Path folder) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(Path.of("src/test/releases/0.2.0/files"))) {
            for (Path file : files) {
                Files.copy(file, folder.resolve(file.getFileName()));
            }
        }
        Member known = Member.newBuilder()
                .setIncarnation(1)
                .setFloor(3)
                .setLoggedSample(2)
                .build();
        return new WiredRig(folder, known, 5, 0, 20);
    }
}
