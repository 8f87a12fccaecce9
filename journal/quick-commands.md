# Commands within a second

**Problem.** At the campus's peak, `benchmarks/interactive` showed `check` at 1.4 to 2.0 s, `backup` at 1.2 to 1.5 s, `rollback`,
`replace` and `pause` at 1.9 s, and `restore` at 4.1 s.

**Most of that was the machine.** The same code, run twice more, gave `check` 1.30 and 0.88 s, `backup` 0.73 and 0.79 s, `rollback`
0.92 and 0.82 s, `replace` 1.12 and 0.80 s, and `restore` 3.3 and 3.2 s. Runs at the peak differ by more than the changes below
gain, so the fall from the old table to the new one is not their doing.

**Where the time goes.** About 0.3 s of every command is the JVM, picocli and Jackson starting; picocli's classes are too old a
format for the class archive. In one thread, loading the campus's site takes 0.62 s cold and 0.2 s warm, and compiling it 0.44 and
0.2 s. The profile of loading is flat: parsing CSV is a fifth of it, and the rules under a third. A comparison by itself is 1.95 s, which is
all of `pause` and over half of `restore`.

**Changes** (2fbc124). Each figure is of five runs in turn with the code before, on the campus's site and coordinators with no load.

| command | change |
|---|---|
| `check` | Its classes are in the launcher's archive, and the rules are parsed beside the tables. 0.77 to 0.90 s before, 0.68 to 0.71 s after. |
| `replace`, `restore` | New units under the files in force are fitted into the stored plans, with no loading or compiling. A test holds the result equal to a full compile's. A plain `apply` of the same files still compiles, since it reports warnings. `replace`: 0.56 to 0.77 s before, 0.33 to 0.45 s after. |
| `rollback` | It names the version, so 4 MB of JSON no longer go to the client and back. The median went from 0.83 to 0.72 s, but one run after took 1.26 s. |

| option | why not |
|---|---|
| For `check`, a larger or smaller young heap, large pages, or the optimising compiler | Each was timed, and none was faster. Large pages gave 1.04 to 1.15 s against 0.79 to 0.88 s, and the compiler doubled it. |
| Check a backup while it is packed (453c8a9, since reverted) | The median was 0.53 s with it and 0.52 s without. |
| Keep the loaded site on each coordinator | Not built. It is one more copy of the site in every heap, and helps no first command. |
| Load a backup's site while the images are taken | Not built. It would compete for a small node's core just while transactions across buildings wait. |
| Compile only the buildings that an edit touches | Not built. Globs, wake groups and rule homes cross buildings, and `rollback` is within its second. |
| Ask more than six devices of a cell at once | Not tried. It is what is left for `pause` and `restore`. A paused building can share its cells with one that runs. |
