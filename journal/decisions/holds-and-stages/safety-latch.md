# A `safety` put latches its output

## The problem

0.4.1 promised that nothing older undoes a `safety` put. That needs the true start of every piece of work, through radios, bridges, frozen nodes, outages and other buildings' clocks.
Over twenty bug entries refined that estimate, and each moved the error. These were still open:

| Entry | What went wrong | Test now |
|---|---|---|
| stored-request-undoes-a-safety-put | A stored request has no single start. | `SafetyLatchTest`, `STORED_REQUEST` |
| late-dates-undo-a-safety-put; seed 86008536 | Readings were dated late. | `LATE_READING`, `READING_AT_A_PAUSED_GATEWAY` |
| frozen-node-renews-a-request | A request lay unread. | Its case, and `UNDATED_REQUEST` |
| restarted-connector-renews-a-request | The MQTT bridge forgot a request's first try. | The case mqtt-request-undoes-a-safety-put |
| The console's stopped age | A sleeping phone's clock stood still. | `UNDATED_REQUEST`; the console sends no age. |
| newer-put-lets-an-older-past | Any newer put made the shard forget the `safety` one. | `LatchTest#aNewerLesserPutLetsNoOlderRequestPast` |
| outage-supersedes-a-locked-sensors-match; seeds 86010852 and 86003099 | A newer match was dated too early, and thrown away. | `aMatchThatWaitedInALockedSensorThroughAnOutageIsServedIfItsRuleResets` |
| A newer event superseded after an edit | An edit lost an event's date. | `anEventOutlastsAFailoverAndAnEditAndIsServedAfterTheReset` in `LatchTest` |
| superseded-events-fill-their-device | Superseded events stayed on their device. | `queuedEventsWaitForTheResetAndThenMakeRoomForNewOnes` |

Even when it worked, the promise let a new `comfort` match open the gas during a leak.

## Options

| Option | Verdict |
|---|---|
| Better dates | Never complete. A resent request and a new one are the same bytes. |
| Log positions | They cannot tell a request from a token, and a sleeping sensor has none. |
| Latch until the match ends, or for a while | The old request opens the gas when the leak clears. Clients have no match. |
| Make the put a hold | Lesser puts commit beneath it, and act at the release. |
| **Latch until a command names it** | Chosen. It reads no clock. |

A client can know a commit's id only after that commit, so a delayed reset cannot undo the next put. A rule names a rule, and has to guard that with its own lines.

## Decisions

- **One latch for each source.** In a first version the newest put replaced the others, so a rule that reset `leak` also cleared a warden's put. All clients are one source, which bounds the list.
  Nothing is lost by that, since any client may name any commit.
- **No bare unlatch.** The reset is the command that moves the output, so old work is never the first to move it. A put of the same value leaves the latch.
- **A hold that names the latch leaves it.** The base value is still the `safety` one, and the output returns there.
- **A put after `then` latches when it is carried out.** Noting it at the commit, as 0.4.1 did, replaced the earlier latch while the output still had the earlier value.
  A lesser staged hold could then get behind the waiting put, so a hold must name that commit too. Lesser puts wait for it, as before.
- **A latch counts only while the base value is its value.** The logged record is the one that 0.4.0 and 0.4.1 kept for dating. 0.4.0 noted holds in it as if they were puts, and both kept it when a lesser put went beneath a hold.
  Taken at face value, those would be latches at values that the outputs do not have. A flag on new records was the other choice, but this also covers a point that an edit removes and brings back.
  A narrower range would have ended a latch in silence, so the clamp moves the latch too.
- **`resets purge` covers the whole template.** Making it mean only the same room's rule was considered. On a shared fan two rooms' rules would then wait for each other's latches for ever.
  `check` warns if one room's reading can reset another's latch, and `resets purge:{lab}` is there for those who want that.
- **A latch keeps its rule's old name.** The shard of the output does not hear of a rename in another building, and one answer for both cases is easier to predict. The alarm gives the commit to name.
  That was [changed later](../../mended-bugs/holds-and-stages/rename-ends-an-exemption.md): a latch now follows the rename.
- **A rule that gains a `resets` keeps its match.** Otherwise the edit that the upgrade asks for would fire every such rule again, and reset latches for matches that had been served.
- **A latched unit may not move to another building.** It starts afresh there, which undid the put with no command at all. `SiteEditTest` had that as a feature.
- **The alarm comes after one aborted attempt.** Raising it at the first obstacle would call a person whenever a rule waits a moment for another's reset.

## The upgrade

- A new leader latches at cluster version 5 too, since it has no dates to fall back on. Only the newest source is known until version 6, and a site with `resets` waits for that.
- A new home tells a branch on 0.4.1 that its start is unknown. That release then takes every standing `safety` put for newer, which is a latch without a reset.
- A building whose leader runs 0.4.1 dates work as before, but gets no `Rouse-Age-Ms` through an upgraded node.
- Events that 0.4.1 had superseded were hidden for one rule's text. Adding `resets` changes the text, so they would have come alive. They are now hidden from every rule of that building, and taken off their devices at version 6.
  Superseded tuples of store bags may be tokens, so they are only passed over until their match ends, as before.

## What it costs

- A lesser rule that undoes a `safety` put needs a line. Of the project's sites only the demo's `settle` did.
- After a reset, or the end of a `safety` hold, old work goes ahead. A rule with an unguarded `resets` can act on an old match.
- A command toward safety in a broken interlock must name the exempt rule's put too, unless it is at `safety` itself.
- The soak's probes are refused by latches, so it has an operator who sends them again with the ids. For other requests that operator may hesitate for up to 15 s, or name too few.
- Seed 84000173 of rule-starves-beside-a-waiting-stage now passes. Its cause was never traced, so that shows only that the seed has moved.
