# Tests that depended on timing

**How it showed.** CI failed once in `test_stopping`: a `put` was told `committed` after a sync had been made to fail.

**Cause.** The test injected one failure, into whichever `fdatasync` came next. The history syncs on a timer of its own, so it could take that failure, and the log's sync then
succeeded. The answer was true. With every sync of the log failing, the same code never says `committed`.

**Fix.**

| test | was | is |
|---|---|---|
| `test_stopping` | One failure, in any file. | The log's syncs hang, and no `committed` may come. Then they fail, and the node must stop without one. |
| Every test in `checks/demo` | Took an ephemeral port, and let it go before the node bound it. | `ports.py` claims ports below the ephemeral range, across processes. |
| `DemoTest`, the timeline in `test_console`, the abort reasons in `test_modbus`, the long hold in `test_edits` | Looked once, at a moment that was usually right. | Wait for the condition. |

`PipeliningTest` is as it was: a slow machine can only make it pass, and a rewrite without timing was weaker. `RunnerTest` is unchanged too.

**Cost.** None to the product.
