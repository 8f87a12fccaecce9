package org.rouse.cli.nodes;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.WhyOption;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Output;
import org.rouse.client.Token;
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
                            description = "viewer, operator or admin (${DEFAULT-VALUE}).")
                    String role,
            // Lets the token's transactions go ahead of all other work; journal/right-of-way.md has the waits of rules
            // at that priority, and a client's were not measured. It is off because such a client can delay everyone
            // else. Turn it on for life-safety programs only.
            @Option(names = "--safety", description = "Let it use the priority safety.") boolean safety,
            @Mixin WhyOption why,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        Token token = why.client(cluster).createToken(name, role, safety);
        output.progress("Made " + token + ". Its secret is not shown again.");
        output.result(token, () -> Objects.requireNonNull(token.secret()));
        return Exit.FINE;
    }

    @Command(description = "List the tokens.")
    int list(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException {
        List<Token> tokens = cluster.client().tokens();
        Columns rows = new Columns("name", "role", "safety");
        tokens.forEach(token -> rows.add(token.name(), token.role(), token.safety() ? "yes" : "no"));
        output.result(Map.of("tokens", tokens), rows::toString);
        return Exit.FINE;
    }

    @Command(description = "Make a token useless.")
    int revoke(
            @Parameters(paramLabel = "NAME") String name,
            @Mixin WhyOption why,
            @Mixin ClusterOptions cluster,
            @Mixin Output output)
            throws IOException {
        why.client(cluster).revokeToken(name);
        output.result(Map.of("name", name), () -> "Revoked " + name + ".");
        return Exit.FINE;
    }
}
