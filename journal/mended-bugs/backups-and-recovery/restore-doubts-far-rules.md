# A restore told each rule on another building's bag that it may have missed a match

**Found by.** The independent check, in each of four runs after matches came to be derived. `missed-is-true` failed at the run's final restore.

**Showed.** Every rule with a `when` line in another building got a `missed` attempt: "it fell too far behind the changes in b02". A `safety` rule also raised the alarm. None had fallen behind.
A plain `pause` did the same. In 0.3.0 only the alarm of a `safety` rule was raised, and the check has no such rule.

**Cause.** A new epoch empties the owner's feed, so that each follower takes its bags whole. The follower could not tell that from having passed over changes.

**Mended.** The feed notes each bag's last change that no new epoch or restore made. With a whole feed, the owner names the bags that have had none since the follower's cursor, and their rules get no record.
That also spares a rule on a quiet bag when its home really falls behind. An owner of 0.3.0 names none, and nothing is noted before cluster version 4, so the doubt stays there. `FeedGapTest` and `RestoredRulesTest` try it.

| other option | why not |
|---|---|
| No doubt at any new epoch | It hides a match that a follower which was cut off had yet to hear. The second test of `FeedGapTest` is that case. |
| One cursor for the whole feed | Any sensor that is heard in the pause would put all rules in doubt. Not tried. |
| Keep the notes in memory only | Tried, and the tests failed as before. A leader starts afresh after each order of a restore, from the state's image. |
