# A unit with a max of 60 was driven to 90

**Showed.** It was installed again with the narrower range, and took its snapshot.

**Cause.** Commands and holds from before the edit were not checked against the range.

**Fix.** A join brings each to the nearest value within it, with the alarm `range`. A pending part that the edit may have made impossible is `dropped`.

**Cost.** That is so for every part pending on the device, whatever its value.

**Tests.** `UnitsTest`, `WiredFanTest`.
