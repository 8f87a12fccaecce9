# Bag indexes

**Problem.** A search must return the *oldest* tuple that fits, and cost about the same among a million tuples as among
a thousand, for equality on any fields and for ranges. Yet nearly all bags hold one to three tuples, and a site can have
a million bags.

**Choice.** Up to 16 tuples, a bag is an array of exactly that length. Beyond that it builds an index for each shape of
pattern when first asked: a hash of the fields that the pattern gives, over treaps ordered by the field that it tests.
Each node knows the oldest tuple below it, so a range splits into about 2 log n subtrees and a heap of those yields
tuples oldest first, lazily. `!=` is two ranges. With several tests, one walk for each is stepped in turn, and the
narrowest ends the search.

Rejected on paper, not measured:
- An index for each field, intersected. Two common values that are rare together cost a scan.
- A `TreeMap` from value to tuples. It finds the lowest value in a range, but the oldest needs the whole range.
- Indexing from the first tuple. Several hash tables for each of a million one-token bags.

**Measured** with `BagBenchmark`: median of 7 rounds of 20,000 random keys, one run each, on a machine with a load
of about 10 on 32 cores, so small differences are noise.

| a million tuples | range lookup | first range lookup (builds the index) | first equality lookup |
|---|---|---|---|
| insert one by one, compare `BigDecimal`s | 8.5 to 10.8 µs | 5.4 to 6.0 s | 0.3 to 0.5 s |
| sort then join; a `double` and the arrivals kept in the node | 6.3 to 8.1 µs | 0.5 to 0.9 s | 0.4 to 1.2 s |

The second row made equality indexes slower to build, so they went back to inserting. Current figures are in
`docs/reference/rules.md`.

**Wrong guess.** I took the lookup for the risk. It was the build: five seconds on a shard's thread is many election
timeouts. Sorting first left up to a second, which is still longer than one timeout.

**Slices.** Above 32,768 tuples an index now grows 4,096 tuples at a time between the shard's other tasks. With a load
of about 50 on 32 cores, the longest single step (the first scan and a copy of the bag, or a slice, collections included) was
108 to 315 ms for a million tuples. The whole build takes 0.6 to 1.1 s for equality and 3.9 to 4.4 s for ranges, which
lose the sort. Scanning meanwhile is not enough, since 64 waiting clients would each scan in one event; so binding
is let through two searches a slice and the rest wait, holding nothing. Rule matches, reads and the log's own check of
a `none` cannot wait. They scan, and after 16 scans with no slice between them the index is built in one go as before.
A snapshot and a new leader's copy of such a bag also still run in one go.

**Not flat.** A million tuples cost several times what a thousand do, where a scan would cost a thousand times. The
hash lookups do the same work at both sizes and show the same ratio, so most of it is probably cache misses.

**Bounds.** A bag keeps 12 indexes. A thirteenth shape scans, and replaces the least recently used index only after 64
scans; plain LRU would let 13 shapes in rotation rebuild an index at every search.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Speed

Bags of more than 16 tuples build an index for each shape of pattern at its first use, and keep up to 12. Above 32,768
tuples a shard builds it in slices between its other work, which takes 1 to 6 s for a million. Meanwhile transactions
with that shape take turns to scan the bag. Two tests that are each wide but rarely hold together cost as
much as the narrower one has tuples. Indexes may take a quarter of the heap, so a coordinator that is full of tuples keeps two to four for each bag.

A client's read takes no index from a rule. Without one it scans the bag in slices, in turn with other readers, and a shape that is read 16 times gets one if there is room.
Past 32 waiting scans in a building, a read is told to ask again.

Microseconds to find the oldest tuple that fits, with random keys, on one thread of a busy 32-core Xeon with Java 17:

| pattern | 3 tuples | 1,000 | 1,000,000 |
|---|---|---|---|
| first field | 0.2 | 0.5 | 0.5 |
| one value | 0.2 | 0.6 | 3.0 |
| two values | 0.1 | 0.6 | 3.0 |
| absent value | 0.3 | 0.5 | 0.6 |
| narrow range | 0.1 | 1.2 | 9.8 |
| open range | 0.1 | 1.2 | 8.3 |
| two ranges | 0.2 | 2.8 | 8.1 |

Parsing a client's five lines takes 7 µs. To measure both:

```
mvn -q -pl tuple-space/rules -am test-compile
java -cp tuple-space/tuples/target/classes:tuple-space/tuples/target/test-classes org.rouse.tuples.BagBenchmark
java -cp tuple-space/tuples/target/classes:tuple-space/rules/target/classes:tuple-space/rules/target/test-classes:$HOME/.m2/repository/org/antlr/antlr4-runtime/4.13.2/antlr4-runtime-4.13.2.jar org.rouse.rules.ParserBenchmark
```
