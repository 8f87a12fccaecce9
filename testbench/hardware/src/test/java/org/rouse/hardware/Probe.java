package org.rouse.hardware;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.rouse.device.Board;
import org.rouse.device.Firmware;
import org.rouse.device.Reading;
import org.rouse.platform.Loop;
import org.rouse.wire.Frame;

/** Firmware that notes when each call came, and does what a test tells it to. */
final class Probe implements Firmware {
    final Board board;
    final List<Long> frames = new ArrayList<>();
    final List<Long> calls = new ArrayList<>();
    final List<Long> timers = new ArrayList<>();
    final List<Long> left = new ArrayList<>();
    final List<Long> dropped = new ArrayList<>();
    final List<Long> writes = new ArrayList<>();
    final List<Long> opened = new ArrayList<>();
    final List<Long> closed = new ArrayList<>();
    final List<Reading> readings = new ArrayList<>();
    Consumer<Board> onSample = unused -> {};
    Consumer<Board> onCall = unused -> {};
    Consumer<Board> onTimer = unused -> {};
    int fitnessChanges;

    private final Loop loop;

    Probe(Board board, Loop loop) {
        this.board = board;
        this.loop = loop;
    }

    @Override
    public void boot() {}

    @Override
    public void sampled(Reading reading) {
        readings.add(reading);
        Consumer<Board> once = onSample;
        onSample = unused -> {};
        once.accept(board);
    }

    @Override
    public void received(Frame frame) {
        frames.add(loop.nowUs());
    }

    @Override
    public void wakeCall() {
        calls.add(loop.nowUs());
        onCall.accept(board);
    }

    @Override
    public void timer(int timer) {
        timers.add(loop.nowUs());
        onTimer.accept(board);
    }

    @Override
    public void sent(Frame frame, boolean hasLeft) {
        (hasLeft ? left : dropped).add(loop.nowUs());
    }

    @Override
    public void flashWritten() {
        writes.add(loop.nowUs());
    }

    @Override
    public void windowOpens() {
        opened.add(loop.nowUs());
    }

    @Override
    public void windowCloses() {
        closed.add(loop.nowUs());
    }

    @Override
    public void fitnessChanged() {
        fitnessChanges++;
    }
}
