# The device's flash, and acting exactly once

**The problem.** Each 32 bytes written add 1 ms to a vote or an action. A power cut leaves any mix of bytes in the write that it
hits. State is usually under 100 bytes, but may be 7 KiB.

## Layout
| option | |
|---|---|
| rewrite the whole state each time | Simplest, but 220 ms a write for a full device. |
| two halves, copying when one fills | The same 220 ms stall, now and then; copying in the background needs the tail copied too. |
| a ring of records and two checkpoint slots | Chosen. A checkpoint is written 32 bytes at a time between records, and names the ring position that it is good to. |

The first two were rejected by arithmetic. In tests, one lock or one commit is one write of at most 32 bytes, a frame of twelve
chained parts is one write, and with 3 KiB of state being checkpointed each of 959 actions came within 3 ms of its commit.
Checkpoints are lists of the same changes as records, so there is one codec and one way to change state.

## Exactly once
The first idea was "write the commit, then act", and to count a cut write as lost. But a cut write can land whole with nobody
told, and then the action is skipped for ever. A second "I acted" record only moves the doubt to that record, and costs a write.
Flash alone cannot settle it, so the outside world does: at boot an output is driven only if it is not where the bag says, and the
last record's log lines are given again under that record's stamp, so the reader can drop them. Only one record is ever in doubt,
because the next is not written until its effects have happened.

`PowerCutTest` cuts each write of a run that goes round the ring in four ways (before, torn, whole but untold, after), and demands
the same lines, moves and bag as the run with no cut.

## Planted bugs
Fourteen safety rules were removed one at a time, and the first tests caught eleven. The three that got through were all in
checkpoints: leaving out held samples, using one slot, and letting the ring overrun. The run had ended just before the first
checkpoint that the ring depended on, and no test kept flash busy enough to starve one. With a longer run and two more tests,
all are caught.

## The battery account
Writing the balance on each turn would double the writes. It rides on records that are written anyway, is forced after 0.2 s of
spending, and each boot takes off the 0.4 s that may be missing. Two things were wrong at first. Ignoring a wake call is not free:
waking costs 2 ms, and calls can come every 14 ms, so a spent device must mask its wake-up receiver. And a device at its overdraft
limit took a `safety` part on the few microseconds that had refilled, with nothing left to listen for the outcome; it now needs 100 ms.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Limits

| | at most |
|---|---|
| tuples of an event or slot point | 64 |
| locks | 64 |
| numbers remembered from the floor up | 128 |
| a sample's value | 88 bytes, or 79 on a radio whose frames hold 97. A longer event is an overflow, and a longer reading counts as none. |
| a snapshot on the radio | 4,416 bytes |
| events kept before joining | 16, for 10 s |

The firmware keeps to 8 KiB of RAM. These are the sizes of packed records, as a port to a small chip would keep them; the Java
objects of the reference are larger.

| share | bytes | |
|---|---|---|
| tuples, holds and locks | 4,224 | A tuple takes 11 bytes and its value, an event 5 more, and a lock 20 and its part. When a part of a timed stage began takes 5. Events stop at 3,200, so that there is room to take them. |
| samples that are not logged yet | 1,280 | Each takes 6 bytes and its value, so about 150 fit. |
| numbers | 384 | |
| records that wait for flash | 576 | Past 384 the device takes no frame. |
| counters and timers | 192 | |
| the radio link | 1,536 | A part of more than three frames is gathered in the free room of the first share, and goes unanswered if there is none. |

No room is kept for a commit's newer value. So a full device can pass its first share by up to 22 bytes for each lock that is given a longer one.

Flash that 0.1.0 filled to its limits opens whole. Only a full backlog of long strings is larger than its share, by about a tenth,
and the device takes no new sample until some of it is logged.
