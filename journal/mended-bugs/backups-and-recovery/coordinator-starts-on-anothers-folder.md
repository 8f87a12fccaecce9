# A coordinator started on a copy of another's data folder

**Found** by a trial of 0.5.0 on real processes.

**Showed.** It started with no warning. It had the other's logs and votes, and passed for a member that remembers its own.

**Cause.** Nothing in a folder said whose it was.

**Fix.** An empty file, `owner-NODE`. A coordinator does not start on a folder that has a cluster's data and another owner.

**Cost.** None. A folder of 0.5.0 goes to the first node that starts on it, since nothing in it tells.

**Test.** `FolderOwnerTest`.
