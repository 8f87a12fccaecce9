# Two promises failed once at the peak (open)

**Found by.** `checks/independent/run --peak --blackouts --seed 72002`, at `3a615dc8`. Neither is traced, and neither has a test.

**`budget-is-earned`.** One attempt of a turnstile's rule, whose home is in another building, aborted after 5 s with `budget`: "it keeps failing, and is held back for 1 s". No outcome had yet failed on that device.
Its next attempt was `unreachable`, and the one after committed. By guess, three rounds failed inside the one attempt and opened [its breaker](../docs/guide/batteries.md#after-failures).
The abort should then name what made them fail, and not the battery.

**`rejoins-in-time`.** A restarted coordinator had not rejoined after 5.5 s, and the bound is 5 s. On 16 cores that took up to 26 s. Saving snapshots four at a time helped a slow disk, and not a node that is short of processor time.
