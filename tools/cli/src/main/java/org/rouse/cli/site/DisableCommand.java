package org.rouse.cli.site;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.WhyOption;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.site.WrittenDurations;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "disable", description = "Keep a rule, or all of a template's, from firing for a while.")
@SuppressWarnings("NullAway.Init")
public final class DisableCommand implements Callable<Integer> {
    @Parameters(paramLabel = "RULE", description = "Such as purge:b01/c01/lab-1, or purge for every lab.")
    private String rule;

    @Option(
            names = "--for",
            required = true,
            paramLabel = "TIME",
            description = "Such as 30m or 8h. 0 lets it fire again.")
    private String time;

    @Mixin
    private WhyOption why;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        Duration duration = WrittenDurations.ofOption(time);
        List<String> rules = why.client(cluster).disable(rule, duration);
        output.result(
                Map.of("rules", rules),
                () -> Terminal.count(rules.size(), "rule")
                        + (duration.isZero() ? " enabled." : " disabled for " + time + "."));
        return Exit.FINE;
    }
}
