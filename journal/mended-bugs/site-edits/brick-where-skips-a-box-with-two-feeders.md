# `where` skipped a box that two air handlers feed

**Found by.** An independent test of the importers.

**Showed.** On a public Brick model, `where fed_by = "ahu_A4"` found 69 of 70 boxes, and nothing said so.

**Cause.** The import joined several values with spaces, and `where` compares a whole cell.

**Fix.** The import joins them with ` | `. `where`, and a comparison with a label, take the whole cell or any value between bars. Splitting at spaces was passed over, since `Room 12` would then pass for `12`; commas and semicolons occur in people's labels. In a table that 0.4.0 imported, `check` points out a cell that has the wanted value between spaces.

**Cost.** A label that already has a bar now also passes for each of its parts.

**Tests.** `LabelListsTest`.
