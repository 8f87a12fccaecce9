package org.rouse.api;

import io.vertx.core.http.HttpServerRequest;
import org.rouse.api.Rejection.Kind;
import org.rouse.platform.PauseDetector;

/**
 * Keeps a request from being carried out after its client has given it up and gone on, through another node, to later ones. An
 * operator's order has no key that would tell such a copy from a new order.
 */
final class LateRequests {
    /** The end of a connection that its client has closed comes right behind the request. */
    private static final int LOOKS_FOR_A_HANG_UP = 5;

    private static final long LOOK_EVERY_MS = 10;
    private static final long WARY_FOR_US = 300_000_000;

    /** Well under the 15 s that the commands give one try. */
    private static final long LONGEST_FOR_AN_ORDER_US = 5_000_000;

    /** Well under the time for which a key is kept. */
    private static final long LONGEST_FOR_A_TRANSACTION_US = 60_000_000;

    private final PauseDetector forOrders = new PauseDetector(LONGEST_FOR_AN_ORDER_US);
    private final PauseDetector forTransactions = new PauseDetector(LONGEST_FOR_A_TRANSACTION_US);

    void look() {
        forOrders.look();
        forTransactions.look();
    }

    /** A transaction is spared the wait, unless this node may still be reading what piled up in a standstill. */
    void admitTransaction(Call call, Runnable then) {
        if (forTransactions.wasStillWithin(WARY_FOR_US)) {
            admit(forTransactions, call, then);
        } else {
            long arrivedUs = forTransactions.look();
            call.dependOn(() -> !forTransactions.spoils(arrivedUs));
            then.run();
        }
    }

    void admitOrder(Call call, Runnable then) {
        admit(forOrders, call, then);
    }

    /** Goes on with a request once it is seen to be awaited. Each of its steps asks again. */
    private static void admit(PauseDetector pauseDetector, Call call, Runnable then) {
        long arrivedUs = pauseDetector.look();
        HttpServerRequest request = call.request();
        call.dependOn(
                () -> !pauseDetector.spoils(arrivedUs) && !request.response().closed());
        request.pause();
        afterLooks(LOOKS_FOR_A_HANG_UP, call, () -> {
            if (call.awaited().getAsBoolean()) {
                call.attempt(then);
            } else {
                call.reject(
                        new Rejection(Kind.UNAVAILABLE, "this node stood still, so the request may be old; ask again"));
            }
            request.resume();
        });
    }

    /** Several timers, since a starved thread may find one due before it has read its sockets again. */
    private static void afterLooks(int looks, Call call, Runnable then) {
        if (looks == 0) {
            then.run();
        } else {
            call.thread().owner().setTimer(LOOK_EVERY_MS, timer -> afterLooks(looks - 1, call, then));
        }
    }
}
