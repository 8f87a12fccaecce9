# The chip's own garbage collector

With TeaVM's collector, [the image](chip-image.md) was 433,088 bytes and took 144,000 instructions for a vote. The profile showed that the
collections themselves were the smaller cost. Each allocation took 70 instructions, each function kept a shadow stack of its references, and each
store had a barrier. Two of the five known defects were in it too, and it walks a list of all classes, which is why their tables were in RAM.

| Option | Verdict |
|---|---|
| Keep it, and edit its C | Built first, and it passed the replay. It was 75 KB over the budget, and 2.4 times over in instructions. |
| Copy between two halves | Not built. TeaVM's code does not reload a reference after a call, so nothing on the stack may move. And a boot allocates many heaps' worth in one turn. |
| Mark and sweep, with no moving | Not built. A boot reads 4 KiB pages and a checkpoint needs 8 KiB in one piece, among thousands of small survivors. |
| **Mark and slide, pinning whatever the stack seems to point to** | Chosen. With the other edits of that step: 309,272 bytes and 72,300 instructions. |

It is about 300 lines of Java. That is code of our own in place of a library's, so it gets the harshest use in the replay, where
collections come only when the heap is full, in the middle of turns: over 3,000 in each run of CI. Once, it was made to collect after every 512 bytes, and
12 traces of 8,110 turns still matched.

Scanning the stack blindly is safe only if the compiler keeps an address inside each object that it will use again. So the image is built without gcc's
rewriting of loop addresses. An array's length is read again after any call, which needs its address too.

## What it costs

I expected a collection to be several times cheaper than TeaVM's. It was dearer at first, since it has no generations and visits the library's constant tables each time.

| | Instructions a collection | Share of all work |
|---|---|---|
| The trial | 440,000 | 40% |
| TeaVM's, in a heap of 120 KiB, beside slower turns | 256,000 | 17% |
| Ours | 448,000 | 32% |
| Inlined | 317,000 | 26% |
| Without the 256 cached `Integer`s, with less garbage and faster turns | 262,000 | 23% |
| The heap at 136 KiB, from 128 | 272,000 | 22% |

A device collects between turns, once three quarters of the free room is used, so a vote waits for a collection only if its call comes during one.

## How full it gets

An idle device has 36 KB live, of which about 20 are the library's tables. A tuple that counts as 12 bytes takes about 125. With its pool and backlog full, a device had 75 KB live.

The first figures were 116 and 108 KB. One was a boot that listed all its records at once, which the new journal does not do. The other was the replay's own fault: a stale word on the
stack kept the firmware from before a power cut alive. The replay now restarts the image at each cut, as a real one does.
