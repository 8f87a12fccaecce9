package org.rouse.importer;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrickNamesakesTest {
    @Test
    void thingsOfOneNameAreToldApartByTheirNamespaces(@TempDir Path folder) throws IOException {
        Path model = Files.writeString(folder.resolve("model.ttl"), """
            @prefix brick: <https://brickschema.org/schema/Brick#> .
            @prefix north: <urn:campus/north#> .
            @prefix south: <urn:campus/south#> .
            north:AHU1 brick:feeds north:VAV1 ; brick:hasPoint north:temp .
            south:AHU1 brick:feeds south:VAV2 .
            north:VAV1 brick:hasPoint north:damper .
            south:VAV2 brick:hasPoint south:damper .
            """);
        SiteDraft draft = new SiteDraft("h");

        BrickImport.read(model, draft);

        assertThat(draft.tables().get("devices.csv"))
                .containsPattern("h/AHU1-north,.*,VAV1")
                .containsPattern("h/VAV1,.*,AHU1-north")
                .containsPattern("h/VAV2,.*,AHU1-south");
    }
}
