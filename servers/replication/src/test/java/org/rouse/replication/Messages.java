package org.rouse.replication;

import org.rouse.replication.proto.Envelope;
import org.rouse.replication.proto.VoteAnswer;

/** Messages that a test hands to a member directly. */
final class Messages {
    private Messages() {}

    static Envelope.Builder inTerm(int term) {
        return Envelope.newBuilder().setVersion(MemberSender.VERSION).setTerm(term);
    }

    static byte[] refusal(int term) {
        return inTerm(term)
                .setVoteAnswer(VoteAnswer.getDefaultInstance())
                .build()
                .toByteArray();
    }
}
