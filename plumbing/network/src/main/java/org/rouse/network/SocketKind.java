package org.rouse.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Linux's own sockets where they can be had, and otherwise Java's. Only the first can make TCP send a lost packet again
 * sooner than after 200 ms, which is a whole firing's wait, and doubles with each further loss.
 */
enum SocketKind {
    LINUX {
        @Override
        IoHandlerFactory handlers() {
            return EpollIoHandler.newFactory();
        }

        @Override
        ChannelFactory<Channel> datagrams() {
            return EpollDatagramChannel::new;
        }

        @Override
        ChannelFactory<SocketChannel> dialled() {
            return () -> impatient(new EpollSocketChannel());
        }

        @Override
        ChannelFactory<ServerSocketChannel> listening() {
            // Accepted connections inherit its options.
            return () -> impatient(new EpollServerSocketChannel());
        }
    },

    JAVA {
        @Override
        IoHandlerFactory handlers() {
            return NioIoHandler.newFactory();
        }

        @Override
        ChannelFactory<Channel> datagrams() {
            return NioDatagramChannel::new;
        }

        @Override
        ChannelFactory<SocketChannel> dialled() {
            return NioSocketChannel::new;
        }

        @Override
        ChannelFactory<ServerSocketChannel> listening() {
            return NioServerSocketChannel::new;
        }
    };

    private static final Logger LOG = LoggerFactory.getLogger(SocketKind.class);
    private static final int TCP = 6;
    private static final ChannelOption<Integer> THIN_LINEAR_TIMEOUTS =
            new IntegerUnixChannelOption("TCP_THIN_LINEAR_TIMEOUTS", TCP, 16);

    /** Since Linux 6.15. It also limits how long this end holds an acknowledgement back. */
    private static final ChannelOption<Integer> RTO_MIN_US = new IntegerUnixChannelOption("TCP_RTO_MIN_US", TCP, 45);

    /** The kernel refuses less than two of its ticks, of which it may have as few as 100 a second. */
    private static final int[] LEAST_TIMEOUTS_US = {5_000, 20_000};

    static SocketKind best() {
        return Epoll.isAvailable() ? LINUX : JAVA;
    }

    abstract IoHandlerFactory handlers();

    abstract ChannelFactory<Channel> datagrams();

    abstract ChannelFactory<SocketChannel> dialled();

    abstract ChannelFactory<ServerSocketChannel> listening();

    private static <C extends Channel> C impatient(C channel) {
        request(channel, THIN_LINEAR_TIMEOUTS, 1);
        for (int timeoutUs : LEAST_TIMEOUTS_US) {
            if (request(channel, RTO_MIN_US, timeoutUs)) {
                break;
            }
        }
        return channel;
    }

    private static boolean request(Channel channel, ChannelOption<Integer> option, int value) {
        try {
            return channel.config().setOption(option, value);
        } catch (ChannelException refused) {
            LOG.debug("this kernel does not take {} of {}", option, value, refused);
            return false;
        }
    }
}
