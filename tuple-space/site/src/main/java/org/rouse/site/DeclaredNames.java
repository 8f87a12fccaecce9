package org.rouse.site;

import java.util.HashMap;
import java.util.Map;
import org.rouse.rules.Names;

/** The names that one table declares, for other rows to refer to. */
final class DeclaredNames {
    private final String file;
    private final String column;
    private final Map<String, Long> lines = new HashMap<>();
    private final NameTree tree = new NameTree();
    private boolean complete;

    DeclaredNames(String file, String column) {
        this.file = file;
        this.column = column;
    }

    /** Takes the row's name. One with a flaw is remembered too, so that rows that refer to it are not blamed. */
    String declare(Row row, SiteFindings mistakes) {
        String name = row.required(column);
        Long earlier = lines.putIfAbsent(name, row.line());
        if (earlier != null) {
            throw row.bad(column, "is already on line " + earlier + "; remove or rename one of them");
        }
        String flaw = Names.isBuiltIn(name)
                ? "is the name of the built-in " + name.substring(name.indexOf('/') + 1)
                : Names.flaw(name);
        if (flaw != null) {
            throw row.bad(column, flaw);
        }
        String twin = tree.add(name);
        if (twin != null) {
            mistakes.stricter().add(file, row.line(), NameTree.spellAlike(name, twin));
        }
        return name;
    }

    /** The name in a cell of any table, which must be one of these. */
    String referTo(Row row, String referringColumn) {
        String name = row.required(referringColumn);
        if (complete && !has(name)) {
            throw row.bad(referringColumn, "is not in " + file + tree.suggestion(name));
        }
        return name;
    }

    boolean has(String name) {
        return lines.containsKey(name);
    }

    long lineOf(String name) {
        return lines.getOrDefault(name, 0L);
    }

    NameTree tree() {
        return tree;
    }

    /** Until the whole table has been read, no name can be said to be missing from it. */
    void setComplete(boolean wholeTableWasRead) {
        complete = wholeTableWasRead;
    }

    boolean isComplete() {
        return complete;
    }
}
