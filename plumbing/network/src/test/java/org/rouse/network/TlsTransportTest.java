package org.rouse.network;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rouse.platform.VirtualClock;

@Timeout(60)
class TlsTransportTest {
    private static final String ONE = "coordinator-1";
    private static final String TWO = "coordinator-2";
    private static final String GATEWAY = "b1/c1/gw";
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private final ThreadLoop loop =
            Reactor.start("test", 2, ThreadLoop.SHORT_NAP).loop();
    private final Network network = new Network(loop, 2);
    private Path scratch;
    private Path cluster;
    private TlsTransport one;
    private BlockingQueue<Received> atOne;

    @BeforeEach
    void startOne(@TempDir Path folder) throws IOException {
        scratch = folder;
        cluster = init("cluster");
        one = coordinator(1, ANY_PORT, Map.of());
        atOne = inbox(one);
    }

    @AfterEach
    void stop() {
        network.close();
        loop.close();
    }

    @Test
    void aRevokedCertificateIsShutOutAndARenewedOneEndsEveryEarlierOne() throws Exception {
        TlsTransport first = renewedGateway(false);
        sendUntilHeard(first, atOne);
        one.admitFrom(Map.of(GATEWAY, 1), Map.of());
        assertTurnedAway(first);

        TlsTransport second = renewedGateway(true);
        sendUntilHeard(second, atOne);
        TlsTransport third = renewedGateway(true);
        third.send(ONE, "box", bytes(1));
        await(() -> one.renewalsSeen().equals(Map.of(GATEWAY, 2)));
        third.close();
        assertTurnedAway(second);
    }

    @Test
    void connectionsBeyondALanesShareGetThreadsOfTheirOwnAndKeepTheirOrder() throws Exception {
        List<String> names =
                IntStream.range(0, 7).mapToObj(cell -> "b2/c" + cell + "/gw").toList();
        Credentials.open(cluster).issueGateways(names.stream().collect(Collectors.toMap(name -> name, List::of)));
        try (ThreadLoop wide = Reactor.start("wide", 6, ThreadLoop.SHORT_NAP).loop();
                Network laned = new Network(wide, 2, 2)) {
            TlsTransport two = laned.coordinator(
                    NodeCredentials.load(Credentials.coordinatorFolder(cluster, 2)), ANY_PORT, Map.of());
            two.listen("box", wide, (from, message) -> two.send(from, "box", message));
            Map<TlsTransport, BlockingQueue<Received>> echoes = new HashMap<>();
            for (String name : names) {
                TlsTransport gateway = network.gateway(
                        NodeCredentials.load(Credentials.gatewayFolder(cluster, name)), Map.of(TWO, two.address()));
                echoes.put(gateway, inbox(gateway));
            }

            // One at a time, so that each echo meets its lane napping, blocked or between the two.
            for (int number = 0; number < 300; number++) {
                for (TlsTransport gateway : echoes.keySet()) {
                    gateway.send(TWO, "box", bytes(number));
                }
                for (BlockingQueue<Received> echoed : echoes.values()) {
                    assertThat(echoed.take().number()).isEqualTo(number);
                }
            }

            assertThat(laned.lanes.count()).isEqualTo(3);
        }
        await(() -> Thread.getAllStackTraces().keySet().stream()
                .noneMatch(thread -> thread.getName().startsWith("sockets-")));
    }

    @Test
    void aGatewayThatIsToldOfARevocationAsItStartsSendsThatCoordinatorNothing() throws Exception {
        TlsTransport gateway = renewedGateway(false);
        gateway.admitFrom(Map.of(ONE, 1), Map.of());

        gateway.send(ONE, "box", bytes(1));
        await(() -> gateway.droppedMessages() > 0);

        assertThat(atOne).isEmpty();
    }

    @Test
    void aRenewalThatWasIssuedBeforeTheRevocationIsShutOutAndIsNoRenewal() throws Exception {
        TlsTransport unused = renewedGateway(true);
        long issuedS = Authority.issuedS(NodeCredentials.readCertificate(Credentials.gatewayFolder(cluster, GATEWAY)));
        one.admitFrom(Map.of(GATEWAY, 1), Map.of(GATEWAY, issuedS - 1));
        sendUntilHeard(unused, atOne);

        one.admitFrom(Map.of(GATEWAY, 1), Map.of(GATEWAY, issuedS));
        assertTurnedAway(unused);
        assertThat(one.renewalsSeen()).isEmpty();
    }

    @Test
    void aNodeKnowsWhenItsOwnCertificateExpiresAndThatOfANodeThatHasConnected() throws Exception {
        sendUntilHeard(renewedGateway(false), atOne);

        assertThat(one.certificateExpiries())
                .containsKey(ONE)
                .containsEntry(
                        GATEWAY,
                        NodeCredentials.readCertificate(Credentials.gatewayFolder(cluster, GATEWAY))
                                .getNotAfter()
                                .toInstant());
    }

    @Test
    void aGatewayBeginsNoMoreHandshakesWhileSixHangAndGoesOnWhenOneEnds() throws Exception {
        try (ServerSocket mute = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            Map<String, InetSocketAddress> addresses = new HashMap<>(Map.of(ONE, one.address()));
            IntStream.rangeClosed(2, 7)
                    .forEach(number ->
                            addresses.put("coordinator-" + number, (InetSocketAddress) mute.getLocalSocketAddress()));
            TlsTransport gateway =
                    network.gateway(NodeCredentials.load(Credentials.gatewayFolder(cluster, GATEWAY)), addresses);
            IntStream.rangeClosed(2, 7).forEach(number -> gateway.send("coordinator-" + number, "box", bytes(1)));
            await(() -> gateway.handshakes.get() == 6);

            gateway.send(ONE, "box", bytes(1));
            await(() -> gateway.droppedMessages() == 1);
            assertThat(atOne).isEmpty();

            mute.accept().close();
            sendUntilHeard(gateway, atOne);
        }
    }

    private TlsTransport renewedGateway(boolean renews) throws IOException {
        if (renews) {
            Credentials.open(cluster).renewGateway(GATEWAY);
        }
        return network.gateway(
                NodeCredentials.load(Credentials.gatewayFolder(cluster, GATEWAY)), Map.of(ONE, one.address()));
    }

    /** It dials again and again, and nothing that it sends from now on arrives. */
    private void assertTurnedAway(TlsTransport sender) throws InterruptedException {
        long broken = one.brokenConnections();
        for (int tries = 0; tries < 4_000 && one.brokenConnections() < broken + 3; tries++) {
            sender.send(ONE, "box", bytes(2));
            Thread.sleep(5);
        }
        assertThat(one.brokenConnections()).isGreaterThanOrEqualTo(broken + 3);
        assertThat(atOne).noneMatch(received -> received.number() == 2);
        sender.close();
    }

    @Test
    void messagesArriveInOrderUnderTheSendersCertifiedName() throws Exception {
        TlsTransport two = coordinator(2, ANY_PORT, Map.of(ONE, one.address()));
        for (int number = 0; number < 50_000; number++) {
            two.send(ONE, "box", bytes(number));
        }
        for (int number = 0; number < 50_000; number++) {
            Received received = atOne.take();
            assertThat(received.from()).isEqualTo(TWO);
            assertThat(received.number()).isEqualTo(number);
        }
    }

    @Test
    void aCoordinatorIsGoneOnlyWhileItsMachineRefusesConnections() throws Exception {
        InetSocketAddress address = one.address();
        TlsTransport two = coordinator(2, ANY_PORT, Map.of(ONE, address));
        sendUntilHeard(two, atOne);
        one.isolateFrom(node -> true);
        assertThat(two.isGone(ONE)).isFalse();

        one.close();
        await(() -> two.isGone(ONE));

        sendUntilHeard(two, inbox(coordinator(1, address, Map.of())));
        assertThat(two.isGone(ONE)).isFalse();
    }

    @Test
    void aGatewayIsGoneOnceItsConnectionHasClosed() throws Exception {
        assertThat(one.isGone(GATEWAY)).isFalse();
        TlsTransport gateway = gateway(cluster, Map.of(ONE, one.address()));
        sendUntilHeard(gateway, atOne);
        assertThat(one.isGone(GATEWAY)).isFalse();

        gateway.close();
        await(() -> one.isGone(GATEWAY));
    }

    @Test
    void aNodeThatCouldNotOpenASocketDialsAgain() throws Exception {
        TlsTransport two = coordinator(2, ANY_PORT, Map.of());
        AtomicInteger sockets = new AtomicInteger();
        ChannelFactory<Channel> scarce = () -> {
            if (sockets.incrementAndGet() == 1) {
                throw new ChannelException("Too many open files");
            }
            return SocketKind.best().dialled().newChannel();
        };
        Bootstrap bootstrap =
                new Bootstrap().group(network.dialler().config().group()).channelFactory(scarce);
        Dialler dialler = new Dialler(two, bootstrap, new RemoteNode(ONE, two), one.address());

        do {
            dialler.send("box", bytes(1));
        } while (atOne.poll(50, MILLISECONDS) == null);

        assertThat(sockets).hasValueGreaterThan(1);
    }

    @Test
    void aGatewayIsAnsweredOnItsOwnConnection() throws Exception {
        TlsTransport gateway = gateway(cluster, Map.of(ONE, one.address()));
        BlockingQueue<Received> atGateway = inbox(gateway);
        gateway.send(ONE, "box", bytes(1));
        one.send(atOne.take().from(), "box", bytes(2));
        assertThat(atGateway.take()).isEqualTo(new Received(ONE, ByteBuffer.wrap(bytes(2))));
    }

    @Test
    void aNodeReachesItselfEvenWhenIsolated() throws Exception {
        one.isolateFrom(node -> true);
        one.send(ONE, "box", bytes(7));
        assertThat(atOne.take().number()).isEqualTo(7);
    }

    @Test
    void theLargestMessageArrivesWholeAndALargerOneIsDropped() throws Exception {
        TlsTransport two = coordinator(2, ANY_PORT, Map.of(ONE, one.address()));
        byte[] largest = new byte[64 << 20];
        new Random(1).nextBytes(largest);
        two.send(ONE, "box", new byte[largest.length + 1]);
        two.send(ONE, "box", largest);
        assertThat(atOne.take().message().equals(ByteBuffer.wrap(largest))).isTrue();
        assertThat(two.droppedMessages()).isEqualTo(1);
    }

    @Test
    void isolationLosesBothWaysUntilItEnds() throws Exception {
        TlsTransport two = coordinator(2, ANY_PORT, Map.of(ONE, one.address()));
        BlockingQueue<Received> atTwo = inbox(two);
        one.isolateFrom(TWO::equals);
        two.send(ONE, "box", bytes(1));
        await(() -> one.droppedMessages() == 1);
        one.send(TWO, "box", bytes(1));

        one.isolateFrom(node -> false);
        two.send(ONE, "box", bytes(2));
        one.send(TWO, "box", bytes(2));
        assertThat(atOne.take().number()).isEqualTo(2);
        assertThat(atTwo.take().number()).isEqualTo(2);
    }

    @Test
    void aCoordinatorIsReachedAgainAfterItRestartsOrMoves() throws Exception {
        InetSocketAddress address = one.address();
        TlsTransport gateway = gateway(cluster, Map.of(ONE, address));
        sendUntilHeard(gateway, atOne);

        one.close();
        TlsTransport restarted = coordinator(1, address, Map.of());
        sendUntilHeard(gateway, inbox(restarted));

        TlsTransport moved = coordinator(1, ANY_PORT, Map.of());
        gateway.setCoordinators(Map.of(ONE, moved.address()));
        sendUntilHeard(gateway, inbox(moved));
    }

    @Test
    void aNodeOfAnotherClusterIsTurnedAway() throws Exception {
        Path other = init("other");
        // It trusts this cluster, so that the refusal is the listener's.
        Files.copy(
                cluster.resolve("client/ca.pem"),
                Credentials.gatewayFolder(other, GATEWAY).resolve("ca.pem"),
                StandardCopyOption.REPLACE_EXISTING);
        gateway(other, Map.of(ONE, one.address())).send(ONE, "box", bytes(1));
        await(() -> one.brokenConnections() > 0);
        assertThat(atOne).isEmpty();
    }

    @Test
    void nothingIsSentToACoordinatorUnderAnothersName() throws Exception {
        TlsTransport gateway = gateway(cluster, Map.of(TWO, one.address()));
        gateway.send(TWO, "box", bytes(1));
        await(() -> gateway.droppedMessages() == 1);
        assertThat(gateway.brokenConnections()).isPositive();
        assertThat(atOne).isEmpty();
    }

    @Test
    void aGatewaysCredentialsCannotStartACoordinator() {
        assertThatThrownBy(() -> network.coordinator(gatewayCredentials(cluster), ANY_PORT, Map.of()))
                .hasMessageContaining("is not a coordinator");
    }

    @Test
    void aCallerWithoutTlsOrWithoutACertificateIsHungUpOn() throws Exception {
        try (Socket plain = new Socket(one.address().getAddress(), one.address().getPort())) {
            writeFrame(plain, 4);
            awaitHangUp(plain);
        }
        try (Socket nameless = rawTls(false)) {
            writeFrame(nameless, 4);
            awaitHangUp(nameless);
        } catch (IOException refusedBeforeTheWrite) {
            await(() -> one.brokenConnections() > 1);
        }
        assertThat(loop.call(atOne::size).get()).isZero();
    }

    @Test
    void aGatewayThatAnnouncesTooLargeAMessageIsHungUpOn() throws Exception {
        try (Socket socket = rawTls(true)) {
            writeFrame(socket, 4);
            assertThat(atOne.take().from()).isEqualTo(GATEWAY);
            writeFrame(socket, (1 << 20) + 1);
            while (one.brokenConnections() == 0) {
                // Signs of life, so that only the size can be what ends it.
                writeQuietly(socket);
                Thread.sleep(10);
            }
            assertThat(atOne).isEmpty();
        }
    }

    @Test
    void aPeerThatStopsReadingCostsBoundedMemoryAndIsThenGivenUp() throws Exception {
        try (Socket frozen = rawTls(true)) {
            writeFrame(frozen, 4);
            atOne.take();
            byte[] megabyte = new byte[1 << 20];
            for (int sent = 0; sent < 200; sent++) {
                one.send(GATEWAY, "box", megabyte);
            }
            assertThat(one.droppedMessages()).isGreaterThan(150);
            await(() -> one.brokenConnections() > 0);
        }
    }

    @Test
    void manyStuckMailboxesTogetherTakeOnlyAShareOfTheHeapAndAnotherStillGetsItsMessage() throws Exception {
        byte[] megabyte = new byte[1 << 20];
        long heapMib = Runtime.getRuntime().maxMemory() >> 20;
        for (long sent = 0; sent < heapMib; sent++) {
            if (sent % 100 == 0) {
                one.listen("stuck" + sent / 100, new VirtualClock(0), (from, message) -> {});
            }
            one.send(ONE, "stuck" + sent / 100, megabyte);
        }
        one.send(ONE, "box", bytes(1));

        assertThat(heapMib - one.droppedMessages()).isBetween(heapMib / 5, heapMib / 3);
        assertThat(atOne.take()).isNotNull();
    }

    private Path init(String name) throws IOException {
        Credentials credentials = Credentials.create(scratch.resolve(name), secret -> "hash");
        credentials.issueCoordinator(1, List.of());
        credentials.issueCoordinator(2, List.of());
        credentials.issueGateways(Map.of(GATEWAY, List.of(GATEWAY)));
        return scratch.resolve(name);
    }

    private TlsTransport coordinator(int number, InetSocketAddress listen, Map<String, InetSocketAddress> others)
            throws IOException {
        return network.coordinator(
                NodeCredentials.load(Credentials.coordinatorFolder(cluster, number)), listen, others);
    }

    private TlsTransport gateway(Path folder, Map<String, InetSocketAddress> coordinators) throws IOException {
        return network.gateway(gatewayCredentials(folder), coordinators);
    }

    private static NodeCredentials gatewayCredentials(Path folder) throws IOException {
        return NodeCredentials.load(Credentials.gatewayFolder(folder, GATEWAY));
    }

    private BlockingQueue<Received> inbox(TlsTransport transport) {
        BlockingQueue<Received> inbox = new LinkedBlockingQueue<>();
        transport.listen("box", loop, (from, message) -> inbox.add(new Received(from, ByteBuffer.wrap(message))));
        return inbox;
    }

    private SSLSocket rawTls(boolean withCertificate) throws Exception {
        NodeCredentials gateway = gatewayCredentials(cluster);
        KeyStore trusted = KeyStore.getInstance("JKS");
        trusted.load(null, null);
        trusted.setCertificateEntry("ca", gateway.authority());
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trusted);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(withCertificate ? gateway.keyManagers().getKeyManagers() : null, trust.getTrustManagers(), null);
        return (SSLSocket) context.getSocketFactory()
                .createSocket(one.address().getAddress(), one.address().getPort());
    }

    private static void writeFrame(Socket socket, int announcedBytes) throws IOException {
        socket.getOutputStream()
                .write(ByteBuffer.allocate(14)
                        .put((byte) 1)
                        .putShort((short) 3)
                        .putInt(announcedBytes)
                        .put("box".getBytes(StandardCharsets.UTF_8))
                        .array());
    }

    private static void writeQuietly(Socket socket) {
        try {
            socket.getOutputStream().write(0);
        } catch (IOException hungUp) {
            // Which is what the caller waits for.
        }
    }

    private static void awaitHangUp(Socket socket) {
        try {
            socket.getInputStream().readAllBytes();
        } catch (IOException reset) {
            // Also a way to hang up.
        }
    }

    private static void sendUntilHeard(TlsTransport sender, BlockingQueue<Received> inbox) throws InterruptedException {
        Received heard = null;
        while (heard == null) {
            sender.send(ONE, "box", bytes(1));
            heard = inbox.poll(20, MILLISECONDS);
        }
        assertThat(heard.from()).isEqualTo(sender.self());
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(5);
        }
    }

    private static byte[] bytes(int number) {
        return ByteBuffer.allocate(4).putInt(number).array();
    }

    private record Received(String from, ByteBuffer message) {
        int number() {
            return message.getInt(0);
        }
    }
}
