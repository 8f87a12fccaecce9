# A Modbus setting under another name passed as a label (mended)

**Showed.** `devices.csv` gave a drive's unit under `Slave ID`, as its manual does. `rouse check` said nothing, and unit 1 behind the same bridge was written.
With `Scale factor` in `points.csv`, 21.5 read as 215.

**Cause.** Any unknown column is a label, and each Modbus setting has a default. Only a heading within a few letters of a real one drew a warning.

| option | why not, or why |
|---|---|
| Take the usual other names as the setting | The names do not mean one thing. A "scale factor" multiplies in one tool, divides in the next, and is a power of ten in SunSpec. An "offset" is as often an address as a value. A guess would be a new silent misreading. |
| Warn | A warning scrolls by, and the wrong fan is written all the same. |
| Refuse every label on a wired row | Rules select equipment by label, and hospitals have a column called `Unit`. |
| Give no setting a default | It would break every existing site, and still pass a second, differing column. |
| **A mistake, if both the heading and the cell look like a setting that the row leaves empty** | `Unit` with `ICU` or `Hz` is a label, and with `7` a mistake. The mend is one rename, and the message names it. |

`LookalikeColumns` has the table. It also finds a real setting in the wrong file, a misspelling by one letter, and settings that Rouse lacks, such as `Inverted` and `1-based`.
A stored site still opens, with a warning. A list of patterns missed headings such as `Follower ID`. So where `modbus_unit` is empty, any label from 0 to 255 is a mistake, unless it is 1, or its heading names a place or a rating. At first only places were spared, and an independent test found `kw`, `phases` and `criticality` refused.

**misleading-lookups.** The other settings rested on the list alone, so a scale under `Hz per count` passed. Now a label can be declared in `site.yaml`, which makes refusing one cheap.
Every extra column of a Modbus point must be declared, but for a unit, a description and notes. Rules select devices by their labels, so there it is only a number that could be a unit, a port or a scale, under a heading that names no place or rating.
The list of patterns stays, since it also finds settings in the wrong file and gives the better message.

For the same reason the new columns are `value_offset` and `write_function`, and not `offset` and `function`: point lists have columns of those names that mean something else.

**The default tolerance.** One step of slack for every integer was the first idea. But common control words differ by one bit in the last place between run and stop. So a
register is exact unless its `scale` is below 1, which marks it as a quantity.

**Other spellings.** The two tables were saved in 113 other ways, such as other separators, encodings and decimal commas. 69 gave the same site, 41 a mistake that names the line, and 3 had been changed on purpose. None was misread.

**Tests.** `ModbusColumnsTest` and `RegisterTest`.

**A fix that was undone.** Refusing cells that look like a scale also refused a room `0.01` and a model `X100`, as an independent test found.
