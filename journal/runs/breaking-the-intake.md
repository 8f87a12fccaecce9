# Trying to break the intake and the node's threads

By someone who wrote neither. All ran once, on four cores of a machine with a load of about 100, so the times say little.

**Found:** [a proof or a request did not get a report that waited at its leader](../mended-bugs/holds-and-stages/proof-waits-among-reports.md). It is mended.

## Overload, beside 0.4.1

One building had 10 cells with backups, 50 buttons, 120 rooms and 10 `safety` rules, and about 55 matches a second. The three coordinators
shared a core, and were stopped for 88% of the time (80% in the second row), for about a minute. Meanwhile a gateway process was killed and restarted,
the site was edited, and the leader was paused for 5 s and later killed. What the devices printed was compared with the history.

| coordinators | gateways | presses, all taken once and in order | other matches | `safety` matches served | longest lock, s |
|---|---|---|---|---|---|
| new | half of each | 1,406 | 1,969 | 58 of 68 | 16.7 |
| new | 0.4.1 | 1,315 | 1,857 | 64 of 67 | 10.5 |
| 0.4.1 | new | 1,515 | 2,136 | 42 of 76 | 16.8 |
| 0.4.1 | 0.4.1 | 1,724 | 2,415 | 49 of 87 | 13.0 |

No run had a silent or false miss, an action out of order, a last match left unserved, or a commit over 2 s after its reading had ended.
A `safety` match lasted 3 to 6 s. New coordinators lost only those around the pause and the kill.

## Many connections

`rouse cell-bench` played 100 firings a second through 600 gateways. A leader was killed and restarted, one was paused for 8 s, and then all were killed.

| the three coordinators had | result |
|---|---|
| three cores, and a second lane each | Commits went on through the kill and the pause. After the blackout all gateways were back in 10 s, and there were leaders within 27 s. |
| one core between them | Commits went on through the kill and the pause. **47 s after the blackout there was no leader**, and the run ended. They had the gateways' connections, and logged that they had no answer from each other. It was not traced, or compared with 0.4.1. |

## The rest

- `rouse member found` founded a cluster of 1, 2 and 4 once all three were up, refused a wrong token, and left a live cluster alone.
  Given to two wiped coordinators while the third was down, it founded nothing, and the data came back with the third. It leaves no entry in the audit, though it takes `--why`.
- `checks/independent/run --upgrade-from 0.4.1's launcher --mixed --seed 731905 --seconds 25 --cells 4 --firings 6 --clients 12`: 54 passed and 0 failed, with 23 faults. That was before the fix above.

**Not tried:** two cores, wired equipment or several buildings in overload, and running out of file descriptors.
