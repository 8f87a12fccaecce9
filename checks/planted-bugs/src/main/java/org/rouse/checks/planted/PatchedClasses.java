package org.rouse.checks.planted;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** A scratch folder whose classes come before the product's own. The working tree is never changed. */
final class PatchedClasses implements AutoCloseable {
    private static final long PATIENCE_MINUTES = 5;

    private final Path folder = Files.createTempDirectory("planted-bug");

    PatchedClasses() throws IOException {}

    void plant(Bug bug) throws IOException {
        for (JavaClass target : bug.targets()) {
            compile(target, bug.plant(target));
        }
    }

    private void compile(JavaClass target, String text) throws IOException {
        Path source = Files.writeString(folder.resolve(target.source().getFileName()), text);
        ByteArrayOutputStream errors = new ByteArrayOutputStream();
        String[] arguments = {
            "-proc:none", "-encoding", "UTF-8", "-cp", target.classpath(), "-d", folder.toString(), source.toString()
        };
        if (ToolProvider.getSystemJavaCompiler().run(null, errors, errors, arguments) != 0) {
            throw new IOException("it does not compile: " + errors.toString(Charset.defaultCharset()));
        }
    }

    /** The first test that fails, and why. The tests must be of one module. A crash or a hang is no failure, and throws. */
    Optional<String> firstFailure(List<TestName> tests) throws IOException, InterruptedException {
        String classpath = String.join(
                File.pathSeparator,
                folder.toString(),
                tests.get(0).owner().classpath(),
                System.getProperty("java.class.path"));
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-ea",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-BytecodeVerificationRemote",
                "-Xms256m",
                "-Xmx1g",
                "-Djava.io.tmpdir=" + folder,
                "-Djqwik.database=",
                "-cp",
                classpath,
                FirstFailure.class.getName()));
        tests.forEach(test -> command.add(test.toString()));
        Path output = folder.resolve("output");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        if (!process.waitFor(PATIENCE_MINUTES, TimeUnit.MINUTES)) {
            process.destroyForcibly().waitFor();
            throw new IOException(tests + " did not end within " + PATIENCE_MINUTES + " minutes");
        }
        if (process.exitValue() == 0) {
            return Optional.empty();
        }
        String lastLine = new String(Files.readAllBytes(output), Charset.defaultCharset())
                .lines()
                .reduce("", (earlier, later) -> later);
        if (process.exitValue() != FirstFailure.FAILED) {
            throw new IOException(tests + " could not be run: " + lastLine);
        }
        return Optional.of(lastLine);
    }

    @Override
    public void close() throws IOException {
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }
}
