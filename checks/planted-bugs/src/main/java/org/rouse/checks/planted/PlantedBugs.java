package org.rouse.checks.planted;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/** Shows that the named tests pass on the product as it is, and that with each bug one of them fails. */
public final class PlantedBugs {
    private static final Path FOLDER = Path.of("checks/planted-bugs/bugs");
    private static final int LONGEST_CATCH = 240;

    private PlantedBugs() {}

    public static void main(String[] prefixes) throws IOException, InterruptedException, ExecutionException {
        List<Bug> bugs = read(List.of(prefixes));
        if (bugs.isEmpty()) {
            System.err.println("no bug in " + FOLDER + " has a name that starts with " + List.of(prefixes));
            System.exit(2);
        }
        // One class a run: a whole module's tests outlast the time that a run is given.
        Map<JavaClass, FutureTask<Boolean>> controls = bugs.stream()
                .flatMap(bug -> bug.catchers().stream())
                .distinct()
                .collect(groupingBy(TestName::owner, collectingAndThen(toList(), PlantedBugs::control)));
        int caught = successes(
                controls.values(),
                bugs.stream().map(bug -> trial(bug, controls)).toList());
        System.out.println(caught + " of " + bugs.size() + " planted bugs were caught.");
        System.exit(caught == bugs.size() ? 0 : 1);
    }

    private static List<Bug> read(List<String> prefixes) throws IOException {
        List<Bug> bugs = new ArrayList<>();
        try (Stream<Path> files = Files.list(FOLDER)) {
            for (Path file : files.sorted().toList()) {
                bugs.addAll(Bug.read(file));
            }
        }
        bugs.removeIf(bug -> !prefixes.isEmpty() && prefixes.stream().noneMatch(bug.name()::startsWith));
        return bugs;
    }

    /** Whether the tests pass with no bug planted. */
    private static FutureTask<Boolean> control(List<TestName> tests) {
        return new FutureTask<>(() -> {
            Optional<String> failure;
            try (PatchedClasses patchedClasses = new PatchedClasses()) {
                failure = patchedClasses.firstFailure(tests);
            } catch (IOException broken) {
                failure = Optional.of(String.valueOf(broken.getMessage()));
            }
            failure.ifPresent(why -> System.out.println("FAILS WITH NO BUG PLANTED: " + why));
            return failure.isEmpty();
        });
    }

    private static Callable<Boolean> trial(Bug bug, Map<JavaClass, FutureTask<Boolean>> controls) {
        return () -> {
            try (PatchedClasses patchedClasses = new PatchedClasses()) {
                patchedClasses.plant(bug);
                for (TestName test : bug.catchers()) {
                    if (!requireNonNull(controls.get(test.owner())).get()) {
                        System.out.println(
                                "NOT TRIED " + bug.name() + ": " + test.owner().name() + " fails without it");
                        return false;
                    }
                }
                for (List<TestName> tests : byModule(bug.catchers().stream())) {
                    String failure = patchedClasses.firstFailure(tests).orElse(null);
                    if (failure != null) {
                        System.out.printf("caught    %s: %." + LONGEST_CATCH + "s%n", bug.name(), failure);
                        return true;
                    }
                }
                System.out.println(
                        "SURVIVED  " + bug.name() + ": write a test for its rule; " + bug.catchers() + " pass");
            } catch (IOException stale) {
                System.out.println("STALE     " + bug.name() + ": update it in " + FOLDER + "; " + stale.getMessage());
            }
            return false;
        };
    }

    private static Collection<List<TestName>> byModule(Stream<TestName> tests) {
        return tests.collect(groupingBy(test -> test.owner().module(), LinkedHashMap::new, toList()))
                .values();
    }

    private static int successes(Collection<? extends Runnable> controls, List<Callable<Boolean>> trials)
            throws InterruptedException, ExecutionException {
        ExecutorService pool = Executors.newFixedThreadPool(
                Math.min(Integer.getInteger("jobs", 1), Runtime.getRuntime().availableProcessors()));
        try {
            controls.forEach(pool::execute);
            int successes = 0;
            for (Future<Boolean> result : pool.invokeAll(trials)) {
                successes += result.get() ? 1 : 0;
            }
            return successes;
        } finally {
            pool.shutdown();
        }
    }
}
