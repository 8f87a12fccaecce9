package org.rouse.replication;

import java.util.List;
import org.rouse.replication.proto.Envelope;

/** Sends to other members, with the sender's term and standing as they are at that moment. */
record MemberSender(MemberContext memberContext, MemberIncarnation boot, Raft raft) {
    static final int VERSION = 1;

    void send(String node, Envelope.Builder message) {
        memberContext
                .transport()
                .send(node, memberContext.mailbox(), seal(message).toByteArray());
    }

    Envelope seal(Envelope.Builder message) {
        return message.setVersion(VERSION)
                .setEpoch(raft.epoch())
                .setTerm(raft.term())
                .setBoot(boot.nonce())
                .setRejoined(boot.hasRejoined())
                .addAllFoundingBoots(raft.commitIndex() == 0 ? boot.foundingBoots() : List.of())
                .build();
    }
}
