package org.rouse.api;

import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.MistakeException;
import org.rouse.coordinator.OutOfReachException;
import org.rouse.coordinator.RevokedException;
import org.rouse.coordinator.TokenGrant;
import org.rouse.coordinator.UnavailableException;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.ShardReply;
import org.rouse.rules.SyntaxException;

/** An answer that is not a result. It never says how a transaction ended. */
final class Rejection extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Kind kind;
    private final transient List<String> mistakes;

    Rejection(Kind kind, String message) {
        this(kind, message, List.of());
    }

    private Rejection(Kind kind, String message, List<String> mistakes) {
        super(message, null, false, false);
        this.kind = kind;
        this.mistakes = mistakes;
    }

    static Rejection invalid(String message) {
        return new Rejection(Kind.INVALID, message);
    }

    static Rejection outOfScope(TokenGrant token, String act) {
        return new Rejection(
                Kind.FORBIDDEN, token.name() + " has " + String.join(", ", token.roleTexts()) + ", and may not " + act);
    }

    static Rejection cutOff(String node) {
        return new Rejection(
                Kind.UNAVAILABLE, node + " is cut off from most of the coordinators, or has been removed; ask another");
    }

    /** For a reply that is not of the kind that was asked for. */
    static Rejection of(ShardReply reply) {
        return switch (reply.getKindCase()) {
            case UNAVAILABLE -> new Rejection(Kind.UNAVAILABLE, reply.getUnavailable());
            case MISTAKE -> invalid(reply.getMistake());
            case REVOKED -> new Rejection(Kind.UNAUTHENTICATED, RevokedException.WHY);
            case KEY_REUSED -> new Rejection(Kind.CONFLICT, reply.getKeyReused());
            case NOT_FOUND -> new Rejection(Kind.NOT_FOUND, reply.getNotFound());
            default -> new Rejection(Kind.UNAVAILABLE, "the leader gave an answer that this release cannot read");
        };
    }

    /** Null for a failure that is this node's own fault. */
    static @Nullable Rejection of(@Nullable Throwable failure) {
        if (failure instanceof CompletionException) {
            return of(failure.getCause());
        }
        if (failure instanceof Rejection rejection) {
            return rejection;
        }
        if (failure instanceof MistakeException wrong) {
            int count = wrong.mistakes().size();
            String message = count == 1 ? wrong.mistakes().get(0) : count + " mistakes; nothing was changed";
            return new Rejection(Kind.INVALID, message, wrong.mistakes());
        }
        if (failure instanceof RevokedException) {
            return new Rejection(Kind.UNAUTHENTICATED, RevokedException.WHY);
        }
        if (failure instanceof OutOfReachException) {
            return new Rejection(Kind.OUT_OF_REACH, String.valueOf(failure.getMessage()));
        }
        if (failure instanceof UnavailableException) {
            return new Rejection(Kind.UNAVAILABLE, String.valueOf(failure.getMessage()));
        }
        return failure instanceof SyntaxException ? invalid(String.valueOf(failure.getMessage())) : null;
    }

    Kind kind() {
        return kind;
    }

    JsonWriter.Content content() {
        return json -> {
            json.writeStringField("error", Protos.word(kind));
            json.writeStringField("message", getMessage());
            if (!mistakes.isEmpty()) {
                JsonWriter.strings(json, "mistakes", mistakes);
            }
        };
    }

    enum Kind {
        INVALID(400),
        UNAUTHENTICATED(401),
        FORBIDDEN(403),
        NOT_FOUND(404),
        WRONG_METHOD(405),
        CONFLICT(409),
        TOO_LARGE(413),
        TOO_FAST(429),
        INTERNAL(500),
        UNAVAILABLE(503),
        OUT_OF_REACH(503);

        final int status;

        Kind(int status) {
            this.status = status;
        }
    }
}
