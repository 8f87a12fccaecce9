package org.rouse.hardware;

import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.rouse.record.Recorder;

/**
 * What simulated devices are run with.
 *
 * @param flash by hardware id
 * @param random also feeds the boards' random number generators, so a restarted process must not repeat its seed
 */
public record Bench(
        FirmwareImage firmware,
        LongFunction<Flash> flash,
        RandomGenerator random,
        Recorder recorder,
        LockObserver locks) {}
