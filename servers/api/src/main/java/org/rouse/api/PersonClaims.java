package org.rouse.api;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.coordinator.ScopedRole;
import org.rouse.coordinator.TokenGrant;
import org.rouse.coordinator.catalog.People;
import org.rouse.rules.Names;
import org.rouse.rules.Spelling;

/** Turns what a provider says of a person into a session's name and roles. */
final class PersonClaims {
    private static final int NAME_CHARS = 64;
    private static final int DIGEST_CHARS = 8;
    private static final int IDENTITY_CHARS = 24;

    private PersonClaims() {}

    static boolean areWhole(Map<String, Object> claims, SignInSettings settings) {
        return haveGroups(claims, settings)
                && claim(claims, settings.nameClaims().get(0)) != null;
    }

    static boolean haveGroups(Map<String, Object> claims, SignInSettings settings) {
        return claim(claims, settings.groupsClaim()) != null;
    }

    static TokenGrant session(Map<String, Object> claims, SignInSettings settings, People people, Instant now) {
        String name = settings.nameClaims().stream()
                .filter(key -> !key.equals("email") || !Boolean.FALSE.equals(claims.get("email_verified")))
                .map(key -> Objects.toString(claim(claims, key), ""))
                .filter(text -> !text.isBlank())
                .findFirst()
                .map(PersonClaims::tokenName)
                .orElseThrow(() -> refusal("the provider gave none of the claims " + settings.nameClaims()));
        Object said = claim(claims, settings.groupsClaim());
        if (said == null && claim(claims, "_claim_names." + settings.groupsClaim()) != null) {
            throw refusal(
                    "the provider sent only a pointer to the groups of " + name
                            + ", as Entra ID does above 200 groups; it must send just those that are assigned to this application");
        }
        if (said == null) {
            throw refusal("the provider gave no claim " + Names.quoted(settings.groupsClaim()) + " for " + name);
        }
        List<?> groups = said instanceof List<?> several ? several : List.of(said);
        List<ScopedRole> roles = groups.stream()
                .flatMap(group ->
                        settings.groups().getOrDefault(Spelling.composed(String.valueOf(group)), List.of()).stream())
                .distinct()
                .toList();
        if (roles.isEmpty()) {
            throw refusal(name + " is in no group that has a role"
                    + (groups.isEmpty() ? "" : " (the provider sent " + Names.quoted(groups.toString()) + ")"));
        }
        if (roles.size() > TokenGrant.MOST_ROLES) {
            throw refusal("the groups of " + name + " have more than " + TokenGrant.MOST_ROLES + " roles");
        }
        String identity =
                TokenGrant.hash(claims.get("iss") + " " + claims.get("sub")).substring(0, IDENTITY_CHARS);
        return new TokenGrant(
                people.nameOf(identity, name),
                roles,
                now.plus(settings.session()).truncatedTo(ChronoUnit.MILLIS),
                true,
                identity);
    }

    /** A name with dots, such as {@code realm_access.roles}, may also be a path. */
    private static @Nullable Object claim(Map<?, ?> claims, String name) {
        String[] parts = name.split("\\.", 2);
        return parts.length == 2 && claims.get(parts[0]) instanceof Map<?, ?> inner
                ? claim(inner, parts[1])
                : claims.get(name);
    }

    /** A name that a token cannot have, such as O'Brien, is respelt and given a digest, so that two people do not come to share one. */
    private static String tokenName(String claimed) {
        String name = Spelling.composed(claimed);
        String plain =
                name.replaceAll("[^\\p{L}\\p{Mn}\\p{Mc}\\p{Nd}._@-]", "_").replaceFirst("^[^\\p{L}\\p{Nd}]+", "x");
        if (plain.equals(name) && name.length() <= NAME_CHARS) {
            return name;
        }
        int[] start = plain.codePoints().limit(NAME_CHARS - DIGEST_CHARS - 1).toArray();
        return new String(start, 0, start.length) + "-" + TokenGrant.hash(name).substring(0, DIGEST_CHARS);
    }

    private static Rejection refusal(String why) {
        return new Rejection(
                Rejection.Kind.FORBIDDEN, why + "; ask an admin to compare the provider with " + SignInSettings.FILE);
    }
}
