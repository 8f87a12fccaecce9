package org.rouse.coordinator.catalog;

import java.util.List;
import java.util.function.Consumer;
import org.rouse.coordinator.proto.Question;
import org.rouse.coordinator.proto.Result;
import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.ShardRequest;
import org.rouse.platform.Loop;
import org.rouse.shard.leading.Quarantine;

/**
 * Keeps an internal error of the catalog's leader to the request that met it. That is answered, so nobody takes it to the next
 * leader. Only log entries change the catalog's state, but the leader's queues may be damaged, so it gives up its term.
 * The catalog keeps no alarms, and has its first building keep this one.
 */
final class CatalogErrors {
    /** An error that no request brought may well meet the next leader too. */
    private static final long PAUSE_US = 1_000_000;

    private final CatalogState state;
    private final CatalogHost host;
    private final Loop loop;
    private final Runnable stop;
    private final Runnable resign;

    CatalogErrors(CatalogState state, CatalogHost host, Loop loop, Runnable stop, Runnable resign) {
        this.state = state;
        this.host = host;
        this.loop = loop;
        this.stop = stop;
        this.resign = resign;
    }

    void guard(Consumer<Result> answer, Runnable work) {
        try {
            work.run();
        } catch (RuntimeException | StackOverflowError error) {
            answer.accept(report(error));
            stop.run();
            resign.run();
        }
    }

    void guard(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException | StackOverflowError error) {
            report(error);
            stop.run();
            loop.after(PAUSE_US, resign);
        }
    }

    /** Enough for work that changes nothing, such as compiling a site. */
    Result report(Throwable error) {
        host.contained(Directories.CATALOG, error);
        Alarm alarm = Quarantine.alarm(Directories.CATALOG, "the catalog", Quarantine.cause(error));
        Question raise = Question.newBuilder()
                .setShard(ShardRequest.newBuilder().setRaise(alarm))
                .build();
        state.directory().getBuildingsList().stream()
                .findFirst()
                .ifPresent(building -> host.call(building, raise, result -> {}));
        return CatalogLeader.mistakes(List.of(alarm.getText()));
    }
}
