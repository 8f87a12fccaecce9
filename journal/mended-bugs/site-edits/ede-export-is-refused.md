# A maker's EDE export was refused

**Found by.** An independent test of the importers.

**Showed.** Three public exports were refused for the heading `device-object-instance`, and their `_StateText.csv` was not read.

**Cause.** The import knew only the spellings of the format's own example.

**Fix.** It takes that heading with `obj`, `object` or neither. It finds the tables of texts in the singular or plural and in any letter case, and lets a row have more texts than headings. The three exports themselves were not run again.

**Cost.** None.

**Tests.** `ImportTest#anExportWithItsMakersHeadingsAndFileNamesIsReadAsItIs`.
