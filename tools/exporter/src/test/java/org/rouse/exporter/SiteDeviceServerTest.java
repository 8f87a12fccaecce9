package org.rouse.exporter;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rouse.bacnet.codec.Apdu;
import org.rouse.bacnet.codec.BacnetError;
import org.rouse.bacnet.codec.CovNotification;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.codec.ReadMultiple;
import org.rouse.bacnet.codec.ReadProperty;
import org.rouse.bacnet.codec.SubscribeCov;
import org.rouse.bacnet.codec.Tag;
import org.rouse.bacnet.codec.WriteProperty;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.client.Device;
import org.rouse.client.Hold;
import org.rouse.client.OpenAlarm;
import org.rouse.client.Transaction;
import org.rouse.exporter.FrontEndWrites.Fate;
import org.rouse.platform.VirtualClock;
import org.rouse.rules.Fitness;
import org.rouse.site.ListedPoint;
import org.rouse.site.UdpAddress;

class SiteDeviceServerTest {
    private static final BacnetAddress DESK = address("10.0.0.5");
    private static final BacnetAddress OTHER_DESK = address("10.0.0.6");
    private static final ObjectId OPEN = new ObjectId(1, 1);
    private static final ObjectId CLOSED = new ObjectId(1, 2);
    private static final ObjectId SWITCH = new ObjectId(4, 1);
    private static final ObjectId HEALTH = new ObjectId(13, 1);
    private static final ObjectId ALARMS = new ObjectId(0, 1);

    private long startUs;
    private VirtualClock clock;
    private final List<Apdu> sent = new ArrayList<>();
    private final List<Transaction> submitted = new ArrayList<>();
    private final Queue<Consumer<Fate>> running = new ArrayDeque<>();
    private final List<String> logged = new ArrayList<>();
    private final Path unsettledWrites;
    private Consumer<Runnable> settling = Runnable::run;
    private SiteDeviceServer server;

    SiteDeviceServerTest(@TempDir Path folder) {
        unsettledWrites = folder.resolve("writes");
        start();
    }

    /** The timers of an earlier server end with its clock. */
    private void start() {
        clock = new VirtualClock(startUs);
        server = new SiteDeviceServer(
                9,
                Set.of("10.0.0.5", "10.0.0.6"),
                new FrontEndWrites.Submitter() {
                    @Override
                    public void submit(Transaction transaction, String why, long untilUs, Consumer<Fate> then) {
                        submitted.add(transaction);
                        running.add(then);
                    }

                    @Override
                    public void settle(Transaction transaction, Runnable then) {
                        settling.accept(then);
                    }
                },
                new UnsettledWrites(unsettledWrites, logged::add),
                clock,
                (to, apdu) -> sent.add(apdu));
        clock.advance(0);
        List<ListedPoint> points = ListedPoint.readAll(
                "device,point,role,type,min,max,bacnet_open_s\nh/d,open,actuator,number,0,100,600\nh/d,closed,actuator,number\nh/d,on,actuator,boolean,,,600");
        server.show(
                Map.of(
                        OPEN,
                        new ServedPoint(points.get(0)),
                        CLOSED,
                        new ServedPoint(points.get(1)),
                        SWITCH,
                        new ServedPoint(points.get(2)),
                        HEALTH,
                        new ServedObject.DeviceHealth("h/d"),
                        ALARMS,
                        new ServedObject.AlarmCount("h")),
                1);
        tell("ok", 20);
    }

    @Test
    void aWriteToALatchedOutputIsDenied() {
        write(DESK, 1, Tag.ofReal(55.5f), 8);

        running.remove().accept(Fate.LATCHED);

        assertThat(sent).containsExactly(new Apdu.Failed(1, WriteProperty.SERVICE, BacnetError.WRITE_ACCESS_DENIED));
    }

    @Test
    void aWriteIsOneTimedHoldHoweverOftenItComesAndIsAcknowledgedOnlyOnceCommitted() {
        write(DESK, 1, Tag.ofReal(55.5f), 8);
        write(DESK, 1, Tag.ofReal(55.5f), 8);
        assertThat(sent).isEmpty();

        running.remove().accept(Fate.COMMITTED);

        assertThat(sent).containsExactly(new Apdu.SimpleAck(1, WriteProperty.SERVICE));
        assertThat(submitted)
                .map(each -> each.priority() + " " + each.lines())
                .containsExactly("manual hold h/d (\"open\", 55.5) for 600000ms as client:bacnet:10.0.0.5:8");
    }

    /** bacnet-renewed-write-is-dropped */
    @ParameterizedTest
    @CsvSource({"COMMITTED, false", "NOT_COMMITTED, false", "UNKNOWN, false", "COMMITTED, true", "UNKNOWN, true"})
    void theSameRequestIsANewWriteOnceTheFirstHasEnded(Fate fate, boolean restarts) {
        write(DESK, 1, Tag.ofReal(55), 8);
        running.remove().accept(fate);
        sent.clear();
        if (restarts) {
            start();
        }

        write(DESK, 1, Tag.ofReal(55), 8);
        assertThat(sent).isEmpty();
        running.remove().accept(Fate.COMMITTED);

        assertThat(submitted).map(Transaction::key).hasSize(2).doesNotHaveDuplicates();
        assertThat(sent).containsExactly(new Apdu.SimpleAck(1, WriteProperty.SERVICE));
        assertThat(unsettledWrites).isEmptyDirectory();
    }

    @Test
    void aWriteThatMayStillCommitGetsNoAnswerAndNorDoesItsRepeat() {
        settling = then -> {};
        write(DESK, 1, Tag.ofReal(1), 16);
        running.remove().accept(Fate.UNKNOWN);

        write(DESK, 1, Tag.ofReal(1), 16);

        assertThat(sent).isEmpty();
        assertThat(submitted).hasSize(1);
    }

    @Test
    void aWriteIsNotAcknowledgedUnderAnInvokeIdThatALaterOneHasTaken() {
        write(DESK, 1, Tag.ofReal(1), 8);
        write(DESK, 1, Tag.ofReal(2), 8);

        running.remove().accept(Fate.COMMITTED);
        running.remove().accept(Fate.NOT_COMMITTED);

        assertThat(sent).containsExactly(new Apdu.Failed(1, WriteProperty.SERVICE, BacnetError.OPERATIONAL_PROBLEM));
    }

    @Test
    void aWriteThatTheLastReleaseLeftIsSettled() throws IOException {
        Files.writeString(
                Files.createDirectories(unsettledWrites).resolve("10.0.0.5-47808-1"),
                "1800000000000000 bacnet-1 10000 manual\nhold h/d (\"open\", 5) for 1ms as client:bacnet:10.0.0.5:8\n0c\n");

        start();

        assertThat(unsettledWrites).isEmptyDirectory();
    }

    @Test
    void anAnalogOutputTakesOnlyARealAndABinaryOneOnlyAnEnumeration() {
        List<Tag> values = List.of(Tag.ofReal(1), Tag.ofEnumerated(1), Tag.ofUnsigned(1), Tag.of(true), Tag.of("1"));
        for (ObjectId object : List.of(OPEN, SWITCH)) {
            for (Tag value : values) {
                sent.clear();
                server.receive(
                        DESK,
                        Apdu.Confirmed.of(
                                1,
                                WriteProperty.SERVICE,
                                WriteProperty.of(object, value, 8).encode()));
                if (!running.isEmpty()) {
                    running.remove().accept(Fate.COMMITTED);
                }

                assertThat(sent)
                        .containsExactly(
                                value.equals(values.get(object.equals(OPEN) ? 0 : 1))
                                        ? new Apdu.SimpleAck(1, WriteProperty.SERVICE)
                                        : new Apdu.Failed(1, WriteProperty.SERVICE, BacnetError.INVALID_DATA_TYPE));
            }
        }
    }

    /** later-hold-beats-a-bacnet-write. The newest hold of a priority wins, and those of rules and people show in slots 8 and 11. */
    @ParameterizedTest
    @CsvSource({"3,", "4,", "5,", "7,", "8, manual", "9, manual", "10, manual", "11, normal", "16, normal"})
    void noWriteIsTakenThatALaterHoldInALowerSlotWouldBeat(int slot, @Nullable String priority) {
        write(DESK, 1, Tag.ofReal(1), slot);

        assertThat(submitted)
                .map(Transaction::priority)
                .isEqualTo(Stream.ofNullable(priority).toList());
    }

    @Test
    void aRestartedServerDoesNotRefuseAWriteThatMayHaveCommitted() {
        settling = then -> {};
        write(DESK, 1, Tag.ofReal(55), 8);
        start();
        server.siteIsOutdated();

        write(DESK, 1, Tag.ofReal(55), 8);

        assertThat(sent).isEmpty();
    }

    @Test
    void aWriteThatCannotBeSavedStillRuns() throws IOException {
        Files.writeString(unsettledWrites, "no folder");

        write(DESK, 1, Tag.ofReal(55), 8);

        assertThat(submitted).hasSize(1);
        assertThat(logged).singleElement().asString().contains("cannot be used");
    }

    @ParameterizedTest
    @CsvSource({"paused", "halted"})
    void theValuesOfABuildingThatTakesNoSamplesHaveTheFaultFlag(String kind) {
        subscribe(OPEN, SubscribeCov.Notices.UNCONFIRMED);
        server.take(List.of(new OpenAlarm("c1", "h", kind, "h", "", null, 1)));
        tell("ok", 20);
        assertThat(read(HEALTH, PropertyRef.STATUS_FLAGS))
                .containsExactly(Tag.ofBits(4, List.of(PropertyRef.FAULT_FLAG)));

        server.take(List.of());
        server.heardFrom("h");

        assertThat(notices()).containsExactly("20.0", "20.0 fault", "20.0");
    }

    @Test
    void aWriteToAPausedBuildingIsRefusedAtOnce() {
        server.take(List.of(new OpenAlarm("c1", "h", "paused", "h", "", null, 1)));

        write(DESK, 1, Tag.ofReal(1), 8);

        assertThat(sent).containsExactly(new Apdu.Failed(1, WriteProperty.SERVICE, BacnetError.DEVICE_BUSY));
    }

    @Test
    void anInvokeIdThatHasBeenUsedForSomethingElseMakesANewWrite() {
        write(DESK, 0, Tag.ofReal(1), 8);
        assertThat(read(OPEN, PropertyRef.PRESENT_VALUE)).hasSize(1);

        write(DESK, 0, Tag.ofReal(1), 8);
        running.remove().accept(Fate.COMMITTED);

        assertThat(submitted).map(Transaction::key).hasSize(2).doesNotHaveDuplicates();
    }

    @Test
    void nullWaitsForTheWriteBeforeItAndReleasesOnlyWhatBacnetHoldsInItsSlot() {
        write(DESK, 1, Tag.ofReal(70), 8);
        write(OTHER_DESK, 1, Tag.NULL, 8);
        assertThat(submitted).hasSize(1);
        tell("ok", 20, hold(70, "client:bacnet:10.0.0.5:8", true), hold(60, "client:janitor", false));

        running.remove().accept(Fate.COMMITTED);

        assertThat(submitted.get(1).lines().lines())
                .containsExactly(
                        "release h/d (\"open\") as client:bacnet:10.0.0.6:8",
                        "release h/d (\"open\") as client:bacnet:10.0.0.5:8");
        assertThat(read(OPEN, PropertyRef.PRIORITY_ARRAY).get(7)).isEqualTo(Tag.ofReal(70));
        assertThat(read(OPEN, PropertyRef.PRESENT_VALUE)).containsExactly(Tag.ofReal(70));
        assertThat(read(OPEN, PropertyRef.RELINQUISH_DEFAULT)).containsExactly(Tag.ofReal(20));
    }

    @ParameterizedTest
    @CsvSource({
        "10.0.0.7, 1, 5, 8, write-access-denied",
        "10.0.0.5, 2, 5, 8, write-access-denied",
        "10.0.0.5, 1, 5, 1, write-access-denied",
        "10.0.0.5, 1, 101, 8, value-out-of-range",
        "10.0.0.5, 1, NaN, 8, invalid-data-type",
        "10.0.0.5, 3, 5, 8, unknown-object"
    })
    void aWriteThatIsNotAllowedStartsNothing(String from, int instance, float value, int slot, String error) {
        server.receive(
                address(from),
                Apdu.Confirmed.of(
                        1,
                        WriteProperty.SERVICE,
                        WriteProperty.of(new ObjectId(1, instance), Tag.ofReal(value), slot)
                                .encode()));

        assertThat(((Apdu.Failed) sent.get(0)).error()).hasToString(error);
        assertThat(submitted).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"3, 8, false", "8, 9, false", "12, 16, false", "9, 8, true", "8, 8, true", "8, 11, true"})
    void aWriteNeverTakesTheOutputFromAHigherSlot(int filled, int written, boolean runs) {
        tell("ok", 20, hold(0, "client:bacnet:10.0.0.6:" + filled, true));

        write(DESK, 1, Tag.ofReal(100), written);

        assertThat(submitted).hasSize(runs ? 1 : 0);
        assertThat(sent)
                .isEqualTo(
                        runs
                                ? List.of()
                                : List.of(new Apdu.Failed(1, WriteProperty.SERVICE, BacnetError.WRITE_ACCESS_DENIED)));
    }

    @ParameterizedTest
    @CsvSource({"COMMITTED, 1", "UNKNOWN, 1", "NOT_COMMITTED, 2"})
    void aHigherWriteCountsBeforeAnyLookHasShownItsHold(Fate fate, int transactions) {
        settling = then -> {};
        write(DESK, 1, Tag.ofReal(0), 8);
        write(OTHER_DESK, 1, Tag.ofReal(100), 9);

        running.remove().accept(fate);

        assertThat(submitted).hasSize(transactions);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "600, false", "0, true", "600, true"})
    void noWriteFollowsOneThatMayStillCommit(int laterS, boolean restarts) {
        List<Runnable> unsettled = new ArrayList<>();
        settling = unsettled::add;
        write(DESK, 1, Tag.ofReal(80), 8);
        running.remove().accept(Fate.UNKNOWN);
        clock.advance(laterS * 1_000_000L);
        if (restarts) {
            unsettled.clear();
            startUs = clock.wallUs();
            start();
        }
        tell("ok", 20);
        write(DESK, 2, Tag.ofReal(0), 8);
        assertThat(sent).containsExactly(new Apdu.Failed(2, WriteProperty.SERVICE, BacnetError.DEVICE_BUSY));

        unsettled.forEach(Runnable::run);
        write(DESK, 3, Tag.ofReal(0), 8);

        assertThat(submitted).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"10, 1", "11, 1", "12, 0", "16, 0"})
    void aNormalHoldFillsSlotElevenAsAWriteWould(int written, int transactions) {
        tell("ok", 20, new Hold("h/d", "open", BigDecimal.ZERO, "normal", "client:janitor", true, false, null, null));

        write(DESK, 1, Tag.ofReal(100), written);

        assertThat(submitted).hasSize(transactions);
    }

    @Test
    void nullIsRefusedForASlotThatShowsAPersonsHold() {
        tell("ok", 20, hold(60, "client:janitor", true));

        write(DESK, 1, Tag.NULL, 8);

        assertThat(sent).containsExactly(new Apdu.Failed(1, WriteProperty.SERVICE, BacnetError.WRITE_ACCESS_DENIED));
    }

    @Test
    void aLimitAlarmPutsItsDeviceInAlarmAndSubscribersAreTold() {
        subscribe(HEALTH, SubscribeCov.Notices.UNCONFIRMED);
        server.take(List.of(new OpenAlarm("c1", "h", "limit", "fridge:h/d", "above 8", null, 1)));

        assertThat(notices()).hasSize(2);
        assertThat(read(HEALTH, PropertyRef.STATUS_FLAGS))
                .containsExactly(Tag.ofBits(4, List.of(PropertyRef.IN_ALARM_FLAG)));
    }

    @Test
    void aSlotThatHasBeenRelinquishedRefusesNothing() {
        write(DESK, 1, Tag.ofReal(0), 8);
        write(DESK, 2, Tag.NULL, 8);
        write(DESK, 3, Tag.ofReal(100), 9);

        running.remove().accept(Fate.COMMITTED);
        running.remove().accept(Fate.COMMITTED);

        assertThat(submitted).hasSize(3);
    }

    @Test
    void noWriteIsTakenWhileANewerSiteMayHaveClosedItsPoint() {
        server.siteIsOutdated();

        write(DESK, 1, Tag.ofReal(1), 8);

        assertThat(sent).containsExactly(new Apdu.Failed(1, WriteProperty.SERVICE, BacnetError.DEVICE_BUSY));
    }

    @Test
    void aSubscriberHearsOfEachChangeAndOfTheClustersSilenceUntilItsTimeIsUp() {
        subscribe(OPEN, SubscribeCov.Notices.UNCONFIRMED);
        tell("ok", 20);
        tell("ok", 30);
        clock.advance(61_000_000);
        tell("ok", 40);

        assertThat(notices()).containsExactly("20.0", "30.0", "30.0 fault");
    }

    @Test
    void aConfirmedNotificationIsRepeatedUntilItIsAcknowledged() {
        subscribe(OPEN, SubscribeCov.Notices.CONFIRMED);
        clock.advance(3_500_000);
        server.receive(
                DESK, new Apdu.SimpleAck(((Apdu.Confirmed) sent.get(2)).invoke(), CovNotification.CONFIRMED_SERVICE));
        clock.advance(5_000_000);

        assertThat(notices()).containsExactly("20.0", "20.0");
    }

    @Test
    void aSilentDeviceShowsInItsHealthItsPointsAndItsBuildingsAlarms() {
        subscribe(ALARMS, SubscribeCov.Notices.UNCONFIRMED);
        tell("silent", 20);
        server.take(List.of(new OpenAlarm("c1", "h", "silent", "h/d", "no answer", null, 1)));

        assertThat(notices()).containsExactly("0.0", "1.0");
        assertThat(read(ALARMS, PropertyRef.DESCRIPTION)).containsExactly(Tag.of("silent h/d: no answer"));
        assertThat(read(HEALTH, PropertyRef.PRESENT_VALUE)).containsExactly(Tag.ofUnsigned(5));
        assertThat(read(HEALTH, PropertyRef.STATUS_FLAGS))
                .containsExactly(Tag.ofBits(4, List.of(PropertyRef.IN_ALARM_FLAG)));
        assertThat(read(OPEN, PropertyRef.STATUS_FLAGS))
                .containsExactly(Tag.ofBits(4, List.of(PropertyRef.FAULT_FLAG)));
    }

    @Test
    void everyHealthHasAState() {
        assertThat(Fitness.values()).allMatch(health -> ServedObject.HEALTHS.contains(health.toString()));
    }

    @Test
    void everyDamagedRequestOfAStrangerIsAnsweredAndStartsNothing() {
        SplittableRandom random = new SplittableRandom(1);
        Map<Integer, ByteString> requests = new TreeMap<>(Map.of(
                WriteProperty.SERVICE, WriteProperty.of(OPEN, Tag.ofReal(5), 8).encode(),
                ReadProperty.SERVICE,
                        new ReadProperty(OPEN.property(PropertyRef.PRIORITY_ARRAY)
                                        .at(3))
                                .encode(),
                ReadMultiple.SERVICE,
                        new ReadMultiple(List.of(
                                        HEALTH.property(PropertyRef.ALL),
                                        ObjectId.ANY_DEVICE.property(PropertyRef.ALL)))
                                .encode(),
                SubscribeCov.SERVICE, new SubscribeCov(1, OPEN, SubscribeCov.Notices.CONFIRMED, 60).encode()));
        for (int round = 0; round < 10_000; round++) {
            requests.forEach((service, body) -> {
                byte[] bytes = body.toByteArray();
                bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
                sent.clear();
                server.receive(address("10.0.0.7"), Apdu.Confirmed.of(1, service, ByteString.copyFrom(bytes)));
                assertThat(sent.get(0)).isInstanceOf(Apdu.Response.class);
            });
        }
        assertThat(submitted).isEmpty();
    }

    @Test
    void aNewObjectNeverTakesTheNumberOfOneThatHasGone(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("objects.csv");
        List<ServedObject> objects = List.of(new ServedObject.DeviceHealth("h/new"));
        Set<ObjectId> first = new ObjectNumbers(file).assign(objects).keySet();
        Files.writeString(file, Files.readString(file).replace("h/new", "h/gone"));

        Set<ObjectId> second = new ObjectNumbers(file).assign(objects).keySet();

        assertThat(second)
                .isNotEqualTo(first)
                .isEqualTo(new ObjectNumbers(file).assign(objects).keySet());
    }

    @Test
    void aSubscriberToAnObjectThatIsRemovedIsToldOfAFault() {
        subscribe(OPEN, SubscribeCov.Notices.UNCONFIRMED);
        server.show(Map.of(), 2);

        assertThat(notices()).containsExactly("20.0", "20.0 fault");
    }

    @Test
    void aConfirmedNotificationWhoseTriesAllFailedIsSentAgainLater() {
        subscribe(OPEN, SubscribeCov.Notices.CONFIRMED);
        for (int second = 0; second < 43; second++) {
            clock.advance(1_000_000);
            server.heardFrom("h");
        }

        assertThat(notices()).hasSize(5).containsOnly("20.0");
    }

    @Test
    void aQueuedWriteDoesNotRunAfterAnEditHasClosedItsPoint() {
        write(DESK, 1, Tag.ofReal(1), 8);
        write(DESK, 2, Tag.ofReal(2), 8);
        server.show(
                Map.of(
                        OPEN,
                        new ServedPoint(ListedPoint.readAll("device,point,role,type\nh/d,open,actuator,number")
                                .get(0))),
                2);
        running.remove().accept(Fate.COMMITTED);

        assertThat(submitted).hasSize(1);
        assertThat(sent).endsWith(new Apdu.Failed(2, WriteProperty.SERVICE, BacnetError.DEVICE_BUSY));
    }

    private static BacnetAddress address(String ip) {
        return BacnetAddress.of(new UdpAddress(ip, UdpAddress.BACNET_PORT));
    }

    private static Hold hold(int value, String owner, boolean inForce) {
        return new Hold("h/d", "open", BigDecimal.valueOf(value), "manual", owner, inForce, false, null, null);
    }

    private void tell(String health, int base, Hold... holds) {
        server.take(new Device(
                "h/d",
                "h/gw",
                health,
                List.of(List.of("open", BigDecimal.valueOf(base))),
                List.of(holds),
                1,
                0,
                0,
                null,
                4,
                List.of(),
                false,
                null));
        server.heardFrom("h");
    }

    private void write(BacnetAddress from, int invoke, Tag value, int slot) {
        server.receive(
                from,
                Apdu.Confirmed.of(
                        invoke,
                        WriteProperty.SERVICE,
                        WriteProperty.of(OPEN, value, slot).encode()));
    }

    private List<Tag> read(ObjectId object, int property) {
        ReadProperty request = new ReadProperty(object.property(property));
        server.receive(DESK, Apdu.Confirmed.of(0, ReadProperty.SERVICE, request.encode()));
        return request.decodeAnswer(((Apdu.ComplexAck) sent.remove(sent.size() - 1)).body())
                .tags();
    }

    private void subscribe(ObjectId object, SubscribeCov.Notices notices) {
        server.receive(
                DESK, Apdu.Confirmed.of(0, SubscribeCov.SERVICE, new SubscribeCov(1, object, notices, 60).encode()));
    }

    private List<String> notices() {
        return sent.stream()
                .skip(1)
                .map(apdu -> CovNotification.decode(
                                apdu instanceof Apdu.Confirmed asked ? asked.body() : ((Apdu.Unconfirmed) apdu).body())
                        .values())
                .map(values -> requireNonNull(values.get(PropertyRef.PRESENT_VALUE))
                                .get(0)
                                .decimal()
                                .orElseThrow()
                        + (requireNonNull(values.get(PropertyRef.STATUS_FLAGS))
                                        .get(0)
                                        .hasBit(PropertyRef.FAULT_FLAG)
                                ? " fault"
                                : ""))
                .toList();
    }
}
