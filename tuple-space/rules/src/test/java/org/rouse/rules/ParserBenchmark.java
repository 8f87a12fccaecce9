package org.rouse.rules;

/** Prints what it costs to parse a client's transaction of five lines, on one thread, as the JVM warms up. */
final class ParserBenchmark {
    private static final int PARSES = 200_000;
    private static final String TEXT = """
            get b01/census ("count", ?n)
            rd b01/census ("limit", ?most)
            if ?n < ?most
            put b01/census ("count", ?n + 1)
            put b01/c01/door-1/latch ("release",\s""";

    private ParserBenchmark() {}

    public static void main(String[] arguments) {
        for (int round = 0; round < 6; round++) {
            long lines = 0;
            long startNs = System.nanoTime();
            for (int i = 0; i < PARSES; i++) {
                // Each differs, since a text that has just been parsed is remembered.
                lines += RuleText.parseLines(TEXT + (round * PARSES + i) + ")").size();
            }
            System.out.printf(
                    "%.1f us a transaction (%d lines)%n", (System.nanoTime() - startNs) / 1e3 / PARSES, lines);
        }
    }
}
