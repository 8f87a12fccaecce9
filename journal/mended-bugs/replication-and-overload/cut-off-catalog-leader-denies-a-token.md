# A leader of the catalog that had been cut off denied new tokens

**Found by** the independent check (`tokens-expire`), with `--upgrade-from` 0.4.1, `--mixed` and seed 70654. The code was the same in 0.4.1.

**Showed.** A coordinator that led the catalog was cut off. For 5 s it answered 401, not 503, to tokens that its successor had made.

**Cause.** Leading the catalog counted as being in touch. But after its links have been unsteady, a leader waits 5 s longer before it steps down, and its successor does not wait for that.

**Fix.** A lead of the catalog, its own or another's, counts only while the node hears a majority of that lead's voters.

**Test.** `ReturningNodeTest#aLeaderOfTheCatalogThatIsCutOffDeniesNoTokenOfItsSuccessor`. On steady links it passes without the fix.
