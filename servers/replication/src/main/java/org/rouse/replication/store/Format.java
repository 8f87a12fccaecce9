package org.rouse.replication.store;

import java.io.IOException;
import java.util.List;

/** The kinds of file in a node's folder: their names and version. */
enum Format {
    SEGMENT("log-"),
    SNAPSHOT("snapshot-"),
    SHARED("shared-"),
    /** Empty. It says that the segment with its number was begun, which no earlier segment can. */
    NEWEST("newest-");

    static final int VERSION = 1;
    /** The version of a snapshot that names shared files. */
    static final int SHARING_VERSION = 2;

    private final String prefix;

    Format(String prefix) {
        this.prefix = prefix;
    }

    String file(long number) {
        String digits = Long.toString(number);
        return prefix + "0".repeat(Math.max(0, 12 - digits.length())) + digits;
    }

    List<Long> numbers(List<String> files) {
        return files.stream()
                .filter(file -> file.matches(prefix + "[0-9]{12}"))
                .map(file -> Long.parseLong(file.substring(prefix.length())))
                .toList();
    }

    void checkVersion(String file, int version) throws IOException {
        int newest = this == SNAPSHOT ? SHARING_VERSION : VERSION;
        if (version < VERSION || version > newest) {
            throw new IOException(file + " has format version " + version + " and this release reads only up to "
                    + newest + ", so it needs the release that wrote it");
        }
    }
}
