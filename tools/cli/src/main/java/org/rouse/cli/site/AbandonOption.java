package org.rouse.cli.site;

import picocli.CommandLine.Option;

/** The way past the holds that stop a change of the site. */
final class AbandonOption {
    // Lets an edit go ahead that a dead device or gateway would block for ever. The gain was not measured. It is off
    // because it leaves holds that no rule ends, and drops committed parts. Turn it on when that hardware is gone for
    // good, after reading what `plan` lists. See journal/bug-removed-device-shows-applied.md.
    @Option(
            names = "--abandon-holds",
            description = "Go ahead even if holds are left that no rule can end, as on a device that is gone.")
    boolean abandonsHolds;
}
