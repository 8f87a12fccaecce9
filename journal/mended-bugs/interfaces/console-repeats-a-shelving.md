# The console's repeat of a shelving could undo a later unshelving

**Found by.** An independent reading of [the fix for repeated orders](../backups-and-recovery/retried-order-undoes-a-later-one.md).

**Showed.** In a browser, the tries of one Shelve or Unshelve bore no `Rouse-Order`. So after a lost answer the next try counted as a new order, and could silence an alarm that somebody had just unshelved.

**Cause.** That fix changed only the Java client.

**Fix.** The console draws one key for each order, which "Ask again" keeps too. Coordinators allow the header from one another's consoles. Acknowledging needs none, as it looks at the alarm before each repeat.

**Cost.** During an upgrade, a console that has moved on to a coordinator of 0.4.0 cannot shelve there. That coordinator's own console can.

**Test.** `test_all_tries_of_a_shelving_bear_one_order_key_and_those_of_its_end_another` in `checks/demo/test_console_states.py`, and the case `console-repeats-a-shelving`, by which an independent test of the console found it too.
