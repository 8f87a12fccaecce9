# A drive that takes only function 16 was never written

**Showed.** It voted yes, and refused every write with exception 01. The damper moved.

**Cause.** One register was always written by function 6.

**Fix.** After exception 01 the other function is tried at once. After any other failure of a point that has never been written, the next try uses the other, since some drives refuse with another code or do not answer. A wide value is split into single words only after exception 01, because half of it is a value that nobody commanded. A test write before the vote was ruled out: nothing may be written before a commit.

**Tests.** `ModbusPortTest`.
