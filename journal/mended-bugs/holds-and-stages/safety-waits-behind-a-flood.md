# `safety` waited behind long transactions

**Found by** an independent test of the API, and by reading each queue between a request and its commit.

**Showed.** 300 transactions of 2,000 lines kept a `safety` one waiting for 6.5 to 10.8 s.

| where lesser work stood ahead | fix |
|---|---|
| The loop parsed requests and served reads as they came. | `RequestTurns` gives each kind 20 ms a turn, by priority. A request that waits too long is refused. The wait counts against its deadline, and it cannot undo a `safety` command that passed it. |
| A turn started 64 transactions however long they took, and a bag's whole queue. | Each kind of start has 20 ms too (`TurnBudget`). |
| A `safety` transaction that had waited for a tuple joined the backlog. | It has a queue of its own. |
| A full log stopped `safety` too, and long transactions could put megabytes ahead of it. | `safety` has twice the room. Lesser work waits while the log has over five long transactions and 512 KiB of them uncommitted. |
| A bag's queue and holders | See [readers-of-a-fan-block-a-safety-rule](../transactions/readers-of-a-fan-block-a-safety-rule.md). |
| The API parsed long lines in the order of arrival, outside their deadline. | `LongLineParser` goes by priority, and its wait counts. |
| The API's thread wrote all large answers before it read again. | `LargeAnswerTurns` |

These are single runs of the case below, on four cores of a busy machine, with the usual compilers and a heap of 6 GiB:

| slowest, in s | `safety` request | `safety` firing | answer to the flood, whose deadline is 5 s |
|---|---|---|---|
| Before | 7.6 | 9.9 | 12.8 |
| After | 0.8 | 0.6 | 6.0 |

With only the quick compiler, most `safety` waits were still about 1 s, since one long task overdraws its 20 ms and a commit takes
several turns. Paying that off in the next turns brought them to about 0.4 s.

**Cost.** A read is answered "ask again" after 3 s in the queue, and long lines after at least 4 s at the parser. Throughput was
not measured.

**What is left.** No single task is cut short, and the API still reads requests in the order of their arrival.
In ten runs of the case, three or four clusters at a time on four cores, the slowest request took 1.5 to 3.0 s, and the slowest firing 0.8 to 1.6 s.

**Tests.** `SafetyFirstTest`, `RequestTurnsTest`, `LongLineParserTest`, and `checks/bugs/run safety-waits-behind-a-flood`. Its
variants `readers` and `lists` passed before the fix too, though `lists` kept a request waiting for 1.7 s, against 0.4 s after it.

**The case's verdict** was at first a plain limit of 4 s. With ten clusters on four cores, the slowest request of ten runs took 5.2 to 8.5 s, though only 5 to 8 of the flood committed meanwhile.
So a wait of over 4 s now fails only if a fifteenth of the flood (20) passed it, and a `safety` request that does not commit always fails.
The code before the fix failed three runs of three on both counts, with 27 to 52 ahead.
A stall that holds up the flood too passes that case. `SafetyFirstTest` bounds it within a shard, in simulated time: half a second for requests and firings, and the deadline for the flood.
