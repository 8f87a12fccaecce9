package org.rouse.simulation.owed;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rouse.record.RecordFolder;
import org.rouse.record.RunRecord;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.scenario.generation.Dice;
import org.rouse.simulation.soak.Soak;
import org.rouse.verification.Verifier;
import org.rouse.verification.checks.Violation;

/** Draws, plays and judges a seed. Its last digits choose the kind, so one kind can be changed and the others keep their meaning. */
public final class OwedTrial {
    private OwedTrial() {}

    static OwedScript of(long seed) {
        Dice dice = new Dice(seed);
        OwedScript script = new OwedScript(seed);
        switch (Math.floorMod(seed, 20)) {
            case 5, 6, 15, 16 -> Waits.draw(dice, script);
            case 7, 8, 17, 18 -> Buttons.draw(dice, script);
            case 9 -> Edits.draw(dice, script);
            case 19 -> Floods.draw(dice, script);
            default -> Returns.draw(dice, script);
        }
        return script;
    }

    /** With a folder, it also writes the scenario and the record there. */
    public static Soak.Verdict run(long seed, @Nullable Path out) {
        return Soak.caught(seed, () -> run(seed, of(seed), out));
    }

    static Soak.Verdict run(long seed, OwedScript script, @Nullable Path out) {
        RunRecord record = script.play();
        if (out != null) {
            ScenarioFolder.write(script.scenario(), ScenarioFolder.inRecord(out));
            RecordFolder.write(record, out);
        }
        List<Violation> found = new ArrayList<>(script.breaches(record));
        if (!script.wasEdited()) {
            found.addAll(Verifier.verify(script.scenario(), record).violations());
        }
        return Soak.verdict(seed, found.stream().map(Violation::toString).toList(), record);
    }
}
