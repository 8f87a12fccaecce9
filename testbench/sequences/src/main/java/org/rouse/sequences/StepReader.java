package org.rouse.sequences;

import java.time.Duration;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import org.rouse.device.BoardCondition;
import org.rouse.rules.Durations;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Priority;
import org.rouse.rules.RuleText;
import org.rouse.site.Point;
import org.rouse.site.WrittenDurations;
import org.rouse.tuples.Condition;
import org.rouse.tuples.Pattern;
import org.rouse.tuples.Value;

/** Reads one line of a test. Patterns and commands are left to the rule language. Whatever is wrong throws an {@link IllegalArgumentException}. */
final class StepReader {
    private static final List<String> VERBS = List.of("put", "hold", "release", "set", "drop", "get");
    private static final List<String> WORDS = List.of(
            "at",
            "wait",
            "given",
            "expect",
            "priority",
            "put",
            "hold",
            "release",
            "set",
            "drop",
            "get",
            "resetting",
            "end");
    private static final Map<String, BoardCondition> CONDITIONS = Map.of(
            "ok",
            BoardCondition.OK,
            "faulty",
            BoardCondition.FAULT,
            "overridden",
            BoardCondition.OVERRIDE,
            "low-battery",
            BoardCondition.LOW_BATTERY);
    static final Duration LONGEST = Duration.ofDays(400);

    private final TestNames names;

    /** The first word of a text, and the rest. */
    record Words(String first, String rest) {
        static Words of(String text) {
            String[] parts = text.split(" +|(?=[(\"])", 2);
            return new Words(parts[0], parts.length > 1 ? parts[1].strip() : "");
        }
    }

    StepReader(TestNames names) {
        this.names = names;
    }

    TestStep read(String line) {
        Words words = Words.of(line);
        return switch (words.first) {
            case "at" -> at(words.rest);
            case "wait" -> new TestStep.Wait(time(words.rest));
            case "given" -> given(Words.of(words.rest));
            case "expect" -> expect(words.rest);
            case "priority" -> {
                Words command = Words.of(words.rest.replaceFirst("^(\\w+) *;", "$1 "));
                yield send(
                        Priority.of(command.first)
                                .orElseThrow(() -> wrong("a priority is safety, manual, normal or comfort")),
                        command.rest);
            }
            default -> send(Priority.NORMAL, line);
        };
    }

    private TestStep at(String text) {
        String padded = text.replaceFirst("(^| )(\\d:)", "$10$2")
                .replaceFirst(" +", "T")
                .replace(" ", "");
        ZoneId zone = names.site.timeZone();
        try {
            if (!padded.contains("T")) {
                return new TestStep.WaitUntilNext(LocalTime.parse(padded));
            }
            if (padded.matches(".*T.*[-+Z].*")) {
                return new TestStep.WaitUntil(OffsetDateTime.parse(padded).atZoneSameInstant(zone));
            }
            LocalDateTime time = LocalDateTime.parse(padded);
            if (zone.getRules().getValidOffsets(time).isEmpty()) {
                throw wrong("the clocks of " + zone + " skip " + text + "; name a time before the change, and wait");
            }
            return new TestStep.WaitUntil(time.atZone(zone));
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException(
                    Names.quoted(text) + " is not a time such as 2027-01-18 07:00, or 07:00", e);
        }
    }

    private TestStep given(Words words) {
        List<String> devices = names.devices(words.first);
        Words state = Words.of(words.rest);
        if (state.first.equals("is") && (state.rest.equals("dead") || CONDITIONS.containsKey(state.rest))) {
            return new TestStep.Become(devices, CONDITIONS.get(state.rest));
        }
        if (state.first.equals("is")
                && List.of("in-service", "out-of-service", "left-out").contains(state.rest)) {
            return new TestStep.Serve(devices, !state.rest.equals("in-service"), state.rest.equals("left-out"));
        }
        if (!words.rest.startsWith("(")) {
            throw wrong(
                    "after the device comes a tuple, or one of: is dead, is faulty, is overridden, is low-battery, is ok, is out-of-service, is left-out, is in-service");
        }
        Pattern pattern = RuleText.parsePattern(words.rest);
        for (String device : devices) {
            Point point = names.point(device, pattern);
            if (point.role() != Point.Role.SENSOR && point.role() != Point.Role.EVENT) {
                throw wrong(point.name() + " of " + device + " is no sensor or event; command it with put or hold");
            }
        }
        Value value = pattern.conditions().get(1).only();
        if (value == null) {
            throw wrong("a reading is one value, such as (\"ppm\", 1200)");
        }
        return new TestStep.Sense(devices, names.point(devices.get(0), pattern).name(), value);
    }

    private TestStep send(Priority priority, String written) {
        boolean resets = Words.of(written).first.equals("resetting");
        String text = resets ? Words.of(written).rest : written;
        String verb = Words.of(text).first;
        if (text.isEmpty()) {
            throw wrong("the command goes on the same line, as in: priority manual hold b1/fan (\"speed\", 0)");
        }
        if (!VERBS.contains(verb)) {
            throw wrong("no line of a test begins with " + Names.quoted(verb) + Names.suggestion(verb, WORDS));
        }
        List<Line> lines = RuleText.parseLines(text);
        for (Line line : lines) {
            String bag = line.bag();
            for (String each : bag == null || Names.belongsToNoBuilding(bag) ? List.<String>of() : names.bags(bag)) {
                if (names.isDevice(each)
                        && line instanceof Line.Put put
                        && put.fields().get(0) instanceof Expression.Literal literal
                        && literal.value() instanceof Value.Text point) {
                    names.point(each, point.text());
                }
            }
        }
        String home = Names.home(lines);
        if (home == null) {
            throw wrong("a command must name a device or a store bag");
        }
        names.buildings.addAll(SitePlans.buildingsOf(lines));
        return new TestStep.Send(home, priority, text, resets);
    }

    private TestStep expect(String text) {
        int tail = Math.max(text.lastIndexOf(')'), text.lastIndexOf('"'));
        int within = text.indexOf(" within ", tail);
        int split = within >= 0 ? within : text.indexOf(" for ", tail);
        Duration time = split < 0 ? Duration.ZERO : time(Words.of(text.substring(split + 1)).rest);
        boolean throughout = split >= 0 && within < 0;
        Words words = Words.of(split < 0 ? text : text.substring(0, split));
        boolean isDenied = words.first.equals("no") || words.first.equals("none");
        TestStep.Claim claim = claim(isDenied ? Words.of(words.rest) : words, isDenied);
        boolean isEvent = claim instanceof TestStep.Fired || claim instanceof TestStep.Refused;
        if (claim instanceof TestStep.Still && (isDenied || !throughout)) {
            throw wrong("say for how long, as in: expect nothing for 10m");
        }
        if (isEvent && split >= 0 && throughout != isDenied) {
            throw wrong(
                    isDenied
                            ? "this would pass at once; write for in place of within"
                            : "this happens at a moment; write within in place of for");
        }
        return new TestStep.Expect(claim, isDenied, time, throughout);
    }

    private TestStep.Claim claim(Words words, boolean isDenied) {
        return switch (words.rest.startsWith("(") ? "(" : words.first) {
            case "(" -> tuples(words.first, RuleText.parsePattern(words.rest));
            case "alarm" -> alarm(words.rest, isDenied);
            case "firing" -> new TestStep.Fired(names.rule(after("of", words.rest, "expect firing of RULE")));
            case "refusal" ->
                new TestStep.Refused(
                        words.rest.isEmpty()
                                ? ""
                                : names.interlock(after("by", words.rest, "expect refusal by INTERLOCK")));
            default -> {
                if (!words.equals(new Words("nothing", ""))) {
                    throw wrong("expect takes a bag and a pattern, alarm, firing, refusal or nothing"
                            + Names.suggestion(words.first, List.of("alarm", "firing", "refusal", "nothing")));
                }
                yield new TestStep.Still();
            }
        };
    }

    private TestStep.Claim tuples(String name, Pattern pattern) {
        List<String> bags = name.equals(Names.HEALTH) ? List.of(names.health(pattern)) : names.bags(name);
        List<Point> points = bags.stream()
                .filter(names::isDevice)
                .map(device -> names.point(device, pattern))
                .toList();
        return points.stream().anyMatch(point -> point.role() == Point.Role.ACTUATOR)
                ? new TestStep.Stands(bags, points.get(0).name(), pattern)
                : new TestStep.Contains(bags, pattern);
    }

    private TestStep.Claim alarm(String text, boolean isDenied) {
        if (text.startsWith("\"")) {
            String part = unquoted(text);
            if (isDenied) {
                names.requireAlarmText(part);
            }
            return new TestStep.Alarmed("", "", part);
        }
        Words words = Words.of(text);
        return new TestStep.Alarmed(
                text.isEmpty() ? "" : names.alarmKind(words.first),
                words.rest.isEmpty() ? "" : names.alarmSubject(words.first, words.rest),
                "");
    }

    static String unquoted(String text) {
        List<Condition> fields = text.startsWith("\"") && text.endsWith("\"")
                ? RuleText.parsePattern("(" + text + ")").conditions()
                : List.of();
        if (fields.size() == 1
                && fields.get(0).only() instanceof Value.Text string
                && !string.text().isBlank()) {
            return string.text();
        }
        throw wrong("expected some text in straight double quotes, and found " + Names.quoted(text));
    }

    private static String after(String word, String text, String form) {
        Words words = Words.of(text);
        if (!words.first.equals(word)) {
            throw wrong("write this as: " + form);
        }
        return words.rest;
    }

    private static Duration time(String text) {
        Duration time = WrittenDurations.ofOption(text);
        if (time.isZero() || time.compareTo(LONGEST) > 0) {
            throw wrong("a time is more than zero, and at most " + Durations.print(LONGEST));
        }
        return time;
    }

    private static IllegalArgumentException wrong(String cause) {
        return new IllegalArgumentException(cause);
    }
}
