# The independent check waited for ever for a judge that was killed

**Found** by a review of the checks on large records.

**How it showed.** A large record is judged in several processes. If one was killed, as for want of memory, the check gave no verdict and never ended.

**Cause.** The pool of `multiprocessing` replaces a dead worker, and goes on waiting for the task that died with it.

**Fix.** It uses `ProcessPoolExecutor`, which raises an error, so the check fails. That costs nothing.

**Test.** `checks/independent/tests/test_judges_apart.py`, which hung before the fix.
