# BACnet writes are judged at their commit, and each request runs

## Repeats

bacnet-renewed-write-is-dropped: bacnet-stack's tools begin every run at invoke id 1, so a script's renewals were the same bytes. The server replayed its first answer for 30 s, and the hold ran out.

A request whose answer was lost and a new one are the same bytes from the same port. Either may come after somebody's release.

| option | why not, or why |
|---|---|
| A shorter memory | It only moves the error. |
| Replay while the hold stands | A renewal would be acknowledged and renew nothing. |
| **Forget a request once it has ended** | Every acknowledgement then stands for a commit since its request. A retransmission runs twice, as at any BACnet device. |

A repeat of a write that may still commit gets no answer. It used to run under the first key, which could acknowledge a commit of long ago. The files now hold only unsettled writes.
An answer is also dropped once its invoke id has been used again, since it would pass for that of the later request.

## Slots

later-hold-beats-a-bacnet-write: the newest hold of a priority wins, and other holds show in slots 8 and 11. So no open slot of their priority may be above those.
Slots 9 and 10 became `manual`, which keeps the front ends that write there. No priority but `safety` is left for slots 3 to 7, so they are closed. NULL still empties them.

The server saw holds up to a second late, so a write to slot 12 could still beat a hold that had just committed. The shard now checks the order too.

## Edits

bacnet-write-crosses-an-edit: the first idea was to send the site's version with a write. A building's version moves only when its plan changes, and no plan knew of `bacnet_open_s`. It would also have aborted writes at every edit.
From cluster version 6 a plan lists its open points, and the shard checks a write at its commit. That needs nothing new of the server. A stored plan has no list until the next edit, which is also the first that can close a point.

## Types

Any number suited any output, so an enumerated 1 set a fan's speed to 1. An analog output now takes only a real, and a binary one only an enumeration.

## Tests

`SiteDeviceServerTest`, `BacnetWritesTest`, the cases of the two names in `checks/bugs`, and the planted bugs `bacnet/`. The case of the later hold wrote to slot 3, which is now refused, so it uses slot 9 and checks that refusal.
