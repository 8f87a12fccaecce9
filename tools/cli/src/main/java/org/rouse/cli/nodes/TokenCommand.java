package org.rouse.cli.nodes;

import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.WhyOption;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Token;
import org.rouse.site.WrittenDurations;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "token", description = "Create, list and revoke API tokens.")
public final class TokenCommand {
    @Command(description = "Make a token, and print its secret this once.")
    int create(
            @Parameters(paramLabel = "NAME", description = "Who or what will use it.") String name,
            @Option(
                            names = "--role",
                            paramLabel = "ROLE",
                            defaultValue = "viewer",
                            split = ",",
                            description =
                                    "viewer, operator or admin (${DEFAULT-VALUE}), or roles in zones, such as operator@b03,viewer@b04/floor-2.")
                    List<String> roles,
            @Option(
                            names = "--expires",
                            paramLabel = "WHEN",
                            description =
                                    "After a time such as 8h or 90d, or at one such as 2027-03-01T08:00:00Z. Else never.")
                    @Nullable
                    String expires,
            // Lets the token's transactions go ahead of all other work; journal/decisions/radio/right-of-way.md has the
            // waits of rules
            // at that priority, and a client's were not measured. It is off because such a client can delay everyone
            // else. Turn it on for life-safety programs only.
            @Option(names = "--safety", description = "Let it use the priority safety.") boolean safety,
            @Mixin WhyOption why,
            @Mixin ClusterOptions cluster,
            @Mixin Terminal output)
            throws IOException {
        Token token = why.client(cluster).createToken(name, roles, safety, expires == null ? null : expiry(expires));
        output.progress("Made " + token + ". Its secret is not shown again.");
        output.result(token, () -> Objects.requireNonNull(token.secret()));
        return Exit.FINE;
    }

    @Command(description = "List the tokens, and the sessions of people who have signed in.")
    int list(@Mixin ClusterOptions cluster, @Mixin Terminal output) throws IOException {
        List<Token> tokens = cluster.client().tokens();
        Columns rows = new Columns("name", "role", "safety", "expires", "kind");
        tokens.forEach(token -> rows.add(
                token.name(),
                token.rolesText(),
                token.safety() ? "yes" : "no",
                Objects.requireNonNullElse(token.expires(), "never"),
                token.person() ? "session" : "token"));
        output.result(Map.of("tokens", tokens), rows::toString);
        return Exit.FINE;
    }

    @Command(description = "Make a token useless, or end all of a person's sessions.")
    int revoke(
            @Parameters(paramLabel = "NAME") String name,
            @Mixin WhyOption why,
            @Mixin ClusterOptions cluster,
            @Mixin Terminal output)
            throws IOException {
        why.client(cluster).revokeToken(name);
        output.result(Map.of("name", name), () -> "Revoked " + name + ".");
        return Exit.FINE;
    }

    private static Instant expiry(String when) {
        if (!when.matches(".+[-/:].*")) {
            return Instant.now().plus(WrittenDurations.ofOption(when));
        }
        try {
            return OffsetDateTime.parse(when).toInstant();
        } catch (DateTimeParseException unreadable) {
            throw Exit.badInput(
                    "--expires takes a length such as 90d, or a time with its zone such as 2027-03-01T08:00:00Z");
        }
    }
}
