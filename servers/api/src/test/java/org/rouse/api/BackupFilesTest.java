package org.rouse.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rouse.client.Maintenance;
import org.rouse.client.Paused;
import org.rouse.client.RouseClient;
import org.rouse.messages.proto.KeyAnswer;
import org.rouse.messages.proto.Mended;
import org.rouse.messages.proto.ShardReply;
import org.rouse.network.Credentials;
import org.rouse.site.SiteFiles;

class BackupFilesTest extends ApiFixture {
    private static final SiteFiles SITE = SiteFiles.of(Map.of(
            SiteFiles.GATEWAYS,
            "gateway\n",
            SiteFiles.DEVICES,
            "device,gateway,wake_period_s,on_demand\n",
            SiteFiles.POINTS,
            "device,point,role,type\n",
            "rules/all.rules",
            "bag b1/notes\n"));

    private List<KeyAnswer> savedAnswers = List.of();
    private List<String> savedDevices = List.of();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBackupIsTakenAndRestoredThroughFilesThatAKilledNodeCouldNotLeave(boolean tls) throws Exception {
        cluster.buildings = List.of("b1");
        cluster.site = SITE;
        Maintenance maintenance = new RouseClient(
                        List.of(start(cluster, tls, ApiLimits.DEFAULT).url()),
                        "admin-secret",
                        Credentials.authorityCertificate(Credentials.clientFolder(scratch.resolve("cluster"))))
                .maintenance();
        Path file = scratch.resolve("campus.backup");

        try (SeekableByteChannel saved =
                Files.newByteChannel(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            assertThat(whileObeying(() -> maintenance.backUp(saved))).isEqualTo(Files.size(file));
        }
        cluster.site = SiteFiles.of(Map.of());

        assertThat(whileObeying(() -> maintenance.restore(file)))
                .extracting(Paused::building)
                .containsExactly("b1");
        assertThat(cluster.site).isEqualTo(SITE);
    }

    @ParameterizedTest
    @ValueSource(ints = {-2, 2})
    void aCoordinatorWhoseClockDiffersFromTheClientsRestoresNothing(int hours) throws Exception {
        cluster.buildings = List.of("b1");
        cluster.site = SITE;
        Path file = scratch.resolve("campus.backup");
        try (SeekableByteChannel saved =
                Files.newByteChannel(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            whileObeying(() -> client("admin").maintenance().backUp(saved));
        }
        cluster.site = SiteFiles.of(Map.of());
        HttpRequest restore = request("admin", "/v1/backup")
                .header(
                        "Date",
                        DateTimeFormatter.RFC_1123_DATE_TIME.format(
                                ZonedDateTime.now(ZoneOffset.UTC).plusHours(hours)))
                .PUT(HttpRequest.BodyPublishers.ofFile(file))
                .build();

        HttpResponse<String> answer = whileObeying(() ->
                HTTP.sendAsync(restore, HttpResponse.BodyHandlers.ofString()).join());

        assertThat(answer.statusCode()).isEqualTo(400);
        assertThat(answer.body()).contains(hours > 0 ? "s behind this machine's" : "s ahead of this machine's");
        assertThat(cluster.site.files()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {-2, 2})
    void anotherCoordinatorsWrongClockStopsARestore(int minutes) throws Exception {
        cluster.buildings = List.of("b1");
        cluster.site = SITE;
        Path file = scratch.resolve("campus.backup");
        try (SeekableByteChannel saved =
                Files.newByteChannel(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            whileObeying(() -> client("admin").maintenance().backUp(saved));
        }
        cluster.site = SiteFiles.of(Map.of());
        cluster.othersAhead = Duration.ofMinutes(minutes);

        assertThatThrownBy(
                        () -> whileObeying(() -> client("admin").maintenance().restore(file)))
                .hasMessageContaining(minutes < 0 ? "s behind this machine's" : "s ahead of this machine's");
        assertThat(cluster.site.files()).isEmpty();
    }

    @Test
    void aBackupFromTheMiddleOfAnUpgradeSuitsTheNodesThatAreStillOld() throws Exception {
        cluster.buildings = List.of("b1");
        cluster.site = SITE;
        Maintenance maintenance = client("admin").maintenance();
        Path file = scratch.resolve("campus.backup");
        try (SeekableByteChannel saved =
                Files.newByteChannel(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            whileObeying(() -> maintenance.backUp(saved));
        }

        try (DataInputStream plain = new DataInputStream(new GZIPInputStream(Files.newInputStream(file)))) {
            assertThat(plain.readInt()).as("the format").isEqualTo(3);
        }
        assertThat(whileObeying(() -> maintenance.restore(file))).hasSize(1);
    }

    /** The fake cluster has version 3: old-backup-runs-stages-at-once. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldBackupThatUsesThenIsRestoredOnlyWithConsent(boolean byAClient) throws Exception {
        cluster.buildings = List.of("b1");
        Map<String, String> files = new HashMap<>(SITE.files());
        if (byAClient) {
            KeyAnswer.Builder staged = KeyAnswer.newBuilder();
            staged.getDecisionBuilder().addOpsBuilder().setStage(1);
            savedAnswers = List.of(staged.build());
        } else {
            files.put("devices.csv", "device,gateway,wake_period_s,on_demand\nb1/fan,b1/gw,1,yes\n");
            files.put("gateways.csv", "gateway\nb1/gw\n");
            files.put("points.csv", "device,point,role,type,initial\nb1/fan,speed,actuator,number,0\n");
            files.put(
                    "rules/then.rules",
                    "rule r; when; get b1/notes (1); do; put b1/fan (\"speed\", 1); then; put b1/notes (2); end");
            savedDevices = List.of("b1/fan");
        }
        cluster.site = SiteFiles.of(files);
        Maintenance maintenance = client("admin").maintenance();
        Path file = scratch.resolve("campus.backup");
        try (SeekableByteChannel saved =
                Files.newByteChannel(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            whileObeying(() -> maintenance.backUp(saved));
        }
        cluster.site = SiteFiles.of(Map.of());

        assertThatThrownBy(() -> whileObeying(() -> maintenance.restore(file)))
                .hasMessageContaining("--stages-at-once");
        assertThat(cluster.site.files()).isEmpty();

        List<String> lacks = new ArrayList<>();
        assertThat(whileObeying(() -> maintenance.restore(file, true, lacks::addAll)))
                .hasSize(1);
        assertThat(lacks).contains("the order of stages that waited after then");
    }

    /** Plays the shard, and at each order looks for a temporary file that this process has open under its name. */
    private <T> T whileObeying(Supplier<T> request) throws Exception {
        Mended.Builder answer = Mended.newBuilder().setTicket(1);
        answer.getPauseBuilder().setEpoch(1);
        answer.getImageBuilder().setBuilding("b1");
        answer.getPageBuilder().setBuilding("b1").setLast(true).addBagsBuilder().setName("b1/notes");
        answer.getPageBuilder().addAllAnswers(savedAnswers);
        savedDevices.forEach(name ->
                answer.getImageBuilder().addDevicesBuilder().getUnitBuilder().setDevice(name));
        CompletableFuture<T> done = CompletableFuture.supplyAsync(request, task -> new Thread(task).start());
        while (!done.isDone()) {
            FakeCoordinator.Asked order = cluster.asked.poll(10, TimeUnit.MILLISECONDS);
            if (order != null) {
                assertThat(openFiles()).noneMatch(name -> name.matches(".*/rouse-\\d+\\.backup"));
                order.answer(ShardReply.newBuilder().setMended(answer));
            }
        }
        return done.get();
    }

    /** Linux adds "(deleted)" to the name of one that is gone. Other systems show none. */
    private static List<String> openFiles() throws IOException {
        Path handles = Path.of("/proc/self/fd");
        try (Stream<Path> open = Files.isDirectory(handles) ? Files.list(handles) : Stream.empty()) {
            return open.map(BackupFilesTest::target).toList();
        }
    }

    private static String target(Path handle) {
        try {
            return Files.readSymbolicLink(handle).toString();
        } catch (IOException closedMeanwhile) {
            return "";
        }
    }
}
