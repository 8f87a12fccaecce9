# A console that operates

In a trial of daily use, an operator could see a value in the console and do nothing about it. Values were tuples without units, there was no tree, and the only action was to acknowledge.

## Where units come from

A unit is a label in `points.csv`, and no shard has a point's labels.

| option | verdict |
|---|---|
| A field of the plan's `PointSpec` | Not built. It is logged, so it needs a cluster version, and a site applied by 0.3.0 would show no units until it was applied again. |
| The browser fetches `points.csv` | Not built. That is a row for every point of the site, for a page of 25, and the command line would need the same. |
| The API reads it once for each version, when somebody first looks | Chosen. The first units came after 0.4 s at 40,000 points and 2.4 s at 400,000. A list waits 0.8 s for them and then answers without, so a building can be run while the catalog is out of reach. |

## What a page costs

The other lists make one pass over all devices in every building. A zone is asked of its own building alone, which finds it in a sorted map that is made at the first look.
These are medians in ms, of nine requests or five drawings in Chromium. One coordinator on four cores had all of a `campus-peak` site, with no gateways and no traffic, so each cell had an open alarm and no link was listed.

| | 40,000 devices | 400,000 |
|---|---|---|
| `/v1/points` of a room; of a building | 4; 8 | 4; 10 |
| `/v1/zones` of a building | 6 | 7 |
| `/v1/points`, searching all buildings | 38 | 201 |
| `/v1/batteries`; `/v1/links` | 39; 14 | 159; 57 |
| `/v1/status` | 22 | 106 |
| A room's page, before its charts | 47 | 150 |
| The slowest page | 69 | 242 |

The passes over everything are therefore repeated only every 5 or 10 s. Every page still asks for the status each second, for the count of alarms and to notice a lost coordinator, and that is most of a room's page at 400,000.
An export of the batteries that are due makes one pass for each 1,000 rows.

A chart asks for a fixed number of intervals, only while it is on the screen, and two charts at a time. Rows for each change would place a gap exactly, but have no bound.
So any interval that was not observed throughout is shaded, and the export has the exact times. uPlot was chosen since it breaks a line at a null, and needs no inline style or markup, which the page's policy forbids.

A point has no time of its own in a shard's state. Its age is its device's, and the page says so.

## Losing the page's coordinator

Before, the console linked to the others, where one signed in again. That would lose an action's key just when it is needed. Now the page stays and calls another coordinator.
Each admits only the origins that its peers advertise, and the page's policy names only those. Admitting every origin would cover proxies and aliases too, but any site that an operator visits could then read the routes that need no token.

- A transaction is sent again under its key, but only for nine minutes, since a key is kept for ten. After that it is only looked up.
- A refusal after a try without an answer is shown as unknown.
- An acknowledgement has no key. Before it is sent again, the console checks that the alarm has not been raised anew.

## Batteries that are due

Devices report only "low". A count of charge would need a change to the firmware and the radio protocol, so the date comes from a label and the allowance.
The leader's estimate counts only after a day, since it starts again with each leader, and a busy morning would bring every date forward.

## Exports

The commands make their CSV from the client's types, on which the API does not depend. The console has the same wording a second time, in JavaScript, which it needs to show the audit anyway.
The night shift's test compares the two byte for byte.

## What failed

- "Ask again" closed its own outcome. The redrawing turned the button into the one that closes while the handler was still reading it. A scripted test found that.
- On a phone a value stood one letter to a line, while the test that nothing scrolls sideways passed. Only the screenshot showed it. The test now measures those cells.
- The test first expected a line up to the moment when the gateway froze. A gap starts at the log's last word of the device, which was the reading itself.

## Small guards and marks, in 0.5.0

A row stays put under the pointer or the focus, and a button ignores a press if it has just taken another's place, or the first half of a double tap uncovered it.

After the alarms of a whole building or cell come the unacknowledged, the worst and newest first. An exception that a newer one overlaps is marked "overridden".
In a timeline, a device that only read is "let go", and the time at which one acted is its gateway's estimate.
