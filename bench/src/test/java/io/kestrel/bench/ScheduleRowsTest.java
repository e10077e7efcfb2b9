package io.kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScheduleRowsTest {
    private static final String HEADER = "at_us,gateway,count,bytes,over_us\n";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\uFEFF\"AT_US\",\"Gateway\",count,bytes,over_us\r\n\"5\",1,\"7\",120,9\r\n",
                "note,over_us,bytes,count,gateway,at_us\n\"open, busy\",9,120.0,7,1,5",
                "Monday;;\n\nat_us;gateway;count;bytes;over_us\n5;1;7;120;9\n",
                "at_us\tgateway\tcount\tbytes\tover_us\n5\t1\t7\t1.2E+02\t9\n",
                HEADER + ",,,,\n5, 1,7\u00A0,120,9,\n,,,,\n"
            })
    void scheduleAsASpreadsheetSavesItGivesTheSameRow(String text) throws IOException {
        ScheduleRows rows = read(text);

        assertThat(new long[] {rows.atNs(0), rows.messages(), rows.bytes(0), rows.overNs(0)})
                .containsExactly(5000, 7, 120, 9000);
    }

    @Test
    void badCellIsNamedByLineAndColumn() {
        assertThatThrownBy(() -> read(HEADER + "1,1,1,1,1\n\n5,1,many,120,9\n"))
                .hasMessageContainingAll("Line 4 ", "'many' as count");
    }

    @Test
    void groupedThousandsAreRefusedRatherThanMisread() {
        assertThatThrownBy(() -> read(HEADER + "5,1,1,200,120,9\n")).hasMessageContaining("more cells");
        assertThatThrownBy(() -> read(HEADER.replace(',', ';') + "5;1;2.000;120;9\n"))
                .hasMessageContaining("thousands");
    }

    private ScheduleRows read(String text) throws IOException {
        return ScheduleRows.read(Files.writeString(folder.resolve("rows.csv"), text));
    }
}
