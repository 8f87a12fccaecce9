# The rule parser

**Problem.** One parser serves site files, where every mistake must be found in one pass and explained, and clients,
at up to 50,000 transactions a second. The printed text is a rule's identity.

**ANTLR or by hand.** I expected ANTLR to be too slow for clients, and was ready to write a parser by hand. A throwaway
grammar in SLL mode parsed a five-line transaction in 3.3 µs once warm (63 ms for the first). That settled it. The real
one, which also builds the lines and checks names, limits and variables, takes 6.8 to 7.5 µs (`ParserBenchmark`, on a
busier machine): a third of a core at 50,000 a second, off the shards' threads if need be. No hand-written one was built.

**A statement at a time.** The parser bails out at the first error; the reader reports it, skips to the next line and
goes on. ANTLR's own recovery invents tokens, which would have to be explained away. Which statement may follow which is
a small state machine (`RuleDraft`). The variables of a broken line count as bound, and a broken `rule` line silences
its body, so one slip is one message. A broken `bag` line still makes its users look unknown.

**Names have lexer modes.** `b01/c01/door-1` and `?a*min(1,2)-3` cannot share a token set. A name is whatever follows a
verb, and is validated afterwards, which also gives a better message than a lexer error. A bag may be called `end`.

**Numbers are bounded,** at 20 digits before the point and 18 after, results included. Otherwise a rule that squares a
counter doubles its length at each firing. Twenty digits hold any 64-bit badge number.

**Identity.** The printer always writes `priority` and `deadline`, so changing a default cannot change a stored rule.
Anything added later (`then`, `hold`, `at most every`) must print nothing when unused. Each is one more alternative of
`statement` or `line`; new keywords cannot clash with names, because of the modes.

**Fuzzing.** 300,000 mutants each of a rule, a client's lines and a template file (`-Dmutants=300000`; 20,000 in the
ordinary run) gave no crash, and all accepted rules and lines survived printing and parsing. It found nothing. Two holes
were closed beforehand by reasoning: stack overflow from nesting, and half a surrogate pair, which protobuf would store
as `?`.
