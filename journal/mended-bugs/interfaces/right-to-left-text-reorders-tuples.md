# Right-to-left text reordered tuples in the console

**Found by.** An independent test of the console, in a browser.

**Showed.** A tuple of a Hebrew word, 12 and 34 was drawn with 34 first. U+202E in a string reversed the digits of later tuples.

**Cause.** The browser lays out commas and numbers in the direction of the text before them.

**Fix.** Where the console makes a text node, it shows each direction control as U+FFFD. In text with right-to-left letters it puts a left-to-right mark before each quote and opening bracket, and at the end. Isolating each field was passed over, since tuples also come inside the leaders' sentences.

**Cost.** Such text, if it is copied from the page, has the marks in it. Requests and exports do not. The command line is as it was.

**Test.** `checks/demo/test_console_states.py` measures where each digit is drawn.
