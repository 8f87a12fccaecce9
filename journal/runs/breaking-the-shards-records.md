# Breaking the shard's new records

An independent test of the judge of commands, withheld parts, the rules' records and aggregates in feeds, before 0.5.0.

## Found

| Bug | State |
|---|---|
| [A new leader starts a pump after an exempt command](../mended-bugs/replication-and-overload/next-leader-forgets-an-exempt-command.md) | Mended |
| [A withheld put claims to end a hold](../mended-bugs/replication-and-overload/withheld-put-claims-to-end-a-hold.md) | Mended |
| [A cut-off leader of the catalog denies a token](../mended-bugs/replication-and-overload/cut-off-catalog-leader-denies-a-token.md) | Mended |
| [A renamed rule misses an event that it took](../mended-bugs/site-edits/renamed-rule-misses-an-event-that-it-took.md) | Mended |
| [An event of a withheld part is taken twice](../mended-bugs/replication-and-overload/withheld-part-gives-its-event-back.md) | Mended |
| [A renamed rule that takes raises `missed` and fires](../mended-bugs/site-edits/renamed-taker-raises-missed.md) | Open |

## The independent check

It ran twice with `--upgrade-from` 0.4.1, `--mixed` and seed 70654, before and after the fix for tokens. Neither run said that it was starved.

| Run | Passed | Failed |
|---|---|---|
| Before | 51 | `tokens-expire`, `once-a-match`, `events-in-order` |
| After | 52 | `once-a-match`, `events-in-order` |

The last two fail on the order of a switch's `start` and `stop` events. By the nodes' logs, all 9 late commits were made by a leader that still ran 0.4.1, which does not promise that order.
None of the 521 commits of those rules under this release's leaders was late. So `--mixed` asks too much of 0.4.1. The check has not been changed, and its record does not say who led each term.

## Withheld parts

One run on real processes at two sites cut the line and restarted the pump's coordinator. The part showed `dropped`, with its alarm, and the pump never moved.
In simulation, later stages in other buildings and on the same device waited.

A withheld part of the first stage always had its alarm at once. One of a later stage leaves that stage half applied, and only `exempted` stands until `waiting` comes, after 15 s.
If the command goes ahead before then, no alarm ever names it. The promises page now says that it waits.

[The argument for the limit](../mended-bugs/holds-and-stages/promised-start-outruns-an-exempt-rule.md) took the deciding building as given. It proves the limit only for a commit with exposed commands in two buildings, and now says so.

## Edits under load

Three runs on real processes had two buildings, 13 devices and three coordinators. They made 63 edits: renames of rules and rooms, rooms that took each other's old names, and rules that were added, removed and moved between buildings.
A leader was killed during about half. Each event and reading was compared with the stores and with what the fans did.

Nothing was served twice or out of order. 92 of 2,365 events were lost, with the alarm `overflow`, at buttons whose rule had been removed for 85 s.
An aggregate that another building read fired once for each value, also through a restore, and in two runs through a pause with a failover.
Six `missed` alarms stood for `safety` rules that served every event. Three said that the event had gone, and three that the rule had changed, which a move also causes.

## Not reached

- A direct swap of two rooms' names, and moving a building between sites.
- Timed rules and loops through edits, and latches and holds through renames, on real processes.
- The refusal of nodes older than 0.4.1.
- Withheld parts on wired equipment, across a restore, or as the cluster version rises.
- The edits under load were not run again after the fix for renamed rules.

## Since then

`--mixed` now asks for the order across rules only from cluster version 6 on, and for each rule's own order throughout. The drill `interlock-abroad` starts a pump from another building.
It cannot delay the news between two shards, so it does not reach a breach between a decision and its news. A withheld part [now stays owed](../mended-bugs/replication-and-overload/withheld-part-gives-its-event-back.md), with an alarm at once.
