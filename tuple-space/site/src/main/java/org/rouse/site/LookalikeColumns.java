package org.rouse.site;

import static org.rouse.site.SiteFiles.DEVICES;
import static org.rouse.site.SiteFiles.POINTS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Names;
import org.rouse.rules.Spelling;

/**
 * Finds the columns that give a Modbus setting under another name, or in the other table. As a label such a column would leave the
 * setting at its default, and the wrong unit would be written or the wrong number read.
 *
 * <p>No list has every name. So a label of a point, and a number about a device, must be declared in site.yaml. The list only gives
 * the better message.
 *
 * <p>None is taken for the setting, since tools disagree on what the names mean: a "scale factor" multiplies in one and divides in the
 * next, and an "offset" is as often an address as a value.
 */
final class LookalikeColumns {
    private static final String ANY = ".*";
    private static final String NUMBER = ".*[0-9].*";
    private static final String WHOLE = "(0x[0-9a-f]+|[0-9a-f]+h|[0-9]+([.,]0+)?)";
    private static final String NOT_NO = "(?!(no|n|false|0|none|normal|-)$).*";
    private static final String PLACE_OR_RATING = "floor|level|storey|room|zone|ward|wing|building|area"
            + "|kw|kva|hp$|power|volt|amps|phase|poles|^hz$|rating|rated|capacity|criticality|priority";
    private static final Pattern NAMES_A_PLACE_OR_RATING = Pattern.compile(PLACE_OR_RATING);
    private static final Pattern FRACTION = Pattern.compile("-?[0-9]*[.,][0-9]*[1-9][0-9]*|[0-9.,]+e-[0-9]+");
    private static final Pattern MAY_BE_A_PORT =
            Pattern.compile("(50[3-9]|5[1-9][0-9]|[6-9][0-9]{2}|[1-9][0-9]{3,4})([.,]0+)?");
    private static final Pattern LABEL_OF_ANY_POINT = Pattern.compile("units?|description|notes?|comments?|remarks?");

    /** A heading is matched by its letters and digits alone. The first row that fits it and the cell counts. */
    private static final List<Lookalike> KNOWN = List.of(
            new Lookalike(
                    ModbusColumns.HOST,
                    "^ip|host|ipaddr|^addr|endpoint|server|bridge",
                    "[a-z0-9-]+(\\.[a-z0-9-]+)+(:[0-9]+)?"),
            new Lookalike("modbus_port", "^port|(tcp|ip|bus|host|server)port", WHOLE),
            new Lookalike("modbus_timeout_s", "timeout|(response|reply|answer)(time|wait)", NUMBER),
            new Lookalike("modbus_connections", "connection|conns|socket|session", WHOLE),
            new Lookalike(
                    "modbus_largest_read",
                    "(max|largest|most).*(read|reg|block|word|quantity|count|request)|(block|read|batch)(size|limit|length)",
                    WHOLE),
            new Lookalike("modbus_unit", "slave|esclav|unitid|^uid$|station|node(id|no|num|addr)|serverid", WHOLE),
            new Lookalike(
                    "modbus_unit",
                    "^(modbus|mb|rtu|bus|rs485|serial|device|dev|drop|unit|server|node|gerate?)?"
                            + "(unit|id|addr|address|adresse|adr|drop|node|no|nr|number)(id|no|nr|number)?$",
                    WHOLE,
                    true),
            new Lookalike(
                    "write_function",
                    "func|funktion|^fc|^fn|write(code|mode|cmd|command)",
                    ".*(?<![0-9])(0?[56]|1[056]|0f)(?![0-9]).*|single|multiple"),
            new Lookalike("write_function", "(force|use|only).*(16|multi)|writemulti", NOT_NO),
            new Lookalike("feedback", "feedback|readback|(status|read|actual|verify)(reg|addr)", NUMBER),
            new Lookalike("write_only", "writeonly|selfclear|autoclear|selfreset|autoreset", NOT_NO),
            new Lookalike("write_only", "access|^rw|readwrite|^mode$|direction", "w|wo|write|write[ -]?only"),
            new Lookalike("byte_order", "byteswap|swapbyte|bytesswap", NOT_NO),
            new Lookalike(
                    "word_order",
                    "endian|swap|(word|byte|register|reg)(order|seq)",
                    "(?!(no|false|none|big.*|be|abcd|ab)$).*"),
            new Lookalike("data_type", "^(is|un)?signed|^sign$", ANY),
            new Lookalike("data_type", "^bit(no|nr|num|number|index|pos|position|offset)?$|mask", NUMBER),
            new Lookalike(
                    "data_type",
                    "format|typ|encoding|represent",
                    "[us]?d?int.*|float.*|l?real.*|double|[dl]?word|u?long|u?short|(un)?signed.*|bcd.*|[usif](16|32|64)|(16|32|64).?bit.*"),
            new Lookalike("data_type", "size|length|^len$|words|bits|width|count|quantity|registers", "2|4|32|64"),
            new Lookalike(null, "(zero|one|0|1)based|addressbase|(address|addr|register|reg)offset", NOT_NO),
            new Lookalike(null, "invert|inverse|activelow|negate|polarity", NOT_NO),
            new Lookalike("value_offset", "offset|^bias|intercept|^zero|^add(er|end)?$", NUMBER),
            new Lookalike(
                    "scale",
                    "scal|skal|fa[ck]tor(?!y)|facteur|multipl|^mult|divi[sd]|^div$|gain|resolution|^(ct|pt)?ratio|coeff"
                            + "|decimal|precision|slope|exponent|conversion|^sf$|^lsb$",
                    NUMBER),
            new Lookalike("tolerance", "toleran|^tol$", NUMBER),
            // No list has every name for a unit, so any number that could be one counts, unless it is the default,
            // or its heading names a place, a rating or a rank.
            new Lookalike(
                    "modbus_unit",
                    "^(?!.*(" + PLACE_OR_RATING + "))",
                    "(?!0*1$)0*(1?[0-9]{1,2}|2[0-4][0-9]|25[0-5])([.,]0+)?|0x[0-9a-f]{1,2}",
                    true));

    private static final List<String> SETTINGS = Stream.concat(
                    ModbusColumns.OF_DEVICES.stream(), RegisterRow.COLUMNS.stream())
            .toList();

    /** {@code setting} is null if Rouse has none such. In points.csv, a heading that is {@code ofDevicesOnly} means the register. */
    private record Lookalike(@Nullable String setting, Pattern heading, Pattern cell, boolean ofDevicesOnly) {
        Lookalike(@Nullable String setting, String heading, String cell) {
            this(setting, heading, cell, false);
        }

        Lookalike(@Nullable String setting, String heading, String cell, boolean ofDevicesOnly) {
            this(setting, Pattern.compile(heading), Pattern.compile(cell), ofDevicesOnly);
        }
    }

    private record Column(String file, String heading) {}

    private final Set<String> declared;
    private final SiteFindings mistakes;
    private final Map<Column, List<Lookalike>> candidates = new HashMap<>();
    private final Set<Column> told = new HashSet<>();

    /** The {@code declared} labels are given by their letters. */
    LookalikeColumns(Set<String> declared, SiteFindings mistakes) {
        this.declared = declared;
        this.mistakes = mistakes;
    }

    void checkDevice(Row device) {
        check(DEVICES, device, device);
    }

    void checkPoint(Row point, Row device) {
        check(POINTS, point, device);
        point.labels().forEach((heading, cell) -> {
            if (!LABEL_OF_ANY_POINT.matcher(Header.letters(heading)).matches()) {
                requireDeclared(new Column(POINTS, heading), point, "scale, data_type or word_order");
            }
        });
    }

    /** Rules select devices by their labels, so only one that could be a port or a scale has to be declared. */
    void checkNumbersOfDevice(Row device) {
        device.labels().forEach((heading, cell) -> {
            String folded = Spelling.folded(cell);
            boolean mayBeASetting = FRACTION.matcher(folded).matches()
                    || (MAY_BE_A_PORT.matcher(folded).matches() && !isGiven("modbus_port", device, device));
            if (mayBeASetting
                    && !NAMES_A_PLACE_OR_RATING.matcher(Header.letters(heading)).find()) {
                requireDeclared(new Column(DEVICES, heading), device, "modbus_port, or scale in " + POINTS);
            }
        });
    }

    private void requireDeclared(Column column, Row row, String examples) {
        String letters = Header.letters(column.heading);
        if (!declared.contains(letters) && !row.header().isKnown(column.heading) && told.add(column)) {
            mistakes.add(
                    column.file,
                    row.line(),
                    "the column " + Names.quoted(column.heading)
                            + " would be ignored; rename it if it gives a setting such as " + examples
                            + ", and otherwise " + declaration(column.heading));
        }
    }

    private static String declaration(String heading) {
        return "list it in " + SiteFiles.SETTINGS + ", as in labels: [" + Header.letters(heading) + "]";
    }

    private void check(String file, Row row, Row device) {
        row.labels().forEach((heading, cell) -> {
            if (declared.contains(Header.letters(heading))) {
                return;
            }
            Column column = new Column(file, heading);
            candidates.computeIfAbsent(column, LookalikeColumns::candidatesFor).stream()
                    .filter(lookalike ->
                            lookalike.cell.matcher(Spelling.folded(cell)).matches())
                    .findFirst()
                    .filter(lookalike -> !isGiven(settingFor(file, lookalike), row, device) && told.add(column))
                    .ifPresent(lookalike -> mistakes.add(
                            file,
                            row.line(),
                            "the column " + Names.quoted(heading) + " holds " + Names.quoted(cell) + ", "
                                    + advice(file, settingFor(file, lookalike)) + "; if it is a label, "
                                    + declaration(heading)));
        });
    }

    private static List<Lookalike> candidatesFor(Column column) {
        String letters = Header.letters(column.heading);
        List<Lookalike> fitting = new ArrayList<>();
        for (String setting : SETTINGS) {
            if (letters.equals(Header.letters(setting))) {
                return fileOf(setting).equals(column.file) ? List.of() : List.of(new Lookalike(setting, ANY, ANY));
            }
            if (Names.isOneEditFrom(letters, Header.letters(setting))) {
                fitting.add(new Lookalike(setting, ANY, ANY));
            }
        }
        KNOWN.stream()
                .filter(lookalike -> !lookalike.ofDevicesOnly || column.file.equals(DEVICES))
                .filter(lookalike -> lookalike.heading.matcher(letters).find())
                .forEach(fitting::add);
        return fitting;
    }

    /** The function is the one setting that both tables have. */
    private static @Nullable String settingFor(String file, Lookalike lookalike) {
        return file.equals(DEVICES) && "write_function".equals(lookalike.setting)
                ? "modbus_write_function"
                : lookalike.setting;
    }

    private static boolean isGiven(@Nullable String setting, Row row, Row device) {
        return setting != null
                && (row.has(setting)
                        || device.has(setting)
                        || (setting.equals("write_function") && device.has("modbus_write_function"))
                        || (setting.equals("word_order") && row.has("byte_order"))
                        || (setting.equals("modbus_port")
                                && device.text(ModbusColumns.HOST).matches(".*:[0-9]+")));
    }

    private static String advice(String file, @Nullable String setting) {
        if (setting == null) {
            return "which looks like a Modbus setting that Rouse does not have and would ignore;"
                    + " count addresses from 0, invert a value in the rules, and then remove the column";
        }
        return "which looks like the setting " + setting + " but would only be a label; "
                + (fileOf(setting).equals(file)
                        ? "rename it to " + setting + " if it means that"
                        : "give " + setting + " in " + fileOf(setting) + ", and remove this column");
    }

    private static String fileOf(String setting) {
        return ModbusColumns.OF_DEVICES.contains(setting) ? DEVICES : POINTS;
    }
}
