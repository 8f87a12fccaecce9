package org.rouse.cli.asking;

import java.io.IOException;
import org.rouse.client.RouseClient;
import picocli.CommandLine.Option;

/** The reason that a command which changes something may be given. */
@SuppressWarnings("NullAway.Init")
public final class WhyOption {
    @Option(
            names = "--why",
            defaultValue = "",
            paramLabel = "TEXT",
            order = 800,
            description = "Your reason, for the audit.")
    private String why;

    public RouseClient client(ClusterOptions cluster) throws IOException {
        return givenTo(cluster.client());
    }

    public RouseClient givenTo(RouseClient client) {
        return client.because(why).byHand();
    }
}
