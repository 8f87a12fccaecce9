# The journal on NOR flash

**The problem.** The journal took flash for bytes that can be overwritten, with blank as zero: two checkpoint slots and a ring
([device-flash.md](device-flash.md)). A chip has NOR flash. And each slot's first page would have been erased after every 12 KiB
of records, so the `flash life` that assumed even wear over 32 KiB was 2.7 times too high.

## Options
| option | |
|---|---|
| Keep the layout, invert the bytes, erase a page before its first write, and leave the page at each boot | Tried in the first trial on a chip, in 29 lines. A vote waits for each erase and, after a boot, for a checkpoint. p99 went from 236 to 251 ms and charge from 946 to 962 µC. Wear stays uneven. |
| One ring of all pages, with a checkpoint's pieces between the records | Rejected on paper. Each power cut leaves a dead checkpoint among live records, so a weak battery fills the flash for good. |
| A checkpoint that counts once a record says so | Rejected on paper, for the same reason: torn records can use up any reserve. |
| A page of its own for each checkpoint | Rejected on paper. Most checkpoints are about 100 bytes, so a fifth of the wear would be waste. |
| Pages in turn; a checkpoint begins a page, and records get the rest of it once it is whole | Chosen. An unfinished checkpoint's pages hold nothing else, so each boot has them again. |

A gateway keeps the ring for wired equipment. A disk needs no erase, its files stay as 0.4.1 reads them, and the ring's reader
is needed for conversion anyway. Its checkpoint now goes in one write, as each of its 32-byte pieces cost a sync.

## What is not trusted
A checksum is not enough. A write that is cut in its last microseconds can read as whole at one boot and not at the next, and all
records after it would then be lost, with the frame counts that they reserve.

- Each boot writes its last record again, and of two records with one position the later counts. That costs a boot 1 ms.
- A page's mark and a checkpoint count only with a seal, which is written after them. Any trace of the seal will do.
- No record is put before a torn one, and a page of only torn records counts as taken until it is erased.

**What is assumed**, since firmware cannot tell otherwise without an erase at every boot: a write that cleared no bit was not
begun; one that left a trace keeps one; a torn erase reads the same at each boot, and does not spare the mark while it clears all else.

**On full flash** there is no room for the copy, and a checkpoint stands in for it. The boot once acted before that was whole
([bug-torn-record-moves-an-output-twice.md](../../mended-bugs/radio/torn-record-moves-an-output-twice.md)).

**Earlier firmware** would find its old ring half erased, and use frame counts again. So a page's mark is written as a checkpoint of the old
format, with the highest position and an unknown change. 0.4.1 stops at it.

## When to erase
The model's 1 ms for 32 bytes includes erasing. The simulator charges an erase's 85 ms again, rather than make it free. So the journal
erases two slices whenever it hands a frame to the radio: the device is awake anyway, and no answer can come within 2 ms. Only when no spare
page is ready does it stay awake to erase.

`campus-peak --cells 6 --seconds 60`, as p99 in ms and µC a firing. All checks passed in all runs.

| seed | before | new flash | flash in its steady state | one spare page, and the page in use nearly full |
|---|---|---|---|---|
| 9301 | 211.6, 969 | the same | 211.6, 970 | 217.9, 983 |
| 9302 | 224.0, 981 | the same | 224.0, 981 | 259.4, 1,011 |
| 9303 | 195.4, 940 | the same | 191.7, 931 | 187.2, 942 |
| 9304 | 251.5, 974 | the same | 251.5, 974 | 241.7, 982 |
| 9305 | 234.2, 993 | the same | 227.9, 974 | 252.1, 1,003 |
| 9306 | 246.7, 995 | the same | 244.2, 992 | 259.6, 1,006 |
| mean | 227.2, 975 | the same | 225.2, 970 | 236.3, 988 |

`rouse sim` starts on new flash, where a minute sees few erases, so the second column proves little. For the third, each device began with 32 to
96 KiB of records behind it, written with a frame for each; a tenth of the devices began an erase during the run. The fourth is the soak's flash, on which
no slice was ever free and a tenth of the devices hold zeros. It shows what erasing at once costs.

## Wear
After 100 laps the pages' erases differ by at most one, and the most worn has within 2% of the bytes written over the flash's size, for an empty
device and a full one, and for 8 pages and 32 (`EraseAheadTest`). Whole words cost 5 to 13% more bytes.

| the worst device, 32 KiB | reported before | true before, by arithmetic | now | its battery | flash that outlasts every battery |
|---|---|---|---|---|---|
| constant peak, six seeds | 0.14 to 0.18 years | 0.05 to 0.07 | 0.13 to 0.16 | 0.39 to 0.59 | 143 to 163 KiB |
| a tenth, seed 9307, 600 s | | | 1.2 | 2.0 | 61 KiB |

The report takes the most worn page's erases less one, or the bytes over the flash's size if that is more. A run of a minute has only the second.

## Tests
`JournalPropertyTest` cuts a copy of the flash at every step. `EarlierFlashTest` does so for the conversion of six images that 0.4.1 wrote.
The random runs caught 10 of 13 planted bugs. They missed an unsealed checkpoint, a record put before a torn one, and a reserve of one page,
which each need a rare tear at a rare write, or a state that grows during a checkpoint. Directed tests now do those. I first guessed that a full device would
show the last, but its checkpoint of two pages holds the reserve by itself.

A soak's seed writes too little to reach an erase on new flash, so its devices now start on used flash, and `Brownouts` aims cuts at writes. 300 seeds then
tore 446 writes and 918 erases. One failed, and the check was wrong: it knew a boot's replayed hold by its coming exactly 2 ms after the boot, and that is
now 3 ms or more. A wider margin would have weakened the check, so the record has a `redo` line instead.

Three tests assumed a checkpoint every 6 KiB and no erase. They now start on half-used flash, or allow for the conversion.
