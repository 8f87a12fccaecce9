package org.rouse.site;

import static org.rouse.site.SiteFiles.DEVICES;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the column of devices.csv that says which piece of hardware each device is. */
final class HardwareIds {
    static final String COLUMN = "hardware_id";

    private final Map<Long, Long> linesById = new HashMap<>();

    @Nullable
    Long read(Row row, SiteFindings mistakes) {
        return row.has(COLUMN)
                ? mistakes.<Optional<Long>>cell(DEVICES, row, () -> Optional.of(claim(row)), Optional.empty())
                        .orElse(null)
                : null;
    }

    private long claim(Row row) {
        String digits = row.text(COLUMN).replaceAll("^0[xX]|[-:. ]", "");
        if (!digits.matches("\\p{XDigit}{16}")) {
            throw row.bad(
                    COLUMN,
                    "is not 16 hexadecimal digits; write it like f4:ce:36:00:1a:2b:3c:4d, which a spreadsheet leaves as it is");
        }
        long id = Long.parseUnsignedLong(digits, 16);
        if (id == 0 || id == -1) {
            throw row.bad(COLUMN, "is what a radio shows before it has been given an id");
        }
        Long earlier = linesById.putIfAbsent(id, row.line());
        if (earlier != null) {
            throw row.bad(COLUMN, "is already on line " + earlier);
        }
        return id;
    }
}
