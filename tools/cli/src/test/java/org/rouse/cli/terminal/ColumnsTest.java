package org.rouse.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ColumnsTest {
    @Test
    void wideCharactersLineUp() {
        Columns rows = new Columns("name", "n");
        rows.add("病院", 1);
        rows.add("süd", 2);

        assertThat(rows.toString()).isEqualTo("name  n\n病院  1\nsüd   2");
    }
}
