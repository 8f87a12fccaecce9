package org.rouse.api;

import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * How many requests may wait at a node, and how many bytes their bodies may take. A tenth more of each is spare, for
 * tokens that may send {@code safety} transactions.
 */
final class RequestRoom {
    private static final int SPARE_ONE_IN = 10;

    private final Stock requests;
    private final Stock bodyBytes =
            new Stock(ApiLimits.WAITING_BODY_BYTES, "too many large requests wait at this node; ask again");

    RequestRoom(int mostRequests) {
        requests = new Stock(mostRequests, "too many requests wait at this node; ask again");
    }

    Place enter(boolean mayUseSpare) {
        return new Place(mayUseSpare);
    }

    /** What one request holds. */
    final class Place {
        private final boolean mayUseSpare;
        private int heldBytes;
        private @Nullable Stock borrowedFrom;

        private Place(boolean mayUseSpare) {
            this.mayUseSpare = mayUseSpare;
            take(requests, 1);
        }

        void holdBody(int bytes) {
            if (bytes > heldBytes) {
                take(bodyBytes, bytes - heldBytes);
                heldBytes = bytes;
            }
        }

        /** Its body has shown that it is not a {@code safety} transaction after all. */
        void requireOrdinaryRoom() {
            if (borrowedFrom != null) {
                throw borrowedFrom.refusal();
            }
        }

        void leave() {
            requests.used.decrementAndGet();
            if (heldBytes > 0) {
                bodyBytes.used.addAndGet(-heldBytes);
            }
        }

        private void take(Stock stock, int amount) {
            int used = stock.used.addAndGet(amount);
            if (used > stock.most + (mayUseSpare ? 1 + stock.most / SPARE_ONE_IN : 0)) {
                stock.used.addAndGet(-amount);
                throw stock.refusal();
            }
            if (used > stock.most) {
                borrowedFrom = stock;
            }
        }
    }

    private static final class Stock {
        final AtomicInteger used = new AtomicInteger();
        final int most;
        private final String whenOut;

        Stock(int most, String whenOut) {
            this.most = most;
            this.whenOut = whenOut;
        }

        Rejection refusal() {
            return new Rejection(Rejection.Kind.UNAVAILABLE, whenOut);
        }
    }
}
