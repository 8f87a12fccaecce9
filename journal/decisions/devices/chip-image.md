# The firmware as an image for a Cortex-M4

Devices that vote existed only on a JVM. A trial had compiled the one Java firmware with TeaVM 0.16.0, but it took 431 KiB of
flash, 210 to 246 KiB of RAM and 105,000 instructions from a wake call to its vote, with a CCM of its own over AES in C. The budgets,
which leave room for a radio's driver, are 350 KiB, 160 KiB and 60,000. A second copy of the safety logic in C was ruled out.

## Decisions

- **One image.** A blank chip replays a trace, and an installed one is a device. With two entry points, the program that passed the replay
  would not be the one that votes.
- **No cipher of our own.** The trial thought that Bouncy Castle could not be translated. Only its registry of constraints could not, and
  that has an empty stand-in. So `FrameCipher` is unchanged, and the replay compares each of the chip's frames with the JVM's. The price is
  about 15,000 of the vote's instructions. A real chip has AES in hardware, for when there is one.
- **Defects are mended in the translator, not avoided in the firmware.** The trial rewrote each `headMap().clear()`. The next person would have written another.
- **The memory protection unit is on.** The emulator's flash is writable and it has megabytes of RAM, so without that a table "in flash" that
  is written to would pass. It also made null checks free.
- **The recorder runs the firmware on the decoded trace**, so a trace cannot lack an input.
- **The random source is a serial port**, fed from `/dev/urandom`. A silent one is waited for. A time limit would only have added a way to fail on a busy machine.

## TeaVM's defects

Each mend was taken out in turn, and 27 traces replayed.

| Defect | Without the mend |
|---|---|
| An iterator over part of a `TreeMap` runs past its bound after a removal. That is the cause of the trial's `headMap().clear()`. | 14 differ |
| A `long[]` shifts when it is moved. | 21 differ |
| `clone()` takes every item for a reference. | all fault |
| **New:** a shift's count is not masked, so `x << -n` in the library's AES gives 0. | all 400 of the peak differ, at the first frame |
| **New:** a cast of a double is C's, which does not saturate. | Found by reading the generator, and not tried alone |
| Array classes can be misaligned, and a requested collection can overwrite a header. | The code that had them is gone. |

Two differences remain. TeaVM nests calls in C's argument lists, whose order C leaves open; gcc's happens to be Java's, and the replay
would show a change. And `Double.toString`, which the nameplate uses on the allowance, is TeaVM's own, and has been compared only on the allowances in the traces.

## Each step

The instructions are the median from a wake call to its vote, on a dozen devices of `campus-peak`. Each row adds to the one before.

| Step | Flash, bytes | Instructions |
|---|---|---|
| Class tables and strings in flash, numbers only on calls that catch, `-Os` with LTO, the whole library cipher, TeaVM's collector | 433,088 | 144,100 |
| [Our own heap](chip-heap.md), with no shadow stack or barriers; faults in place of null checks; inlined bounds checks; array literals copied from flash | 309,272 | 72,300 |
| *Not kept:* `-O2` throughout | 365,000 | 60,200 |
| The journal on NOR flash, and other traces | 324,328 | 71,800 |
| Calls inlined into AES, the allocator and the collector | 327,912 | 65,700 |
| The battery account keeps `listenableUs`, instead of working it out in doubles a dozen times a turn | 328,104 | 61,800 |
| Loops for streams in the vote, and no iterators over empty collections. A turn allocates 2,127 bytes, from 2,624. | 326,736 | 58,100 |
| *Not kept:* a `ByteWriter` that only counts, for `sizeOf` | 326,936 | 57,800 |
| `-O2` for AES and the heap, and no check of the class in AES's rotation | 326,432 | 55,200 |
| A division skipped when the account is far from being recorded, `Long::compare` in two trees, and no cache of `Integer`s | 327,008 | 53,200 |
| `sizeOf` of a whole number by arithmetic | 327,424 | 52,700 |
| *Not kept:* inlining into the cipher's modes, `Arrays` and `ByteWriter` too | 27,500 more | 1,000 fewer |

The second row's parts went in together. By themselves, the array literals are about 15,000 bytes, and 5 KB of stack, since TeaVM passes
660 longs as arguments. The firmware's changes were checked by replaying traces from before them.

On full devices, a stream for each event in each turn was most of the garbage. Without it a turn allocates 4,093 bytes instead of 27,462,
and its median is 61,000 instructions instead of 130,000.

What is left of the vote is flat: the cipher 15,000, software doubles 8,000, and allocation 5,000. The doubles cannot go without changing
what the firmware does. Votes outside the peak can be over the budget. In 88 further seeds of the soak (70 from 2001, 8 of `--plant` from 501 and 10 of `--rooms` from 7), they took 75,000 at p99
and 144,000 at most, which was not profiled. All 242,621 turns of those matched, through 1,384 boots.

## The live check

Four chips run the README's rule between clients' transactions, and each must drive exactly the committed values. It asserts no time, so a busy machine only slows it.
Its first form never managed to cut an erase: 160 commits do not fill a chip's flash. The sensor now reports 30 times a second.
