package org.rouse.api;

/**
 * What one node's API takes on before it turns requests away.
 *
 * @param requestsPerSecond for each token, which may save up one second's worth
 * @param waitingRequests those that have been read and not yet answered
 * @param streams of outcomes, open at once
 * @param responseBytes of all responses that are being gathered or sent
 * @param siteBytes of a site's body, which is copied many times before the catalog can weigh the site
 */
public record ApiLimits(
        int requestsPerSecond, int waitingRequests, int streams, int connections, long responseBytes, int siteBytes) {
    public static final ApiLimits DEFAULT = new ApiLimits(
            250_000,
            20_000,
            256,
            16_384,
            Math.min(512L << 20, Runtime.getRuntime().maxMemory() / 16),
            (int) Math.min(ApiLimits.SITE_BYTES, Runtime.getRuntime().maxMemory() / 32));

    static final int BODY_BYTES = 1 << 20;
    /** What the bodies of waiting requests may take together, beyond the first {@link #FREE_BODY_BYTES} of each. */
    static final int WAITING_BODY_BYTES = 32 << 20;

    static final int FREE_BODY_BYTES = 1 << 10;
    /** What long headers that are still arriving may take together. */
    static final int UNFINISHED_HEAD_BYTES = 8 << 20;

    static final int SITE_BYTES = 60 << 20;
    /** Names and values in one body: enough for a site of 100,000 files. Each takes far more heap than text. */
    static final int JSON_TOKENS = 200_100;

    static final int DEFAULT_TUPLES = 1_000;
    static final int TUPLES = 10_000;
}
