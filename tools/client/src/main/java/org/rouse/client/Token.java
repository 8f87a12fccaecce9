package org.rouse.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A token, or one session of a {@code person}. Its {@code role} is the highest of its {@code roles}, such as {@code operator@b03}. Its secret is known only in the answer that makes it. */
public record Token(
        String name,
        String role,
        boolean safety,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String secret,
        List<String> roles,
        @Nullable String expires,
        boolean person,
        @Nullable String owner) {
    public Token withoutSecret() {
        return new Token(name, role, safety, null, roles, expires, person, owner);
    }

    /** A coordinator of an earlier release gives only the one role. */
    public String rolesText() {
        return roles.isEmpty() ? role : String.join(", ", roles);
    }

    /** Leaves the secret out, so that logging a token is harmless. */
    @Override
    public String toString() {
        return name + " (" + rolesText() + (safety ? ", safety" : "") + (expires == null ? "" : ", until " + expires)
                + ")";
    }
}
