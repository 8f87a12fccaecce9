# An old disk at a site led alone, and overwrote the others

**Found by.** An independent test of sites on real processes (old-disk-at-a-site-undoes-commits). Reading for the same mistake found five more ways, and a test showed each on 0.4.0.

**Showed.** A site grew from one coordinator to three. After a power cut the first started with a disk from before that, led alone, and gave out a token that had been taken. Its log then replaced the other two.

**Cause.** A lone voter asked "most coordinators" whether they had something newer, but that question had holes.

| way | the hole | now |
|---|---|---|
| The site has grown | The old disk's own directory said who was at the site. | The cluster file counts too. |
| The group has grown | The node fetched the new directory from bystanders, was then no longer "behind", and led while the other members were down. | It compares logs with every holder. |
| The log was once forced | No question was asked at all, for ever. | Forcing vouches for one life of the process. |
| The building has moved | A coordinator that had been down for the move made up the majority, knowing nothing. | The group takes in nobody until most of the others have the news, so the two sets meet. Nodes with no directory are not counted. |
| It moves away and back | Two former members, now empty and waiting to be added, elected the old disk of the third. | A recovery that counts an empty log first hears the holders that are not its voters. |
| A site of one, on a slow line | It listened for 0.4 s. | It listens for 3 s, or until it hears the catalog's leader. |

A lone voter in a cluster of over nine also heard only its partners, so it could wait for ever. It now visits its witnesses.

**Passed over.**

| option | why |
|---|---|
| Lead only on word from the catalog's leader or from everybody | It needs no wait before a move, but a building would not restart while the catalog is down, which is promised. |
| Record in the directory the least log position of each group | It helps only once the new directory has been heard, and comparing logs then does the same with no new field. |

**Wrong guess.** The first wait before a move read relayed heartbeats, which carry no directory version. Moves in a cluster of twelve then stuck, in 3 of 60 seeds.

**What no fix can do.** A site's only coordinator starts with its line down. In one run its disk is its latest, and it must serve. In the other the disk is a copy from before its building moved to
another site, and it must not. Disk, cluster file and messages are the same in both, [unless a gateway knows of the move](lone-site-trusts-an-old-disk.md). A clinic has to work alone, so it serves, and its replica is dropped when the line returns. Nothing that the moved building committed is lost.
An old disk in place of a building's only replica likewise leaves no newer copy to find.

**Cost.** All in availability, and only for groups of one voter or in the middle of a move.
- A forced survivor that restarts before its replacements have joined must be forced again. `FirstStartTest` asserted that it leads by itself; that run cannot be told from the third row's, so the test now asserts the wait, the second forcing, and that no commit is lost.
- A lone voter that restarts during a move waits for every holder.
- A building of one replica begins to move only while most coordinators, and most others at its site, are up: both others at a site of three.
- A site's only coordinator serves 3 s after its start, not 0.4 s, while its line is down.

**Tests.** `EarlierDiskTest` has each row. `SeededMovesTest` moves a building between sites of one, three and five, and starts the nodes in any order, one of them on any earlier disk.
