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

**The flag.** One `--force` would also pass the harm that its author has not seen. So the flags name the rule or the bag, and `--abandon-holds` implies neither. A catalog's leader of 0.3.0 refuses nothing, so below cluster version 4 the command judges the edit itself, as `plan` does (`HarmScreen`), and applies it on the version that it judged.
A node of 0.3.0 rejects the flags' fields, so the client then sends the request without them.

**What counts as a loss.** Tuples that the old site's `holds` or `initial` gives are none, since a rollback brings them back; otherwise undoing a new bag would need a flag. Readings are sampled again, and events that expire were never kept for long.

**The gap.** A commit can fill a bag between the look and the change. At first the shard only raised `discarded`, which still lost a confirmed commit under the defaults.

| option | verdict |
|---|---|
| Close the bag at the look | It needs a logged notice, blocks writers for minutes if the catalog's leader dies, and cannot stop a device's events. |
| The shard refuses the plan | The catalog has logged it by then. One building would run an older site than the rest, perhaps without a new `safety` rule. |
| Ask for the flag even for an empty bag | The racing commit is lost all the same, with a consent that meant "it is empty". It is used only below cluster version 4, where nothing else can be logged. |
| A second store for such tuples | New code in snapshots, reads and takes. |
| **The shard adds a store bag to the plan that it logs** | Chosen (`KeptBags`). Snapshots, `rd` and `get` work on it as they are. A store bag stays under its name, so nothing is copied and a rollback finds it full. |

The catalog logs with each plan the bags that its author agreed to drop, and not those to keep. So a shard that skips a version errs towards keeping. A backup marks a kept bag, and a restore adds it to the plan. Without the mark, every backup with such a bag was refused as not fitting its site.

**Renaming a disabled rule.** Trying these edits on real processes showed that `rule leak` renamed to `rule gasleak` fired at once though it was disabled. `RuleMoves` now takes a new rule with the same zone and lines for the heir of one that goes.
A rule that changes both its name and its lines is a new one, and `plan` lists it if it would fire.

**`holds`.** Putting the difference into the bag suits a list of holidays. But changing `("hours", 0)` to `("hours", 100)` would put a second counter beside the one at 57, and sites rely on `holds` being put once.
So the edit still changes nothing, and the answer to `apply` says so.
