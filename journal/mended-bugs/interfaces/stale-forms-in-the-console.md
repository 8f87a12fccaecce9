# A form in the console acted on a state that it had not shown

**Found** by a trial of the console in a browser, with two operators.

**Showed.** A Take out or Put back replaced another operator's newer order, so a fan moved while somebody worked on it. A Reset of a latch that had already gone committed as a plain `put`, and stopped a purging fan with its damper open.

**Cause.** These three forms sent no `shown`. The other forms were checked, and do.

**Fix.** A device has a stamp, of its mark and of the holds with which it would return, and its building's leader refuses an order whose stamp is out of date. A request with `shown` and `resets` commits only while a latch that it names stands, which is checked again as it is decided. That also covers an override that is sent again after **Reset the latch…**. A reset to `50.0` of a latch at 50 is refused in the form, as one to `50` was.

**Cost.** 20 bytes in each device's row. A reset is guarded from cluster version 7, since an older coordinator would refuse the field.

**Test.** `test_console_forms.py`, in `test_a_latch_is_reset_only_after_a_prompt_and_only_as_it_was_shown`.
