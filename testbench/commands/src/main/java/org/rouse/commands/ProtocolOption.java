package org.rouse.commands;

import org.rouse.cli.terminal.Exit;
import org.rouse.gateway.Protocol;
import org.rouse.textbook.Protocols;
import picocli.CommandLine.Option;

/** How gateways use their radio. */
@SuppressWarnings("NullAway.Init")
final class ProtocolOption {
    // `textbook` gives the baseline that the default is measured against, and gains nothing in service: at the campus
    // peak it served 64.5% of firings within 1 s, against 98.97%. So it is off. Turn it on only to compare. See
    // journal/decisions/background/baseline.md.
    @Option(
            names = "--protocol",
            paramLabel = "NAME",
            defaultValue = "wake-aware",
            description = "The gateways' radio protocol: wake-aware (the default) or textbook.")
    private String name;

    Protocol protocol() {
        try {
            return Protocols.named(name);
        } catch (IllegalArgumentException unknown) {
            throw Exit.badInput("--protocol " + unknown.getMessage());
        }
    }
}
