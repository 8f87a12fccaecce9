# A rule that was edited got a `missed` for a match that it then served

**Found by.** The independent check.

**How it showed.** `missed-is-true` failed for `edited:b04/plant` in `checks/independent/run --peak --blackouts --seed 9201`: one `missed`, though every sample had fired it. The record has
`b04.3.956`, "the rule was changed or removed before any attempt", for the press 115579, and 13 s later `b04.4.2213`, which committed on that press.

**Cause.** A rule is known by its text, so an edit ends one rule and begins another. The old one recorded whatever it still owed as missed, although the event stayed and the new one took it.
A `safety` rule also raised "did not act". It takes a firing that is owed at the moment of the edit, which is common only under load. The check was right.

**Fix.** If the rule of the same name matches after the edit, on the same events, the firing is owed by that. It is missed only if that match ends unserved.

**Cost.** One search for each edited rule that owes a firing.

**Test.** `EditedMatchTest`.
