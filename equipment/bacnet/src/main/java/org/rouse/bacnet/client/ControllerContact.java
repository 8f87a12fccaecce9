package org.rouse.bacnet.client;

import java.math.BigDecimal;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.codec.BacnetError;
import org.rouse.bacnet.codec.NetworkAddress;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.bacnet.codec.PropertyRef;
import org.rouse.bacnet.codec.PropertyResult;
import org.rouse.bacnet.codec.WhoIs;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.messages.proto.BacnetSpec;
import org.rouse.platform.Loop;
import org.rouse.site.UdpAddress;

/**
 * Finds one controller, and makes sure that it is the one that the site means. Another can take its address at any time, so every
 * reading asks for its Device object too, and so does a request before each write.
 *
 * <pre>
 * no address --an I-Am--> addressed --its Device object has the site's number--> identified --a request is lost, or another answers--> addressed
 * </pre>
 */
final class ControllerContact {
    /** A broadcast reaches every device of the site. */
    private static final long SEEK_EVERY_US = 5_000_000;

    /** What {@link #identity} adds to an answer. */
    static final int IDENTITY_BYTES = 16;

    private static final int SMALLEST_APDU_BYTES = 50;
    private static final int MSTP_APDU_BYTES = 480;

    private final BacnetSpec spec;
    private final BacnetClient client;
    private final Loop loop;
    private @Nullable BacnetAddress address;
    private @Nullable Identified identified;
    private long seekUs = Long.MIN_VALUE;

    /** The controller's queue, and the most bytes that it takes in one message. */
    record Identified(ControllerQueue queue, int largestApdu) {}

    ControllerContact(BacnetSpec spec, BacnetClient client, Loop loop) {
        this.spec = spec;
        this.client = client;
        this.loop = loop;
        address = UdpAddress.parse(spec.getHost())
                .map(host -> new BacnetAddress(host, new NetworkAddress(spec.getNetwork(), spec.getMac())))
                .orElse(null);
    }

    @Nullable
    Identified identified() {
        return identified;
    }

    boolean isAt(BacnetAddress other) {
        return other.equals(address);
    }

    /** What only the right controller can answer. */
    PropertyRef identity() {
        return ObjectId.device(spec.getDevice()).property(PropertyRef.MAX_APDU_LENGTH);
    }

    static boolean provesIdentity(@Nullable PropertyResult result) {
        return result instanceof PropertyResult.Contents || BacnetError.UNKNOWN_PROPERTY.equals(result);
    }

    String isAStranger(ControllerQueue queue) {
        return "the controller at " + queue.address() + " does not answer as BACnet device " + spec.getDevice()
                + "; check its bacnet_device";
    }

    void lose() {
        identified = null;
    }

    /** An address that the site gives, or that answers, is kept whoever else claims the number. */
    void announcedAt(BacnetAddress from) {
        if (spec.getHost().isEmpty() && identified == null) {
            address = from;
        }
    }

    void reach(ControllerQueue.Asker asker, Consumer<Identified> then, Consumer<String> otherwise) {
        if (identified != null) {
            then.accept(identified);
        } else if (address != null) {
            identify(client.queueTo(address), asker, then, otherwise);
        } else {
            seek();
            loop.after(asker.timeoutUs() / 2, () -> {
                if (address != null) {
                    reach(asker, then, otherwise);
                } else if (!asker.isClosed()) {
                    otherwise.accept(
                            client.node().canBroadcast()
                                    ? "nobody says that it is BACnet device " + spec.getDevice()
                                    : "it has no bacnet_host; fill that in, or start the gateway with --bacnet-broadcast or --bacnet-bbmd");
                }
            });
        }
    }

    private void identify(
            ControllerQueue queue, ControllerQueue.Asker asker, Consumer<Identified> then, Consumer<String> otherwise) {
        new PropertyReader(queue, asker).readOne(identity(), ending -> {
            if (ending instanceof Ending.Answered<PropertyResult> answered && provesIdentity(answered.answer())) {
                int bytes =
                        answered.answer().decimal().map(BigDecimal::intValue).orElse(MSTP_APDU_BYTES);
                address = queue.address();
                identified = new Identified(queue, Math.max(SMALLEST_APDU_BYTES, bytes));
                then.accept(identified);
            } else {
                seek();
                otherwise.accept(ending instanceof Ending.Lost<PropertyResult> lost ? lost.why() : isAStranger(queue));
            }
        });
    }

    private void seek() {
        if (spec.getHost().isEmpty() && loop.nowUs() >= seekUs) {
            seekUs = loop.nowUs() + SEEK_EVERY_US;
            client.node().broadcast(new WhoIs(spec.getDevice(), spec.getDevice()).apdu());
        }
    }
}
