# An incarnation that was given twice could repeat uplink nonces

**Found by.** The author of the fix for [fresh-cluster-repeats-nonces](fresh-cluster-repeats-nonces.md).

**Showed.** After a log is lost, a wiped device may be given an incarnation that it has had. Where the two lives' counts overlapped, two payloads were encrypted with one key stream.

**Cause.** A nonce was the incarnation and a count, and neither a wiped device nor an empty log remembers them.

**Tried.** A random first count, which has 27 bits, and stays. A key or a salt for each join was weighed: a gateway must then know the join, and the case in hand is a log that has lost it.
So the salt would have to ride on frames, 6 bytes each.

**Fix.** In radio protocol 3 an uplink's tag is made first, over the counter and the content, and is part of the nonce that encrypts, as in RFC 5297. Frames that differ share a nonce only
if their counts meet and their 32-bit tags are equal too.

**Cost.** No airtime and no flash. A frame takes two passes of CCM.

**Limits.** Firmware of 0.2.0 is as it was. Two lives with one incarnation still have one key, so somebody who recorded the first could play it as the second. A new cluster now [passes the old incarnations](nonces-repeat-after-a-new-founding.md) if a gateway remembers the old one. The bug is open if none does, because its data is lost and [its credentials are a fresh copy](../matches-and-time/old-credentials-pass-for-new.md), which an expected failure in `LostLogTest` shows, and after a return to old disks. The manual still says to change the secrets of a cluster that starts from nothing.

**What would end it.** A copy cannot know that it was used, so no refusal can. Each uplink would have to be bound to its join's nonce. In the tag alone, a gateway whose log has lost the join could not read the device, nor tell it to join again.
In the frame, it needs a new radio protocol, and rules out the short forms. Neither was built.

**Mended in 0.5.0** by [marks](../../decisions/radio/marked-lives.md), in radio protocol 5.

**Test.** `JoinTest` gives one incarnation 75,000 times, and demands that the frames whose counts meet have different key streams. As an expected failure it demanded that no counts meet, which no device without memory can promise.
