# An abort was committed by the next leader

**Showed.** A client was told `aborted`, yet its token was gone and its fan moved.

**Cause.** Two branches of one home were prepared in another shard, the second chained to the first. The log takes a commit of the second to imply the first's. When the first aborted, the leader repeated the second's answer without naming the first, before its log had the abort. The home committed the second, the leader fell, and its successor committed both.

**Fix.** The abort of a predecessor counts among the facts that a prepared branch's answer rests on, as its promise does. Until they are committed the branch says only that it is working.

**Cost.** Such a branch can take one commit longer, or one repeat of 100 ms.

**Tests.** `UnloggedNewsTest`.
