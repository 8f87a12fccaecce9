# A backup that was taken on a fast clock could not be restored

**Showed.** An independent check took its last backup while the coordinators' clocks were 40 days ahead. With the clocks right again, `restore` refused it, and would have for 40 days. Release 0.2.0 restored it.

**Cause.** The first fix for a [restore on a slow clock](bug-slow-clock-restore-deafens-devices.md) refused any clock that was behind the backup's date. The date alone cannot tell which of the two was wrong.

**Fix.** The date no longer refuses anything. The backup's floor now covers its terms and part numbers as well as its epochs. A clock that is past that floor is believed. Any other may be slow, and then the epoch passes the floor and the date.

Always passing the date would be simpler. But that puts the epoch in the future, where a second restore of the same backup gives it out again, and its nonces with it.

**Cost.** That can still happen if the lost cluster began an epoch while its clocks were ahead, or the backup is of 0.2.0 and has no floor: the first restore is right, and a second of the same backup into an empty cluster is not, until the clocks reach its date.

**Tests.** The three cases on clocks in `BackupContentsTest`. They replace one that demanded the refusal, and instead restore on clocks that are behind, and check that no nonce, id or term is repeated.
A fourth shows the case that is left, as an expected failure.
