# An `else` never ran for a value that is not a number

**Found by.** A tester of the rule language.

**How it showed.** The guard was `if ?degrees <= 26`, and a request carried "off". Neither `do` nor `else` ran. The rule aborted every 5 s, and the requests behind that one were never served.

**Cause.** The course of an `else` had the opposite relation, `?degrees > 26`. An ordering of a string is false either way round.

**Fix.** It has the negation of the `if`. The language has no word for that, and a leader of 0.2.0 must still read the lines that it is sent. So the text keeps the opposite relation,
and a field of the request marks the line as met by a non-number too.

**Cost.** None measured. A leader of 0.2.0 ignores the mark, so an `if` that is bound there waits as before until the upgrade reaches it.

**Test.** `LanguageTest.elseRunsForAValueThatIsNotANumber`.
