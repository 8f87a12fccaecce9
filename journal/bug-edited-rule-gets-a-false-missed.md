# A rule that is being edited gets a `missed` that no sample explains (open)

**How it showed.** `missed-is-true` failed for `edited:b04/plant` in `checks/independent/run --peak --blackouts --seed 9201`: one `missed`, though every sample had fired it. A run at the peak before this release's fixes
had the same for two rules. No smaller run has shown it.

**Cause.** Not traced; there was no time. It may be the check's mistake.

**Test.** None.
