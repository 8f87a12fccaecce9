package org.rouse.replication;

import io.microraft.RaftEndpoint;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.NopRaftStore;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rouse.platform.Loop;
import org.rouse.replication.store.GroupStore;

/** What MicroRaft is plugged into, so that it has no thread, timer, network or system clock of its own. */
final class MicroRaftAdapters {
    private MicroRaftAdapters() {}

    /** Turns a message to MicroRaft into a plain call, whose result is the reply. */
    static final class Calls implements RaftNodeExecutor, Transport {
        private @Nullable RaftMessage reply;

        RaftMessage call(Runnable handle) {
            reply = null;
            handle.run();
            if (reply == null) {
                throw new IllegalStateException("MicroRaft failed on a message, and has logged why");
            }
            return reply;
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public void submit(Runnable task) {
            task.run();
        }

        /** Its timers count whole seconds. {@link Election} and {@link RaftLeader} keep the time instead. */
        @Override
        public void schedule(@Nullable Runnable task, long delay, TimeUnit unit) {}

        @Override
        public void send(RaftEndpoint target, RaftMessage message) {
            reply = message;
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }
    }

    /** Monotonic, and fast enough that one of MicroRaft's seconds is a tenth of a real one. */
    static final class FastClock extends Clock {
        private static final long AHEAD_MILLIS = 1_000_000;

        private final Loop loop;
        private final long startUs;
        private long skippedMillis;

        FastClock(Loop loop) {
            this.loop = loop;
            startUs = loop.nowUs();
        }

        void skip(int seconds) {
            skippedMillis += seconds * 1_000L;
        }

        @Override
        public long millis() {
            return AHEAD_MILLIS + skippedMillis + (loop.nowUs() - startUs) / 100;
        }

        @Override
        public Instant instant() {
            return Instant.ofEpochMilli(millis());
        }

        @Override
        public ZoneId getZone() {
            return ZoneOffset.UTC;
        }

        @Override
        public Clock withZone(ZoneId zone) {
            return this;
        }
    }

    /** Never blocks: the replies that rest on a write are held back instead. */
    static final class Store extends NopRaftStore {
        private final GroupStore store;

        Store(GroupStore store) {
            this.store = store;
        }

        @Override
        public void persistAndFlushTerm(RaftTermPersistentState term) {
            store.standingChanged();
        }

        @Override
        public void persistLogEntries(List<LogEntry> entries) {
            entries.forEach(entry -> store.append(((MicroRaftModels.Logged) entry).entry()));
        }

        @Override
        public void truncateLogEntriesFrom(long index) {
            store.truncateFrom(index);
        }
    }

    /** Passes on the index of each committed entry, and keeps the failure that MicroRaft would swallow. */
    static final class Commits implements StateMachine, InternalCommitAware {
        private final LongConsumer committed;
        private @Nullable Throwable failure;

        Commits(LongConsumer committed) {
            this.committed = committed;
        }

        void rethrow() {
            if (failure != null) {
                throw new IllegalStateException("applying an entry failed: " + failure, failure);
            }
        }

        @Override
        public Object runOperation(long index, Object operation) {
            onInternalCommit(index);
            return operation;
        }

        @Override
        public void onInternalCommit(long index) {
            try {
                if (failure == null) {
                    committed.accept(index);
                }
            } catch (RuntimeException | Error thrown) {
                failure = thrown;
            }
        }

        @Override
        public void takeSnapshot(long index, Consumer<Object> chunks) {
            rethrow();
            throw new IllegalStateException("the applier missed the snapshot due at index " + index);
        }

        @Override
        public void installSnapshot(long index, List<Object> chunks) {
            throw new IllegalStateException("a snapshot is installed by building MicroRaft's node anew");
        }

        /** None, because a lone voter would commit it before it is synced. {@link RaftLeader} appends its own. */
        @Override
        public @Nullable Object getNewTermOperation() {
            return null;
        }
    }
}
