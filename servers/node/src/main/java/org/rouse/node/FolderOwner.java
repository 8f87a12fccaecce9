package org.rouse.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The coordinator to which a data folder belongs, kept as the name of an empty file. A copy of another member's folder has that one's
 * votes and replicas, and none of this one's, so it would pass for a disk that remembers.
 */
final class FolderOwner {
    private static final String PREFIX = "owner-";

    private FolderOwner() {}

    /** The folder must be locked. One that holds no cluster's data, or is of release 0.5.0 or earlier, goes to whoever asks. */
    static void claim(Path folder, String node, boolean hasData) throws IOException {
        List<String> owners;
        try (Stream<Path> files = Files.list(folder)) {
            owners = files.map(file -> String.valueOf(file.getFileName()))
                    .filter(name -> name.startsWith(PREFIX))
                    .map(name -> name.substring(PREFIX.length()))
                    .toList();
        }
        for (String owner : owners) {
            if (!owner.equals(node) && hasData) {
                throw new IOException("the folder " + folder + " holds the data of " + owner + ", and this node is "
                        + node + ". Give it its own folder, or an empty one, which it fills from the other members.");
            } else if (!owner.equals(node)) {
                Files.delete(folder.resolve(PREFIX + owner));
            }
        }
        if (!owners.contains(node)) {
            Files.createFile(folder.resolve(PREFIX + node));
        }
    }
}
