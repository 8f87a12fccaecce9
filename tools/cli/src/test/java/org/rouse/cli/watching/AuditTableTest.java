package org.rouse.cli.watching;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditTableTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            =SUM(A1)                    | '=SUM(A1)
            a;=SUM(A1);b                | a;'=SUM(A1);b
            007                         | '007
            3/4                         | '3/4
            12e3                        | '12e3
            TRUE                        | 'TRUE
            put a/b (-1); get a/b (2)   | put a/b (-1); get a/b (2)
            2027-01-05T03:00:00.120456Z | 2027-01-05T03:00:00.120456Z
            """)
    void aCellIsMarkedOnlyWhereASpreadsheetWouldChangeIt(String cell, String written) {
        assertThat(AuditTable.asText(cell)).isEqualTo(written);
    }
}
