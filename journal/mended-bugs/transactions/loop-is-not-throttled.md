# Loops of rules ran free

**Showed.** Two rules in two buildings, or a `none` and a `get`, set each other off without pause or alarm.

**Cause.** The count of firings in a row followed only puts at home, and only if one commit filled every bag that the next rule takes from.

**Fix.** The count follows a take that clears a `none`, a commit's word to another shard, and a feed. A rule that takes from several bags counts once firings have filled them all, by the shortest of their counts.

**Cost.** A few bytes in each feed. A count that is lost with a message, or a leader, begins again.

**Tests.** The loops of `FiringTest`.
