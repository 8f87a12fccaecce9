package org.rouse.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One file of JSON lines. Blocks of lines are parsed on all cores. */
final class LineFile {
    private static final int BLOCK_LINES = 65_536;

    private final Path path;
    private final LineParser parser;

    LineFile(Path path, LineParser parser) {
        this.path = path;
        this.parser = parser;
    }

    static void write(Path path, boolean tagged, Iterable<? extends RecordLine> lines) throws IOException {
        try (LineWriter writer = new LineWriter(new BufferedOutputStream(Files.newOutputStream(path)), tagged)) {
            for (RecordLine line : lines) {
                writer.write(line);
            }
        }
    }

    /** A raw part. Its writer may have been killed, so a last line without its newline is dropped. */
    List<RecordLine> readPart() throws IOException {
        return read(null, !endsWithNewline());
    }

    <T extends RecordLine> List<T> read(@Nullable LineKind kind, Class<T> type) throws IOException {
        return read(kind, false).stream().map(type::cast).toList();
    }

    private List<RecordLine> read(@Nullable LineKind kind, boolean torn) throws IOException {
        List<RecordLine> lines = new ArrayList<>();
        List<String> block = new ArrayList<>();
        long firstLine = 1;
        try (BufferedReader reader = new BufferedReader(new InputStreamReader(Files.newInputStream(path), UTF_8))) {
            for (String text = reader.readLine(); text != null; text = reader.readLine()) {
                if (block.size() == BLOCK_LINES) {
                    lines.addAll(parse(block, firstLine, kind));
                    firstLine += block.size();
                    block.clear();
                }
                block.add(text);
            }
        }
        if (torn && !block.isEmpty()) {
            block.remove(block.size() - 1);
        }
        lines.addAll(parse(block, firstLine, kind));
        return lines;
    }

    private List<RecordLine> parse(List<String> block, long firstLine, @Nullable LineKind kind) {
        IntStream indexes = IntStream.range(0, block.size());
        return (block.size() > 1000 ? indexes.parallel() : indexes)
                .filter(index -> !block.get(index).isBlank())
                .mapToObj(index -> parse(block.get(index), firstLine + index, kind))
                .toList();
    }

    private RecordLine parse(String text, long lineNumber, @Nullable LineKind kind) {
        try {
            return parser.parse(text, kind);
        } catch (IllegalArgumentException e) {
            throw new BadRecordException(path + ":" + lineNumber + ": " + e.getMessage(), e);
        }
    }

    private boolean endsWithNewline() throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            file.seek(Math.max(0, file.length() - 1));
            return file.read() == '\n';
        }
    }
}
