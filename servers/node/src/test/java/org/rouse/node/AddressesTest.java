package org.rouse.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.site.Mistake;
import org.rouse.site.Place;
import org.rouse.site.SiteMistakes;

class AddressesTest {
    @Test
    void aClusterFileGivesEachCoordinatorsAddress(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(
                folder.resolve("cluster.csv"),
                "coordinator,address\ncoordinator-1,127.0.0.1:7501\ncoordinator-2,[::1]:7502\n");

        assertThat(ClusterFile.read(file).addresses().values())
                .extracting(address -> address.getAddress().getHostAddress() + " " + address.getPort())
                .containsExactly("127.0.0.1 7501", "0:0:0:0:0:0:0:1 7502");
    }

    @Test
    void aHostThatCannotBeFoundIsNoMistake(@TempDir Path folder) throws IOException {
        // No name server is asked about this one.
        Path file = Files.writeString(
                folder.resolve("cluster.csv"),
                "coordinator,address\ncoordinator-1,[1:2]:7501\ncoordinator-2,localhost:7502\n");

        ClusterFile cluster = ClusterFile.read(file);

        assertThat(cluster.addresses().values())
                .extracting(InetSocketAddress::isUnresolved)
                .containsExactly(true, false);
        assertThat(cluster.warnings()).singleElement().asString().contains("coordinator-1", "cannot be found");
    }

    @Test
    void aClusterFileMayGiveSitesAndRooms(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("cluster.csv"), """
                coordinator,address,Site,Room
                coordinator-1,127.0.0.1:7501,,East
                coordinator-2,127.0.0.1:7502,North,
                coordinator-3,127.0.0.1:7503, north ,east
                """);

        assertThat(ClusterFile.read(file).places().values())
                .containsExactly(new Place("", "East"), new Place("North", ""), new Place("North", "East"));
    }

    @Test
    void everyMistakeInAClusterFileIsReportedWithItsLine(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("cluster.csv"), """
                coordinator,address
                coordinator-1,127.0.0.1:7501
                coordinator-1,127.0.0.1:7502
                boss,127.0.0.1:7503
                coordinator-4,127.0.0.1
                coordinator-5,127.0.0.1:70000
                """);

        assertThatThrownBy(() -> ClusterFile.read(file))
                .isInstanceOfSatisfying(
                        SiteMistakes.class,
                        e -> assertThat(e.mistakes()).extracting(Mistake::line).containsExactly(3L, 4L, 5L, 6L));
    }
}
