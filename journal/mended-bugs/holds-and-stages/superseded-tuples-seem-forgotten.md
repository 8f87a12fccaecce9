# Superseded tuples seemed forgotten

**Problem.** At ef71cdc3, soak seed 229 broke `no-match-forgotten`. A rule that reads a sensor and takes a token was not tried for 98 s, with two tokens in the bag.
The seed later passed, though nothing had been mended.

| time | what the record shows |
|---|---|
| 7.2 s | A `safety` rule commands an output that the rule was waiting to command. The firing and the two tokens behind it are superseded, with a record each. |
| 13.1 s | Another rule takes a token and puts one back. That is a newer tuple, and so a new match. |
| 13.9 s | The rule commits with the new token. The reading goes on matching, so the other two stay passed over. |

**The check was wrong.** The product did what [plant safety](../../../docs/guide/plant-safety.md) promises, for [these reasons](waiting-rule-undoes-safety.md). The check kept one flag for a superseded rule,
and cleared it at the next commit or end of a match. So it demanded firings for superseded tuples, which would undo the `safety` command. And while the flag stood it demanded none for newer tuples.

**Wrong guesses.** Resting shards, the breaker, and asking before a match commits again were as new, and had no part in it.

| option | verdict |
|---|---|
| Keep the flag through a commit | A rule that was superseded once could then forget every newer tuple. |
| Count the `superseded` records | Only 256 get one, and they name no ids. |
| **Note what the rule's `get` lines could take at that moment, and match without it** | Chosen: `SupersededTuples`. Events are left out for good, and other tuples until the match ends. A newer tuple is owed a firing at once, which is stricter. |

**Left as it was, and [mended since](returned-token-undoes-safety-put.md).** A token that is taken and put back counts as new, so it lets a superseded rule act on a reading from before the `safety` command, if that still stands. A command that must last needs `hold`.

**Tests.** `SafetyStandsTest` plays a token, orders and an event for longer than the check's patience. Its earlier runs were too short to show this. `MatchesTest` has the histories that the check must reject.
