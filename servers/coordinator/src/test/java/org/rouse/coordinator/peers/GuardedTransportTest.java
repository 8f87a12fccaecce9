package org.rouse.coordinator.peers;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.platform.VirtualClock;

class GuardedTransportTest {
    private final VirtualClock clock = new VirtualClock(0);
    private final Map<String, Transport.Receiver> mailboxes = new HashMap<>();
    private final List<String> heard = new ArrayList<>();

    GuardedTransportTest() {
        Transport wire = new Transport() {
            @Override
            public String self() {
                return "coordinator-1";
            }

            @Override
            public void send(String node, String mailbox, byte[] message) {}

            @Override
            public void listen(String mailbox, Loop loop, Receiver receiver) {
                mailboxes.put(mailbox, receiver);
            }
        };
        GuardedTransport guarded = new GuardedTransport(wire, Transport::isCoordinator);
        for (String mailbox : List.of("cells/a", "cells/b", GuardedTransport.DIRECTORY)) {
            guarded.listen(mailbox, clock, (from, message) -> heard.add(from));
        }
    }

    @Test
    void aGatewayHasOneRationForAllBuildingsAndUsesUpNoOthers() {
        arrive(100, "thief", "cells/a", 100_000);
        arrive(100, "thief", "cells/b", 100_000);
        assertThat(heard).hasSize(11);

        heard.clear();
        arrive(1, "honest", "cells/a", 100_000);
        clock.advance(1_000_000);
        arrive(1, "thief", "cells/b", 100_000);
        assertThat(heard).containsExactly("honest", "thief");
    }

    @Test
    void aMessageLargerThanAnyBatchIsNotRead() {
        arrive(1, "thief", "cells/a", 200_000);

        assertThat(heard).isEmpty();
    }

    @Test
    void shortRequestsForTheDirectoryAreRationedToo() {
        arrive(10_000, "thief", GuardedTransport.DIRECTORY, 0);

        assertThat(heard).hasSizeBetween(50, 200);
    }

    private void arrive(int count, String from, String mailbox, int bytes) {
        for (int sent = 0; sent < count; sent++) {
            requireNonNull(mailboxes.get(mailbox)).receive(from, new byte[bytes]);
        }
    }
}
