package org.rouse.node;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.rouse.rules.Names;

/** Addresses as people write them: {@code host:port}, and the cluster file that gives one for each coordinator. */
public final class Addresses {
    private static final Pattern ADDRESS = Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([A-Za-z0-9._-]+)):([0-9]{1,5})");
    private static final int HIGHEST_PORT = 65_535;
    private static final Pattern NUMERIC = Pattern.compile("[0-9.]+|.*:.*");
    private static final long LOOKUP_MS = 2_000;
    private static final Executor LOOKUPS = Executors.newCachedThreadPool(task -> Threads.daemon("lookup", task));

    private Addresses() {}

    public static InetSocketAddress parse(String text) {
        InetSocketAddress address = lookUp(written(text));
        if (address.isUnresolved()) {
            throw new IllegalArgumentException(Names.quoted(text) + " names a host that cannot be found");
        }
        return address;
    }

    /** It stays unresolved if its host cannot be found. */
    public static InetSocketAddress lookUp(InetSocketAddress written) {
        return new InetSocketAddress(written.getHostString(), written.getPort());
    }

    /** All at once, and without waiting long for a name server behind a line that is down. */
    static void lookUpAll(Map<String, InetSocketAddress> written) {
        Map<String, CompletableFuture<InetSocketAddress>> asked = new HashMap<>();
        written.forEach((name, address) -> asked.put(
                name,
                NUMERIC.matcher(address.getHostString()).matches()
                        ? CompletableFuture.completedFuture(lookUp(address))
                        : CompletableFuture.supplyAsync(() -> lookUp(address), LOOKUPS)
                                .completeOnTimeout(address, LOOKUP_MS, TimeUnit.MILLISECONDS)));
        asked.forEach((name, answer) -> written.put(name, answer.join()));
    }

    /** With its host not yet looked up. */
    static InetSocketAddress written(String text) {
        Matcher parts = ADDRESS.matcher(text);
        if (!parts.matches() || Integer.parseInt(parts.group(3)) > HIGHEST_PORT) {
            throw new IllegalArgumentException(Names.quoted(text) + " is not an address such as 127.0.0.1:7500");
        }
        String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
        return InetSocketAddress.createUnresolved(host, Integer.parseInt(parts.group(3)));
    }
}
