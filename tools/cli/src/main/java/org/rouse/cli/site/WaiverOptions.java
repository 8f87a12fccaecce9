package org.rouse.cli.site;

import java.util.ArrayList;
import java.util.List;
import org.rouse.client.Waivers;
import picocli.CommandLine.Option;

/** The ways past what stops a change of the site. */
final class WaiverOptions {
    // Lets an edit go ahead that a dead device or gateway would block for ever. The gain was not measured. It is off
    // because it leaves holds that no rule ends, and drops committed parts. Turn it on when that hardware is gone for
    // good, after reading what `plan` lists. See journal/mended-bugs/site-edits/removed-device-shows-applied.md.
    @Option(
            names = "--abandon-holds",
            description =
                    "Go ahead even if holds are left that no rule can end, or commands are lost, as on a device that is gone.")
    private boolean abandonsHolds;

    // Lets a safety rule be retired, or its device be changed before it is visited. It is off because the plant is then
    // unprotected. Turn it on for the rules that `plan` lists. No gain was measured. See
    // journal/decisions/site-edits/edits-that-do-harm.md.
    @Option(
            names = "--disarm",
            split = ",",
            paramLabel = "RULE",
            description = "Go ahead even if this safety rule stops working. It may be a template or a glob.")
    private List<String> disarm = new ArrayList<>();

    // Lets a bag go that is not empty. It is off because a rollback does not bring the tuples back. Turn it on for the
    // bags that `plan` lists, once they are saved. No gain was measured. See
    // journal/decisions/site-edits/edits-that-do-harm.md.
    @Option(
            names = "--drop-tuples",
            split = ",",
            paramLabel = "BAG",
            description = "Go ahead even if this bag or device loses tuples. It may be a glob.")
    private List<String> dropTuples = new ArrayList<>();

    // Lets a rename through after which rules fire again. It is off because that can restart what a person has stopped.
    // Turn it on to put mixed-up hardware ids right. No gain was measured. See
    // journal/mended-bugs/site-edits/swapped-rooms-fire-again.md.
    @Option(
            names = "--fire-again",
            description = "Go ahead even if renamed devices make rules fire again for the matches that stand.")
    private boolean firesAgain;

    Waivers waivers() {
        return new Waivers(abandonsHolds, disarm, dropTuples, firesAgain);
    }
}
