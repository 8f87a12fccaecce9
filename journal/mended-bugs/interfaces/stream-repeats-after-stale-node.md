# The stream repeated outcomes

**Showed.** A reader that resumed at a node with an old directory got a building's outcomes again.

**Cause.** The node dropped the cursors of buildings that it did not know yet.

**Fix.** It keeps them.

**Cost.** None.

**Tests.** `ClientFailoverTest.aResumedStreamKeepsThePlaceOfABuildingThatItsNodeHasYetToHearOf`.
