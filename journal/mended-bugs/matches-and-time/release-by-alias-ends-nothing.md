# A ward's release of several holds ended none

**Found by.** An independent try at breaking [the fix for scopes](../security/scope-leaks-text.md), on real processes. It was never released.

**Showed.** A scoped operator's `release b1/ward/fan* ("speed") as smoke:hidden-…` committed with `ends_nothing`, and both fans stayed held. So did a release from another building. Before the aliases, the first ended both holds.

**Cause.** The transaction's home looked the alias up before globs were expanded, and only among its own devices.

**Fix.** The device's own building looks it up as it binds the line, among the holds that the release would meet.

**Cost.** One more pass over a step's effects.

**Tests.** `ReleaseByAliasTest`, `checks/bugs/run release-by-alias-ends-nothing`.
