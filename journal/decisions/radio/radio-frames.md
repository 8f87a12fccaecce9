# Frames: whole numbers, and two kinds of key

**The problem.** A frame costs 2.16 ms a hop before its first byte and 0.032 ms for each byte, so one frame is worth 68 bytes.
Frames arrive twice, up to 5 s late, and across power cuts, wipes and changes of gateway. They must be authenticated inside the
link header's counter and 4-byte tag.

## Numbers
| option | commit, for each device | |
|---|---|---|
| the low byte of the number | 3 bytes | Safe only while fewer than 128 numbers pass during a frame's delay. A hot counter can issue that many in 5 s, and a recorded frame can be played a day later. Rejected on paper. |
| whole varints, with differences inside a frame | 3 bytes up to number 127, 4 up to 16,383; 2 for each chained part | Chosen. |

The byte saved would be 0.16 ms in a frame for five devices. Measured with the test vectors: five prepares take 33 bytes, where
40 to 50 had been guessed, and a vote takes 4. Twelve chained `get`/`put` parts fit one frame, and their votes one answer.

The incarnation was first meant to be on every item. Part numbers run on across incarnations and a welcome raises the floor, so
only "logged" needs it (sample numbers start again), and uplink frames carry it for nothing in the link counter.

## Keys
| option | cost | |
|---|---|---|
| one key a cell, both ways | none | A stolen sensor could vote and report for all. |
| a tag for each addressed device | 4 bytes a device, which doubles a commit | Would stop a stolen device from forging commands. Not built; it is the next step if that threat matters more than airtime. |
| a cell key down, a device key up | none | Chosen. The docs say plainly what a stolen device can do. |

CCM, because a 4-byte tag is unsound with GCM and 802.15.4 radios have CCM in hardware. The JDK has none, so it is Bouncy
Castle's. Sealing, opening and parsing a five-device prepare took 4.5 µs (300,000 frames, one thread of a busy 32-core machine),
so nothing is cached. The three sealed test vectors were also reproduced with Python's `cryptography` from the documented nonces.

## Replay without flash
Storing the highest counter would cost a write for each frame. Instead each item is harmless when replayed, and the replay window
is in RAM. Going through the items one by one found two that were not: wake groups, which have no number and are now stored with
their frame's epoch and counter, and "join again", which now names the incarnation that it ends.
