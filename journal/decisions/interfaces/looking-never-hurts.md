# Looking must not hold a leader up

## Reads of a large bag (`reading-a-large-bag-unseats-leaders`)

**Showed.** A bag of 900,000 tuples fitted a 2 GiB heap. Each shape of pattern built an index, which no limit counted, so a viewer's twelve shapes filled the heap of one leader after another.

**Fix.** There are three parts.

- Indexes have a quarter of the heap. By the sizes of its objects, one takes about 140 bytes a tuple, which is half of what a small tuple weighs. So the number that each bag may keep falls from 12 as the node's tuples grow.
- A read that no index serves scans a copy of the bag in slices, one read at a time. The copy makes the answer that of one moment.
- A shape that is read 16 times earns an index, but only in the first half of the places, and it never replaces one.

| passed over | why |
|---|---|
| Reads never build an index | A program that polls one key of a large bag would scan it each time. |
| A fixed limit for large bags | Thirty bags of 30,000 tuples fill the heap in the same way. |
| Scan the live bag, with no copy | It needs an iterator that outlasts changes, and the answer must be mended for tuples that have gone since. |

## Pages of all buildings (`listing-devices-unseats-leaders`)

**Showed.** For each page of 1,000 devices, each of 140 buildings sent 1,000 rows. Listing 400,000 devices changed every leader.

**Fix.** `PageMerge` asks each building for a few rows, 2,048 in all. It then asks for a whole page only where more rows can belong to it, earliest first. In `PageMergeTest` a page costs under 6,006 rows, where it cost up to 140,140.

Asking only the buildings that follow the cursor would do for devices, whose names begin with the building. It would not do for rules, locks or batteries, and the page's total needs every building anyway.

**Result.** Both reproductions pass on real processes, once each, on ten shared cores. The gain of each part by itself was not measured.

**Tests.** `LargeReadsTest`, `IndexLimitTest`, `PageMergeTest`.

## An edit of every building

An edit of a template at 400,000 devices sent all 140 plans at once. On eight very busy cores it took 53 s, and leaders changed 183 times. A plan now waits its turn, with about one large building's on each node at a time.
A shard reuses the devices that an edit leaves alone, and the search for renamed units looks only at buildings whose devices differ, which had been a sixth of the catalog's work. `rouse plan` fetches and loads the site in force beside the new one.
On busy cores one campus's `plan` took 15 s against 24 s, for the same 11 s of processor time. The large `apply` has not been timed since.

The rest of the profile is flat: the tables take a third, and making the plans a third. An `apply` in 5 s needs a compiler that works building by building, which was not built.
