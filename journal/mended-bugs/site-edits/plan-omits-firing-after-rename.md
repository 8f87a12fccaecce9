# plan did not list a firing that followed a rename

**Showed.** It also listed disabled rules as firing, and once said that an edit could not be applied which `apply` then took.

**Cause.** It took a renamed device for a new one with no readings, and did not look at disables. The wrong refusal was not reproduced. Two possible causes were found by reading: `plan` did not know which devices had been replaced, and so had the wrong hardware ids for them, and it counted a leader that had not answered as a hold.

**Fix.** It reads each bag under its former name, judges unchanged rules whose names pass to other devices, and leaves out what stays disabled. It asks for the units' ids, and lists silent buildings apart.

**Cost.** More reads for an edit that renames.

**Tests.** `ForecastTest`.
