# A pending part showed applied after a rename

**Showed.** The device was still without power.

**Cause.** The answer looked for the commit's names among the present ones.

**Fix.** A pending or staged part keeps the name that its commit used.

**Cost.** One more logged field.

**Tests.** `AppliedTest`.
