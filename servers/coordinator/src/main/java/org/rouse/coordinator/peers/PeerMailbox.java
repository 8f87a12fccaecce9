package org.rouse.coordinator.peers;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;

/**
 * One mailbox between coordinators, for messages of any size. A message is one byte of zero and its bytes, or else
 * pieces: a byte of one, the message's serial, its size, the piece's offset and the piece. Losing a piece loses the
 * message. It is used on one loop, so its pieces arrive in order.
 */
public final class PeerMailbox<T extends MessageLite> {
    static final int PIECE_BYTES = 512 << 10;
    private static final int MOST_BYTES = 512 << 20;
    private static final int HEADER_BYTES = 1 + 3 * Integer.BYTES;
    private static final byte WHOLE = 0;
    private static final byte PIECE = 1;

    private final GuardedTransport transport;
    private final String mailbox;
    private final Parser<T> parser;
    private final Map<String, Partial> partials = new HashMap<>();
    private int serial;

    public PeerMailbox(GuardedTransport transport, String mailbox, Parser<T> parser) {
        this.transport = transport;
        this.mailbox = mailbox;
        this.parser = parser;
    }

    public void send(String node, T message) {
        int size = message.getSerializedSize();
        byte[] bytes = new byte[1 + size];
        try {
            message.writeTo(CodedOutputStream.newInstance(bytes, 1, size));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (size <= PIECE_BYTES) {
            transport.send(node, mailbox, bytes);
            return;
        }
        serial++;
        for (int offset = 0; offset < size; offset += PIECE_BYTES) {
            int length = Math.min(PIECE_BYTES, size - offset);
            ByteBuffer piece = ByteBuffer.allocate(HEADER_BYTES + length);
            piece.put(PIECE).putInt(serial).putInt(size).putInt(offset).put(bytes, 1 + offset, length);
            transport.send(node, mailbox, piece.array());
        }
    }

    public void listen(Loop loop, BiConsumer<String, T> receiver) {
        Transport.Receiver unwrap = (from, bytes) -> {
            try {
                if (bytes.length > 0 && bytes[0] == WHOLE) {
                    receiver.accept(from, parser.parseFrom(bytes, 1, bytes.length - 1));
                } else if (bytes.length > HEADER_BYTES && bytes[0] == PIECE) {
                    collect(from, ByteBuffer.wrap(bytes, 1, bytes.length - 1), receiver);
                } else {
                    transport.dropped(from, mailbox, "it is not in a known format");
                }
            } catch (InvalidProtocolBufferException e) {
                transport.dropped(from, mailbox, "it is malformed");
            }
        };
        transport.listen(mailbox, loop, unwrap);
    }

    private void collect(String from, ByteBuffer piece, BiConsumer<String, T> receiver)
            throws InvalidProtocolBufferException {
        int pieceSerial = piece.getInt();
        int size = piece.getInt();
        int offset = piece.getInt();
        Partial before = partials.remove(from);
        ByteString bytes = ByteString.copyFrom(piece);
        if (offset != 0) {
            if (before == null || before.serial != pieceSerial || before.bytes.size() != offset) {
                return;
            }
            bytes = before.bytes.concat(bytes);
        }
        if (bytes.size() == size) {
            receiver.accept(from, parser.parseFrom(bytes));
        } else if (bytes.size() < size && size <= MOST_BYTES) {
            partials.put(from, new Partial(pieceSerial, bytes));
        }
    }

    private record Partial(int serial, ByteString bytes) {}
}
