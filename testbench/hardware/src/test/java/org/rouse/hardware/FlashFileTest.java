package org.rouse.hardware;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.device.Board;

class FlashFileTest {
    @Test
    void aWriteIsInTheFileWithoutClosingAndStaysItsDevicesWhenOthersAreAdded(@TempDir Path folder) throws IOException {
        Path path = folder.resolve("cell.flash");
        FlashFile first = FlashFile.open(path, List.of(10L, 20L));
        first.of(10).write(Board.FLASH_BYTES - 1, new byte[] {1});
        first.of(20).write(0, new byte[] {2, 3});

        FlashFile second = FlashFile.open(Files.copy(path, folder.resolve("copy")), List.of(5L, 20L, 10L));
        assertThat(second.of(10).read(Board.FLASH_BYTES - 2, 2)).containsExactly(Board.BLANK, 1);
        assertThat(second.of(20).read(0, 3)).containsExactly(2, 3, Board.BLANK);
        assertThat(second.of(5).read(0, Board.FLASH_BYTES)).containsOnly(Board.BLANK);
        assertThat(List.of(second.of(5).isNew(), second.of(10).isNew())).containsExactly(true, false);

        second.of(10).wipe();
        assertThat(second.of(10).read(0, Board.FLASH_BYTES)).containsOnly(Board.BLANK);
        assertThat(second.of(20).read(0, 1)).containsExactly(2);
    }

    @Test
    void aForeignFileIsRefusedAndLeftAlone(@TempDir Path folder) throws IOException {
        Path path = Files.writeString(folder.resolve("notes"), "these are somebody's notes");
        assertThatThrownBy(() -> FlashFile.open(path, List.of(1L))).hasMessageContaining("is not a flash file");
        assertThat(path).hasContent("these are somebody's notes");
    }
}
