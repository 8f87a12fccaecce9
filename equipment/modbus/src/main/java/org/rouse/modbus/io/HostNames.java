package org.rouse.modbus.io;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Looks up hosts, each on a thread of its own. A look-up blocks for as long as its name server is silent, and cannot be stopped. */
final class HostNames {
    private final Resolver resolver;
    /** All who ask for a host meanwhile share its look-up, so there are never more threads than hosts. */
    private final Map<String, CompletableFuture<InetAddress>> underWay = new ConcurrentHashMap<>();

    interface Resolver {
        InetAddress addressOf(String host) throws UnknownHostException;
    }

    HostNames(Resolver resolver) {
        this.resolver = resolver;
    }

    CompletableFuture<InetAddress> lookUp(String host) {
        byte[] literal = NetUtil.createByteArrayFromIpAddressString(host);
        CompletableFuture<InetAddress> answer = new CompletableFuture<>();
        if (literal != null) {
            settle(answer, host, same -> InetAddress.getByAddress(literal));
            return answer;
        }
        CompletableFuture<InetAddress> earlier = underWay.putIfAbsent(host, answer);
        if (earlier != null) {
            return earlier;
        }
        Thread thread = new Thread(() -> settle(answer, host, resolver), "look-up of " + host);
        thread.setDaemon(true);
        thread.start();
        return answer;
    }

    private void settle(CompletableFuture<InetAddress> answer, String host, Resolver source) {
        try {
            InetAddress address = source.addressOf(host);
            underWay.remove(host);
            answer.complete(address);
        } catch (UnknownHostException | RuntimeException failure) {
            underWay.remove(host);
            answer.completeExceptionally(failure);
        }
    }
}
