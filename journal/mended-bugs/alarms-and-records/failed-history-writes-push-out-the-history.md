# Failed writes pushed the history out

**Found by.** A tester of the operator's tools, by reading. A test then showed it.

**Showed.** While a full disk failed the history's writes, the node deleted its older history, file by file.

**Cause.** Each failed block began a new file, and the history keeps a number of files, however little they hold.

**Fix.** A file that a failed write leaves without a whole block is deleted, and does not count.

**Cost.** None.

**Test.** `HistoryTest.writesThatFailDoNotPushOutWhatIsKept`.
