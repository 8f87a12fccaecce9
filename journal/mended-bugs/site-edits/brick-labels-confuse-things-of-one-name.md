# A Brick import gave two air handlers one label

**Found by.** An independent test of the operator's tools.

**Showed.** A model had an `AHU1` in each of two namespaces. A rule for the boxes that one feeds also shut the other's.

**Cause.** Labels had only an entity's local name.

**Fix.** Equipment and places that share a name get the part of their namespaces that differs, in labels and in devices' names. Numbering them was passed over, since a number does not say which is which.

**Cost.** Importing such a model again gives those things new names.

**Tests.** `BrickNamesakesTest`, and the case `brick-labels-confuse-things-of-one-name`.
