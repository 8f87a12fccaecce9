# One valid transaction froze its building's leader

**Showed.** A client sent 801 `rd` lines that alternate between two buildings, each sharing a variable with the next, and the last could not be met.
The leader answered nothing for the 30 s that it was watched, `safety` transactions included. A chain of 1,991 lines that ends at a device held it for 1.4 to 3.6 s. The machine was busy.

**Cause.** `Script.mayHelp` and `BindingPhases.spread` went over all the lines until nothing grew, which is quadratic in a chain, and the first was called for each earlier step.
`Script` and `Binder` also looked variables up in a list, of which a transaction can have over 40,000.

**Fix.** Both follow an index from each name to its lines, once, and the variables are in sets. The results are the same.

**Cost.** None known.

**Test.** `ScriptTest`, with a chain of 100,000 lines. `Binder`'s set has no test.
