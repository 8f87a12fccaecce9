package org.rouse.tether;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.rouse.platform.Loop;

/**
 * Sends the datagrams of one turn of a loop as one, for a socket that many radios share. The system call costs more than all
 * else that is done for a frame, and the further a process is behind, the more datagrams share one.
 *
 * <p>A bundle is a zero byte, and then each datagram after its length in 2 bytes.
 */
public final class Bundler implements DatagramSink {
    private static final byte MARK = 0;
    /** It fits in one packet of an ordinary network. */
    private static final int MOST_BYTES = 1_400;

    private final Loop loop;
    private final DatagramSink socket;
    private final ByteBuffer bundle = ByteBuffer.allocate(MOST_BYTES).put(MARK);

    public Bundler(Loop loop, DatagramSink socket) {
        this.loop = loop;
        this.socket = socket;
    }

    public static boolean isBundle(byte[] bytes) {
        return bytes.length > 0 && bytes[0] == MARK;
    }

    /** Passes on each datagram of a bundle as far as it is whole, and anything else as it is. */
    public static void unpack(byte[] bytes, DatagramSink receiver) {
        if (!isBundle(bytes)) {
            receiver.send(bytes);
            return;
        }
        ByteBuffer in = ByteBuffer.wrap(bytes).position(1);
        while (in.remaining() >= Short.BYTES) {
            int length = Short.toUnsignedInt(in.getShort());
            if (length > in.remaining()) {
                return;
            }
            byte[] datagram = new byte[length];
            in.get(datagram);
            receiver.send(datagram);
        }
    }

    @Override
    public void send(byte[] datagram) {
        if (Short.BYTES + datagram.length > bundle.remaining()) {
            flush();
        }
        if (Short.BYTES + datagram.length > bundle.remaining()) {
            socket.send(datagram);
            return;
        }
        if (isEmpty()) {
            loop.execute(this::flush);
        }
        bundle.putShort((short) datagram.length).put(datagram);
    }

    private boolean isEmpty() {
        return bundle.position() == 1;
    }

    private void flush() {
        if (!isEmpty()) {
            socket.send(Arrays.copyOf(bundle.array(), bundle.position()));
            bundle.position(1);
        }
    }
}
