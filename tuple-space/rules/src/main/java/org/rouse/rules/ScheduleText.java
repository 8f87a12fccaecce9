package org.rouse.rules;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.MonthDay;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads the hours and dates of a schedule. Text that is wrong throws {@link IllegalArgumentException}. */
public final class ScheduleText {
    public static final String OFF = "off";

    static final int DAY_MINUTES = 24 * 60;

    private static final int MOST_CHARS = 400;
    private static final Pattern SPAN = Pattern.compile("(\\d\\d?):([0-5]\\d)-(\\d\\d?):([0-5]\\d)");
    private static final Pattern MINUTE = Pattern.compile(":([0-5][0-9])");
    private static final Pattern DASH = Pattern.compile("\\h*[-\u2013\u2014]\\h*");
    private static final Pattern BETWEEN_WORDS = Pattern.compile("[\\h,;]+");

    private ScheduleText() {}

    /** The minutes that are on, for each day from Monday, of a text such as {@code mon-fri 06:30-18:30, sat 08:00-12:00}. */
    static List<BitSet> week(String text) {
        List<BitSet> week = Stream.generate(BitSet::new).limit(7).toList();
        List<String> words = words(text);
        List<BitSet> days = new ArrayList<>();
        boolean hasHours = words.equals(List.of(OFF));
        for (String word : hasHours ? List.<String>of() : words) {
            boolean isHours = Character.isDigit(word.charAt(0));
            if (isHours && days.isEmpty()) {
                throw wrong(text, "names no days; write them first, as in mon-sun 06:30-18:30");
            } else if (isHours) {
                days.forEach(day -> addSpan(word, day));
            } else {
                if (hasHours) {
                    days.clear();
                }
                int dash = word.indexOf('-');
                int first = weekday(dash < 0 ? word : word.substring(0, dash));
                for (int more = Math.floorMod(weekday(word.substring(dash + 1)) - first, 7); more >= 0; more--) {
                    days.add(week.get((first + more) % 7));
                }
            }
            hasHours = isHours;
        }
        if (!hasHours) {
            throw wrong(text, "needs hours after its days, as in mon-fri 06:30-18:30");
        }
        return week;
    }

    /** The minutes of {@code off} or {@code 08:00-12:00 22:00-02:00}, counted on into the next day. */
    static BitSet day(String text) {
        BitSet minutes = new BitSet();
        List<String> words = words(text);
        if (!words.equals(List.of(OFF))) {
            (words.isEmpty() ? List.of(text) : words).forEach(word -> addSpan(word, minutes));
        }
        return minutes;
    }

    /** The dates of {@code 2027-12-24}, of {@code 12-25} in any year, or of a range of either, such as {@code 12-24..01-01}. */
    public static ScheduleDates dates(String text) {
        int dots = text.indexOf("..");
        String from = dots < 0 ? text : text.substring(0, dots);
        String to = dots < 0 ? text : text.substring(dots + 2);
        try {
            if (from.length() > "12-25".length()) {
                LocalDate first = LocalDate.parse(from);
                LocalDate last = LocalDate.parse(to);
                if (last.isBefore(first)) {
                    throw wrong(text, "ends before it begins");
                }
                return new ScheduleDates.Once(first, last);
            }
            return new ScheduleDates.Yearly(MonthDay.parse("--" + from), MonthDay.parse("--" + to));
        } catch (DateTimeException notADate) {
            throw new IllegalArgumentException(
                    Names.quoted(text)
                            + " is not a date such as 2027-12-24, 12-25 for every year, or 2027-12-24..2027-12-26",
                    notADate);
        }
    }

    /** The minutes of an hour at which any span in the text begins or ends. */
    public static BitSet minutesOfTheHour(String text) {
        BitSet minutes = new BitSet();
        MINUTE.matcher(text).results().forEach(found -> minutes.set(Integer.parseInt(found.group(1))));
        return minutes;
    }

    private static List<String> words(String text) {
        if (text.length() > MOST_CHARS) {
            throw wrong(text, "has more than " + MOST_CHARS + " characters");
        }
        return BETWEEN_WORDS
                .splitAsStream(DASH.matcher(text.toLowerCase(Locale.ROOT)).replaceAll("-"))
                .filter(word -> !word.isEmpty())
                .toList();
    }

    private static int weekday(String word) {
        for (DayOfWeek day : DayOfWeek.values()) {
            if (word.length() >= 3 && day.name().toLowerCase(Locale.ROOT).startsWith(word)) {
                return day.getValue() - 1;
            }
        }
        throw wrong(word, "is none of mon, tue, wed, thu, fri, sat and sun");
    }

    private static void addSpan(String word, BitSet minutes) {
        Matcher span = SPAN.matcher(word);
        if (!span.matches()) {
            throw wrong(word, "is not a span of hours such as 06:30-18:30");
        }
        int from = Integer.parseInt(span.group(1)) * 60 + Integer.parseInt(span.group(2));
        int to = Integer.parseInt(span.group(3)) * 60 + Integer.parseInt(span.group(4));
        if (from >= DAY_MINUTES || to > DAY_MINUTES || from == to) {
            throw wrong(word, "is no part of a day; the whole of one is 00:00-24:00");
        }
        minutes.set(from, to > from ? to : to + DAY_MINUTES);
    }

    private static IllegalArgumentException wrong(String text, String cause) {
        return new IllegalArgumentException(Names.quoted(text) + " " + cause);
    }
}
