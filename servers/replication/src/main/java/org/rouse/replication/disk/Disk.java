package org.rouse.replication.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One flat folder of files that only grow. Reads block, so they are for start-up or the background. Changes may be asked for from any
 * thread, never block, and finish on a thread of the disk's choosing.
 */
public interface Disk {
    /** The files' names, sorted. */
    List<String> list() throws IOException;

    long sizeBytes(String file) throws IOException;

    Space space() throws IOException;

    byte[] read(String file) throws IOException;

    /** Reads exactly so many bytes of a file that is known to be durable. */
    byte[] read(String file, long offset, int length) throws IOException;

    /**
     * Reads a file whose last write may have failed, and makes those bytes durable. After a failed sync the kernel goes on
     * showing bytes that the disk lacks, and a second sync passes over them, so they are written afresh. It blocks, and no change to the
     * file may succeed meanwhile.
     *
     * @throws WriteException if the file is sound, as far as is known, but cannot be written afresh
     */
    byte[] secure(String file) throws IOException;

    /**
     * Adds bytes to the end of a file, which is made if need be, and syncs them and the file's name. The changes of one
     * lane are made one at a time, in order. If the power fails first, any prefix of the bytes may be left.
     * After a crash, the last file of the log's lane may also end in zeros.
     */
    void append(Lane lane, String file, List<ByteBuffer> bytes, Done done);

    /** Runs the task when the log's lane is ready for its next append, so that the append can take all that has gathered. */
    default void whenReady(Runnable task) {
        task.run();
    }

    /** Removes a file, if it is there, and syncs the folder. */
    void delete(Lane lane, String file, Done done);

    /** The size of the folder's file system, and how much of it this process may still write. */
    record Space(long freeBytes, long totalBytes) {}

    /** Lanes do not wait for each other, so a large snapshot does not hold up the log. */
    enum Lane {
        LOG,
        BULK,
        /** For snapshots that a leader has sent. Each takes a sync, and a node that rejoins needs one for every group. */
        INCOMING_1,
        INCOMING_2,
        INCOMING_3,
        INCOMING_4;

        /** One of the incoming lanes, in turn. */
        public static Lane incoming(long turn) {
            return List.of(INCOMING_1, INCOMING_2, INCOMING_3, INCOMING_4).get(Math.floorMod(turn, 4));
        }
    }

    /** The disk is full or failing. It says nothing against what is stored. */
    final class WriteException extends IOException {
        private static final long serialVersionUID = 1;

        public WriteException(String file, IOException cause) {
            super(file + ": " + cause.getMessage(), cause);
        }
    }

    /** Hears the end of one change. */
    interface Done {
        /** Takes null if the change is durable. After a failure nothing is known of the file's contents, and no later append to it succeeds. */
        void finished(@Nullable IOException failure);
    }
}
