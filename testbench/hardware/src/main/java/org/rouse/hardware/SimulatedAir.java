package org.rouse.hardware;

import static java.util.Objects.requireNonNull;
import static org.rouse.hardware.Physics.MAX_CHANNEL_WAIT_US;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.rouse.hardware.Antenna.Sender;
import org.rouse.hardware.DataChannel.Transmitter;
import org.rouse.scenario.Link;
import org.rouse.scenario.Settings;
import org.rouse.wire.Frame;
import org.rouse.wire.WakeAddress;

/** One cell's data channel and wake channel, and the paths to its devices. It is called from steps of the agenda. */
final class SimulatedAir {
    private final Agenda agenda;
    private final Settings.Radio radio;
    private final RandomGenerator random;
    private final ObjIntConsumer<Frame> gateways;
    private final FrameFormat format;
    private final DataChannel data;
    private final SerialChannel wake = new SerialChannel();
    private final Map<Long, Place> places = new LinkedHashMap<>();
    private int jams;
    private long droppedFrames;
    private long droppedCalls;
    private long collidedHops;

    /** {@code gateways} takes each uplink frame that arrives, with its hop count. */
    SimulatedAir(
            Agenda agenda, Settings.Radio radio, long seed, RandomGenerator random, ObjIntConsumer<Frame> gateways) {
        this.agenda = agenda;
        this.radio = radio;
        this.random = random;
        this.gateways = gateways;
        this.format = FrameFormat.of(radio);
        this.data = switch (radio.access()) {
            case QUEUE -> new QueuedChannel(agenda);
            case CSMA -> new ContendedChannel(agenda, random, new CarrierSense(seed, radio.hidden()));
        };
    }

    Transmitter addGateway() {
        return data.gateway();
    }

    Place addPlace(long hardwareId, Link link, PathLog log) {
        Place place =
                new Place(hardwareId, new RadioPath(link, radio.burst().toNanos() / 1000, agenda.nowUs(), random), log);
        if (places.putIfAbsent(hardwareId, place) != null) {
            throw new IllegalArgumentException("two devices of one cell have the hardware id " + hardwareId);
        }
        return place;
    }

    void jam(boolean begins) {
        jams = Math.max(0, jams + (begins ? 1 : -1));
    }

    void mute(long hardwareId, boolean begins) {
        requireNonNull(places.get(hardwareId), "no such device in this cell").mute = begins;
    }

    ChannelUse use() {
        return new ChannelUse(data.busyUs(), wake.busyUs(), droppedFrames, droppedCalls, collidedHops);
    }

    void sendDown(Transmitter gateway, Frame frame, List<Long> hardwareIds, Sender sender) {
        List<Place> onTheWay = new ArrayList<>(hardwareIds.size());
        List<Transmitter> farthest = List.of();
        for (Long id : hardwareIds.size() == 1 ? hardwareIds : new LinkedHashSet<>(hardwareIds)) {
            Place place = places.get(id);
            if (place != null) {
                onTheWay.add(place);
                farthest = place.upward.size() > farthest.size() ? place.upward : farthest;
            }
        }
        List<Transmitter> route = new ArrayList<>(List.of(gateway));
        for (int relay = farthest.size() - 1; relay > 0; relay--) {
            route.add(farthest.get(relay));
        }
        new Flight(frame, sender, route, hop -> {
                    carry(frame, hop, onTheWay);
                    return hop < route.size();
                })
                .queueHop();
    }

    private static void carry(Frame frame, int hop, List<Place> onTheWay) {
        onTheWay.removeIf(place -> place.endsAt(hop, frame));
    }

    void call(List<WakeAddress> addresses, Sender sender) {
        long airtimeUs = radio.wakeCall().toNanos() / 1000 + addresses.size() * Physics.WAKE_ADDRESS_US;
        long waitUs = wake.book(agenda.nowUs(), airtimeUs, MAX_CHANNEL_WAIT_US);
        if (waitUs == SerialChannel.TOO_LONG) {
            droppedCalls++;
            agenda.after(MAX_CHANNEL_WAIT_US, () -> sender.sent(false));
            return;
        }
        agenda.after(waitUs + airtimeUs, () -> {
            if (sender.isHeard() && jams == 0) {
                for (Place place : mayBeCalled(addresses)) {
                    if (place.station != null && !place.path.losesOverAllHops(agenda.nowUs())) {
                        place.station.callArrives(addresses);
                    } else {
                        place.log.lost();
                    }
                }
            }
            sender.sent(true);
        });
    }

    private Iterable<Place> mayBeCalled(List<WakeAddress> addresses) {
        List<Place> named = new ArrayList<>(addresses.size());
        for (WakeAddress address : addresses) {
            if (!(address instanceof WakeAddress.Device device)) {
                return places.values();
            }
            Place place = places.get(device.hardwareId());
            if (place != null && !named.contains(place)) {
                named.add(place);
            }
        }
        return named;
    }

    private void arrive(Frame frame, Runnable delivery) {
        boolean twice = radio.duplicate() > 0 && random.nextDouble() < radio.duplicate();
        arriveAfter(0, delivery);
        if (twice) {
            arriveAfter(format.airtimeUs(frame), delivery);
        }
    }

    private void arriveAfter(long delayUs, Runnable delivery) {
        boolean late = radio.reorder() > 0 && random.nextDouble() < radio.reorder();
        long afterUs = late ? 1 + random.nextLong(Physics.MAX_LATE_US) : delayUs;
        if (afterUs == 0) {
            delivery.run();
        } else {
            agenda.after(afterUs, () -> {
                if (jams == 0) {
                    delivery.run();
                }
            });
        }
    }

    /** Where one device stands. */
    final class Place implements Antenna {
        private final RadioPath path;
        private final PathLog log;
        /** The device's radio, and then its relays' on the way to the gateway. */
        private final List<Transmitter> upward;

        private @Nullable Station station;
        private boolean mute;

        private Place(long hardwareId, RadioPath path, PathLog log) {
            this.log = log;
            this.path = path;
            this.upward = IntStream.range(0, path.hops())
                    .mapToObj(place -> data.onPath(hardwareId, place))
                    .toList();
        }

        void occupy(Station newStation) {
            station = newStation;
        }

        @Override
        public void send(Frame frame, Sender sender) {
            new Flight(frame, sender, upward, hop -> {
                        if (mute || loses()) {
                            return false;
                        }
                        if (hop == path.hops()) {
                            arrive(frame, () -> {
                                log.arrived();
                                gateways.accept(frame, hop);
                            });
                        }
                        return hop < path.hops();
                    })
                    .queueHop();
        }

        /** Whether a frame on its way here is lost or arrives with this hop. */
        private boolean endsAt(int hop, Frame frame) {
            Station here = station;
            if (here == null || loses()) {
                return true;
            }
            if (hop == path.hops()) {
                arrive(frame, () -> here.frameArrives(frame));
            }
            return hop == path.hops();
        }

        private boolean loses() {
            boolean loses = jams > 0 || path.losesHop(agenda.nowUs());
            if (loses) {
                log.lost();
            }
            return loses;
        }
    }

    /** A frame on its way. Each relay queues it anew, and the limit is on all its waits together. */
    private final class Flight implements DataChannel.Hop {
        private final long airtimeUs;
        private final Sender sender;
        private final List<Transmitter> route;
        private final IntPredicate goesOnAfterHop;
        private long patienceUs = MAX_CHANNEL_WAIT_US;
        private int hop;

        Flight(Frame frame, Sender sender, List<Transmitter> route, IntPredicate goesOnAfterHop) {
            this.airtimeUs = format.airtimeUs(frame);
            this.sender = sender;
            this.route = route;
            this.goesOnAfterHop = goesOnAfterHop;
        }

        void queueHop() {
            route.get(hop++).transmit(airtimeUs, patienceUs, this);
        }

        @Override
        public void over(long waitedUs, boolean collided) {
            boolean first = hop == 1;
            patienceUs -= waitedUs;
            if (collided) {
                collidedHops++;
            } else if ((!first || sender.isHeard()) && goesOnAfterHop.test(hop)) {
                queueHop();
            }
            if (first) {
                sender.sent(true);
            }
        }

        @Override
        public void dropped() {
            droppedFrames++;
            if (hop == 1) {
                sender.sent(false);
            }
        }
    }
}
