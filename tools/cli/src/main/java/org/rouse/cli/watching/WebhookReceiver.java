package org.rouse.cli.watching;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import okhttp3.Call;
import okhttp3.Credentials;
import okhttp3.EventListener;
import okhttp3.HttpUrl;
import okhttp3.MediaType;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.RequestBody;
import okhttp3.Response;
import okio.Okio;
import org.rouse.cli.terminal.Exit;

/** The URL that a webhook posts to. It may hold a password, so no message repeats it. */
final class WebhookReceiver {
    private static final MediaType JSON = MediaType.get("application/json");

    /** Alarms are urgent, so a longer {@code Retry-After} is cut to this. */
    private static final long LONGEST_PAUSE_S = 60;

    private final Request target;
    private final OkHttpClient http;
    private long pauseS;

    /** Whether the present post has been answered with a status that allows no body. */
    private boolean isAnsweredWithoutABody;

    WebhookReceiver(String text, Duration patience) {
        this(text, List.of(), patience);
    }

    /** Each header is a line such as {@code Authorization: Bearer TOKEN}. No message repeats those either. */
    WebhookReceiver(String text, List<String> headers, Duration patience) {
        HttpUrl url = HttpUrl.parse(text);
        if (url == null) {
            throw Exit.badInput("a webhook is an http or https URL, such as https://user:password@host:8443/alarms;"
                    + " in a password, write / as %2F, ? as %3F and # as %23");
        }
        if (url.fragment() != null) {
            throw Exit.badInput("what follows # in the webhook's URL would not be sent; remove it, or write # as %23");
        }
        Request.Builder request = new Request.Builder().url(url);
        if (!url.username().isEmpty() || !url.password().isEmpty()) {
            request.header("Authorization", Credentials.basic(url.username(), url.password(), StandardCharsets.UTF_8));
        }
        for (int line = 0; line < headers.size(); line++) {
            String header = headers.get(line).replace("\uFEFF", "").strip();
            if (header.isEmpty() || header.startsWith("#")) {
                continue;
            }
            if (!header.matches("[\\w-]+:[\\t -~]+")) {
                throw Exit.badInput("line " + (line + 1)
                        + " of the webhook's headers is not like 'Authorization: Bearer TOKEN', in ASCII");
            }
            request.header(
                    header.substring(0, header.indexOf(':')),
                    header.substring(header.indexOf(':') + 1).strip());
        }
        target = request.build();
        http = new OkHttpClient.Builder()
                .followRedirects(false)
                .addNetworkInterceptor(chain -> withPauseInSeconds(chain.proceed(chain.request())))
                .eventListener(new EventListener() {
                    @Override
                    public void responseHeadersEnd(Call call, Response answer) {
                        isAnsweredWithoutABody = answer.code() == 204 || answer.code() == 205;
                    }
                })
                .connectTimeout(patience)
                .readTimeout(patience)
                .writeTimeout(patience)
                .callTimeout(patience)
                .build();
    }

    /** Sleeps for the seconds that the last refusal asked for in {@code Retry-After}, if it did. */
    void pauseAsAsked() throws InterruptedException {
        TimeUnit.SECONDS.sleep(pauseS);
        pauseS = 0;
    }

    long pauseS() {
        return pauseS;
    }

    /** Returns once a whole 2xx answer has come. */
    void post(String json) throws IOException {
        RequestBody body = RequestBody.create(json.getBytes(StandardCharsets.UTF_8), JSON);
        int status;
        isAnsweredWithoutABody = false;
        try (Response answer =
                http.newCall(target.newBuilder().post(body).build()).execute()) {
            answer.body().source().readAll(Okio.blackhole());
            status = answer.code();
            String asked = answer.header("Retry-After");
            if (!answer.isSuccessful() && asked != null) {
                pauseS = Long.parseLong(asked);
            }
        } catch (InterruptedIOException late) {
            throw new IOException("the webhook did not finish its answer in " + http.callTimeoutMillis() + " ms", late);
        } catch (IOException failed) {
            // OkHttp refuses such an answer if it has a body all the same. The receiver has accepted the post.
            if (isAnsweredWithoutABody) {
                return;
            }
            throw new IOException("the webhook could not be reached: " + failed, failed);
        }
        if (status / 100 != 2) {
            throw new IOException("the webhook answered " + status);
        }
    }

    /** OkHttp reads {@code Retry-After} too, and throws if it does not fit an int, or posts again at once if it is zero. */
    private static Response withPauseInSeconds(Response answer) {
        String asked = answer.header("Retry-After");
        if (asked == null) {
            return answer;
        }
        Instant until = answer.headers().getInstant("Retry-After");
        long seconds = 0;
        if (asked.matches("\\d+")) {
            seconds = new BigInteger(asked)
                    .min(BigInteger.valueOf(LONGEST_PAUSE_S))
                    .longValue();
        } else if (until != null) {
            Instant now = Objects.requireNonNullElseGet(answer.headers().getInstant("Date"), Instant::now);
            seconds = Math.min(Duration.between(now, until).toSeconds(), LONGEST_PAUSE_S);
        }
        return answer.newBuilder()
                .header("Retry-After", String.valueOf(Math.max(1, seconds)))
                .build();
    }
}
