# Edits that disarm a safety rule or lose tuples

**The problem.** Three ordinary edits did harm in silence: [a narrower `max`](bug-apply-disarms-safety-rule.md), [a renamed bag](bug-apply-drops-a-full-bag.md) and [a new holiday](bug-apply-ignores-bag-edit.md).
`plan` hinted at each, but nothing makes anybody run `plan`, and a rollback or an API client never does.

**Where.** In the catalog, beside the survey of holds, from the plans before and after and from what the shards say now. `plan` calls the same classes (`Disarming`, `TupleLosses`, `IdleEdits`) with what the API tells it.

**What counts as disarming.**

| option | verdict |
|---|---|
| Any change of a `safety` rule or of its devices | The flag would be typed by habit. |
| Only a change of points, the case that was found | Another gateway, another `hardware_id`, a label that drops a fan from a glob and a rules file that is missing from the folder all leave the fan running too. |
| Judge from the two sites alone | It refuses the edit that ends a mismatch, and the removal of a dead device, which are cures. |
| **The rule goes, loses a working device, or one of its devices needs a visit** | Chosen. It costs one page of devices from each building concerned, and only when a plan shows such a change. |

A renamed rule is known by its bags. At first any `safety` rule with those bags passed for it, which let the rule that ends a smoke hold stand in for the one that makes it. Now it takes a new name, and each serves once. A changed threshold or command is taken as meant: nothing can tell it from a mistake.

**The flag.** One `--force` would also pass the harm that its author has not seen. So the flags name the rule or the bag, and `--abandon-holds` implies neither. They travel in the request and not in the log, so they need no cluster version.
While the catalog's leader still runs 0.3.0 nothing is refused.

**What counts as a loss.** Tuples that the old site's `holds` or `initial` gives are none, since a rollback brings them back; otherwise undoing a new bag would need a flag. Readings are sampled again, and events that expire were never kept for long.

**The gap.** A commit can fill a bag between the look and the change. Closing the bag at the look would need a logged notice, and would block its writers for minutes if the catalog's leader died. Keeping the tuples of removed bags would
need a second store through snapshots and backups. Neither was built. The bags are looked at last, and the shard raises `discarded`, with the count and the oldest tuple, whenever it does lose any.

**`holds`.** Putting the difference into the bag suits a list of holidays. But changing `("hours", 0)` to `("hours", 100)` would put a second counter beside the one at 57, and sites rely on `holds` being put once.
So the edit still changes nothing, and the answer to `apply` says so.
