package org.rouse.replication;

import java.util.random.RandomGenerator;
import org.rouse.platform.Loop;
import org.rouse.platform.Transport;
import org.rouse.replication.proto.Members;

/**
 * What a member is given at its start.
 *
 * @param initial the members to assume until the log names some
 */
record MemberContext(
        String group,
        Members initial,
        Loop loop,
        Transport transport,
        RandomGenerator random,
        LogSizes logSizes,
        MemberServices memberServices,
        FailureDetector failureDetector,
        HostKnowledge hostKnowledge) {
    String self() {
        return transport.self();
    }

    String mailbox() {
        return "raft/" + group;
    }

    long nowUs() {
        return loop.nowUs();
    }
}
