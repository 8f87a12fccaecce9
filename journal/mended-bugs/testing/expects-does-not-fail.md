# A later commit was credited to an expected firing that never happened

**Showed.** A row at 15 s expected a firing that could not happen, since its reading was below the rule's threshold. A row at 25 s expected nothing and set the rule off. The report said
that both expected firings were served.

**Cause.** A commit served the latest expected row up to the newest that it read. That is needed, because a reading may be replaced by another that still fits before the vote. But nothing
asked whether the two rows belong to one match. Events had the same fault: a commit that took one event was credited to another, and two commits could be credited to the same.

**Fix.** An expected event is served only by the commit that took it. An earlier reading is served only if the rule's sensor lines have held ever since, by
[the room's own truth](../../decisions/testing/match-oracle.md). Store bags are left out of that, so a firing that waited for its token still counts, with its whole wait.

| other way | why not |
|---|---|
| Only the row that the commit read | A reading that rises twice within one firing would count as unserved. |
| Failing the run for any unserved row | Runs with faults and overload have such rows by design. `served` and `enough-committed` tell of them. |

**Tests.** `ReportTest.aLaterMatchDoesNotServeAnExpectedFiringThatNeverHappened` and `anExpectedEventIsServedOnlyByTheCommitThatTookIt`.
