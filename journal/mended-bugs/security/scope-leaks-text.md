# A scoped reader saw names from outside the scope

**Found by.** A review of people and scopes.

**Showed.** An outcome that touches the reader's zone shows its rule's name, such as `smoke:b1/secret-ward`. Owners, tuples, reasons and the texts of alarms are shown as written too.

**Cause.** `ScopeFilter` drops lines by their bags, and masks paths only in the leaders' own sentences.

**Fix.** A rule or owner that is named after another zone gets an alias, such as `smoke:hidden-3f2a91c07b44`, in outcomes, holds, bags and lists. Leaders search and sort by the alias, so a search cannot spell the name out and pages follow on.
`release … as` and `why` take it. Other zones' paths are masked in reasons, others' keys, cells, explanations and raised alarms, and in an alarm's text so are the values that follow them.

**Passed over.** One mask for all names. A person could then release no such hold, and the list of rules could not be paged.

**What stays.** A tuple in the reader's own zone is its data, and is shown as it is, as is a value that a rule tried to put there. The digest has no key, so it confirms a right guess at the whole name. A building's bare name in a sentence cannot be told from a word.

**Cost.** The history and audit cannot be searched by an alias, which is refused. [A release by alias](../matches-and-time/release-by-alias-ends-nothing.md) needs a leader of this release in the device's building; otherwise it says that it released nothing.

**Tests.** `RouteScopesTest.anOutcomeNamesNoZoneOutsideItsReadersScope`, and `checks/bugs/run scope-leaks-text`, which found the holds of `/v1/bags` after the first try.
