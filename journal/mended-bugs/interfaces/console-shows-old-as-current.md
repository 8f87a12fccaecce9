# The console showed a stopped coordinator's last answer as the present

**How it showed.** With its coordinator stopped, the page said "3 of 3 up" for 9 s, and each change of tab put the warning off. With no leader, pages said "Nothing is held".

**Cause.** Only a request's time-out raised the warning, and a change of tab discarded that request.

**Fix.** The warning goes by the time since the last answer, whatever is clicked, and comes after 3 s. An empty list says when some buildings did not answer.

**Test.** `test_console_states`: `test_changing_tabs_does_not_put_off_the_news_that_the_coordinator_is_silent` and `test_with_no_leader_a_page_does_not_say_that_nothing_is_held`.

**Cost.** None.
