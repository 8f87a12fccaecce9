package org.rouse.replication;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rouse.replication.proto.Append;
import org.rouse.replication.proto.Entry;
import org.rouse.replication.proto.Envelope;
import org.rouse.replication.proto.Members;
import org.rouse.replication.proto.SnapshotHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets through only well-formed messages from coordinators, and counts the rest. */
final class Inbox {
    private static final Logger LOG = LoggerFactory.getLogger(Inbox.class);
    private static final Pattern COORDINATOR = Pattern.compile("coordinator-[0-9]+");

    private final String group;
    private long dropped;

    Inbox(String group) {
        this.group = group;
    }

    /** A member that is far behind may not know its leader, so any coordinator is heard. */
    @Nullable
    Envelope open(String from, byte[] bytes, Members known) {
        if (!known.getVotersList().contains(from)
                && !known.getLearnersList().contains(from)
                && !COORDINATOR.matcher(from).matches()) {
            return drop(from, "is not from a coordinator");
        }
        try {
            Envelope envelope = Envelope.parseFrom(bytes);
            if (envelope.getVersion() != MemberSender.VERSION) {
                return drop(from, "has version " + envelope.getVersion());
            }
            return isSound(envelope) ? envelope : drop(from, "makes no sense");
        } catch (InvalidProtocolBufferException malformed) {
            return drop(from, "is malformed");
        }
    }

    private static boolean isSound(Envelope envelope) {
        return switch (envelope.getKindCase()) {
            case APPEND -> isSound(envelope.getAppend(), envelope.getTerm());
            case PIECE -> {
                SnapshotHeader header = envelope.getPiece().getPiece().getHeader();
                yield !envelope.getPiece().hasPiece()
                        || envelope.getPiece().getNumber() > 0
                        || (header.getMembers().getVotersCount() > 0
                                && header.getLast().getIndex() > 0);
            }
            case PROGRESS -> envelope.getProgress().getPieces().getCount() >= 0;
            case VOTE_ASK, VOTE_ANSWER, TAKE_OVER, REMINDER, BUSY -> true;
            case KIND_NOT_SET -> false;
        };
    }

    private static boolean isSound(Append append, int leaderTerm) {
        int term = append.getPrevious().getTerm();
        for (Entry entry : append.getEntriesList()) {
            if (entry.getTerm() < term
                    || (entry.hasMembers() && entry.getMembers().getVotersCount() == 0)) {
                return false;
            }
            term = entry.getTerm();
        }
        return term >= 0 && term <= leaderTerm && append.getPrevious().getIndex() >= 0;
    }

    private @Nullable Envelope drop(String from, String why) {
        if (Long.bitCount(++dropped) == 1) {
            LOG.warn("{}: dropped a message from {} that {} ({} dropped so far).", group, from, why, dropped);
        }
        return null;
    }
}
