package org.rouse.cli.site;

import picocli.CommandLine.Option;

/** The way past the holds that stop a change of the site. */
final class AbandonOption {
    @Option(
            names = "--abandon-holds",
            description = "Go ahead even if holds are left that no rule can end, as on a device that is gone.")
    boolean abandonsHolds;
}
