# A gateway wrote to equipment that had been taken from it (mended as far as Modbus allows)

**Found by.** The author of the fix for [moved-equipment-has-two-writers](moved-equipment-has-two-writers.md).

**Showed.** A gateway hung with a write owed. The equipment was moved with `--abandon-holds`, and stopped through its new gateway. The old one went on, and made its write.
The same could happen without that option if the part committed between `apply`'s look and the installation, and the gateway hung then.

**Cause.** Modbus cannot shut out a writer, and a gateway wrote what was committed without asking the coordinators again.

**Fix.** A write needs a lease of 10 s, which the shard grants after a barrier and the gateway counts from before its request, so no message that waited
through a hang can renew it. The shard logs who holds it, and grants a new gateway none for 13 s. A hold must end while the coordinators are down, so its end needs no lease
if the registers have been read without a break since one, and have shown no other writer. A repeat to busy equipment is given up after a hang.

**The end of a hold.** That fix left one case, and called it unfixable. A gateway that is cut off cannot tell a move from a loss of the coordinators, in which it must end its timed holds. So it
wrote the value under its hold over whatever had been committed since. The wrong guess was that the old gateway had to be stopped. It is enough that its write be right, and the shard knows the points and the time.

| option | why not, or why |
|---|---|
| Refuse the move, even with `--abandon-holds` | A dead gateway's fan would be unserved for as long as its longest hold, up to a week. |
| Give the new gateway no lease until the holds are over | The same for every point of the device, and if the old gateway is dead the hold ends late. |
| An owner register, which each reading checks | It fences at once, but few drives have a spare register, and it would be one more setting. |
| **Commit nothing to the held points until their holds are over, and 13 s** | Both gateways then end the hold with the same value. The other points are served as before. |

The price is that even a `safety` command to such a point aborts, with the reason and the way out. The wait ends when the old gateway takes a roster without the equipment, or at `rouse hand-back --old-gateway-is-off`.
An old gateway that is left with no device of that building gets no roster, so there only the time or the operator ends it.

**What no fix can reach.** A process can hang between its last look at the lease and the call that sends, and a machine that is suspended may stop its clock too. Only the equipment could refuse that write. So it is with a hold's end that
the equipment refuses past the 13 s, and with a hold whose release was still pending at the move. The new gateway finds an override, and its alarm names the old gateway as the likely writer. The README states this as a limit.

**Cost.** One barrier for each transaction on wired equipment that has had no lease for 5 s, and one a minute when idle. A commit that could not be written within its lease waits for the coordinators,
and so does the end of a hold whose register went unread for over 3 s. Moved equipment is written nothing for 13 s.

**Tests.** `WriteLeaseTest` and `WiredEditTest`.
