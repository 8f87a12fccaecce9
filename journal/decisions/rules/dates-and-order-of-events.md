# The dates and order of events

**Problem.** Trials of 0.5.0 on real processes found thirteen ways in which an event was served though early, expired or overtaken, or was thrown away though good.
They had four causes: an event had no lasting date, overload reordered events, an event was hidden from all rules or from none, and the checks did not know where a rule runs.

**Chosen.** Four rules, from a study that had only read the code. Where the code proved it wrong is said below.

## A. An event keeps a logged date, with every doubt

The study wanted one date, the earliest. That is right for early events and wrong for order. A stamp is from 0 to about 300 ms old even on a prompt frame, and by another amount on
each device, so by earliest dates a stop could pass for older than its start. An event has a likely time, for order, and a doubt.

Dates alone did not save a hand-over. A new leader knows the other lines only from their last change, and a temperature that moves within its range changes all the time. So admissions are logged too.
One flag for each rule, saying that every logged event has been judged, would have been cheaper. It was passed over because it rests on no entry ever ending between a sample and its review.

| How to date a frame | Why not, or why |
|---|---|
| Only refuse an old offer, so that the device is asked. | It stops an expired event, but not an early one, and leaves trends and limits misdated. |
| Take the stamp's age for a doubt, always. | A brief that was itself held up leaves the device's clock behind for ten minutes. Every good badge would then expire on arrival. |
| Ask the device for each event's age. | Exact, but a round trip for each press and a new radio protocol. |
| **Take a frame with an event that is over 1.5 s late for lost, and tell the clock again. Use a lesser age as an event's doubt.** | Chosen. The repeat has a true age. After a second of old stamps the samples pass with their doubt, so a device that cannot hear is not silenced. Readings always do: repeating them too collapsed the full cell of `JammedCellTest`. |

A frame has a stamp only if it has an offer. For the others the gateway goes by its driver: by the date on the frame, and by the driver's silence.
**Still open:** a frame with no offer, or from a device that has yet to answer this gateway, which the mesh itself holds up. Only a change of the protocol could date that. Its event cannot be served after it has expired, since the device is asked, but it may pass for less early than it was.

## B. Overload does not reorder

The study would hand a report's or a round's turn to its oldest rival, inside the leader's lanes. But a gateway keeps reports back too, and a rule that pauses after an abort is in no lane.
So the reports of such rules never wait, and the order is kept where it was already kept for one device, just before a firing begins and again before it commits.

The first draft began a firing only when the older one had committed. With 40 beds on one lamp, pressed 20 ms apart on the virtual clock, the last call committed 1,774 ms after its press, against 30 ms before the change.
A firing now begins as soon as the older one is bound, and that is 30 ms again.

"Never waits" did not save a press whose leader was paused: key and press were read in one go, and the key counted from then. A reading now counts from when it was taken, since no sample is dated before that.
The press may also be read first. An event whose lines are not met therefore stays on trial for as long again as it came late.
The first draft of that let a press count by a key on its own device that was turned later: such a reading was taken to come before every event that had yet to be judged.

Rules in different buildings cannot see each other's waiting events. So a rival that has only its button outside the output's building now runs there. Moving the others too would change which sensors they lock and where they raise alarms, so they are [still open](../../open-bugs/two-homes-reorder-two-buttons.md), and `rouse check` warns of them.

## C. An event is hidden rule by rule

It is removed once no rule of its building wants it and the plan lists no far `get` that fits. A superseded event is not spared for other buildings, as before: two buildings that each superseded it would leave it to each other for ever.

## D. A rule runs where it sees what it must judge

A rule's home used to depend on its own text alone, so that no edit of another rule could move it. It now depends on its rivals and interlocks too. Such a move goes the way of any other edit that moves a rule.

A suspicion was unfounded: that a far vote can outrun its feed after a change of leader. A home decides only when its copy has reached the cursor that the vote came with (`BranchHandles.firstAheadOfItsFeed`).
