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
import org.jspecify.annotations.Nullable;
import org.rouse.hardware.Antenna.Sender;
import org.rouse.scenario.Link;
import org.rouse.scenario.Settings;
import org.rouse.wire.Frame;
import org.rouse.wire.WakeAddress;

/** One cell's data channel and wake channel, and the paths to its devices. It is called from steps of the agenda. */
final class Air {
    private final Agenda agenda;
    private final Settings.Radio radio;
    private final RandomGenerator random;
    private final ObjIntConsumer<Frame> gateways;
    private final Channel data = new Channel();
    private final Channel wake = new Channel();
    private final Map<Long, Place> places = new LinkedHashMap<>();
    private int jams;
    private long droppedFrames;
    private long droppedCalls;

    /** {@code gateways} takes each uplink frame that arrives, with its hop count. */
    Air(Agenda agenda, Settings.Radio radio, RandomGenerator random, ObjIntConsumer<Frame> gateways) {
        this.agenda = agenda;
        this.radio = radio;
        this.random = random;
        this.gateways = gateways;
    }

    Place addPlace(long hardwareId, Link link) {
        Place place = new Place(new RadioPath(link, radio.burst().toNanos() / 1000, agenda.nowUs(), random));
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
        return new ChannelUse(data.busyUs(), wake.busyUs(), droppedFrames, droppedCalls);
    }

    void sendDown(Frame frame, List<Long> hardwareIds, Sender sender) {
        List<Place> onTheWay = new ArrayList<>(hardwareIds.size());
        int farthest = 1;
        for (Long id : hardwareIds.size() == 1 ? hardwareIds : new LinkedHashSet<>(hardwareIds)) {
            Place place = places.get(id);
            if (place != null) {
                onTheWay.add(place);
                farthest = Math.max(farthest, place.path.hops());
            }
        }
        int hops = farthest;
        new Flight(frame, sender, hop -> {
                    carry(frame, hop, onTheWay);
                    return hop < hops;
                })
                .queueHop();
    }

    private static void carry(Frame frame, int hop, List<Place> onTheWay) {
        onTheWay.removeIf(place -> place.endsAt(hop, frame));
    }

    void call(List<WakeAddress> addresses, Sender sender) {
        long airtimeUs = radio.wakeCall().toNanos() / 1000 + addresses.size() * Physics.WAKE_ADDRESS_US;
        long waitUs = wake.book(agenda.nowUs(), airtimeUs, MAX_CHANNEL_WAIT_US);
        if (waitUs == Channel.TOO_LONG) {
            droppedCalls++;
            agenda.after(MAX_CHANNEL_WAIT_US, () -> sender.sent(false));
            return;
        }
        agenda.after(waitUs + airtimeUs, () -> {
            if (sender.isHeard() && jams == 0) {
                for (Place place : mayBeCalled(addresses)) {
                    if (place.station != null && !place.path.losesOverAllHops(agenda.nowUs())) {
                        place.station.callArrives(addresses);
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
            arriveAfter(Physics.airtimeUs(frame), delivery);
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
        private @Nullable Station station;
        private boolean mute;

        private Place(RadioPath path) {
            this.path = path;
        }

        void occupy(Station newStation) {
            station = newStation;
        }

        @Override
        public void send(Frame frame, Sender sender) {
            new Flight(frame, sender, hop -> {
                        if (mute || loses()) {
                            return false;
                        }
                        if (hop == path.hops()) {
                            arrive(frame, () -> gateways.accept(frame, hop));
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
            return jams > 0 || path.losesHop(agenda.nowUs());
        }
    }

    /** A frame on its way. Each relay queues it anew, and the limit is on all its waits together. */
    private final class Flight implements Runnable {
        private final long airtimeUs;
        private final Sender sender;
        private final IntPredicate goesOnAfterHop;
        private long patienceUs = MAX_CHANNEL_WAIT_US;
        private int hop;

        Flight(Frame frame, Sender sender, IntPredicate goesOnAfterHop) {
            this.airtimeUs = Physics.airtimeUs(frame);
            this.sender = sender;
            this.goesOnAfterHop = goesOnAfterHop;
        }

        void queueHop() {
            hop++;
            long waitUs = data.book(agenda.nowUs(), airtimeUs, patienceUs);
            if (waitUs != Channel.TOO_LONG) {
                patienceUs -= waitUs;
                agenda.after(waitUs + airtimeUs, this);
                return;
            }
            droppedFrames++;
            if (hop == 1) {
                agenda.after(MAX_CHANNEL_WAIT_US, () -> sender.sent(false));
            }
        }

        @Override
        public void run() {
            boolean first = hop == 1;
            if ((!first || sender.isHeard()) && goesOnAfterHop.test(hop)) {
                queueHop();
            }
            if (first) {
                sender.sent(true);
            }
        }
    }
}
