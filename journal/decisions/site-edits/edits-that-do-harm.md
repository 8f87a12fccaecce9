# Edits that disarm a safety rule or lose tuples

**The problem.** Three ordinary edits did harm in silence: [a narrower `max`](../../mended-bugs/site-edits/apply-disarms-safety-rule.md), [a renamed bag](../../mended-bugs/site-edits/apply-drops-a-full-bag.md) and [a new holiday](../../mended-bugs/site-edits/apply-ignores-bag-edit.md).
`plan` hinted at each, but nothing makes anybody run `plan`, and a rollback or an API client never does.

**Where.** In the catalog, beside the survey of holds, from the plans before and after and from what the shards say now. `plan` calls the same classes (`DisarmedRules`, `TupleLosses`, `IdleEdits`) with what the API tells it.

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

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Edits that do harm

`apply` and `rollback` refuse these edits, and `plan` lists them. The flag must name each rule or bag. It may be repeated, and takes a glob; `'*'` is every name, and a template's name is all of its rules.

| the edit | goes ahead with |
|---|---|
| A `safety` rule is removed, or gets a lower priority. It may be renamed, so long as it still names all its bags. | `--disarm RULE` |
| A `safety` rule no longer names a device, as when a glob loses it. | `--disarm RULE` |
| A radio device that a `safety` rule names gets other points, another gateway or another `hardware_id`. It would take no part until somebody has visited it. | `--disarm RULE` |
| An interlock is removed. It may be renamed, so long as it names the same devices. | `--disarm NAME` |
| A store bag is removed or renamed while it has tuples that its `holds` does not give. | `--drop-tuples BAG` |
| A slot, or an event that never expires, is removed or changes its role or type while it has tuples other than its `initial`. That includes removing its device, or moving it to another building. | `--drop-tuples DEVICE` |

A device does not count if it has never joined, is a `mismatch` already, or is marked out of service. So the edit that matches a device which was installed first needs no flag.
A `silent` one may be removed or replaced. Other edits of a `safety` rule, such as a new threshold, are taken as meant.

A rollback restores the files, not the tuples. A building that loses tuples to an edit raises the alarm `discarded`.

A commit can fill a bag just after it was looked at. The edit then goes ahead, the building keeps those tuples, and the alarm `kept` says where: a store bag stays under its name,
and a device's tuples go to a bag such as `b01/kept-7-1`, of version 7. Read and take them as from any bag, or give the site that bag again. A backup has it too.
A building that has left the site cannot be read until it is back, so give the site that building again before you rely on a backup. Once the bag is empty, it goes with its building's next edit.

Until every coordinator is upgraded nothing can be kept, so even an empty bag needs `--drop-tuples`. A coordinator of 0.3.0 refuses none of these edits.
This release's `rouse` then refuses them itself, so edit with it, and not through the API.

A disabled rule goes on following its match. When its time is up it fires for a match that began meanwhile and still
lasts. It shows as an alarm, and it stays disabled through a failover and through edits. The order follows a rule to another home, to a new name if nothing else in it changes, and to the
new name of its zone if the devices keep their `hardware_id`. If a zone keeps its name and some of its devices, the order stays, and also
follows an actuator that is swapped into another zone. A template's order covers the rules that it gains, and shortens no order for one of them. `apply` refuses an edit that
would run a disabled rule in a new building, or that removes one and adds another of its template, which may be the same place.
While an edit is renaming a rule, `disable` refuses that rule's old name and says so; its template can still be disabled. If the coordinator that makes the edit dies, that can last ten minutes.
