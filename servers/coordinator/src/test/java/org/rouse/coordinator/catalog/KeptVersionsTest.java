package org.rouse.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.proto.CatalogFact;
import org.rouse.coordinator.proto.Directory;
import org.rouse.knownbugs.KnownBug;

class KeptVersionsTest {
    @Test
    @KnownBug(name = "large-site-keeps-few-versions", failsWith = "the versions kept")
    void aLargeSiteKeepsAsManyVersionsAsASmallOne() {
        CatalogState catalog = new CatalogState(Directory.getDefaultInstance());
        ByteString source = ByteString.copyFrom(new byte[5 << 20]);
        for (int version = 1; version <= 50; version++) {
            CatalogFact.Builder fact = CatalogFact.newBuilder();
            fact.getSiteBuilder().getSiteBuilder().setVersion(version).setSource(source);
            catalog.apply(fact.build());
        }

        assertThat(catalog.sites().size()).as("the versions kept").isEqualTo(50);
    }
}
