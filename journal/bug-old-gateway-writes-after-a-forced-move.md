# A gateway wrote to equipment that had been taken from it (mended as far as Modbus allows)

**Found by.** The author of the fix for [moved-equipment-has-two-writers](bug-moved-equipment-has-two-writers.md).

**Showed.** A gateway hung with a write owed. The equipment was moved with `--abandon-holds`, and stopped through its new gateway. The old one went on, and made its write.
The same could happen without that option if the part committed between `apply`'s look and the installation, and the gateway hung then.

**Cause.** Modbus cannot shut out a writer, and a gateway wrote what was committed without asking the coordinators again.

**Fix.** A write needs a lease of 10 s, which the shard grants after a barrier and the gateway counts from before its request, so no message that waited
through a hang can renew it. The shard logs who holds it, and grants a new gateway none for 13 s. A hold must end while the coordinators are down, so its end needs no lease
if the registers have been read without a break since one, and have shown no other writer. A repeat to busy equipment is given up after a hang.

**What no fix can reach.** Both cases end if the old gateway is stopped first, as the manual says.

- A gateway that is cut off cannot tell a move from a loss of the coordinators, in which it must end its timed holds. If the new gateway has kept the register at the
  held value all along, the equipment tells it nothing either. It ends the hold, and the new gateway raises `override`. Only `--abandon-holds` allows such a move. Refusing it even then
  would leave a dead gateway's fan unserved for as long as its longest hold.
- A process can hang between its last look at the lease and the call that sends, and a machine that is suspended may stop its clock too. Only the equipment could refuse that write.

**Cost.** One barrier for each transaction on wired equipment that has had no lease for 5 s, and one a minute when idle. A commit that could not be written within its lease waits for the coordinators,
and so does the end of a hold whose register went unread for over 3 s. Moved equipment is written nothing for 13 s.

**Tests.** `WriteLeaseTest` and `WiredEditTest`, where the first case above is an expected failure.
