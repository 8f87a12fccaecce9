# A waiting command undid a safety put

**Found** by an independent test on real processes. A rule that waited for a sleepy fan opened the gas 7 s after a `safety` put had shut it.

**Cause.** Only a wait for a hold or an interlock gave a transaction a start to compare with safety commands.

**Fix.** Every transaction carries its start: a request's arrival, or when a rule's match began in the room. Logging each match was passed over, since the next leader needs the
start only if a safety command has come since. So it is logged in the entry of such a command, with the tuples that are queued then. A rule that commands another building's
devices logs it at once. A request that waits to command a device logs that it has begun, so that no new leader starts it afresh.

Two first versions were wrong. One let a `safety` hold supersede everything older, and `EditsUnderRulesTest` showed base values that no longer followed their rule under a smoke
hold. Nothing lesser can undo a hold, so a hold supersedes only what it did before. The other dated a reading from within an outage before a command that had preceded the outage
(soak seed 95). Commands are now aged by the outage's length, by the date.

Seeds then found two more. Of several events that were reported late, only the first was dated by its own time. And a superseded match that an unheard alternative had kept up
passed for a new one (seed 5286). It now keeps its start while that is in doubt, though only under the leader that superseded it.

**Cost.** A lesser rule and a `safety` rule that answer one reading with different values no longer both commit if the `safety` one is first. A waiting request aborts with `failover`
where it used to start again. A firing that commands another building's devices logs two more facts. A request that a client sends again, of which no leader logged anything, counts as new.

**Tests.** `OlderThanSafetyTest` crosses four kinds of wait with verbs, buildings and failovers; 38 of its first 39 cases failed before. Some tests of contention had a lesser rule overwrite
its `safety` rival. The two now command the same value there, or the lesser one reads.
