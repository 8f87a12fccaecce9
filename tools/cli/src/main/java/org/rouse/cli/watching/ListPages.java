package org.rouse.cli.watching;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.Rows;

/** Reads a list to its end, and says which buildings it lacks. */
final class ListPages {
    static final int ROWS = 1_000;

    private ListPages() {}

    static <T> Rows<T> whole(Rows<T> first, Function<T, Rows<T>> after) {
        List<T> rows = new ArrayList<>(first.rows());
        Set<String> missing = new TreeSet<>(first.missing());
        for (Rows<T> page = first; page.more(); ) {
            page = after.apply(rows.get(rows.size() - 1));
            rows.addAll(page.rows());
            missing.addAll(page.missing());
        }
        return new Rows<>(rows, rows.size(), false, List.copyOf(missing));
    }

    static int exitCode(Rows<?> listed, Terminal output) {
        if (listed.missing().isEmpty()) {
            return Exit.FINE;
        }
        output.progress("No leader answered for " + String.join(", ", listed.missing()) + ".");
        return Exit.FAILED;
    }
}
