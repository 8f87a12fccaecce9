# A BACnet site was told to fill in wake periods

**Showed.** While release 0.3.0 led the catalog, `rouse apply` of a site with a controller answered "wake_period_s is empty; fill it in". Following that advice would have made a radio device of it.

**Cause.** The old catalog reads the files itself, and takes `bacnet_device` for a label.

**Fix.** That release cannot be changed, so the new command refuses first while any coordinator runs it, and says to finish the upgrade (`HarmScreen`).

**Test.** `test_the_command_refuses_a_harmful_edit_that_a_catalog_of_the_third_release_would_take` in `checks/demo/test_upgrade.py`.
