# independent-check-misjudges

**How it showed.** A run that never settled failed `committed-survives` and `exactly-its-part` for a later stage that had committed after the bags were
listed. A run in which no backup succeeded ended in an `IndexError`, and judged nothing. A run that a stuck step cut short called every lock and request
that was in flight a violation.

**Cause.** The judges took the last listing for the state after all commits, and took for granted that the run had reached its end.

**Fix.** Each listing records when it was asked for and answered. It must show a commit that was reported before, must not show one that was decided
after, and may show one in between. Only in a run that never settled may another building's bag lag, by up to 30 s. A promise without its evidence is
*not judged*, which fails the run as a violation does. A judge that throws fails alone. After a lasting fault gets stuck, the run starts the dead nodes and goes on to its end.

A run of over 11 minutes also failed `same-answer`, `whole-transaction`, `no-tuple-taken-twice` and `serial-order` wrongly. Its clients sent keys again
that the shard had rightly forgotten: in one run 1,188 of them, all over 745 s old. They now send a key again for its promised 10 minutes, and after that only look it up.
The judges are unchanged.

On a slow machine `enough-commits` failed with 122 of 154 `consult` requests committed. It counted them among those that nothing can stop, but they read a sensor
that changes about once a second, and most of the others had rightly aborted for that. Such an abort is now left out only if it came within a second, and the sensor's own log has a new sample between the request and its answer.
Four in five of the rest must commit, and two in three of all. That still accepts more than the old check did. A first version left out slow aborts too and asked for half of all,
so a cluster that took seconds over each read would have passed; an independent review narrowed it. In nine runs of CI's command, 79 to 99% of all committed, and 89 to 100% of the rest.

**Cost.** `conservation` passes over a token that still moved during or after the listing; `committed-survives` still checks each of its tuples.
In a run that settles, no such commit exists.

**Test.** `checks/independent/tests/test_unsettled.py` and `test_client.py`.
