# `--wait` called a commit safe to send again

**Showed.** After 11 minutes of waiting for a later stage, the command printed the server's answer for an unknown key.

**Cause.** It polled past the key's life, and passed the rejection on.

**Fix.** It prints the commit as it was last heard of, and exits with 1.

**Cost.** None.

**Tests.** `AnswersOnABadDayTest`.
