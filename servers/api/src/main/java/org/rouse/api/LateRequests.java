package org.rouse.api;

import io.vertx.core.http.HttpServerRequest;
import java.util.function.BooleanSupplier;
import org.rouse.api.Rejection.Kind;
import org.rouse.platform.Stillness;

/**
 * Keeps a request from being carried out after its client has given it up and gone on, through another node, to later ones. An
 * operator's order has no key that would tell such a copy from a new order.
 */
final class LateRequests {
    /** The end of a connection that its client has closed comes right behind the request. */
    private static final long HANG_UP_SHOWS_WITHIN_MS = 50;

    /** Well under the 15 s that the commands give one try. */
    private static final long LONGEST_FOR_AN_ORDER_US = 5_000_000;

    /** Well under the time for which a key is kept. */
    private static final long LONGEST_FOR_A_TRANSACTION_US = 60_000_000;

    private final Stillness forOrders = new Stillness(LONGEST_FOR_AN_ORDER_US);
    private final Stillness forTransactions = new Stillness(LONGEST_FOR_A_TRANSACTION_US);

    void look() {
        forOrders.look();
        forTransactions.look();
    }

    /** Whether a transaction that has just arrived may still be passed on. */
    BooleanSupplier admitTransaction() {
        long arrivedUs = forTransactions.look();
        return () -> !forTransactions.spoils(arrivedUs);
    }

    /** Goes on with an order once it is seen to be awaited. Each of its steps asks again. */
    void admitOrder(Call call, Runnable then) {
        long arrivedUs = forOrders.look();
        HttpServerRequest request = call.request();
        BooleanSupplier awaited =
                () -> !forOrders.spoils(arrivedUs) && !request.response().closed();
        call.dependOn(awaited);
        request.pause();
        call.thread().owner().setTimer(HANG_UP_SHOWS_WITHIN_MS, timer -> {
            if (awaited.getAsBoolean()) {
                call.attempt(then);
            } else {
                call.reject(
                        new Rejection(Kind.UNAVAILABLE, "this node stood still, so the order may be old; ask again"));
            }
            request.resume();
        });
    }
}
