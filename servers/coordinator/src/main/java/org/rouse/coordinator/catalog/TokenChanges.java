package org.rouse.coordinator.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import org.rouse.coordinator.catalog.Directories.Objection;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.StoredToken;
import org.rouse.messages.proto.Warrant;
import org.rouse.rules.Names;

/** The changes to a directory's tokens. A name belongs to one token, or to all the sessions of one person. */
final class TokenChanges {
    /** The most tokens, and apart from those the most sessions. */
    static final int MOST = 1000;

    static final int MOST_SESSIONS_OF_A_PERSON = 10;
    private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{Nd}][\\p{L}\\p{M}\\p{Nd}._@-]{0,63}");

    private TokenChanges() {}

    /** Sessions that have expired go with this change, and so does a person's oldest if there are too many. */
    static Directory with(Directory directory, StoredToken token, long wallUs) {

        if (!NAME.matcher(token.getName()).matches()) {
            throw new Objection(
                    Names.quoted(token.getName())
                            + " cannot name a token; use up to 64 letters, digits and . _ @ -, starting with a letter or digit");
        }
        String flaw = Names.flaw(Tokens.grant(token).owner());
        if (flaw != null) {
            throw new Objection("the name " + Names.quoted(token.getName()) + " " + flaw);
        }

        List<StoredToken> tokens = new ArrayList<>(directory.getTokensList());
        tokens.removeIf(other -> other.getPerson() && other.getExpiresMs() * 1000 <= wallUs);
        List<StoredToken> sessions = new ArrayList<>();
        for (StoredToken other : tokens) {
            boolean isNamesake = other.getName().equals(token.getName());
            if (other.getHash().equals(token.getHash()) || (isNamesake && !(other.getPerson() && token.getPerson()))) {
                throw new Objection("the token " + other.getName() + " has that name or secret; revoke it first");
            } else if (isNamesake) {
                sessions.add(other);
            }
        }
        if (sessions.size() >= MOST_SESSIONS_OF_A_PERSON) {
            tokens.remove(sessions.get(0));
        }
        if (tokens.stream()
                        .filter(other -> other.getPerson() == token.getPerson())
                        .count()
                >= MOST) {
            throw new Objection("a cluster has at most " + MOST + (token.getPerson() ? " sessions" : " tokens")
                    + "; revoke some first");
        }
        tokens.add(token);
        tokens.sort(Comparator.comparing(StoredToken::getName));
        return People.with(withOnly(directory, tokens), token);
    }

    static String whyNoSecret(Directory directory, String name) {
        return directory.getTokensList().stream()
                        .anyMatch(kept -> kept.getName().equals(name))
                ? "an earlier try made the token " + name
                        + ", but the answer with its secret was lost; revoke it, and create it again"
                : "the token " + name + " was made, and has been revoked since";
    }

    static Directory without(Directory directory, String name) {
        List<StoredToken> rest = directory.getTokensList().stream()
                .filter(token -> !token.getName().equals(name))
                .toList();
        if (rest.size() == directory.getTokensCount()) {
            throw new Objection("there is no token named " + Names.quoted(name)
                    + Names.suggestion(
                            name, rest.stream().map(StoredToken::getName).toList()));
        }
        if (rest.stream().noneMatch(Tokens::isLastingAdmin)) {
            throw new Objection(
                    name + " is the last admin token that never expires; create another before revoking it");
        }
        return withOnly(directory, rest);
    }

    static Directory withoutSession(Directory directory, Warrant session) {
        return withOnly(
                directory,
                directory.getTokensList().stream()
                        .filter(token -> !token.getPerson() || Tokens.shortened(token.getHash()) != session.getToken())
                        .toList());
    }

    private static Directory withOnly(Directory directory, List<StoredToken> tokens) {
        return directory.toBuilder().clearTokens().addAllTokens(tokens).build();
    }
}
