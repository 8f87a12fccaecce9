package org.rouse.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketException;
import org.junit.jupiter.api.Test;

class PipeliningTest extends ApiFixture {
    private static final String ASK = "GET /openapi.yaml HTTP/1.1\r\nHost: here\r\n\r\n";
    private static final String ASK_LAST = "GET /openapi.yaml HTTP/1.1\r\nHost: here\r\nConnection: close\r\n\r\n";

    @Test
    void aClientThatAsksFarAheadOfItsReadingIsCutOffInsteadOfFillingTheHeap() throws IOException, InterruptedException {
        long one = bytesAnswered(1);

        assertThat(one).isPositive();
        assertThat(bytesAnswered(1_400)).isLessThan(700 * one);
        assertThat(get("/health/live").join().statusCode()).isEqualTo(200);
    }

    private long bytesAnswered(int requests) throws IOException, InterruptedException {
        long bytes = 0;
        try (Socket socket =
                new Socket(server.address().getAddress(), server.address().getPort())) {
            // One at a time, since a great many at once are refused anyway.
            for (int left = requests; left > 0; left--) {
                socket.getOutputStream().write((left > 1 ? ASK : ASK_LAST).getBytes(US_ASCII));
                Thread.sleep(2);
            }
            InputStream in = socket.getInputStream();
            byte[] piece = new byte[1 << 16];
            for (int read = 0; read >= 0; read = in.read(piece)) {
                bytes += read;
            }
            return bytes;
        } catch (SocketException cutOff) {
            return bytes;
        }
    }
}
