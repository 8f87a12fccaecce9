package org.rouse.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/** A token. Its secret is known only in the answer that makes it. */
public record Token(
        String name,
        String role,
        boolean safety,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String secret) {
    /** Leaves the secret out, so that logging a token is harmless. */
    @Override
    public String toString() {
        return name + " (" + role + (safety ? ", safety)" : ")");
    }
}
