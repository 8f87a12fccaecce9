package org.rouse.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrickRoomsTest {
    @Test
    void aRoomCountsWhateverItsKind(@TempDir Path folder) throws IOException {
        Path model = Files.writeString(folder.resolve("model.ttl"), """
            @prefix brick: <https://brickschema.org/schema/Brick#> .
            @prefix : <urn:campus#> .
            :box a brick:VAV ; brick:hasPoint :damper ; brick:feeds :zone, :coil .
            :zone a brick:HVAC_Zone ; brick:hasPart :lab, :office, :store, :wc .
            :lab a brick:Laboratory .
            :office a brick:Open_Office .
            :store a brick:Storage_Room .
            :wc a brick:Restroom .
            :coil a brick:Heating_Coil .
            """);
        SiteDraft draft = new SiteDraft("h");
        BrickImport.read(model, draft);

        assertThat(draft.tables().get("devices.csv")).endsWith(",lab | office | store | wc\n");
    }
}
