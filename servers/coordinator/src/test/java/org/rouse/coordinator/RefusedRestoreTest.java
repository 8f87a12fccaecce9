package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.site.SiteFiles;

class RefusedRestoreTest {
    @Test
    void aBackupWithOtherRadioAddressesIsRefusedBeforeAnythingChanges() {
        TestOperator lost = new TestOperator(List.of("/a", "/b", "/c"), site("b1/fan"));
        lost.apply(1, site("b1/damper", "b1/fan"));
        List<BackupPiece> backup = lost.backUp(1);
        TestOperator fresh = new TestOperator(List.of("/a", "/b", "/c"), site("b1/damper", "b1/fan"));
        fresh.commit(1, "b1", "since the loss");

        assertThatThrownBy(() -> fresh.restore(1, backup))
                .hasRootCauseInstanceOf(MistakeException.class)
                .hasMessageContaining("different radio addresses");

        fresh.commit(1, "b1", "afterwards");
        assertThat(fresh.notes(1, "b1")).isEqualTo(2);
    }

    private static SiteFiles site(String... devices) {
        return Sites.of(
                "b1/gw,\n",
                Stream.of(devices).map(name -> name + ",b1/gw,10,yes\n").collect(Collectors.joining()),
                Stream.of(devices)
                        .map(name -> name + ",level,actuator,number,0,100,0\n")
                        .collect(Collectors.joining()),
                "bag b1/notes\n");
    }
}
