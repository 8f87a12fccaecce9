# Daily rows of a trend slipped by an hour

**Found by.** A tester of the command line.

**Showed.** After summer time ended, the rows of `rouse trend --every 1d` began at 23:00.

**Cause.** A day was taken for 24 hours.

**Fix.** The command asks for the longer or shorter day by itself. The API's `every_ms` stays a fixed length.

**Cost.** Two more requests for each change of the clocks.

**Tests.** `SiteTimesTest`, and the case of this name.
