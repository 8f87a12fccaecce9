# Reading sites

**Globs.** Matching each glob against each name is quadratic: `put {lab}/damper-*` at ten campuses is 15,000 globs times
400,000 names. Names are kept as a tree of parts, so a glob costs what it passes. The same tree mends a misspelt name
part by part. Measured in a fresh JVM: 40,000 devices in 1.1 to 1.6 s, 400,000 in 4.0 to 6.2 s. The flat way was not built.

**One mistake, one message.** A slip in a template is wrong for 1,500 labs, so findings are merged by line and kind.
A row with a bad cell still declares its name, so that its points and rules are not blamed as well.

**The separator comes from the header.** We know which columns must be there, so the header is the first line that has
them under some separator. That handles titles and `sep=;` lines with no statistics. Encodings are not guessed.

**`10.000` and `10,000` are refused.** Taking the separator as a sign of the locale was the tempting option, but Swiss
files have semicolons and decimal points, and a `max` wrong by a factor of a thousand is worse than a message. The cost:
`21,125` and `21.125` need a trailing zero. `0,125` is not ambiguous. At first a table with commas between its cells was
trusted to mean ten by `10.000`. That was a wrong guess, and no re-saving by a script showed it: LibreOffice itself, run in
15 locales, wrote `5.000,"-0,25"` in German, Spanish, Portuguese, Danish and Turkish, and the 5,000 was read as 5. Only a
scenario's links and stimuli, which programs write, are still trusted so.

**Checked** on 162 re-savings of three small tables, each changed in one way (separators, quoting, titles, number
formats, damage). None was misread and none crashed. The refusals were cells with no single meaning (units, totals,
`NaN`, accountants' negatives, full-width digits, the thousands above), each named with its line.

**A hole that the design left.** Unknown columns are labels, so `bakup` would have silently removed every backup
gateway. A label close to a missing column's name now gets a warning. It is not a mistake, because `main` is a fair label.

## In detail

These details were noted while 0.4.0 was being built. The manual leaves them out.

### Size

A site's files may take 256 MiB and expand to 5 million bags, rules and lines, of 256 MiB together. At most 10,000 mistakes are listed.
`apply` also refuses a site that the heap of the catalog's leader could not hold. It reckons 40 bytes for each character of a table and 100 for each of a
rules file, and for what they expand to, 400 for each line and 16 for each byte. So give all coordinators the same heap.
The API takes at most 100,000 files, and less text on a heap under 2 GiB.

Reading and checking, in a fresh JVM on a busy 32-core Xeon, not counting the JVM's start:

| devices | rules | time |
|---|---|---|
| 40,000 | 6,014 | 1.1 to 1.6 s |
| 400,000 | 60,140 | 4.0 to 6.2 s |
