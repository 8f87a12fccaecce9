package org.rouse.platform.mesh;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;

/** A coordinator passes messages on for nodes that cannot reach each other, and names the sender. */
final class Relay {
    private static final String MAILBOX = "relay";

    private Relay() {}

    static void ask(Transport wire, String relay, String node, String mailbox, byte[] stamped) {
        byte[] nodeName = node.getBytes(UTF_8);
        byte[] mailboxName = mailbox.getBytes(UTF_8);
        ByteBuffer request =
                ByteBuffer.allocate(2 * Short.BYTES + nodeName.length + mailboxName.length + stamped.length);
        request.putShort((short) nodeName.length).put(nodeName);
        request.putShort((short) mailboxName.length).put(mailboxName);
        wire.send(relay, MAILBOX, request.put(stamped).array());
    }

    static void serve(Transport wire, Loop loop) {
        wire.listen(MAILBOX, loop, (from, bytes) -> {
            ByteBuffer request = ByteBuffer.wrap(bytes);
            String node = name(request);
            String mailbox = name(request);
            if (node != null
                    && mailbox != null
                    && !mailbox.equals(MAILBOX)
                    && !node.equals(wire.self())
                    && (Transport.isCoordinator(from) || Transport.isCoordinator(node))) {
                wire.send(node, mailbox, Stamp.addOrigin(request, from));
            }
        });
    }

    private static @Nullable String name(ByteBuffer request) {
        int bytes = request.remaining() < Short.BYTES ? -1 : request.getShort();
        if (bytes < 0 || bytes > request.remaining()) {
            return null;
        }
        byte[] name = new byte[bytes];
        request.get(name);
        return new String(name, UTF_8);
    }
}
