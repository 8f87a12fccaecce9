package org.rouse.messages;

import com.google.protobuf.Message;
import java.util.function.ToIntFunction;

/**
 * What a node's program is, and so what it can read. A <em>cluster version</em> says which fields a log may hold. A cluster
 * stays at the newest that all of its coordinators know, so that no replica drops a field which another applies.
 *
 * @param newestVersion the newest cluster version that it knows; it reads every earlier one too
 * @param since the cluster version that brought each logged field and enum value, by its full name
 */
public record Release(String name, int newestVersion, ToIntFunction<String> since) {
    /** Earlier versions are read but never written, so a cluster leaves them with all of its nodes stopped. */
    public static final int FIRST_ROLLING_VERSION = 5;

    public static final int NEWEST_VERSION = 7;
    public static final Release CURRENT =
            new Release(Resources.text("release.txt").strip(), NEWEST_VERSION, LoggedFields::since);

    /** Whether a node that knows only this cluster version would read all of the message. Until the two differ, it is free. */
    public boolean isReadableAt(int clusterVersion, Message message) {
        return clusterVersion >= newestVersion
                || LoggedFields.usedBy(message).allMatch(field -> since.applyAsInt(field) <= clusterVersion);
    }

    /** Throws if code has used something new without asking for the cluster version first. */
    public void requireWritable(int clusterVersion, Message entry) {
        if (!isReadableAt(clusterVersion, entry)) {
            throw new IllegalStateException(
                    "a node of cluster version " + clusterVersion + " would misread this entry: "
                            + LoggedFields.usedBy(entry)
                                    .filter(field -> since.applyAsInt(field) > clusterVersion)
                                    .distinct()
                                    .toList());
        }
    }

    /** Whether a node that says that it knows up to this version can work beside this release. */
    public static boolean worksBeside(int newestVersion) {
        return newestVersion >= FIRST_ROLLING_VERSION;
    }

    /** For a node that cannot. The first release does not give its name. */
    public static String outdated(String node, String release) {
        return node + " runs release " + (release.isEmpty() ? "0.1.0" : release)
                + ", and nothing older than 0.4.1 can work beside this release";
    }

    public void requireReadable(int version, String what) {
        if (version < 1 || version > newestVersion) {
            throw new IllegalStateException(tooOldFor(version, what));
        }
    }

    public String tooOldFor(int version, String what) {
        return what + " is at cluster version " + version + ", and release " + name + " knows only up to "
                + newestVersion + "; upgrade this node";
    }
}
