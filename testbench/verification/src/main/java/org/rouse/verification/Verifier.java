package org.rouse.verification;

import java.nio.file.Path;
import java.util.List;
import org.rouse.record.RecordFolder;
import org.rouse.record.RunRecord;
import org.rouse.scenario.Scenario;
import org.rouse.scenario.ScenarioFolder;
import org.rouse.verification.checks.Check;
import org.rouse.verification.checks.LooseEnds;
import org.rouse.verification.history.History;
import org.rouse.verification.report.Report;

/** Checks a record against every promise, and scores it. */
public final class Verifier {
    private Verifier() {}

    public static Report verify(Scenario scenario, RunRecord record) {
        History history = new History(scenario, record);
        return new Report(
                history,
                history.spread(List.of(Check.values()))
                        .map(check -> check.run(history))
                        .toList());
    }

    /**
     * Whether the record ends with nothing that may be the start of a broken time bound or of a forgotten match. If it
     * does not, only a longer run can tell.
     */
    public static boolean isAtRest(Scenario scenario, RunRecord record) {
        return LooseEnds.areTied(new History(scenario, record));
    }

    /**
     * Checks a record's folder and writes its report.json. Raw parts that have not been merged yet are merged first.
     * Throws {@link BadRecordException}, or {@link SiteMistakes} for its copy of the scenario.
     */
    public static Report verifyFolder(Path folder) {
        boolean merged = RecordFolder.isMerged(folder);
        RunRecord record = merged ? RecordFolder.read(folder) : RecordFolder.mergeParts(folder);
        if (!merged) {
            RecordFolder.write(record, folder);
        }
        Report report = verify(ScenarioFolder.loadPlayed(folder), record);
        report.write(folder);
        return report;
    }
}
