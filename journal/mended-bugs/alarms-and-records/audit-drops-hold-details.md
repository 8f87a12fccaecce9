# The history had no hold's priority, owner or length (fixed)

**Showed.** `rouse history --csv` gave `hold h/damper ("position", 62.5)` for a `manual` hold of 37 minutes as `client:janitor`.

**Cause.** The decision had all three, and the API's view of an op left them out. So older history shows them too now.

**Fix.** An op has `priority`, `owner` and `for_ms`, which the commands print. `rouse history OWNER` finds an owner's holds and their ends.

**Tests.** `test_holds` in `checks/demo`.
