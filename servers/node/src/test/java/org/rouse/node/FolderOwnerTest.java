package org.rouse.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderOwnerTest {
    @Test
    void aFolderWithAnotherMembersDataIsRefused(@TempDir Path folder) throws IOException {
        FolderOwner.claim(folder, "coordinator-1", true);
        FolderOwner.claim(folder, "coordinator-1", true);

        assertThatThrownBy(() -> FolderOwner.claim(folder, "coordinator-2", true))
                .hasMessageContaining("holds the data of coordinator-1, and this node is coordinator-2");
    }

    @Test
    void aFolderThatNeverJoinedChangesHands(@TempDir Path folder) throws IOException {
        FolderOwner.claim(folder, "coordinator-1", false);
        FolderOwner.claim(folder, "coordinator-2", false);

        assertThatThrownBy(() -> FolderOwner.claim(folder, "coordinator-1", true))
                .hasMessageContaining("holds the data of coordinator-2");
    }
}
