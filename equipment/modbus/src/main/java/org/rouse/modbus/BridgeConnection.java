package org.rouse.modbus;

import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.rouse.modbus.ModbusRequest.Answer;
import org.rouse.platform.Loop;

/**
 * One of the connections to a host, with one request on it at a time. It is made when it is needed, and reset when a request times out.
 *
 * <p>Some equipment closes its connection after each answer, or when idle, and the next request may cross that close. So a request
 * whose connection had been used before, and closes under it, is sent once more on a new one.
 */
final class BridgeConnection {
    private final ModbusNetwork network;
    private final Loop loop;
    private final String host;
    private final int port;
    private final IntSupplier transactions;

    private ModbusNetwork.@Nullable Connection connection;
    private @Nullable Exchange exchange;
    private Loop.@Nullable Timer timer;
    private boolean hasAnswered;
    private long cloggedUntilUs;

    /** A request, from when it is handed over until it ends. */
    private static final class Exchange {
        final ModbusRequest request;
        final int unit;
        final long timeoutUs;
        final long untilUs;
        final Consumer<Answer> then;
        /** Negative until it has been sent. */
        int transaction = -1;

        boolean sawOtherFrames;

        Exchange(ModbusRequest request, int unit, long timeoutUs, long untilUs, Consumer<Answer> then) {
            this.request = request;
            this.unit = unit;
            this.timeoutUs = timeoutUs;
            this.untilUs = untilUs;
            this.then = then;
        }
    }

    BridgeConnection(ModbusNetwork network, Loop loop, String host, int port, IntSupplier transactions) {
        this.network = network;
        this.loop = loop;
        this.host = host;
        this.port = port;
        this.transactions = transactions;
    }

    boolean isFree() {
        return exchange == null;
    }

    /** The request is not sent after {@code untilUs}, and its time-out does not begin before {@code fromUs}. */
    void ask(ModbusRequest request, int unit, long timeoutUs, long fromUs, long untilUs, Consumer<Answer> then) {
        if (exchange != null) {
            throw new IllegalStateException("a connection to " + host + " has two requests");
        }
        cloggedUntilUs = fromUs;
        exchange = new Exchange(request, unit, timeoutUs, untilUs, then);
        if (connection == null) {
            connect(exchange);
        } else {
            send(exchange);
        }
    }

    /** Gives the request its whole time-out again, and so much more, since it may have been waiting in the bridge until now. */
    void waitAfresh(long extraUs) {
        if (exchange != null && exchange.transaction >= 0) {
            giveUpAfter(exchange, false, extraUs);
        }
    }

    void close() {
        reset();
        end(new ModbusRequest.Lost("the connection was given up"));
    }

    private void connect(Exchange waiting) {
        giveUpAfter(waiting, true, 0);
        connection = network.connect(host, port, new ModbusNetwork.Listener() {
            @Override
            public void opened() {
                send(waiting);
            }

            @Override
            public void received(byte[] frame) {
                Exchange current = exchange;
                if (current != null) {
                    current.request
                            .answerIn(frame, current.transaction, current.unit)
                            .ifPresentOrElse(
                                    answer -> {
                                        hasAnswered = true;
                                        end(answer);
                                    },
                                    () -> current.sawOtherFrames = true);
                }
            }

            @Override
            public void closed(String why) {
                boolean wasUsed = hasAnswered;
                reset();
                if (exchange != null && wasUsed) {
                    connect(exchange);
                } else {
                    end(new ModbusRequest.Lost(why));
                }
            }
        });
    }

    private void send(Exchange current) {
        if (loop.nowUs() >= current.untilUs) {
            end(
                    current.transaction < 0
                            ? new ModbusRequest.Unsent()
                            : new ModbusRequest.Lost("the connection has closed"));
        } else if (connection != null) {
            current.transaction = transactions.getAsInt();
            giveUpAfter(current, false, Math.max(0, cloggedUntilUs - loop.nowUs()));
            connection.send(current.request.frame(current.transaction, current.unit));
        }
    }

    private void giveUpAfter(Exchange current, boolean isConnecting, long extraUs) {
        cancelTimer();
        timer = loop.after(current.timeoutUs + extraUs, () -> {
            reset();
            end(new ModbusRequest.Lost(
                    (isConnecting ? "no connection" : "no answer") + " within " + current.timeoutUs / 1_000 + " ms"
                            + (current.sawOtherFrames ? ", only frames for another unit or request" : ""),
                    isConnecting));
        });
    }

    private void end(Answer answer) {
        cancelTimer();
        Exchange ended = exchange;
        exchange = null;
        if (ended != null) {
            ended.then.accept(answer);
        }
    }

    private void reset() {
        if (connection != null) {
            connection.reset();
        }
        connection = null;
        hasAnswered = false;
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
        }
    }
}
