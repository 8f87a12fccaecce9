package org.rouse.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Sends a request's body. The JDK has no timeout for writing, and with TLS even closing waits for a write that is stuck.
 * So what may not fit in the sockets' buffers is written by another thread, which can be left behind.
 */
final class Upload {
    private static final int ALWAYS_BUFFERED_BYTES = 16 << 10;
    private static final int PIECE_BYTES = 1 << 20;

    private Upload() {}

    static void json(HttpURLConnection http, byte[] json) throws IOException {
        http.setDoOutput(true);
        http.setRequestProperty("Content-Type", "application/json");
        try (OutputStream out = http.getOutputStream()) {
            out.write(json);
        }
        if (json.length > ALWAYS_BUFFERED_BYTES) {
            // The JDK keeps the body until the answer is asked for.
            inTime(http, () -> Server.status(http));
        }
    }

    static void gzip(HttpURLConnection http, Path file) throws IOException {
        http.setDoOutput(true);
        http.setFixedLengthStreamingMode(Files.size(file));
        http.setRequestProperty("Content-Type", "application/gzip");
        try (InputStream in = Files.newInputStream(file)) {
            OutputStream out = http.getOutputStream();
            while (true) {
                byte[] piece = in.readNBytes(PIECE_BYTES);
                if (piece.length == 0) {
                    break;
                }
                inTime(http, () -> out.write(piece));
            }
            inTime(http, out::close);
        }
    }

    /** A step gets the read timeout twice: to write, and to be answered. */
    private static void inTime(HttpURLConnection http, Step step) throws IOException {
        FutureTask<Boolean> task = new FutureTask<>(() -> {
            step.run();
            return true;
        });
        Failover.inBackground(task);
        try {
            task.get(2L * http.getReadTimeout(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException failed) {
            throw failed.getCause() instanceof IOException cause ? cause : new IOException(failed.getCause());
        } catch (TimeoutException stuck) {
            Failover.inBackground(http::disconnect);
            throw new SocketTimeoutException("it does not take the request");
        } catch (InterruptedException interrupted) {
            Failover.inBackground(http::disconnect);
            Thread.currentThread().interrupt();
            throw new NoAnswerException("interrupted while sending a request");
        }
    }

    private interface Step {
        void run() throws IOException;
    }
}
