package org.rouse.tether;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.rouse.wire.Frame;
import org.rouse.wire.WakeAddress;

/** A version (1 byte), the cell (8), the radio (8), the body's kind (1) and its fields, all big-endian. */
public final class DatagramCodec {
    static final int MAX_ADDRESSEES = 8000;

    private static final byte VERSION = 1;
    private static final int MOST_BYTES_BUT_ADDRESSEES = 192;
    private static final byte ATTACH = 1;
    private static final byte SEND_DOWN = 2;
    private static final byte SEND_UP = 3;
    private static final byte CALL = 4;
    private static final byte ARRIVED = 5;
    private static final byte SENT = 6;
    private static final byte ATTACHED = 7;
    private static final byte FIT = 8;
    private static final byte DATED_ATTACH = 16;
    private static final byte DATED_ARRIVED = 17;
    private static final byte MUTE = 18;
    private static final byte DEVICE = 1;
    private static final byte GROUP = 2;
    private static final byte CELL = 3;

    private DatagramCodec() {}

    public static byte[] encode(Datagram datagram) {
        Datagram.Body body = datagram.body();
        int addressees =
                body instanceof Datagram.SendDown down ? down.hardwareIds().size() : 0;
        if (addressees > MAX_ADDRESSEES) {
            throw new IllegalArgumentException("a frame has at most " + MAX_ADDRESSEES + " addressees");
        }
        ByteBuffer out = ByteBuffer.allocate(MOST_BYTES_BUT_ADDRESSEES + addressees * Long.BYTES);
        out.put(VERSION).putLong(datagram.cell()).putLong(datagram.radio());
        if (body instanceof Datagram.Attach attach && attach.clockUs() == Datagram.UNDATED) {
            out.put(ATTACH);
        } else if (body instanceof Datagram.Attach attach) {
            out.put(DATED_ATTACH).putLong(attach.clockUs());
        } else if (body instanceof Datagram.Mute) {
            out.put(MUTE);
        } else if (body instanceof Datagram.Fit fit) {
            out.put(FIT).putLong(fit.deviceName());
        } else if (body instanceof Datagram.Attached attached) {
            out.put(ATTACHED).put((byte) attached.payloadLimitBytes());
        } else if (body instanceof Datagram.SendDown down) {
            putFrame(out.put(SEND_DOWN).putLong(down.ticket()), down.frame()).putShort((short) addressees);
            down.hardwareIds().forEach(out::putLong);
        } else if (body instanceof Datagram.SendUp up) {
            putFrame(out.put(SEND_UP).putLong(up.ticket()), up.frame());
        } else if (body instanceof Datagram.Call call) {
            out.put(CALL).putLong(call.ticket()).put((byte)
                    checkedCallSize(call.addresses().size()));
            call.addresses().forEach(address -> putAddress(out, address));
        } else if (body instanceof Datagram.Arrived arrived && arrived.atUs() == Datagram.UNDATED) {
            putFrame(out.put(ARRIVED), arrived.frame()).put((byte) arrived.hops());
        } else if (body instanceof Datagram.Arrived arrived) {
            putFrame(out.put(DATED_ARRIVED), arrived.frame())
                    .put((byte) arrived.hops())
                    .putLong(arrived.atUs());
        } else if (body instanceof Datagram.Sent sent) {
            out.put(SENT)
                    .putLong(sent.ticket())
                    .put(flag(sent.isCall()))
                    .put(flag(sent.left()))
                    .putLong(sent.tookUs());
        }
        return Arrays.copyOf(out.array(), out.position());
    }

    /** Empty if the bytes are not exactly one datagram of this version. */
    public static Optional<Datagram> decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        try {
            if (in.get() != VERSION) {
                return Optional.empty();
            }
            Datagram datagram = new Datagram(in.getLong(), in.getLong(), body(in));
            return in.hasRemaining() ? Optional.empty() : Optional.of(datagram);
        } catch (BufferUnderflowException | IllegalArgumentException malformed) {
            return Optional.empty();
        }
    }

    private static Datagram.Body body(ByteBuffer in) {
        return switch (in.get()) {
            case ATTACH -> new Datagram.Attach(Datagram.UNDATED);
            case DATED_ATTACH -> new Datagram.Attach(in.getLong());
            case MUTE -> new Datagram.Mute();
            case FIT -> new Datagram.Fit(in.getLong());
            case ATTACHED -> new Datagram.Attached(in.get());
            case SEND_DOWN -> new Datagram.SendDown(in.getLong(), frame(in), addressees(in));
            case SEND_UP -> new Datagram.SendUp(in.getLong(), frame(in));
            case CALL -> new Datagram.Call(in.getLong(), addresses(in));
            case ARRIVED -> new Datagram.Arrived(frame(in), Byte.toUnsignedInt(in.get()), Datagram.UNDATED);
            case DATED_ARRIVED -> new Datagram.Arrived(frame(in), Byte.toUnsignedInt(in.get()), in.getLong());
            case SENT -> new Datagram.Sent(in.getLong(), in.get() != 0, in.get() != 0, in.getLong());
            default -> throw new IllegalArgumentException("unknown kind of datagram");
        };
    }

    private static ByteBuffer putFrame(ByteBuffer out, Frame frame) {
        return out.putLong(frame.source())
                .putLong(frame.counter())
                .putInt(frame.tag())
                .put((byte) frame.payloadBytes())
                .put(frame.payload());
    }

    private static Frame frame(ByteBuffer in) {
        long source = in.getLong();
        long counter = in.getLong();
        int tag = in.getInt();
        byte[] payload = new byte[Byte.toUnsignedInt(in.get())];
        in.get(payload);
        return new Frame(source, counter, tag, payload);
    }

    private static List<Long> addressees(ByteBuffer in) {
        List<Long> ids = new ArrayList<>();
        for (int left = Short.toUnsignedInt(in.getShort()); left > 0; left--) {
            ids.add(in.getLong());
        }
        return ids;
    }

    private static void putAddress(ByteBuffer out, WakeAddress address) {
        if (address instanceof WakeAddress.Device device) {
            out.put(DEVICE).putLong(device.hardwareId());
        } else if (address instanceof WakeAddress.Group group) {
            out.put(GROUP).putInt(group.group());
        } else {
            out.put(CELL);
        }
    }

    private static List<WakeAddress> addresses(ByteBuffer in) {
        List<WakeAddress> addresses = new ArrayList<>();
        for (int left = checkedCallSize(in.get()); left > 0; left--) {
            addresses.add(
                    switch (in.get()) {
                        case DEVICE -> new WakeAddress.Device(in.getLong());
                        case GROUP -> new WakeAddress.Group(in.getInt());
                        case CELL -> WakeAddress.CELL;
                        default -> throw new IllegalArgumentException("unknown kind of address");
                    });
        }
        return addresses;
    }

    private static int checkedCallSize(int addresses) {
        if (addresses < 1 || addresses > WakeAddress.MAX_IN_A_CALL) {
            throw new IllegalArgumentException("a wake call has one to eight addresses, not " + addresses);
        }
        return addresses;
    }

    private static byte flag(boolean set) {
        return (byte) (set ? 1 : 0);
    }
}
