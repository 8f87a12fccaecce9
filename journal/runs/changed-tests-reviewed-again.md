# A second review of changed tests

Every test and check that was changed or deleted after `67dd21e5c` was read by someone who had written none of the changes.
A change had to be as strict as before, or be demanded by a change of promise. Each new excuse of a check was given a spoiled record.

## Rejected

| Change | What it let through | Now |
|---|---|---|
| `OvertakenByExemptTest` ended its delay at 8 s. | A real bug: [a lock that never ended](../mended-bugs/replication-and-overload/late-message-lengthens-the-round-trip.md). | The bug is mended, the delay lasts again, and seed 53 is a test. Seed 84 then showed [another](../mended-bugs/replication-and-overload/stage-never-outwaits-a-slow-home.md), which is open. |
| `battery-bound` lifted or multiplied its whole table after one commit of a small rule. | Clients could overspend beside one badge, and conditions could pass their own promise. | Only what those commits account for is added. `SmallRulesBatteryTest` |
| `priority-array` took every hold before a `redo` as replayed. | A late `redo` excused a fresh hold that ended early. | Only a hold at the `redo` is. `FallingBackTest` |
| A withheld part needed an exempt commit at any later time. | One that came seconds after the device's release. | It must begin before the release. `OvertakenByExemptTest` |
| `no-rule-starved` took any prompt `deadline` on 16 devices as an answer. | A rule on 16 near dampers that was refused for ever. | One cell's bare votes must need a tenth of their time. `ProgressChecksTest` |
| `WideRulesTest` lost seed 3006. | Its rule is still served late, and nothing said so. | It is an expected failure again. |

## Accepted

| Change | Why |
|---|---|
| The promise on batteries, and `BatteryRationTest`'s door | Small rules on events must never be refused. Those on conditions are still rationed, but at 16 days an hour where it was 2. |
| The rough sweep lets a rule be late if `plan` refuses it. | Time limits are promised for what `plan` accepts. Single seeds still demand all rules, and the known issues stay listed. |
| Withheld ops leave their commit, and `WholeStages` skips them. | The limit is on the promises page. A part that acted and is called withheld fails `exactly-once`. |
| `one-result` reads the rules that edits add. | They are judged by their own text, where an unknown rule's commit used to excuse anything. |
| `waits-return` | It is new, and fails its spoiled record. |
| `RamBudgetTest` waits 500 ms. | A first boot now converts the flash. The test bounds memory, and not time. |
| `PowerCutTest`, `BoardTest`, `FlashFileTest`, and the soak's used flash | They follow NOR flash. One bound is tighter. |
| `AuditStoreTest` repeats the collection. | The limit is the same. It repeats until a collection has happened, and not until it passes. |
| `far-aggregate`'s helper is no longer `safety`. | Its own rightful `missed` hid the far rule's. The expectation stands, and two steps are new. |
| `ShortOfAirtimeTest` seed 3, `WideRulesTest` seed 8820023, and other `@KnownBug` marks that went | The same assertions now pass. |
| `PacingLimitsTest`, `HiddenMatchesTest` and `LastingLoadTest` have more load. | It takes more to reach the state that they test. `LastingLoadTest`'s bounds follow the promise. |
| `HoldAfterPowerCutTest` overspends by clients. | Its rule on events is no longer rationed. The assertions are the same. This change is the reviewer's own. |
| Tests and planted bugs of cluster versions before 5 are gone, or inherit an old log. | [Their gates are gone](../decisions/replication/rolling-only-from-0.4.1.md). The refusal of 0.4.0 is tested instead. |

## Still lenient

- `no-rule-starved` takes `overload` as an answer without asking whether there was any.
- `waits-return` needs 500 firings before the faults and 500 after, and every fault healed. Short runs pass unjudged.
- A withheld part's cause must command the interlock, but is not shown to have made the part unsafe.
- The sweep asks the product's own formula what `plan` refuses, with the true links. `plan` does not know those for a new cell, and `apply` refuses nothing.
- `FakeBoard` cuts an erase only at its first and last slice. `JournalPropertyTest` cuts the others.
