# A late frame let a pump start against a closed valve

**Found by** a trial of 0.5.0 on real processes.

**Showed.** The valve lost power under a brief hold. One of its earlier frames came 14 s late, and was taken as proof that the hold had ended.

**Cause.** Any frame answered a probe, and was presumed to be at most 6 s old.

**Fix.** `SignsOfLife` asks for a part that the device must refuse, under a number of its own. The vote names that number, so it was made after the question. The 6 s are gone.

Not chosen: passing over frames that are known to be overtaken, which misses a device's last frame; a nonce in the ping, which old firmware cannot answer; and a prepare of the gateway's own, which would spoil the short numbers if it were high, and could end a ready lock if it were low.

**Cost.** One logged number and a release for each question. The wait after a brief hold falls from 7 s to 1 s.

**Test.** `LateAnswerTest`.
